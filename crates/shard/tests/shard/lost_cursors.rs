//! From format 8 on, a reader that has seen lost writes is told so, however long ago they were lost.

use std::time::Duration;

use flotilla_known_issue::known_issue;
use flotilla_shard::{
    ChangeLists, CheckedChunk, ChunkHead, Command, Contents, Lacks, Leap, STRIDE,
};
use flotilla_types::*;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::leaps::{Shard, feed_of, refusal_of, resets};
use crate::replica::*;
use crate::restored_logs::{back_up, begin, record};

fn write(shard: &mut Shard, mutation: Mutation) -> Outcome {
    let write = Write { id: RequestId::NONE, ..shard.new_write(shard.now, mutation) };
    shard.send_in_format(8, &write)
}

fn append_to(shard: &mut Shard) -> u64 {
    write(shard, append(1)).unwrap()[0].version
}

fn trim(shard: &mut Shard, before: u64) -> Result<(), Error> {
    write(shard, Mutation::Trim { log: LOG, before }).map(drop)
}

/// With a draw, the new leader skips.
fn leap(shard: &Shard, draw: Option<u32>) -> Command {
    let (term, settled) = (shard.shard.leapt_in().unwrap_or(1) + 1, shard.shard.counter());
    let (skips, random) = (draw.is_some(), draw.unwrap_or(0));
    let leap = Leap { term, settled, skips, random, ..Leap::default() };
    Command::leap(&leap).in_format(|| FormatVersion::V8)
}

fn elect(shard: &mut Shard, draw: Option<u32>) {
    shard.propose(leap(shard, draw)).unwrap();
}

fn recover(shard: &mut Shard, epoch: u16, random: u32) {
    elect(shard, Some(random));
    let start = EpochStart::drawn(Epoch(epoch), u64::from(random) << 8 | 1);
    shard.propose(Command::start_epoch_after_loss(start)).unwrap();
}

fn drop_and_restore(shard: &mut Shard, backup: &Contents, random: u32) {
    let past_shards = backup.past_shards.clone();
    let first = [
        Mutation::DropPartition,
        Mutation::restore("", Restoring::PassCounter { counter: backup.counter, random }),
        Mutation::restore(
            RESTORE_KEY,
            Restoring::Begin { trimmed_before: 0, max_age: None, past_shards },
        ),
        begin(0),
    ];
    let records = backup.logs[&LOG].records.iter().map(|it| record(it.position, it.kind));
    first.into_iter().chain(records).for_each(|step| _ = write(shard, step).unwrap());
}

fn with_records(count: usize) -> Shard {
    let mut shard = Replica::in_memory();
    elect(&mut shard, None);
    (0..count).for_each(|_| _ = append_to(&mut shard));
    shard
}

fn assert_refuses(shard: &mut Shard, cursor: u64) {
    assert_eq!(refusal_of(shard, cursor), Some(0), "a read from {cursor} is taken");
    let lists = ChangeLists::default();
    let followed = shard.shard.recent_records(&ROOM, &LOG, cursor - 1, true, &lists, &shard.view);
    assert!(!matches!(followed, Ok(Some(_))), "a follower from {cursor} is served from memory");
    assert_eq!(trim(shard, cursor), Err(Error::from_another_history()));
}

#[test]
fn a_shard_forgets_no_restart_and_no_recovery_and_refuses_no_cursor_that_it_gave() {
    let (mut shard, mut given) = (with_records(1), vec![1]);
    for round in 1..=300 {
        match round % 3 {
            0 => recover(&mut shard, round, 9),
            _ => elect(&mut shard, Some(9)),
        }
        given.push(append_to(&mut shard));
    }
    let mut restored = with_records(0);
    recover(&mut restored, 1, 9);
    restored.restore(&chunks(shard.shard.snapshot(&shard.view), 1 << 20));
    MOVES.iter().for_each(|move_state| move_state(&mut shard));
    for shard in [&mut shard, &mut restored] {
        assert!(given.iter().all(|&it| refusal_of(shard, it + 1).is_none()));
        given[..300].iter().for_each(|&it| assert_refuses(shard, it + 2));
    }
}

#[test]
fn a_lost_cursor_is_refused_though_its_log_has_no_record_before_it() {
    for (kept, is_trimmed) in [(0, false), (2, true)] {
        let mut shard = with_records(kept);
        recover(&mut shard, 1, 9);
        let new = append_to(&mut shard);
        if is_trimmed {
            trim(&mut shard, new).unwrap();
        }
        assert_refuses(&mut shard, kept as u64 + 2);
        assert!([0, 1, new, new + 1].iter().all(|&it| refusal_of(&shard, it).is_none()));
    }
}

