//! Histories that part at a recovery or a restore know nothing of each other, and no clock orders them.
//! What a client holds from one must do no harm in another.
//!
//! These shards have never leapt, so they have the rules of format 6. Those of format 7 are in `leaps`.

use flotilla_shard::{ChangeLists, Command, EngineError, Lacks, MemEngine, RestoreStep};
use flotilla_types::{
    Condition, Epoch, EpochStart, Error, FormatVersion, Guard, LogRange, Mutation, RESTORE_KEY,
    Target, Write,
};

use crate::replica::*;

type Shard = Replica<MemEngine>;

/// Where two epochs of one number start. Each history is tried as the lower and as the higher.
const DRAWS: [[u64; 2]; 2] = [[1 << 33, 1 << 41], [1 << 41, 1 << 33]];

fn with_records(count: usize) -> Shard {
    let mut shard = Replica::in_memory();
    (0..count).for_each(|_| _ = shard.write(append(1)));
    shard
}

fn recover(mut shard: Shard, epoch: u16, random: u64) -> Shard {
    let start = EpochStart::drawn(Epoch(epoch), random);
    shard.propose(Command::start_epoch_after_loss(start)).unwrap();
    shard
}

fn blank_in(epoch: u16, random: u64) -> Shard {
    let mut shard = Replica::in_memory();
    shard.propose(Command::start_epoch(EpochStart::drawn(Epoch(epoch), random))).unwrap();
    shard
}

fn restore(original: Shard, epoch: u16, random: u64) -> Shard {
    restore_into(blank_in(epoch, random), original, epoch)
}

fn restore_into(mut copy: Shard, mut original: Shard, epoch: u16) -> Shard {
    let chunks = chunks(original.shard.snapshot(&original.view), 100);
    copy.now = original.now;
    let loads = chunks.iter().map(|chunk| RestoreStep::Chunk(chunk));
    let finish = RestoreStep::Finish { chunks: chunks.len() as u32 };
    for step in [RestoreStep::Claim(Epoch(epoch))].into_iter().chain(loads).chain([finish]) {
        copy.propose(Command::restore(7, step)).unwrap();
    }
    copy
}

const WAYS: [fn(Shard, u16, u64) -> Shard; 2] = [recover, restore];

/// A write whose id no other copy has used.
fn new_write(shard: &mut Shard, mutation: Mutation) -> Write {
    Write { id: flotilla_types::RequestId::NONE, ..shard.new_write(shard.now, mutation) }
}

fn write(shard: &mut Shard, mutation: Mutation) -> Outcome {
    let write = new_write(shard, mutation);
    shard.send(&write)
}

fn append_to(shard: &mut Shard) -> u64 {
    write(shard, append(1)).unwrap()[0].version
}

fn takes_cursor(shard: &Shard, range: LogRange) -> bool {
    match shard.shard.read(read_log(range, 0), &shard.view) {
        Err(refusal) => assert_eq!(refusal, Error::from_another_history()),
        read => match finish(read) {
            Ok(_) => return true,
            Err(refusal) => {
                assert!(matches!(refusal, EngineError::ForeignCursor))
            }
        },
    }
    false
}

#[test]
fn a_guard_from_another_history_does_not_pass_though_both_had_the_same_clock() {
    for (way, draws) in WAYS.into_iter().flat_map(|way| DRAWS.map(|draws| (way, draws))) {
        let [mut one, mut other] = draws.map(|random| way(with_records(3), 1, random));
        let [stale, own] = [&mut one, &mut other].map(|it| write(it, put("key", 1)).unwrap()[0]);
        for (version, passes) in [(stale.version, false), (own.version, true)] {
            let guards = vec![Guard { key: "key".into(), condition: Condition::Version(version) }];
            let guarded = Write { guards, ..new_write(&mut other, put("key", 2)) };
            assert_eq!(other.send(&guarded).is_ok(), passes);
        }
    }
}

/// The other went on from a longer copy, so even a cursor below its new positions would skip records.
#[test]
fn a_cursor_or_trim_from_another_history_is_refused_wherever_it_falls() {
    for (way, draws) in WAYS.into_iter().flat_map(|way| DRAWS.map(|draws| (way, draws))) {
        let cursor = append_to(&mut way(with_records(3), 1, draws[0])) + 1;
        let mut other = way(with_records(5), 1, draws[1]);
        for later_epoch in 2..5 {
            append_to(&mut other);
            other.reload();
            let records = other.positions();
            assert!(!takes_cursor(&other, LogRange::From(cursor)));
            let trim = write(&mut other, Mutation::Trim { log: LOG, before: cursor });
            assert_eq!((trim, other.positions()), (Err(Error::from_another_history()), records));
            other = way(other, later_epoch, draws[0]);
            assert!(!takes_cursor(&other, LogRange::Before(cursor)));
        }
    }
}

