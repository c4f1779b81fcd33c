//! From format 7 on, numbers leap at each term and skip at each restart of a whole group.

use std::time::Duration;

use flotilla_shard::feed::{PageRequest, Position};
use flotilla_shard::{
    CheckedChunk, ChunkHead, Command, EngineError, Leap, MemEngine, Read, STRIDE,
};
use flotilla_types::feed::Kind;
use flotilla_types::{
    Epoch, EpochStart, Error, FormatVersion, LogRange, MaxAgeRule, MaxAgeRules, Mutation,
    RequestId, Restoring, ShardId, Write,
};

use crate::replica::*;
use crate::restored_logs::{self, pass};

pub type Shard = Replica<MemEngine>;

pub fn write(shard: &mut Shard, mutation: Mutation) -> Outcome {
    let write = Write { id: RequestId::NONE, ..shard.new_write(shard.now, mutation) };
    shard.send(&write)
}

pub fn append_to(shard: &mut Shard) -> u64 {
    write(shard, append(1)).unwrap()[0].version
}

/// A new leader, which has applied everything. With a draw, it skips.
fn elect(shard: &mut Shard, draw: Option<u32>) {
    let (term, settled) = (shard.shard.leapt_in().unwrap_or(1) + 1, shard.shard.counter());
    let (skips, random) = (draw.is_some(), draw.unwrap_or(0));
    shard
        .propose(Command::leap(&Leap { term, settled, skips, random, ..Leap::default() }))
        .unwrap();
}

fn with_records(count: usize) -> Shard {
    let mut shard = Replica::in_memory();
    elect(&mut shard, None);
    (0..count).for_each(|_| _ = append_to(&mut shard));
    shard
}

fn recover(shard: &mut Shard, epoch: u16, random: u64) {
    elect(shard, Some(0));
    shard
        .propose(Command::start_epoch_after_loss(EpochStart::drawn(Epoch(epoch), random)))
        .unwrap();
}

/// Where its reader is told to read again, if it is refused.
pub fn refusal_of(shard: &Shard, cursor: u64) -> Option<u64> {
    match shard.shard.read(read_log(LogRange::From(cursor), 1), &shard.view) {
        Err(Error::ForeignPosition { resume_from }) => Some(resume_from),
        Ok(Read::Deferred(lookup)) => match lookup.run() {
            Err(EngineError::ForeignCursor) => Some(0),
            answer => answer.map(|_| None).unwrap(),
        },
        read => read.map(|_| None).unwrap(),
    }
}

/// Whether a backup that ended at `counter` can be followed by an increment.
pub fn allows_increment(shard: &mut Shard, counter: u64) -> bool {
    shard.shard.snapshot(&shard.view).since(counter)
}

/// Brings a feed up to date, and returns whether that began with a reset.
pub fn resets(shard: &Shard, position: &mut Position) -> bool {
    let (mut was_reset, mut stored) = (false, Vec::new());
    position.encode(ShardId(0), &mut stored);
    *position = Position::decode(ShardId(0), &stored).unwrap();
    position.rewind();
    while !position.is_whole() {
        let request = PageRequest {
            position: position.clone(),
            prefix: "".into(),
            page_bytes: 1 << 20,
            group: None,
        };
        let page = shard.shard.walk(request, &Default::default(), &shard.view).unwrap();
        let page = page.run().unwrap();
        was_reset |= page.changes.unpack().any(|it| matches!(it.kind, Kind::Reset(_)));
        *position = page.position;
    }
    was_reset
}

pub fn feed_of(shard: &Shard) -> Position {
    let mut position = Position::default();
    resets(shard, &mut position);
    position
}

#[test]
fn numbers_leap_at_the_first_write_of_a_later_term_and_failovers_refuse_no_cursor() {
    let mut shard = with_records(3);
    assert_eq!(shard.positions(), [1, 2, 3]);
    (0..2).for_each(|_| elect(&mut shard, None));
    shard.reload();
    assert_eq!(shard.shard.counter(), 3, "an idle shard's counter moved");
    assert_eq!([(); 2].map(|_| append_to(&mut shard)), [2 * STRIDE + 4, 2 * STRIDE + 5]);
    assert!([0, 4, STRIDE, 1 << 50].into_iter().all(|it| refusal_of(&shard, it).is_none()));
}

