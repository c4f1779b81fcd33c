//! Connections that have no room of their own yet. Anyone can open them, so they must never keep
//! others out.
//!
//! When there are too many, the address that has the most loses its oldest. However many linger, a
//! new one that needs only a moment gets it, and a flood from one address pushes out no other.
//! But a crowd that keeps retrying would push out each of its own before it was done. So up to half of
//! the room shelters those with [right of way](super::handshakes), for as long as a client waits.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::handshakes::Source;
use crate::os::process;

/// So many may stay even on a node that is full.
const LEAST_ROOM: usize = 128;
/// Fewer are not shed for want of files, or each newcomer would push out one that is nearly done.
const LEAST_SHED: usize = 8;
/// So many connections from an address that is known count as one from a stranger's.
const KNOWN_PER_STRANGER: usize = 16;
const HTTP_FILES_ONE_IN: usize = 16;
const SHELTERED_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct ProvisionalPool {
    arrivals: AtomicU64,
    open: Mutex<Open>,
    is_for_http: bool,
}

/// By their order of arrival.
type Connections = BTreeMap<u64, CancellationToken>;

#[derive(Default)]
struct Open {
    /// By their order of arrival, each with the end of its shelter. The other fields leave them out.
    sheltered: BTreeMap<u64, (Instant, Source, CancellationToken)>,
    count: usize,
    by_source: BTreeMap<Source, Connections>,
    /// Each source's weight and oldest connection. The last is the next to go.
    ranks: BTreeSet<(usize, Reverse<u64>, Source)>,
}

impl Open {
    fn change<T>(&mut self, source: Source, change: impl FnOnce(&mut Connections) -> T) -> T {
        let weight = if source.is_known { 1 } else { KNOWN_PER_STRANGER };
        let rank =
            |all: &Connections| Some((weight * all.len(), Reverse(*all.keys().next()?), source));
        let mut connections = self.by_source.remove(&source).unwrap_or_default();
        self.count -= connections.len();
        if let Some(rank) = rank(&connections) {
            self.ranks.remove(&rank);
        }
        let outcome = change(&mut connections);
        self.count += connections.len();
        if let Some(rank) = rank(&connections) {
            self.ranks.insert(rank);
            self.by_source.insert(source, connections);
        }
        outcome
    }

    fn keep_at_most(&mut self, most: usize) {
        if self.sheltered.is_empty() && self.count <= most {
            return;
        }
        self.end_shelters(most / 2);
        while self.count + self.sheltered.len() > most
            && let Some(&(.., source)) = self.ranks.last()
        {
            self.change(source, Connections::pop_first).inspect(|(_, oldest)| oldest.cancel());
        }
    }

    /// Those that have run out, and the newest of any beyond `most`.
    fn end_shelters(&mut self, most: usize) {
        let now = Instant::now();
        while let Some((arrival, (_, source, evicted))) = match self.sheltered.first_key_value() {
            Some((_, &(until, ..))) if until <= now => self.sheltered.pop_first(),
            _ if self.sheltered.len() > most => self.sheltered.pop_last(),
            _ => None,
        } {
            self.change(source, |all| all.insert(arrival, evicted));
        }
    }
}

pub struct Provisional {
    pool: Arc<ProvisionalPool>,
    source: Source,
    arrival: u64,
    evicted: CancellationToken,
}

impl ProvisionalPool {
    pub fn for_http() -> ProvisionalPool {
        ProvisionalPool { is_for_http: true, ..ProvisionalPool::default() }
    }

    /// `room` is how many there is memory for. They never take more than a quarter of the limit on
    /// open files, or on the HTTP port a sixteenth, which must fit beside all of the main port's.
    pub fn add(self: &Arc<Self>, room: usize, source: Source, is_sheltered: bool) -> Provisional {
        let (arrival, evicted) = (self.arrivals.fetch_add(1, Relaxed), CancellationToken::new());
        let most = self.most(room);
        let mut open = self.open.lock();
        if is_sheltered {
            open.sheltered
                .insert(arrival, (Instant::now() + SHELTERED_FOR, source, evicted.clone()));
        } else {
            open.change(source, |all| all.insert(arrival, evicted.clone()));
        }
        open.keep_at_most(most);
        Provisional { pool: self.clone(), source, arrival, evicted }
    }

    /// With more than so many, one is evicted.
    pub fn most(&self, room: usize) -> usize {
        let files = process::file_limit() / if self.is_for_http { HTTP_FILES_ONE_IN } else { 4 };
        room.max(LEAST_ROOM).min(files)
    }

    pub fn count(&self) -> usize {
        let open = self.open.lock();
        open.count + open.sheltered.len()
    }

    /// With so many files, the HTTP port has its share, and the main port always has some to [shed](Self::shed).
    pub fn least_files() -> usize {
        process::file_limit() / HTTP_FILES_ONE_IN + 3 * LEAST_SHED
    }

    pub fn shrink_to(&self, room: usize) {
        self.open.lock().keep_at_most(room.max(LEAST_ROOM));
    }

    /// Evicts half of them, unless they are few. Returns whether it did.
    pub fn shed(&self) -> bool {
        let mut open = self.open.lock();
        let half = (open.count + open.sheltered.len()) / 2;
        if half >= LEAST_SHED {
            open.keep_at_most(half);
        }
        half >= LEAST_SHED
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
        let mut open = self.pool.open.lock();
        if open.sheltered.remove(&self.arrival).is_none() {
            open.change(self.source, |all| all.remove(&self.arrival));
        }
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

    fn source(host: u16, is_known: bool) -> Source {
        Source { address: [10, 0, (host >> 8) as u8, host as u8].into(), is_known }
    }

    #[test]
    fn a_flood_pushes_out_no_other_address_and_one_from_many_none_that_is_known() {
        let pool = Arc::new(ProvisionalPool::default());
        let new = pool.add(0, source(0, false), false);
        let known = [(); 3].map(|()| pool.add(0, source(1, true), false));
        let _flood = Vec::from_iter((0..1000).map(|_| pool.add(0, source(2, false), false)));
        assert!(!new.evicted.is_cancelled());
        let _flood = Vec::from_iter((3..1000).map(|host| pool.add(0, source(host, false), false)));
        assert!(known.iter().all(|it| !it.evicted.is_cancelled()));
    }

    #[test]
    fn only_the_oldest_of_those_that_are_still_provisional_are_evicted() {
        let pool = Arc::new(ProvisionalPool::default());
        let all =
            Vec::from_iter((0..LEAST_ROOM + 4).map(|_| pool.add(1000, source(1, false), false)));
        all[0].leave_pool();
        pool.shrink_to(LEAST_ROOM + 1);
        let gone = (0..all.len()).filter(|&place| all[place].evicted.is_cancelled());
        assert_eq!(Vec::from_iter(gone), [1, 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn half_of_the_room_is_a_shelter_but_not_for_long() {
        let pool = Arc::new(ProvisionalPool::default());
        let crowd = || Vec::from_iter((0..1000).map(|_| pool.add(0, source(1, false), true)));
        let first = crowd();
        let left = || Vec::from_iter((0..1000).filter(|&at| !first[at].evicted.is_cancelled()));
        assert_eq!(left(), Vec::from_iter((0..LEAST_ROOM / 2).chain(1000 - LEAST_ROOM / 2..1000)));
        tokio::time::advance(SHELTERED_FOR).await;
        let _second = crowd();
        assert!(left().is_empty());
    }
}
