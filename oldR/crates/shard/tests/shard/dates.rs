//! Each record is dated, and a read may start from a date.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use flotilla_shard::{Direction, EngineError, MemEngine, View, Visitor};
use flotilla_types::{Answer, LogRange, Record, WallTime};
use smallvec::SmallVec;

use crate::replica::*;

const YEAR_MS: i64 = 365 * 24 * 3600 * 1000;

fn first_since(replica: &Replica<MemEngine>, time: WallTime) -> Record {
    let Answer::Log(mut page) = replica.read(read_log(LogRange::Since(time), 1)) else { panic!() };
    page.records.remove(0)
}

#[test]
fn a_wrong_clock_leaves_no_mark_on_other_records_or_on_reading_by_their_times() {
    for error_ms in [YEAR_MS, -YEAR_MS] {
        let mut replica = Replica::in_memory();
        let mut write_with = |clock_error_ms| {
            replica.clock_error_ms = clock_error_ms;
            Vec::from_iter((0..100).map(|_| (replica.write(append(500)), replica.now)))
        };
        let [earlier, _, later] = [0, error_ms, 0].map(&mut write_with);
        replica.checkpoint();
        for (position, time) in earlier.into_iter().chain(later) {
            let found = first_since(&replica, time);
            assert_eq!((found.position, found.time), (position, time));
        }
    }
}

#[test]
fn reading_from_a_time_is_a_search() {
    let mut replica = Replica::in_memory();
    let all = Vec::from_iter((0..4096).map(|_| (replica.write(append(4000)), replica.now)));
    replica.checkpoint();
    let counter = Arc::new(Counting(replica.view.clone(), 0.into()));
    replica.view = counter.clone();
    for &(position, time) in all.iter().step_by(97) {
        assert_eq!(first_since(&replica, time).position, position);
        assert!(counter.1.swap(0, Relaxed) < 20);
    }
}

/// Counts the entries that scans visit.
#[derive(Debug)]
struct Counting(Arc<dyn View>, AtomicUsize);

type Keys = Range<SmallVec<[u8; 64]>>;

impl View for Counting {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError> {
        self.0.get(key)
    }

    fn scan(&self, keys: &Keys, way: Direction, visit: &mut Visitor) -> Result<(), EngineError> {
        self.0.scan(keys, way, &mut |key, value| {
            self.1.fetch_add(1, Relaxed);
            visit(key, value)
        })
    }

    fn approximate_bytes(&self, keys: &Keys) -> u64 {
        self.0.approximate_bytes(keys)
    }
}
