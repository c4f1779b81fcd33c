//! How a shard keeps its versions and positions apart from those of any other history (format 7).
//!
//! Another history can begin in two ways, and neither shows at the time.
//!
//! - A deposed leader's uncommitted writes may yet be committed by a recovery. So numbers *leap* by [`STRIDE`] for
//!   each term, and no leader has that many uncommitted. Two logs then never give one number to different writes.
//! - Every disk may have gone back to a copy, and then terms are used again. So numbers *skip* to a random place
//!   whenever no process of the group has outlived the last leader's.
//!
//! Both are owed until the next write, so the counter of an idle shard stands still. Only a shard in which anything
//! may expire skips sooner, before its time goes on.
//!
//! What is passed over is a *gap*. A cursor in one was given by another history, and may pass over records that its
//! reader has never seen, so a shard that has ever skipped or been recovered refuses it. From format 8 on it forgets only
//! the gaps of leaps.
//!
//! ```text
//! numbers   term │ owed │ settled │ skips, 0 or 1 │ epoch │ floor │ whole from │ last old number │
//!           count │ gaps │ count │ (term │ index)*                                            all varints
//! gap       cause │ its last, less the end of the gap before │ its width │ its last, less its settled │
//!           unless the cause is 0: its time plus one, or 0
//! cause     0 (a leap), 1 (a skip), 2 (a loss), or from format 8 on 3 (a leap with its time)
//! ```

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Epoch, EpochStart, ShardTime};

use crate::header::{LEAP, LEAST_SKIP, LONGEST_JUMP};
use crate::spans::Spans;

/// How far numbers leap for each term. A leader's uncommitted entries must take fewer.
pub const STRIDE: u64 = 1 << 17;
/// A group is founded in term 1, so no leader comes before this term's.
const FIRST_LED_TERM: u64 = 2;
/// Of leaps, and in format 7 of each other cause too. Beyond this the oldest is forgotten, and a cursor in it is taken.
const MOST_GAPS: usize = 64;
/// A leap's gap matters less once the write after it is known to be committed: it can then hold only the tail of a
/// copy that was recovered beside this history. Every busy shard has these, so fewer are kept.
const MOST_SETTLED_LEAPS: usize = 16;
const MOST_TERM_LEAPS: usize = 16;
const DATED_LEAP: u64 = 3;
/// Format 7 took a cursor this close to the start of a gap to be of the history that went on from there.
const NEAR: u64 = 1 << 20;
/// A client can take a shard no further past its own epoch.
const EPOCHS_IN_REACH: u16 = 8;

/// What each leader tells its shard before it proposes a write.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Leap {
    pub term: u64,
    /// The leader's [counter](crate::Shard::counter). No history can have parted from this one before that.
    pub settled: u64,
    /// Whether the group may have gone back, or lost writes.
    pub skips: bool,
    pub random: u32,
    /// See [`Shard::term_leaps`](crate::Shard::term_leaps).
    pub term_leaps: Vec<(u64, u64)>,
}

/// In the order of how much a gap may hide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Leap,
    Skip,
    /// A recovery or a restore.
    Loss,
}

/// The counter went straight from `last` to `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Gap {
    cause: Cause,
    last: u64,
    end: u64,
    /// The history whose numbers lie in it had the same writes as this one up to here.
    settled: u64,
    /// The shard's time when it left `last`, or `NEVER` if that was not noted.
    time: ShardTime,
}

/// The gap that the next write will leave.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Owed {
    count: u64,
    /// The least of all the leaps and skips that make it up. It means nothing without a count.
    settled: u64,
    skips: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Numbers {
    /// Of the last [`Leap`].
    pub term: u64,
    /// Since its first [`Leap`] of that format. It keeps every gap of a skip or a loss, and notes the time of each skip and leap.
    pub are_of_format_8: bool,
    owed: Owed,
    /// That of the last recovery or restore. Enough skips take the counter into later ones.
    pub epoch: Epoch,
    /// Every number that has been handed out is above this.
    pub floor: u64,
    /// Nothing has been undone since the counter was here.
    whole_from: u64,
    /// Numbers up to here were given in an earlier format, and are judged by `old_spans`.
    last_old: u64,
    pub old_spans: Option<Spans>,
    /// In order.
    gaps: Vec<Gap>,
    pub term_leaps: Vec<(u64, u64)>,
}

