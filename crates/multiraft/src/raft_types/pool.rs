//! Buffers that replicas borrow while they have a request under way.
//!
//! A buffer that a replica had kept since its last request would have left the cache, and so has
//! most of what the allocator hands out. The one that was given back last has not.

use flotilla_types::prefetch::prefetch_end;

/// Beyond this, buffers are freed.
const CAPACITY: usize = 4096;
/// Cache lines that a typical entry takes.
const ENTRY_LINES: usize = 4;

#[derive(Default)]
pub struct Pool(Vec<Vec<u8>>);

impl Pool {
    #[inline]
    pub fn take(&mut self) -> Vec<u8> {
        if let [.., next, _] = &self.0[..] {
            prefetch_end(next, ENTRY_LINES);
        }
        self.0.pop().unwrap_or_default()
    }

    /// It must be empty, and small.
    #[inline]
    pub fn give_back(&mut self, buffer: Vec<u8>) {
        if self.0.len() < CAPACITY {
            self.0.push(buffer);
        }
    }
}
