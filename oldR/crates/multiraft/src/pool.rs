//! Buffers that replicas borrow while they have a request under way.
//!
//! A buffer that a replica had kept since its last request would have left the cache, and so has
//! most of what the allocator hands out. The one that was given back last has not.

/// Beyond this, buffers are freed.
const CAPACITY: usize = 256;

#[derive(Default)]
pub struct Pool<T>(Vec<T>);

impl<T: Default> Pool<T> {
    #[inline]
    pub fn take(&mut self) -> T {
        self.0.pop().unwrap_or_default()
    }

    /// What will be taken next.
    #[inline]
    pub fn peek(&self) -> Option<&T> {
        self.0.last()
    }

    /// It must be empty, and small.
    #[inline]
    pub fn give_back(&mut self, buffer: T) {
        if self.0.len() < CAPACITY {
            self.0.push(buffer);
        }
    }
}