impl Numbers {
    /// For a shard that has reached `counter` in earlier formats.
    pub fn after(counter: u64, is_unused: bool, old_spans: Option<Spans>) -> Numbers {
        let epoch = Epoch::of(counter);
        Numbers {
            term: 0,
            are_of_format_8: false,
            owed: Owed::default(),
            epoch,
            floor: if is_unused { counter } else { old_spans.as_ref().map_or(0, Spans::floor) },
            whole_from: epoch.base().max(counter.saturating_sub(LEAP - 1)),
            last_old: counter,
            old_spans,
            gaps: Vec::new(),
            term_leaps: Vec::new(),
        }
    }

    pub fn leap(&mut self, leap: &Leap, counter: u64) {
        let terms = leap.term.saturating_sub(self.term.max(FIRST_LED_TERM));
        let (length, settled) = (terms.saturating_mul(STRIDE), leap.settled.min(counter));
        self.term = self.term.max(leap.term);
        // A rescue passes over a million terms, whose leap would be far longer than a skip.
        if leap.skips || length >= LEAST_SKIP {
            self.owe_skip(LEAST_SKIP + u64::from(leap.random), settled);
        } else {
            self.owe(length, settled);
        }
        self.keep_latest(MOST_SETTLED_LEAPS, |gap| gap.cause == Cause::Leap && gap.end <= settled);
        for &entry in &leap.term_leaps {
            if self.term_leaps.last().is_none_or(|&last| last < entry) {
                self.term_leaps.push(entry);
            }
        }
        self.term_leaps.drain(..self.term_leaps.len().saturating_sub(MOST_TERM_LEAPS));
    }

    fn owe(&mut self, count: u64, settled: u64) {
        self.owed.settled = self.settled().map_or(settled, |earlier| earlier.min(settled));
        self.owed.count = self.owed.count.saturating_add(count).min(LONGEST_JUMP);
    }

    pub fn owe_skip(&mut self, count: u64, settled: u64) {
        self.owe(count, settled);
        self.owed.skips = true;
        self.doubt_gaps_after(self.owed.settled, Cause::Skip);
    }

    /// Of what is owed, if anything is.
    fn settled(&self) -> Option<u64> {
        (self.owed.count > 0).then_some(self.owed.settled)
    }

    /// The writes after them were not known to be committed, so another history may have had others there.
    fn doubt_gaps_after(&mut self, settled: u64, cause: Cause) {
        for gap in self.gaps.iter_mut().rev().take_while(|gap| gap.end > settled) {
            (gap.cause, gap.settled) = (gap.cause.max(cause), gap.settled.min(settled));
        }
        self.keep_latest(MOST_GAPS, |gap| gap.cause == Cause::Leap);
        if !self.are_of_format_8 {
            self.keep_latest(MOST_GAPS, |gap| gap.cause == Cause::Skip);
            self.keep_latest(MOST_GAPS, |gap| gap.cause == Cause::Loss);
        }
    }

    fn keep_latest(&mut self, most: usize, is_such: impl Fn(&Gap) -> bool) {
        let surplus = self.gaps.iter().filter(|gap| is_such(gap)).count().saturating_sub(most);
        self.gaps.extract_if(.., |gap| is_such(gap)).take(surplus).for_each(drop);
    }

    /// Call before any number is handed out.
    pub fn pass_owed(&mut self, counter: &mut u64) {
        if self.owed.count > 0 {
            self.go_to(*counter + self.owed.count, Cause::Leap, counter);
        }
    }

    /// Passes over what is owed only if that has a skip.
    pub fn pass_skip_at(&mut self, time: ShardTime, counter: &mut u64) {
        if self.owed.skips {
            self.pass_owed_at(time, counter);
        }
    }

    /// Even a leap's time is noted, since a restart may yet [doubt](Self::doubt_gaps_after) its gap.
    pub fn pass_owed_at(&mut self, time: ShardTime, counter: &mut u64) {
        let last = *counter;
        self.pass_owed(counter);
        if let Some(gap) = self.gaps.last_mut().filter(|gap| gap.last == last) {
            gap.time = time;
        }
    }

    /// No earlier than the shard's time when its counter left `number`. `None` if no gap has followed.
    pub fn time_on_leaving(&self, number: u64) -> Option<ShardTime> {
        let gap = self.gaps.get(self.gaps.partition_point(|gap| gap.last < number))?;
        Some(if gap.cause > Cause::Leap { gap.time } else { ShardTime::NEVER })
    }

    /// Goes on in the epoch of `start`, and at least `count` further. With a count of 0 it does so only once.
    pub fn start_epoch(&mut self, count: u64, start: EpochStart, counter: &mut u64) {
        if count > 0 || start.epoch() > self.epoch {
            self.epoch = self.epoch.max(start.epoch());
            self.go_to(self.landing(*counter, count, start.0), Cause::Loss, counter);
        }
    }

