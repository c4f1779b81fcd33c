//! Each record is dated, and a read may start from a date.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::{Command, Direction, EngineError, MemEngine, View, Visitor};
use flotilla_types::{Answer, Error, FormatVersion, LogRange, Mutation, Query, Record, WallTime};
use smallvec::SmallVec;

use crate::replica::*;

const YEAR_MS: i64 = 365 * 24 * 3600 * 1000;

fn first_since(replica: &Replica<MemEngine>, time: WallTime) -> Record {
    let Answer::Log(mut page) = replica.read(read_log(LogRange::Since(time), 1)) else { panic!() };
    page.records.remove(0)
}

fn positions_in(replica: &Replica<MemEngine>, range: LogRange) -> Vec<u64> {
    let Answer::Log(page) = replica.read(read_log(range, 0)) else { panic!() };
    page.records.iter().map(|it| it.position).collect()
}

#[test]
fn a_read_since_a_time_gives_exactly_the_records_dated_then_or_later_whatever_the_clocks_did() {
    let stories: [&[i64]; 5] = [
        &[0, -YEAR_MS],
        &[0, -2000],
        &[0, YEAR_MS, 0],
        &[0, -YEAR_MS, 0],
        &[YEAR_MS, 0, -YEAR_MS, 0, -5000],
    ];
    for clock_errors_ms in stories {
        let (mut replica, mut all) = (Replica::in_memory(), Vec::new());
        for &error_ms in clock_errors_ms {
            replica.clock_error_ms = error_ms;
            for _ in 0..50 {
                let position = replica.write(append(500));
                all.push((position, WallTime(replica.now.0.strict_add_signed(error_ms))));
            }
        }
        replica.checkpoint();
        for since in all.iter().flat_map(|&(_, time)| [time, WallTime(time.0 + 1)]) {
            let wanted = Vec::from_iter(all.iter().filter(|it| it.1 >= since).map(|it| it.0));
            assert_eq!(
                positions_in(&replica, LogRange::Since(since)),
                wanted,
                "{clock_errors_ms:?}"
            );
        }
    }
}

#[test]
fn a_clock_that_is_slightly_behind_hides_no_record_of_an_earlier_era_from_a_read_by_time() {
    let mut replica = Replica::in_memory();
    let mut write_with = |clock_error_ms| {
        replica.clock_error_ms = clock_error_ms;
        Vec::from_iter((0..100).map(|_| (replica.write(append(500)), replica.now)))
    };
    let [earlier, ..] = [0, YEAR_MS, -200].map(&mut write_with);
    replica.checkpoint();
    for (position, time) in earlier {
        assert_eq!(first_since(&replica, time).position, position);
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

#[test]
fn a_record_that_brings_an_old_date_hides_no_earlier_one_from_a_read_by_time() {
    let mut replica = Replica::in_memory();
    let (first, time) = (replica.write(append(1)), replica.now);
    // A clock is set back, and so begins an era.
    for clock_error_ms in [YEAR_MS, 0] {
        replica.clock_error_ms = clock_error_ms;
        replica.write(Mutation::Append { log: "other".into(), record: Bytes::new() });
    }
    replica.write(append(1));
    let late = Mutation::AppendAt { log: LOG, record: Bytes::new(), time: replica.now };
    replica.wait(Duration::from_secs(3600));
    replica.write(late);
    assert_eq!(first_since(&replica, time - Duration::from_secs(60)).position, first);
}

fn append_at(replica: &mut Replica<MemEngine>, format: u32, ms: u64) -> Result<u64, Error> {
    let append = Mutation::AppendAt { log: LOG, record: Bytes::new(), time: WallTime(ms) };
    let command = Command::write(&replica.new_write(replica.wall(), append));
    Ok(replica.propose(command.in_format(|| FormatVersion(format)))?[0].version)
}

#[test]
fn from_format_6_on_no_record_brings_a_date_before_one_that_clocks_dated_ahead() {
    for (format, outcome) in [(5, Ok(2)), (6, Err(Error::TimeOutOfOrder))] {
        let mut replica = Replica::in_memory();
        replica.clock_error_ms = 30_000;
        replica.write(append(1));
        replica.clock_error_ms = 0;
        assert_eq!(append_at(&mut replica, format, 1000), outcome);
    }
}

#[test]
fn from_format_6_on_history_follows_edits_and_hides_no_marker_from_a_read_by_time() {
    let replica = &mut Replica::in_memory();
    let (mut position, mut markers) = (append_at(replica, 6, 10).unwrap(), Vec::new());
    for ms in 10..1010 {
        markers.push(replica.write(Mutation::Replace { log: LOG, position, record: "new".into() }));
        markers.push(replica.write(Mutation::Erase { log: LOG, position }));
        if ms % 100 == 0 {
            replica.checkpoint();
        }
        assert_eq!(append_at(replica, 5, ms + 1), Err(Error::TimeOutOfOrder));
        assert_eq!(append_at(replica, 6, ms - 1), Err(Error::TimeOutOfOrder));
        position = append_at(replica, 6, ms + 1).unwrap();
    }
    let range = LogRange::Since(START);
    let query = Query::ReadLog { partition: ROOM, log: LOG, range, limit: 0, edits: true };
    let Answer::Log(page) = replica.read(query) else { panic!() };
    assert_eq!(Vec::from_iter(page.records.iter().map(|it| it.position)), markers[..1000]);

    replica.write(Mutation::Erase { log: LOG, position });
    assert_eq!(append_at(replica, 6, 2000), Err(Error::TimeOutOfOrder), "that is the limit");
}

#[test]
fn history_follows_nothing_but_markers_whether_or_not_their_record_is_still_stored() {
    for (is_trimmed, moved) in [true, false].into_iter().flat_map(|it| MOVES.map(|how| (it, how))) {
        let replica = &mut Replica::in_memory();
        let position = append_at(replica, 6, 10).unwrap();
        replica.wait(Duration::from_secs(60));
        let marker = replica.write(Mutation::Replace { log: LOG, position, record: "new".into() });
        replica.write(match is_trimmed {
            true => Mutation::Trim { log: LOG, before: marker },
            false => Mutation::SetMaxAge { log: LOG, max_age: Some(Duration::from_secs(30)) },
        });
        moved(replica);
        assert_eq!(replica.positions(), [marker]);
        assert_eq!(append_at(replica, 6, 5).err(), None);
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