/// Its log had no lost record, so it is not refused. But it must hear of a trim of the record that it never saw.
#[test]
fn a_follower_whose_lost_history_skipped_further_may_lack_records_below_its_cursor() {
    let [mut lost, mut shard] = [(); 2].map(|_| with_records(1));
    elect(&mut lost, Some(1 << 30));
    let through = write(&mut lost, put("key", 1)).unwrap()[0].version;
    let [unseen, later] = [(); 2].map(|_| {
        elect(&mut shard, Some(9));
        append_to(&mut shard)
    });
    assert!((unseen..later).contains(&through));
    let may_lack = [through, 1, unseen].map(|it| shard.shard.may_have_records_unseen_at(it));
    assert_eq!(may_lack, [true, false, false]);
}

#[test]
fn a_watch_gets_its_state_while_a_skip_is_owed_and_not_after_a_failover() {
    for draw in [None, Some(9)] {
        let mut shard = with_records(1);
        elect(&mut shard, draw);
        let (watched, lists) = ((Target::Prefix, &b"member/"[..]), ChangeLists::default());
        let lacks = shard.shard.watch_lacks(&ROOM, watched, Some(1), &lists).unwrap();
        assert_eq!(lacks, if draw.is_some() { Lacks::State } else { Lacks::Nothing });
    }
}

#[test]
fn a_feed_that_saw_a_lost_expiry_gets_a_reset_though_the_first_write_counts_no_time() {
    let age =
        |seconds| Mutation::SetMaxAge { log: LOG, max_age: Some(Duration::from_secs(seconds)) };
    let [mut lost, mut shard] = [(); 2].map(|_| with_records(3));
    [&mut lost, &mut shard].into_iter().for_each(|it| _ = write(it, age(100)).unwrap());
    lost.wait(Duration::from_secs(120));
    lost.propose(Command::tick()).unwrap();
    let mut own = feed_of(&shard);
    elect(&mut shard, Some(9));
    write(&mut shard, age(1000)).unwrap();
    assert!(resets(&shard, &mut feed_of(&lost)) && !resets(&shard, &mut own));
}

#[test]
#[known_issue("feed-keeps-lost-changes", fails_with = "it keeps the lost record")]
fn a_feed_that_had_applied_a_lost_change_beyond_its_stored_cursor_gets_a_reset() {
    let [mut lost, mut shard] = [(); 2].map(|_| with_records(1));
    let mut stored = feed_of(&lost);
    append_to(&mut lost);
    assert!(!resets(&lost, &mut stored.clone()));
    elect(&mut shard, Some(9));
    append_to(&mut shard);
    assert!(resets(&shard, &mut stored), "it keeps the lost record");
}

/// The leap is passed over only once the trim's facts have been gathered.
#[test]
fn a_trim_into_the_leap_that_it_makes_is_refused() {
    for format in [7, 8] {
        let mut shard = with_records(1);
        elect(&mut shard, Some(9));
        let last = append_to(&mut shard);
        elect(&mut shard, None);
        let trim =
            shard.new_write(shard.now, Mutation::Trim { log: LOG, before: last + STRIDE / 2 });
        assert_eq!(shard.send_in_format(format, &trim), Err(Error::from_another_history()));
    }
}

#[test]
fn a_room_that_is_restored_again_and_again_refuses_the_cursors_that_each_restore_lost() {
    let (mut shard, mut lost) = (with_records(1), Vec::new());
    for round in 0..40 {
        let backup = back_up(&mut shard);
        lost.push(append_to(&mut shard) + 1);
        drop_and_restore(&mut shard, &backup, round);
        append_to(&mut shard);
    }
    lost.into_iter().for_each(|it| assert_refuses(&mut shard, it));
    assert!(shard.positions().iter().all(|&it| refusal_of(&shard, it + 1).is_none()));
    assert!(back_up(&mut shard).past_shards.len() < 40 * 200, "each repeats the gaps before it");
}

#[test]
fn no_client_can_take_a_restored_rooms_past_shards_away() {
    let (shard, log) = (&mut with_records(0), RESTORE_KEY);
    for mutation in [
        Mutation::Trim { log: log.clone(), before: u64::MAX },
        Mutation::SetMaxAge { log: log.clone(), max_age: None },
        Mutation::DropLog { log },
    ] {
        assert!(matches!(shard.new_write(START, mutation).validate(), Err(Error::Invalid(_))));
    }
}