    /// Skips past a backup's counter and whatever its history went on to hand out, unless it is a skip past that
    /// already, or that is out of reach.
    pub fn catch_up_with(&mut self, theirs: u64, random: u32, counter: &mut u64) {
        if theirs.saturating_add(LEAST_SKIP) > *counter
            && Epoch::of(theirs) <= self.epoch.plus(EPOCHS_IN_REACH)
        {
            let count = LEAST_SKIP + u64::from(random);
            self.go_to(self.landing(*counter, count, theirs + count), Cause::Skip, counter);
        }
    }

    /// Two logs may both go to `target`, one of them uncommitted. The low bits keep them as far apart as they were.
    fn landing(&self, counter: u64, count: u64, target: u64) -> u64 {
        let own = counter + self.owed.count;
        let least = own.saturating_add(count.max(LEAST_SKIP));
        if target > least { target + own % LEAST_SKIP } else { least }
    }

    /// Those of a backup become those of the shard that it fills, which is at `end` and was `blank`.
    pub fn restore_into(&mut self, blank: Numbers, mut counter: u64, end: u64) {
        self.are_of_format_8 |= blank.are_of_format_8;
        self.go_to(end, Cause::Loss, &mut counter);
        (self.term, self.epoch, self.term_leaps) = (blank.term, blank.epoch, blank.term_leaps);
        self.owed = Owed { settled: counter, ..blank.owed };
    }

    /// Whatever is owed lies before `end`.
    fn go_to(&mut self, end: u64, cause: Cause, counter: &mut u64) {
        let (last, end) = (*counter, end.min(LONGEST_JUMP));
        if end <= last {
            return;
        }
        let cause = if self.owed.skips { cause.max(Cause::Skip) } else { cause };
        let settled = self.settled().unwrap_or(last);
        self.gaps.push(Gap { cause, last, end, settled, time: ShardTime::NEVER });
        self.doubt_gaps_after(settled, cause);
        if self.floor == last {
            self.floor = end;
        }
        if cause == Cause::Loss {
            self.whole_from = end;
        }
        (self.owed, *counter) = (Owed::default(), end);
    }

    /// Whether any other history may exist. Until then no cursor is refused.
    pub fn have_rivals(&self) -> bool {
        self.owed.skips
            || self.old_spans.is_some()
            || self.gaps.iter().any(|gap| gap.cause > Cause::Leap)
    }

    pub fn owe_a_skip(&self) -> bool {
        self.owed.skips
    }

    pub fn owe_a_gap(&self) -> bool {
        self.owed.count > 0
    }

    /// Whether `cursor` follows a number in a gap, which another history may have given out.
    #[inline]
    pub fn have_lost(&self, cursor: u64) -> bool {
        self.gap_at(cursor.saturating_sub(1)).is_some() && self.have_rivals()
    }

    /// Whether it left `number` by a skip whose time it did not note.
    pub fn left_undated(&self, number: u64) -> bool {
        let gap = self.gap_at(number + 1).filter(|gap| gap.last == number);
        gap.is_some_and(|gap| gap.cause > Cause::Leap && gap.time == ShardTime::NEVER)
    }

    /// Forgets all below it, for whoever judges only later cursors. The times of leaps go too, which format 7 cannot decode.
    pub fn raise_floor(&mut self, floor: u64) {
        self.floor = self.floor.max(floor);
        self.gaps.retain(|gap| gap.end > floor);
        for gap in self.gaps.iter_mut().filter(|gap| gap.cause == Cause::Leap) {
            gap.time = ShardTime::NEVER;
        }
    }

    /// Whether a build of format 7 can decode them.
    pub fn fit_format_7(&self) -> bool {
        self.gaps.len() <= 3 * MOST_GAPS
    }

    /// The gap that hides `number`, at which the counter has therefore never stood.
    fn gap_at(&self, number: u64) -> Option<&Gap> {
        let gap = self.gaps.get(self.gaps.partition_point(|gap| gap.end <= number))?;
        (gap.last < number).then_some(gap)
    }

    /// Whether `cursor` is refused, though every later position will be above it.
    #[inline]
    pub fn have_a_gap_at(&self, cursor: u64) -> bool {
        let seen = cursor.saturating_sub(1);
        match &self.old_spans {
            _ if cursor <= self.floor => false,
            Some(spans) if seen <= self.last_old => spans.have_a_gap_at(cursor),
            _ => self.gap_at(seen).is_some() && self.have_rivals(),
        }
    }