#[test]
fn a_cursor_one_past_a_span_is_refused_and_sent_to_the_start() {
    for is_recovered in [false, true] {
        let mut shard = with_records(3);
        if is_recovered {
            recover(&mut shard, 1, 1 << 35)
        } else {
            elect(&mut shard, Some(9))
        }
        assert_eq!(refusal_of(&shard, 5), Some(0), "before any write");
        let next = append_to(&mut shard);
        for move_state in MOVES {
            move_state(&mut shard);
            let cursors = [0, 1, 4, 5, 4 + STRIDE, 1 << 30, next - 1, next, next + 1];
            let refusals = [None, None, None, Some(0), Some(0), Some(0), Some(0), None, None];
            assert_eq!(cursors.map(|it| refusal_of(&shard, it)), refusals);
        }
    }
}

#[test]
fn a_trim_into_a_skip_that_it_makes_is_refused_and_so_is_its_retry() {
    let mut shard = with_records(3);
    elect(&mut shard, Some(9));
    shard.checkpoint();
    let trim = shard.new_write(shard.now, Mutation::Trim { log: LOG, before: 9 });
    for _ in 0..2 {
        assert_eq!(shard.send(&trim), Err(Error::ForeignPosition { resume_from: 4 }));
        shard.reload();
    }
    assert_eq!(shard.positions(), [1, 2, 3]);
    write(&mut shard, Mutation::Trim { log: LOG, before: (1 << 53) - 1 }).unwrap();
    assert_eq!(shard.positions(), []);
}

/// The leader of term 3 lacked the last two records. Its tail was recovered from a copy, and then given up again.
#[test]
fn a_cursor_in_a_leap_that_a_skip_has_taken_over_is_refused() {
    let mut shard = with_records(3);
    shard.propose(Command::leap(&Leap { term: 4, settled: 1, ..Leap::default() })).unwrap();
    elect(&mut shard, Some(0));
    assert_eq!(refusal_of(&shard, STRIDE + 3), Some(0));
}

/// The backup ends at 10, and its history went on. A second room of it needs no second skip.
#[test]
fn a_shard_that_is_just_past_a_restored_rooms_backup_still_skips_what_that_history_lost() {
    let mut shard = with_records(20);
    let [first, second] = [(); 2].map(|_| {
        let pass = Mutation::restore("", Restoring::PassCounter { counter: 10, random: 7 });
        let pass = Command::write(&shard.new_write(shard.now, pass));
        shard.propose(pass.in_format(|| FormatVersion::V7)).unwrap();
        append_to(&mut shard)
    });
    assert!(first > 1 << 32 && second < first + 9, "it gave out {first} and {second}");
}

/// The two draws are as close as they are once in 33,000 times.
#[test]
fn a_trim_from_another_history_is_refused_though_it_falls_just_past_an_ended_epoch() {
    let [mut one, mut other] = [(); 2].map(|_| with_records(3));
    recover(&mut one, 1, (1 << 35) + (1 << 27));
    let before = append_to(&mut one) + 1;
    recover(&mut other, 1, 1 << 35);
    let unseen = append_to(&mut other);
    recover(&mut other, 2, 1 << 35);
    let trim = write(&mut other, Mutation::Trim { log: LOG, before });
    assert!(other.positions().contains(&unseen), "it dropped unseen records");
    assert_eq!(trim, Err(Error::from_another_history()));
}

/// One leader had an older map, and wrote before it began the epoch.
#[test]
fn two_logs_that_begin_one_epoch_in_different_terms_share_no_number() {
    let start = || Command::start_epoch(EpochStart::drawn(Epoch(1), 1 << 35));
    let [mut tail, mut other] = [(); 2].map(|_| with_records(3));
    elect(&mut other, None);
    append_to(&mut other);
    let [bobs, anns] = [&mut tail, &mut other].map(|shard| {
        shard.propose(start()).unwrap();
        append_to(shard)
    });
    assert!(bobs + STRIDE <= anns && Epoch::of(bobs) == Epoch(1));
}