#[test]
fn a_leap_and_a_write_of_format_8_and_the_header_that_they_lead_to_keep_their_bytes() {
    let mut shard = with_records(3);
    let leap = leap(&shard, Some(77)).stamp(Default::default());
    let write = Command::write(&shard.new_write(START, append(1)));
    let write = shard.stamp(write.in_format(|| FormatVersion::V8));
    [&leap, &write].into_iter().for_each(|it| _ = shard.apply(it).unwrap());
    let chunk = chunks(shard.shard.snapshot(&shard.view), 1000).remove(0);
    assert_eq!(CheckedChunk::new(chunk.clone()).unwrap().format, FormatVersion::V8);
    expect_test::expect_file!["../fixtures/v8/leap.hex"]
        .assert_eq(&format!("{leap:x}\n{write:x}\n{chunk:x}\n"));
}

/// A restart doubts the write after a failover, unless that is known to be committed. A backup is of another history
/// only if its time is later than that write's.
#[test]
fn an_increment_goes_on_over_a_leap_that_a_restart_has_doubted_unless_it_saw_a_later_time() {
    let head =
        |it: &mut Shard| ChunkHead::of(&chunks(it.shard.snapshot(&it.view), 1000)[0]).unwrap();
    let [mut shard, mut lost] = [(); 2].map(|_| {
        let mut shard = with_records(3);
        let max_age = Some(Duration::from_secs(100));
        write(&mut shard, Mutation::SetMaxAge { log: LOG, max_age }).unwrap();
        shard
    });
    let backup = head(&mut shard);
    elect(&mut shard, None);
    append_to(&mut shard);
    shard.checkpoint();
    shard.reload();
    let restart = Leap { term: 4, settled: backup.counter, skips: true, ..Leap::default() };
    shard.propose(Command::leap(&restart).in_format(|| FormatVersion::V8)).unwrap();
    append_to(&mut shard);
    assert!(head(&mut shard).had_reached(backup.time(), backup.counter));

    lost.wait(Duration::from_secs(120));
    lost.propose(Command::tick()).unwrap();
    let backup = head(&mut lost);
    assert!(!head(&mut shard).had_reached(backup.time(), backup.counter));
}

#[test]
fn a_leap_with_its_time_keeps_its_bytes() {
    let mut shard = with_records(1);
    elect(&mut shard, None);
    append_to(&mut shard);
    let chunk = chunks(shard.shard.snapshot(&shard.view), 1000).remove(0);
    CheckedChunk::new(chunk.clone()).unwrap();
    expect_test::expect_file!["../fixtures/v8/dated-leap.hex"].assert_eq(&format!("{chunk:x}\n"));
}

#[derive(Clone)]
enum Step {
    Append,
    Elect(Option<u32>),
    Recover(u16, u32),
    Restore(Contents, u32),
}

fn replay(history: &[Step]) -> Shard {
    let mut shard = with_records(1);
    for step in history {
        match *step {
            Step::Append => _ = append_to(&mut shard),
            Step::Elect(draw) => elect(&mut shard, draw),
            Step::Recover(epoch, random) => recover(&mut shard, epoch, random),
            Step::Restore(ref backup, random) => drop_and_restore(&mut shard, backup, random),
        }
    }
    shard
}

/// A return to copies or a recovery goes on from any earlier moment, and a room's restore from any earlier backup.
/// There is a reader for every moment.
#[test]
fn a_cursor_is_taken_if_and_only_if_the_log_begins_with_what_its_reader_holds() {
    for seed in 0..200 {
        let dice = &mut SmallRng::seed_from_u64(seed);
        let (mut moments, mut readers, mut epoch) = (vec![Vec::new()], Vec::new(), 0);
        for _ in 0..30 {
            let (now, earlier) =
                (moments.last().unwrap(), &moments[dice.random_range(0..moments.len())]);
            let (history, step) = match dice.random_range(0..10) {
                0 => (now, Step::Elect(None)),
                1 => (now, Step::Elect(Some(dice.random()))),
                2 => (earlier, Step::Elect(Some(dice.random()))),
                3 if epoch < 6 => {
                    epoch += 1;
                    (earlier, Step::Recover(epoch, dice.random()))
                }
                4 | 5 => (now, Step::Restore(back_up(&mut replay(earlier)), dice.random())),
                _ => (now, Step::Append),
            };
            let history = [&history[..], &[step]].concat();
            let mut shard = replay(&history);
            MOVES[dice.random_range(0..MOVES.len())](&mut shard);
            let log = shard.positions();
            readers.push(log.clone());
            for held in &readers {
                let cursor = held.last().unwrap() + 1;
                let is_refused = refusal_of(&shard, cursor).is_some();
                assert_eq!(is_refused, !log.starts_with(held), "seed {seed}: {held:?} of {log:?}");
            }
            for held in readers.iter().filter(|it| !log.starts_with(it)) {
                assert_refuses(&mut shard, held.last().unwrap() + 1);
            }
            log.iter().for_each(|it| trim(&mut shard, it + 1).unwrap());
            moments.push(history);
        }
    }
}