    /// What the outcome of a refused trim of that format holds. It is too late if the lost history had removed or
    /// changed an earlier record, so no reader is given it.
    pub fn resume_from_of_format_7(&self, cursor: u64, counter: u64) -> u64 {
        let seen = cursor.saturating_sub(1);
        let parting = match self.gap_at(seen) {
            Some(gap) => (gap.cause > Cause::Leap).then_some((gap.last, gap.settled)),
            None => (self.owed.skips && seen > counter).then_some((counter, self.owed.settled)),
        };
        parting.filter(|(last, _)| seen - last <= NEAR).map_or(0, |(_, settled)| settled + 1)
    }

    /// Whether the counter has stood at `number`, which is not beyond it, whatever has been undone since.
    pub fn have_been_at(&self, number: u64) -> bool {
        match &self.old_spans {
            Some(spans) if number <= self.last_old => spans.has_been_at(number),
            _ => self.gap_at(number).is_none(),
        }
    }

    /// Whether the counter has stood at `number`, which is not beyond it, and nothing has been undone since.
    pub fn came_from(&self, number: u64) -> bool {
        number >= self.whole_from && self.have_been_at(number)
    }

    /// All but the old spans.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let Numbers { term, owed, epoch, floor, whole_from, last_old, .. } = *self;
        let first = [term, owed.count, owed.settled, owed.skips.into(), epoch.0.into()];
        for number in first.into_iter().chain([floor, whole_from, last_old]) {
            out.varint(number);
        }
        out.varint(self.gaps.len() as u64);
        let mut before = last_old;
        for &Gap { cause, last, end, settled, time } in &self.gaps {
            let is_dated_leap = cause == Cause::Leap && time != ShardTime::NEVER;
            let code = if is_dated_leap { DATED_LEAP } else { cause as u64 };
            for number in [code, last - before, end - last, last - settled] {
                out.varint(number);
            }
            if code > 0 {
                out.varint(time.0.wrapping_add(1));
            }
            before = end;
        }
        out.varint(self.term_leaps.len() as u64);
        self.term_leaps.iter().flat_map(|it| [it.0, it.1]).for_each(|it| out.varint(it));
    }

    pub fn decode(
        input: &mut Decoder,
        counter: u64,
        old_spans: Option<Spans>,
        are_of_format_8: bool,
    ) -> Result<Numbers, Malformed> {
        const UNSOUND: Malformed = Malformed("a shard's numbers are out of order");
        let at_most = |input: &mut Decoder, most: u64| {
            input.varint().and_then(|it| (it <= most).then_some(it).ok_or(UNSOUND))
        };
        let mut numbers = Numbers {
            term: input.varint()?,
            are_of_format_8,
            owed: Owed {
                count: at_most(input, LONGEST_JUMP)?,
                settled: at_most(input, counter)?,
                skips: at_most(input, 1)? == 1,
            },
            epoch: input.varint32()?.try_into()?,
            floor: at_most(input, counter)?,
            whole_from: at_most(input, counter)?,
            last_old: at_most(input, counter)?,
            old_spans,
            gaps: Vec::new(),
            term_leaps: Vec::new(),
        };
        let mut end = numbers.last_old;
        for _ in 0..at_most(input, if are_of_format_8 { u64::MAX } else { 3 * MOST_GAPS as u64 })? {
            let code = at_most(input, if are_of_format_8 { DATED_LEAP } else { 2 })?;
            let cause = [Cause::Leap, Cause::Skip, Cause::Loss, Cause::Leap][code as usize];
            let last = end + at_most(input, counter - end)?;
            end = last + at_most(input, counter - last)?;
            let settled = last - at_most(input, last)?;
            let time = if code > 0 { input.varint()? } else { 0 };
            let time = ShardTime(time.wrapping_sub(1));
            numbers.gaps.push(Gap { cause, last, end, settled, time });
        }
        for _ in 0..at_most(input, MOST_TERM_LEAPS as u64)? {
            numbers.term_leaps.push((input.varint()?, input.varint()?));
        }
        Ok(numbers)
    }
}

/// What a shard knows of the numbers that it has passed over.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Numbering {
    /// Until its first [`Leap`].
    Old(Spans),
    New(Numbers),
}

impl Numbering {
    /// Whether `cursor` is refused, though every later position will be above it.
    #[inline]
    pub fn have_a_gap_at(&self, cursor: u64) -> bool {
        match self {
            Numbering::Old(spans) => spans.have_a_gap_at(cursor),
            Numbering::New(numbers) => numbers.have_a_gap_at(cursor),
        }
    }
}