#[test]
fn numbers_from_before_the_first_leap_are_judged_as_in_format_6() {
    let mut shard = Replica::in_memory();
    let mut cursors = vec![0, 1 << 31];
    for random in [1 << 31, 5, 1 << 30] {
        let position = append_to(&mut shard);
        let around = [0, 1, 2, 1 << 21, 1 << 23, 1 << 29].map(|it| position + it);
        cursors.extend(around.into_iter().chain([position.saturating_sub(1000)]));
        shard.propose(Command::skip(random)).unwrap();
    }
    append_to(&mut shard);
    let judge = |shard: &mut Shard| {
        Vec::from_iter(
            cursors.iter().map(|&it| (refusal_of(shard, it), allows_increment(shard, it))),
        )
    };
    let before = judge(&mut shard);
    assert!([(None, true), (None, false), (Some(0), false)].iter().all(|it| before.contains(it)));
    let mut feed = feed_of(&shard);
    for draw in [None, Some(7)] {
        elect(&mut shard, draw);
        append_to(&mut shard);
        shard.reload();
        assert_eq!(judge(&mut shard), before);
        assert!(!resets(&shard, &mut feed));
    }
}

#[test]
fn a_backup_of_a_shard_that_has_leapt_needs_format_7_and_the_copy_leaps_by_its_own_terms() {
    let mut original = with_records(3);
    (0..50).for_each(|_| elect(&mut original, None));
    let chunks = chunks(original.shard.snapshot(&original.view), 100);
    assert_eq!(CheckedChunk::new(chunks[0].clone()).unwrap().format, FormatVersion::V7);
    let mut copy = with_records(0);
    elect(&mut copy, Some(1));
    copy.restore(&chunks);
    let first = append_to(&mut copy);
    elect(&mut copy, None);
    assert_eq!((Epoch::of(first), append_to(&mut copy)), (Epoch(32), first + STRIDE + 1));
    assert_eq!([4, 5].map(|it| refusal_of(&copy, it)), [None, Some(0)]);
    assert!(!allows_increment(&mut copy, 3));
}

/// Each failover is followed by a handover back, and each restart draws the longest skip.
#[test]
fn ten_years_of_a_failover_each_hour_and_a_restart_each_day_use_a_hundredth_of_javascripts_numbers()
{
    let mut shard = with_records(1);
    let (mut feed, mut cursors) = (feed_of(&shard), vec![2]);
    let first_feed = feed.clone();
    for _day in 0..3653 {
        for _term in 0..48 {
            elect(&mut shard, None);
            write(&mut shard, put("key", 1)).unwrap();
        }
        let backed_up = shard.shard.counter();
        elect(&mut shard, Some(u32::MAX));
        cursors.extend([backed_up + 1, append_to(&mut shard) + 1]);
        shard.checkpoint();
        assert!(allows_increment(&mut shard, backed_up) && !resets(&shard, &mut feed));
    }
    shard.reload();
    assert!(cursors.iter().all(|&it| refusal_of(&shard, it).is_none()));
    assert!(allows_increment(&mut shard, 1) && !resets(&shard, &mut first_feed.clone()));

    let writes = 100_000 * 3653 * 86_400;
    assert!(shard.shard.counter() + writes < (1 << 53) / 100);
    assert_eq!((shard.shard.epoch(), shard.shard.epoch_reached()), (Epoch(0), Epoch(1)));
    let head = CheckedChunk::new(chunks(shard.shard.snapshot(&shard.view), 1).remove(0)).unwrap();
    assert!(head.head.len() < 1024, "its header has {} bytes", head.head.len());
    let latest_skips = cursors.iter().rev().skip(1).step_by(2).take(64);
    assert!(latest_skips.into_iter().all(|&it| refusal_of(&shard, it + 1) == Some(0)));
}

#[test]
fn restarts_do_not_make_a_shard_forget_what_a_recovery_lost() {
    let mut shard = with_records(3);
    recover(&mut shard, 1, 1 << 35);
    for _ in 0..200 {
        elect(&mut shard, Some(0));
        append_to(&mut shard);
    }
    assert_eq!(refusal_of(&shard, 5), Some(0));
}

/// Its next write takes the last number but one of epoch 0.
fn at_the_end_of_an_epoch() -> Shard {
    let mut shard = with_records(3);
    (0..4094).for_each(|_| elect(&mut shard, Some(0)));
    elect(&mut shard, Some(u32::MAX - 4));
    shard
}

