//! Owned copies of many short names and values.

use bytes::{Bytes, BytesMut};

/// Small, since one copy that waits keeps all of it.
const CHUNK_BYTES: usize = 8 << 10;

/// Many small copies share an allocation.
#[derive(Debug, Default)]
pub struct Copier(BytesMut);

impl Copier {
    #[inline]
    pub fn copy(&mut self, bytes: &[u8]) -> Bytes {
        if bytes.is_empty() || bytes.len() > CHUNK_BYTES / 4 {
            return Bytes::copy_from_slice(bytes);
        }
        if self.0.capacity() < bytes.len() {
            self.0 = BytesMut::with_capacity(CHUNK_BYTES);
        }
        self.0.extend_from_slice(bytes);
        self.0.split().freeze()
    }
}
