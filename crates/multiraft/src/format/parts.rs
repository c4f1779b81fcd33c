//! A frame or a batch that is being put together from several workers' buffers.

use bytes::Bytes;
use flotilla_types::codec::Encode;

/// A shorter section is copied, which costs less than a part of its own.
const LEAST_PART_BYTES: usize = 2 << 10;
/// A buffer is not kept at more than this, whatever one burst made it grow to.
const MOST_KEPT_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Parts {
    closed: Vec<Bytes>,
    /// The last part, which anything short may be added to.
    pub open: Vec<u8>,
}

impl Parts {
    /// Empties `body` into a section, in a time that does not grow with its length.
    pub fn take_section(&mut self, tag: u8, body: &mut Vec<u8>) {
        if self.open.is_empty() {
            self.open.reserve(LEAST_PART_BYTES / 2);
        }
        self.open.push(tag);
        self.open.varint(body.len() as u64);
        if body.len() < LEAST_PART_BYTES {
            return self.open.append(body);
        }
        let next = Vec::with_capacity((body.len() * 3 / 2).min(MOST_KEPT_BYTES));
        let parts = [std::mem::take(&mut self.open), std::mem::replace(body, next)];
        self.closed.extend(parts.map(Bytes::from));
    }

    pub fn len(&self) -> usize {
        self.closed.iter().map(Bytes::len).sum::<usize>() + self.open.len()
    }

    pub fn is_empty(&self) -> bool {
        self.closed.is_empty() && self.open.is_empty()
    }

    pub fn finish(self) -> impl Iterator<Item = Bytes> {
        self.closed.into_iter().chain((!self.open.is_empty()).then(|| self.open.into()))
    }
}

/// Empties a buffer for the next turn.
pub fn recycle(buffer: &mut Vec<u8>) {
    buffer.clear();
    if buffer.capacity() > MOST_KEPT_BYTES {
        *buffer = Vec::new();
    }
}
