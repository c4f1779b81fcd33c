//! One copy of each value, however many of a process's shards hold it. Nothing can observe the sharing.

use std::collections::HashSet;
use std::hash::Hash;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;

pub(crate) struct Pool<T>(LazyLock<Mutex<Values<T>>>);

struct Values<T> {
    all: HashSet<Arc<T>>,
    /// At twice this size, those that no shard holds are dropped.
    in_use: usize,
}

impl<T: Eq + Hash> Pool<T> {
    pub const fn new() -> Pool<T> {
        Pool(LazyLock::new(|| Mutex::new(Values { all: HashSet::new(), in_use: 0 })))
    }

    pub fn share(&self, value: T) -> Arc<T> {
        let Values { all, in_use } = &mut *self.0.lock();
        if let Some(shared) = all.get(&value) {
            return shared.clone();
        }
        if all.len() >= 2 * *in_use {
            all.retain(|it| Arc::strong_count(it) > 1);
            *in_use = all.len();
        }
        let shared = Arc::new(value);
        all.insert(shared.clone());
        shared
    }
}
