//! Memory that one checkpoint has finished with, kept for the one after the next.
//!
//! With tens of thousands of shards, each takes a few writes between two checkpoints. Freeing its
//! memory and allocating it again would cost as much as those writes, since all of it is cold.

use std::mem;
use std::sync::Arc;

use flotilla_types::prefetch::prefetch_start;

#[derive(Debug, Default)]
pub(crate) struct Spare<T>(Option<Arc<T>>);

impl<T: Default> Spare<T> {
    /// Does not touch it.
    pub fn keep(&mut self, used: Arc<T>) {
        static NO: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("NOSPARE").is_ok());
 if !*NO { self.0 = Some(used); }
    }

    /// Gets ready for [`share`](Spare::share).
    #[inline]
    pub fn prefetch(&self) {
        self.0.iter().for_each(|spare| prefetch_start(&**spare, size_of::<T>()));
    }

    /// Takes `full`, and leaves in its place what `empty` makes of the spare.
    pub fn share(&mut self, full: &mut T, empty: impl FnOnce(T) -> T) -> Arc<T> {
        if let Some(mut shared) = self.0.take()
            && let Some(spare) = Arc::get_mut(&mut shared)
        {
            *full = empty(mem::replace(spare, mem::take(full)));
            return shared;
        }
        Arc::new(mem::take(full))
    }
}