#[test]
fn cursors_of_a_shards_own_past_and_of_writes_that_it_lost_stay_good() {
    for way in WAYS {
        let mut shard = with_records(3);
        let mut cursors = vec![0, 1, 4, 1 << 43, i64::MAX as u64, u64::MAX];
        for epoch in 1..80 {
            shard = way(shard, epoch, 1 << 35);
            let position = append_to(&mut shard);
            for &cursor in cursors.iter().chain(&[position, position + 1]) {
                assert!(takes_cursor(&shard, LogRange::From(cursor)), "{cursor} in epoch {epoch}");
                assert!(takes_cursor(&shard, LogRange::Before(cursor)));
            }
            assert!(!takes_cursor(&shard, LogRange::From(position + 2)));
            assert!(takes_cursor(&shard, LogRange::Before(position + 2)), "it skips nothing");
            cursors.extend([position, position + 1, position + 1_000_000]);
            shard.reload();
        }
        write(&mut shard, Mutation::Trim { log: LOG, before: u64::MAX }).unwrap();
        assert_eq!(shard.positions(), []);
    }
}

#[test]
fn a_skip_spoils_no_cursor_of_the_past_and_takes_none_that_would_pass_over_records() {
    let skip = |random| {
        let mut shard = with_records(3);
        shard.propose(Command::skip(random)).unwrap();
        (append_to(&mut shard), shard)
    };
    let ((lower, shard), (higher, _)) = (skip(0), skip(u32::MAX));
    assert!(lower > 1 << 32 && !takes_cursor(&shard, LogRange::From(higher + 1)));
    assert!([0, 4, 1000, lower + 1].into_iter().all(|it| takes_cursor(&shard, LogRange::From(it))));
}

#[test]
fn a_cursor_of_a_lost_history_is_refused_after_a_further_skip_too() {
    let mut shard = with_records(3);
    shard.propose(Command::skip(0)).unwrap();
    let lost = append_to(&mut shard) + (1 << 30);
    shard.propose(Command::skip(0)).unwrap();
    assert!(!takes_cursor(&shard, LogRange::From(lost)), "it would pass over a record");
    shard.reload();
    assert!(!takes_cursor(&shard, LogRange::From(lost)));
    let trim = write(&mut shard, Mutation::Trim { log: LOG, before: lost });
    assert_eq!((trim, shard.positions().len()), (Err(Error::from_another_history()), 4));

    // Nor is its reader left unaware of a record that has gone since.
    let unseen = shard.positions()[3];
    write(&mut shard, Mutation::Trim { log: LOG, before: unseen + 1 }).unwrap();
    assert!(!takes_cursor(&shard, LogRange::From(lost)));
}

#[test]
fn after_any_number_of_skips_a_shard_takes_its_own_cursors_those_near_them_and_javascripts_largest()
{
    let (mut shard, mut cursors) = (with_records(3), vec![0, 4, (1 << 53) - 1]);
    for _ in 0..80 {
        shard.propose(Command::skip(1 << 31)).unwrap();
        let position = append_to(&mut shard);
        shard.reload();
        cursors.extend([position - 1000, position, position + 1]);
        assert!(cursors.iter().all(|&it| takes_cursor(&shard, LogRange::From(it))));
        assert!(position < 1 << 33 || !takes_cursor(&shard, LogRange::From(position - (1 << 30))));
        cursors.push(position + 1_000_000);
    }
    write(&mut shard, Mutation::Trim { log: LOG, before: (1 << 53) - 1 }).unwrap();
    assert_eq!(shard.positions(), []);
}

fn claim_for_restore(shard: &mut Shard, counter: u64) -> Write {
    let progress = Mutation::Put { key: RESTORE_KEY, value: format!("1 0 0 {counter} 9").into() };
    let guards = vec![Guard { key: RESTORE_KEY, condition: Condition::Absent }];
    Write { guards, ..new_write(shard, progress) }
}

#[test]
fn a_shard_goes_past_the_backup_of_one_that_has_skipped_a_hundred_times() {
    let (mut shard, counter) = (with_records(3), 100 << 33);
    let claim = Command::write(&claim_for_restore(&mut shard, counter));
    shard.propose(claim.in_format(|| FormatVersion::V6)).unwrap();
    assert!(append_to(&mut shard) > counter);
}

#[test]
fn in_format_5_a_restores_claim_changes_no_counter() {
    let mut shard = with_records(3);
    let claim = Command::write(&claim_for_restore(&mut shard, 500));
    shard.propose(claim).unwrap();
    assert_eq!(shard.shard.counter(), 4);
    assert_eq!(append_to(&mut shard), 5);
}