#[test]
fn numbers_run_on_over_the_end_of_an_epoch_and_a_recovery_still_goes_above_them() {
    let (mut shard, base) = (at_the_end_of_an_epoch(), Epoch(1).base());
    let mut feed = feed_of(&shard);
    for position in base - 1..base + 4 {
        assert_eq!(append_to(&mut shard), position);
        shard.reload();
        assert!(!shard.shard.was_restored() && shard.shard.counter() == position);
        assert!(allows_increment(&mut shard, position - 1) && !resets(&shard, &mut feed));
        assert_eq!([4, position + 1].map(|it| refusal_of(&shard, it)), [None, None]);
    }
    // A map that counts only to the next epoch must still be followed.
    assert_eq!((shard.shard.epoch(), shard.shard.epoch_reached()), (Epoch(0), Epoch(1)));
    shard.propose(Command::start_epoch(EpochStart::drawn(Epoch(1), 2))).unwrap();
    assert!(append_to(&mut shard) > base + (1 << 32) && shard.shard.epoch() == Epoch(1));
    assert!(resets(&shard, &mut feed) && refusal_of(&shard, base + 5) == Some(0));
}

#[test]
fn a_feed_whose_lost_history_had_crossed_into_the_next_epoch_gets_a_reset() {
    let [mut lost, mut shard] = [(); 2].map(|_| at_the_end_of_an_epoch());
    append_to(&mut shard);
    (0..9).for_each(|_| _ = append_to(&mut lost));
    elect(&mut shard, Some(0));
    assert!(resets(&shard, &mut feed_of(&lost)));
}

#[test]
fn a_shard_keeps_the_latest_leaps_of_its_terms() {
    let mut shard = with_records(1);
    for vouch in 1..=20 {
        let term_leaps = Vec::from_iter((1..=vouch).map(|it| (it << 11, it)));
        let leap = Leap { term: vouch << 11, term_leaps, ..Leap::default() };
        shard.propose(Command::leap(&leap)).unwrap();
    }
    elect(&mut shard, None);
    MOVES[3](&mut shard);
    assert_eq!(shard.shard.term_leaps(), Vec::from_iter((5..=20).map(|it| (it << 11, it))));
}

#[test]
fn a_leap_and_the_header_that_it_leads_to_keep_their_bytes() {
    let mut shard = with_records(3);
    recover(&mut shard, 1, 1 << 35);
    elect(&mut shard, None);
    append_to(&mut shard);
    let (settled, term_leaps) = (shard.shard.counter(), vec![(2000, 9)]);
    let leap = Leap { term: 2001, settled, skips: true, random: 77, term_leaps };
    let leap = Command::leap(&leap).stamp(Default::default());
    shard.apply(&leap).unwrap();
    let chunk = chunks(shard.shard.snapshot(&shard.view), 1000).remove(0);
    assert_eq!(format!("{leap:x}\n{chunk:x}\n"), include_str!("../fixtures/v7/leap.hex"));
}

#[test]
fn neither_a_feed_nor_an_increment_goes_on_from_a_trim_or_a_rule_which_a_return_to_copies_undid() {
    let rule = MaxAgeRule { prefix: "".into(), log: None, max_age: Duration::from_secs(1) };
    let rules = MaxAgeRules { version: 1, rules: vec![rule] };
    for is_a_trim in [true, false] {
        let [mut lost, mut shard] = [(); 2].map(|_| with_records(3));
        match is_a_trim {
            true => restored_logs::write(&mut lost, Mutation::Trim { log: LOG, before: 3 }),
            false => lost.propose(Command::set_max_ages(&rules)),
        }
        .unwrap();
        elect(&mut shard, Some(0));
        append_to(&mut shard);
        assert!(resets(&shard, &mut feed_of(&lost)), "it lacks records that the shard has");
        assert!(!allows_increment(&mut shard, lost.shard.counter()));
    }
}

/// Expiry takes no number, so every feed here has the same counter. The shard then keeps its records after all.
#[test]
fn a_feed_that_saw_records_expire_in_time_which_a_return_to_copies_undid_gets_a_reset() {
    let age =
        |seconds| Mutation::SetMaxAge { log: LOG, max_age: Some(Duration::from_secs(seconds)) };
    let [mut lost, mut shard] = [(); 2].map(|_| {
        let mut shard = with_records(3);
        write(&mut shard, age(100)).unwrap();
        shard.wait(Duration::from_secs(50));
        shard.propose(Command::tick()).unwrap();
        shard
    });
    lost.wait(Duration::from_secs(70));
    assert_eq!(lost.positions(), []);
    let (before_the_copy, after_it) = (feed_of(&shard), feed_of(&lost));
    elect(&mut shard, Some(0));
    let mut after_the_return = feed_of(&shard);
    for step in 0..3 {
        assert!(resets(&shard, &mut after_it.clone()), "it lacks records after step {step}");
        assert!(!resets(&shard, &mut before_the_copy.clone()));
        assert!(!resets(&shard, &mut after_the_return));
        shard.wait(Duration::from_secs(40));
        match step {
            0 => write(&mut shard, age(1000)),
            _ => shard.propose(Command::tick()),
        }
        .unwrap();
        shard.reload();
    }
    assert_eq!(shard.positions(), [1, 2, 3]);
}

