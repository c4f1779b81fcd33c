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

/// Nothing here takes a time that grows with the length of what it is given.
impl Parts {
    pub fn push(&mut self, part: Bytes) {
        if part.len() < LEAST_PART_BYTES {
            return self.open.extend_from_slice(&part);
        }
        if !self.open.is_empty() {
            self.closed.push(std::mem::take(&mut self.open).into());
        }
        self.closed.push(part);
    }

    /// Empties `other` onto the end.
    pub fn append(&mut self, other: &mut Parts) {
        other.closed.drain(..).for_each(|part| self.push(part));
        self.take(&mut other.open);
    }

    fn take(&mut self, bytes: &mut Vec<u8>) {
        if bytes.len() < LEAST_PART_BYTES {
            self.open.append(bytes)
        } else {
            self.push(share(bytes))
        }
    }

    /// Exactly `length` bytes must follow.
    pub fn begin_section(&mut self, tag: u8, length: usize) {
        if self.open.is_empty() {
            self.open.reserve(LEAST_PART_BYTES / 2);
        }
        self.open.push(tag);
        self.open.varint(length as u64);
    }

    /// Empties `body` into a section.
    pub fn take_section(&mut self, tag: u8, body: &mut Vec<u8>) {
        self.begin_section(tag, body.len());
        self.take(body);
    }

    pub fn clear(&mut self) {
        self.closed.clear();
        recycle(&mut self.open);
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

/// Takes what is in a buffer, and leaves it room for about as much.
pub fn share(buffer: &mut Vec<u8>) -> Bytes {
    let next = Vec::with_capacity((buffer.len() * 3 / 2).min(MOST_KEPT_BYTES));
    std::mem::replace(buffer, next).into()
}

/// Empties a buffer for the next turn.
pub fn recycle(buffer: &mut Vec<u8>) {
    buffer.clear();
    if buffer.capacity() > MOST_KEPT_BYTES {
        *buffer = Vec::new();
    }
}
