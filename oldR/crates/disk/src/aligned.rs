//! Memory that a device can read and write directly.

use std::fmt;
use std::ops::{Deref, DerefMut};

use crate::PAGE_BYTES;

/// A growable run of bytes that starts at a page boundary.
#[derive(Default)]
pub struct AlignedBuf {
    /// Padding, and then the contents. Never grown in place, which could move it.
    memory: Vec<u8>,
    start: usize,
}

impl AlignedBuf {
    pub fn with_capacity(bytes: usize) -> AlignedBuf {
        let mut memory = Vec::<u8>::with_capacity(bytes + PAGE_BYTES - 1);
        let start = memory.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        memory.resize(start, 0);
        AlignedBuf { memory, start }
    }

    pub fn zeroed(len: usize) -> AlignedBuf {
        let mut buffer = AlignedBuf::with_capacity(len);
        buffer.resize(len);
        buffer
    }

    /// New bytes are zero.
    pub fn resize(&mut self, len: usize) {
        self.make_room_for(len);
        self.memory.resize(self.start + len, 0);
    }

    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        self.make_room_for(self.len() + bytes.len());
        self.memory.extend_from_slice(bytes);
    }

    /// Adds zeros up to a whole number of pages.
    pub fn pad_to_page(&mut self) {
        self.resize(self.len().next_multiple_of(PAGE_BYTES));
    }

    pub fn clear(&mut self) {
        self.memory.truncate(self.start);
    }

    fn make_room_for(&mut self, len: usize) {
        if self.start + len > self.memory.capacity() {
            let mut larger = AlignedBuf::with_capacity(len.max(2 * self.len()));
            larger.memory.extend_from_slice(self);
            *self = larger;
        }
    }
}

impl Deref for AlignedBuf {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.memory[self.start..]
    }
}

impl DerefMut for AlignedBuf {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..]
    }
}

impl AsRef<[u8]> for AlignedBuf {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl fmt::Debug for AlignedBuf {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "AlignedBuf({} bytes)", self.len())
    }
}

/// Whether the offset, the address and the length are all multiples of `unit`.
pub(crate) fn is_aligned(offset: u64, bytes: &[u8], unit: usize) -> bool {
    [offset as usize, bytes.as_ptr().addr(), bytes.len()].iter().all(|it| it.is_multiple_of(unit))
}