/// The backup was taken in the lost history, and so lacks the records.
#[test]
fn no_increment_goes_on_from_an_expiry_which_a_return_to_copies_undid() {
    let age =
        |seconds| Mutation::SetMaxAge { log: LOG, max_age: Some(Duration::from_secs(seconds)) };
    let [mut lost, mut shard] = [(); 2].map(|_| {
        let mut shard = with_records(3);
        write(&mut shard, age(100)).unwrap();
        shard
    });
    lost.wait(Duration::from_secs(120));
    lost.propose(Command::tick()).unwrap();
    assert_eq!(lost.positions(), []);

    elect(&mut shard, Some(0));
    write(&mut shard, age(1000)).unwrap();
    assert_eq!(shard.positions(), [1, 2, 3]);
    let [last, next] = [&mut lost, &mut shard]
        .map(|it| ChunkHead::of(&chunks(it.shard.snapshot(&it.view), 1000)[0]).unwrap());
    assert!(!next.had_reached(last.time(), last.counter), "the backup would never get them");
    assert!(next.had_reached(next.time(), next.counter));
}

/// One lost cursor lies among the shard's records, and the other beyond its backup.
#[test]
fn lost_cursors_are_still_refused_and_others_taken_wherever_their_room_is_restored_again_and_again()
{
    let [mut lost, mut shard] = [(); 2].map(|_| with_records(1));
    let mut cursors = Vec::new();
    for draw in [0, 0, u32::MAX] {
        elect(&mut lost, Some(draw));
        cursors.push(append_to(&mut lost) + 1);
    }
    for _ in 0..2 {
        elect(&mut shard, Some(1 << 30));
        append_to(&mut shard);
    }
    (0..5).for_each(|_| _ = write(&mut shard, put("key", 1)).unwrap());
    let (positions, mut good) = (shard.positions(), vec![shard.shard.counter() + 1]);
    good.extend(positions.iter().flat_map(|&it| [it, it + 1]));
    assert!(cursors.iter().all(|&it| refusal_of(&shard, it).is_some()));

    let backup = restored_logs::back_up(&mut shard);
    restored_logs::drop_and_restore(&mut shard, &backup);
    for (round, relocate) in (0..).zip(MOVES) {
        for &before in &cursors[1..] {
            assert_eq!(
                refusal_of(&shard, before),
                Some(0),
                "it skips a record that its reader never saw"
            );
            let trim = restored_logs::write(&mut shard, Mutation::Trim { log: LOG, before });
            assert_eq!(trim, Err(Error::from_another_history()));
        }
        assert!(good.iter().all(|&it| refusal_of(&shard, it).is_none()));
        assert_eq!(shard.positions(), positions);
        good.push(shard.shard.counter());
        let backup = restored_logs::back_up(&mut shard);
        // Every other one hands out its first number above all of these.
        shard = with_records(0);
        if round % 2 == 1 {
            recover(&mut shard, round, 1 << 35);
        }
        restored_logs::drop_and_restore(&mut shard, &backup);
        relocate(&mut shard);
    }
    restored_logs::write(&mut shard, Mutation::Trim { log: LOG, before: good[0] }).unwrap();
    assert_eq!(shard.positions(), []);
}

#[test]
fn a_feed_gets_a_reset_if_a_return_to_copies_undid_a_rooms_restore_from_a_later_epoch() {
    let [mut lost, mut shard] = [(); 2].map(|_| with_records(3));
    restored_logs::write(&mut lost, pass(Epoch(3).base() + 5)).unwrap();
    let mut position = feed_of(&lost);
    elect(&mut shard, Some(0));
    append_to(&mut shard);
    assert!(resets(&shard, &mut position));
}
