//! Connections that have no room of their own yet. Anyone can open them, so they must never keep
//! others out.
//!
//! When there are too many the oldest is closed. However many linger, a new one that needs only a
//! moment gets it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::process;

/// So many may stay even on a node that is full.
const LEAST_ROOM: usize = 128;

#[derive(Default)]
pub struct ProvisionalPool {
    arrivals: AtomicU64,
    /// By their order of arrival.
    open: Mutex<BTreeMap<u64, CancellationToken>>,
}

pub struct Provisional {
    pool: Arc<ProvisionalPool>,
    arrival: u64,
    evicted: CancellationToken,
}

impl ProvisionalPool {
    /// `room` is how many there is memory for. One port's never take more than a quarter of the
    /// limit on open files.
    pub fn add(self: &Arc<Self>, room: usize) -> Provisional {
        let (arrival, evicted) = (self.arrivals.fetch_add(1, Relaxed), CancellationToken::new());
        self.open.lock().insert(arrival, evicted.clone());
        self.keep_newest(room.max(LEAST_ROOM).min(process::file_limit() / 4));
        Provisional { pool: self.clone(), arrival, evicted }
    }

    pub fn shrink_to(&self, room: usize) {
        self.keep_newest(room.max(LEAST_ROOM));
    }

    fn keep_newest(&self, most: usize) {
        let mut open = self.open.lock();
        while open.len() > most {
            open.pop_first().inspect(|(_, oldest)| oldest.cancel());
        }
    }
}

impl Provisional {
    /// `None` if it was evicted before `work` ended.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.evicted.run_until_cancelled(work).await
    }

    pub fn evict(&self) {
        self.evicted.cancel();
    }

    /// It is no longer provisional, and the pool cannot evict it.
    pub fn leave_pool(&self) {
        self.pool.open.lock().remove(&self.arrival);
    }
}

impl Drop for Provisional {
    fn drop(&mut self) {
        self.leave_pool();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_oldest_of_those_that_are_still_provisional_are_evicted() {
        let pool = Arc::new(ProvisionalPool::default());
        let all = Vec::from_iter((0..LEAST_ROOM + 4).map(|_| pool.add(1000)));
        all[0].leave_pool();
        pool.shrink_to(LEAST_ROOM + 1);
        let gone = (0..all.len()).filter(|&place| all[place].evicted.is_cancelled());
        assert_eq!(Vec::from_iter(gone), [1, 2]);
    }
}