/// It is of another shard, which skipped less far.
#[test]
fn a_cursor_that_a_restored_room_had_stored_is_taken_though_it_falls_in_a_skip() {
    let mut shard = blank_in(1, 1 << 35);
    write(&mut shard, put("key", 1)).unwrap();
    shard.propose(Command::skip(u32::MAX)).unwrap();
    let stored = append_to(&mut shard) - (1 << 30);
    assert!(takes_cursor(&shard, LogRange::From(stored)), "it is below the whole log");
    write(&mut shard, Mutation::Trim { log: LOG, before: stored - 5 }).unwrap();
    shard.reload();
    assert!(takes_cursor(&shard, LogRange::From(stored)) && shard.positions().len() == 1);
}

#[test]
fn a_room_that_was_dropped_for_its_restore_takes_its_stored_cursors_too() {
    for is_stored in [false, true] {
        let mut shard = with_records(3);
        shard.propose(Command::skip(0)).unwrap();
        write(&mut shard, Mutation::DropPartition).unwrap();
        shard.propose(Command::skip(0)).unwrap();
        let stored = append_to(&mut shard) - (1 << 30);
        is_stored.then(|| shard.reload());
        assert!(takes_cursor(&shard, LogRange::From(stored)));
    }
}

#[test]
fn a_watch_of_a_lost_history_is_not_told_that_nothing_has_changed() {
    let skipped = |random| {
        let mut shard = with_records(3);
        shard.propose(Command::skip(random)).unwrap();
        shard
    };
    let (lost, mut shard) = (append_to(&mut skipped(0)), skipped(1 << 30));
    let own = append_to(&mut shard);
    let mut lists = ChangeLists::default();
    crate::changes::checkpoint(&mut shard, &mut lists);
    let lacks =
        |after| shard.shard.watch_lacks(b"quiet", (Target::Prefix, b""), Some(after), &lists);
    assert_eq!([own, lost].map(lacks), [Ok(Lacks::Nothing), Ok(Lacks::State)]);
}

#[test]
fn a_shard_that_was_never_recovered_takes_any_cursor() {
    let mut shard = with_records(3);
    assert!(takes_cursor(&shard, LogRange::From(1 << 50)));
    write(&mut shard, Mutation::Trim { log: LOG, before: 1 << 50 }).unwrap();
}

#[test]
fn a_shard_that_began_again_empty_takes_every_earlier_cursor() {
    let cursor = append_to(&mut recover(with_records(3), 1, 1 << 35)) + 1;
    let mut empty = recover(with_records(0), 2, 1 << 35);
    append_to(&mut empty);
    assert!(takes_cursor(&empty, LogRange::From(cursor)));
}

/// A subscriber resumes from there, whether or not it has been sent anything.
#[test]
fn the_progress_of_a_blank_shard_passes_over_nothing_that_is_then_restored() {
    let (mut blank, lists) = (blank_in(32, 1 << 35), ChangeLists::default());
    blank.reload();
    let through = blank.shard.counter();
    let rest = |it: &Shard| it.shard.recent_records(&ROOM, &LOG, through, true, &lists, &it.view);
    assert!(rest(&blank).unwrap().is_some(), "a follower can never catch up");

    let copy = restore_into(blank, with_records(3), 32);
    assert!(through < copy.positions()[0], "a follower skips the restored records");
    assert!(takes_cursor(&copy, LogRange::From(through + 1)));
    let lacks = copy.shard.watch_lacks(&ROOM, (Target::Prefix, b""), Some(through), &lists);
    assert_eq!(lacks, Ok(Lacks::State));
}

#[test]
fn a_trim_that_was_refused_is_refused_again_once_the_shard_has_passed_it() {
    let mut shard = recover(with_records(0), 1, 1 << 35);
    let before = append_to(&mut shard) + 3;
    let trim = shard.new_write(shard.now, Mutation::Trim { log: LOG, before });
    for _ in 0..5 {
        assert_eq!(shard.send(&trim), Err(Error::from_another_history()));
        append_to(&mut shard);
        shard.reload();
    }
}

/// The copy missed the claim, and the map that rescued it is in no later epoch.
#[test]
fn a_blank_shard_can_still_be_restored_after_any_rescue_and_a_used_one_cannot() {
    for (records, is_blank) in [(0, true), (1, false)] {
        let mut shard = Replica::in_memory();
        (0..records).for_each(|_| _ = append_to(&mut shard));
        let mut shard = recover(recover(shard, 32, 1 << 35), 2, 1 << 35);
        shard.reload();
        let claim = shard.propose(Command::restore(7, RestoreStep::Claim(Epoch(33))));
        assert_eq!(claim.is_ok(), is_blank);
    }
}

#[test]
fn positions_stay_below_two_to_the_53_until_epoch_512() {
    let mut shard = recover(with_records(1), 511, u64::MAX);
    assert!(append_to(&mut shard) + (1 << 43) <= 1 << 53);
}
