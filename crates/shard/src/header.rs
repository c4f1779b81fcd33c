//! The few numbers of a shard's replicated state that are always in memory.
//!
//! Stored as varints, in the order of the fields (format 5). The origin is a backup's id or 0, and
//! after an id, `chunks taken << 1 | finished`. A byte says whether lifetimes (1) and spans (2) follow it,
//! whether it has streams (4), whether the end of its idle streams (16), the time at which its rules stopped (8)
//! and its dated streams (32) follow those, whether that end is in doubt (64), and whether the spans have skips (128).
//! From 4 on they are of format 6. A header with parts of format 7 has bit 2 set, and in place of the spans a 0 and
//! a second byte of that kind. It says whether spans (1), [numbers](crate::numbers) (2), the last restored position (4)
//! and [the names of keys with TTLs](crate::ttl_names) (8) follow, and whether the numbers are of format 8 (16).
//! In the engine, the number of the freeze follows. So does the count of a backup's chunks that the replica
//! holds, if a restore is under way and has taken another number.

use std::time::Duration;

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Epoch, EpochStart, Error, FormatVersion, ShardTime, TokenRange, WallTime};

use crate::lifetimes::{Lifetimes, OwnLifetimes, Writes};
use crate::numbers::{Leap, Numbering, Numbers};
use crate::pack::Times;
use crate::request_ids::IdExpiry;
use crate::restore::Origin;
use crate::scoped_id::ScopedId;
use crate::spans::Spans;
use crate::stream_review::{Dated, Progress};
use crate::ttl_names::TtlNames;

/// The least that a shard skips when it has lost some history. The epoch normally takes it further,
/// but this holds even for a shard that has used up an epoch.
pub(crate) const LEAP: u64 = 1 << 40;
/// The least that a shard skips when it may have gone back. It adds up to as much again, at random.
pub const LEAST_SKIP: u64 = 1 << 32;
/// Jumps stop here, which leaves more versions than any shard will use and a spare bit above them.
pub(crate) const LONGEST_JUMP: u64 = 1 << 61;
/// How far into its span a shard goes at a client's word. With its real writes, that stays well within a [`LEAP`].
const FURTHEST_CATCH_UP: u64 = 1 << 36;
/// How far into its epoch it skips at a client's word. A quarter is left for writes and other skips.
const FURTHEST_SKIP: u64 = 3 << 42;
/// No position reaches this, so a cursor from here on means the end.
const LARGEST_COUNTER: u64 = 1 << 62;
/// The largest whole number that JavaScript holds. It too means the end in a shard that has only ever skipped.
const LARGEST_SAFE_NUMBER: u64 = (1 << 53) - 1;
const START_OF_2026: WallTime = WallTime(1_767_225_600_000);
/// Clocks in good order differ by less. Records' dates stand still through so small a step back.
pub const CLOCK_JITTER: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    /// Those of the partitions that the shard holds.
    pub tokens: TokenRange,
    /// The last version or position handed out.
    pub counter: u64,
    /// The sum of the time that commands have counted.
    pub time: ShardTime,
    pub ids: IdExpiry,
    /// The version of the last drop of keys or of a partition. No mark hides anything newer.
    pub last_drop: u64,
    pub appends: Writes,
    /// The date and era of the newest record.
    pub last_date: WallTime,
    pub era: u32,
    /// Most shards have none.
    pub lifetimes: Option<Box<OwnLifetimes>>,
    /// None until a leap, a skip, a recovery or a restore.
    pub numbering: Option<Box<Numbering>>,
    pub origin: Origin,
}

impl Header {
    pub fn new(tokens: TokenRange) -> Header {
        Header {
            tokens,
            counter: 0,
            time: ShardTime(0),
            ids: IdExpiry::default(),
            last_drop: 0,
            appends: Writes::default(),
            last_date: WallTime::UNKNOWN,
            era: 0,
            lifetimes: None,
            numbering: None,
            origin: Origin::NONE,
        }
    }

    /// Those of earlier formats, which judge only the numbers that were given then.
    fn spans(&self) -> Option<&Spans> {
        match self.numbering.as_deref()? {
            Numbering::Old(spans) => Some(spans),
            Numbering::New(numbers) => numbers.old_spans.as_ref(),
        }
    }

    /// `None` until its first leap. From then on they alone move the counter, other than by one.
    #[inline]
    pub fn numbers(&self) -> Option<&Numbers> {
        match self.numbering.as_deref()? {
            Numbering::Old(_) => None,
            Numbering::New(numbers) => Some(numbers),
        }
    }

    /// With the counter.
    fn numbers_mut(&mut self) -> Option<(&mut Numbers, &mut u64)> {
        match self.numbering.as_deref_mut()? {
            Numbering::Old(_) => None,
            Numbering::New(numbers) => Some((numbers, &mut self.counter)),
        }
    }

    /// As they are, or would be at its first leap.
    fn to_numbers(&self) -> Numbers {
        let first = || Numbers::after(self.counter, self.is_unused(), self.spans().cloned());
        self.numbers().cloned().unwrap_or_else(first)
    }

    pub fn leap(&mut self, leap: &Leap, format: FormatVersion) {
        let mut numbers = self.to_numbers();
        numbers.are_of_format_8 |= format >= FormatVersion::V8;
        numbers.leap(leap, self.counter);
        self.numbering = Some(Numbering::New(numbers).into());
    }

    /// Call before any number is handed out.
    pub fn pass_owed_numbers(&mut self) {
        let time = self.time;
        if let Some((numbers, counter)) = self.numbers_mut() {
            // A leader's first write may count no time. Format 7 then noted none, and so took any for its own.
            match numbers.are_of_format_8 {
                true => numbers.pass_owed_at(time, counter),
                false => numbers.pass_owed(counter),
            }
        }
    }

    /// For a command that names no key or record, and yet may remove some. As after a trim, the counter must then
    /// tell this history from one without the command.
    pub fn take_silent_version(&mut self) {
        if self.numbers().is_some() && !self.is_unused() {
            self.pass_owed_numbers();
            self.counter += 1;
        }
    }

    /// Expiry takes no version. So a shard that may have gone back leaves its counter before its time goes on, and
    /// notes that time. A later one at the same counter can then only be of the history that was lost.
    #[cold]
    pub fn skip_before_time_passes(&mut self) {
        let (time, is_unused) = (self.time, self.is_unused());
        if let Some((numbers, counter)) = self.numbers_mut().filter(|_| !is_unused) {
            numbers.pass_skip_at(time, counter);
        }
    }

    /// Whether its time had reached `time` before its counter left `counter`, as far as it remembers.
    pub fn had_reached(&self, time: ShardTime, counter: u64) -> bool {
        time <= self.numbers().and_then(|it| it.time_on_leaving(counter)).unwrap_or(self.time)
    }

    /// That of the last recovery or restore.
    pub fn epoch(&self) -> Epoch {
        self.numbers().map_or(Epoch::of(self.counter), |it| it.epoch)
    }

    /// Skips `count` versions, and any more that lie before `epoch`.
    pub fn jump(&mut self, count: u64, epoch: Epoch) {
        if let Some((numbers, counter)) = self.numbers_mut() {
            return numbers.start_epoch(count, epoch.into(), counter);
        }
        let start = epoch.base() + u64::from(!self.is_unused());
        let target = self.counter.saturating_add(count).max(start);
        self.counter = self.counter.max(target.min(LONGEST_JUMP));
    }

    /// How far it is behind `counter`, if that is within this span's reach.
    fn lag_behind(&self, counter: u64) -> Option<u64> {
        let base = Epoch::of(self.counter).base();
        let start = self.spans().map_or(base, |spans| spans.start().max(base));
        (counter <= start + FURTHEST_CATCH_UP).then(|| counter.saturating_sub(self.counter))
    }

    /// Goes past a backup's `counter`, unless that is out of this epoch's reach. If this shard has spans, the backup
    /// may be of a history that it lost, which it must not seem to have come from. So it skips, as `random` says.
    pub fn catch_up_with(&mut self, counter: u64, random: Option<u32>) {
        if let Some((numbers, own)) = self.numbers_mut() {
            return numbers.catch_up_with(counter, random.unwrap_or(0), own);
        }
        let lag = self.lag_behind(counter);
        let reach = self.counter + 1..=Epoch::of(self.counter).base() + FURTHEST_SKIP;
        match random.filter(|_| reach.contains(&counter)) {
            Some(random) if self.numbering.is_some() || lag.is_none() => {
                self.skip(counter - self.counter + LEAST_SKIP + u64::from(random))
            }
            _ => self.counter += lag.unwrap_or(0),
        }
    }

    /// Goes on in a new span, `count` versions further.
    pub fn skip(&mut self, count: u64) {
        if let Some((numbers, counter)) = self.numbers_mut() {
            return numbers.owe_skip(count, *counter);
        }
        let before = self.counter;
        self.start_epoch(count, EpochStart::default());
        if let Some(Numbering::Old(spans)) = self.numbering.as_deref_mut()
            && self.counter > before
        {
            spans.note_skip();
        }
    }

    fn has_old_skips(&self) -> bool {
        self.spans().is_some_and(Spans::has_skips)
    }

    /// Whether a trim between spans is taken if its log has nothing below it. Format 5 refused it.
    pub fn has_skips(&self) -> bool {
        self.numbers().is_some() || self.has_old_skips()
    }

    /// Goes on in a new span from `start`, having skipped at least `count` versions.
    pub fn start_epoch(&mut self, count: u64, start: EpochStart) {
        if let Some((numbers, counter)) = self.numbers_mut() {
            return numbers.start_epoch(count, start, counter);
        }
        let start = self.counter.saturating_add(count).max(start.0).min(LONGEST_JUMP);
        if start > self.counter {
            self.numbering = Some(self.spans_then(start));
            self.counter = start;
        }
    }

    /// The spans of a history that goes on from this one at `start`.
    fn spans_then(&self, start: u64) -> Box<Numbering> {
        Box::new(Numbering::Old(match self.spans() {
            Some(spans) => spans.then(self.counter, start),
            None if self.is_unused() => Spans::first(self.counter, self.counter, start),
            None => Spans::first(0, self.counter, start),
        }))
    }

    /// That of a `blank` shard which this one's backup fills, and which goes on from `start`. Cursors of the history
    /// that was backed up stay good. A restore of format 4 made no spans.
    pub fn numbering_restored(&self, blank: &Header, start: u64) -> Option<Box<Numbering>> {
        if self.numbers().or(blank.numbers()).is_none() {
            return self.spans().or(blank.spans()).map(|_| self.spans_then(start));
        }
        let mut numbers = self.to_numbers();
        numbers.restore_into(blank.to_numbers(), self.counter, start);
        Some(Numbering::New(numbers).into())
    }

    /// Whether the shard came from `counter` to where it is by writes, leaps and skips alone. A recovery or a restore
    /// may have undone some of what was there. In format 6 each is known by going a [`LEAP`], or into another epoch.
    pub fn came_from(&self, counter: u64) -> bool {
        self.counter.checked_sub(counter).is_some_and(|gap| match self.numbers() {
            Some(numbers) => numbers.came_from(counter),
            None => {
                gap < LEAP
                    && Epoch::of(counter) == Epoch::of(self.counter)
                    && self.spans().is_none_or(|spans| spans.has_been_at(counter))
            }
        })
    }

    /// Whether its writes up to `counter` are those of any history that stood there.
    pub fn has_been_at(&self, counter: u64) -> bool {
        counter <= self.counter && self.numbers().is_some_and(|it| it.have_been_at(counter))
    }

    /// Whether only a recovery can have taken another copy of this shard as far as `counter`.
    pub fn is_outlived_at(&self, counter: u64) -> bool {
        Epoch::of(counter) > Epoch::of(self.counter) && counter - self.counter > LEAP / 2
    }

    /// Refuses a cursor or a trim that could pass over records which its sender has not seen.
    ///
    /// Its reader must begin again. The lost history may have trimmed, erased, replaced or restored any earlier record.
    #[inline]
    pub fn check_cursor(&self, cursor: u64, next_position: u64) -> Result<(), Error> {
        let Some(numbering) = self.numbering.as_deref() else { return Ok(()) };
        let is_ours = match numbering {
            Numbering::Old(spans) => spans.admit(cursor, next_position),
            Numbering::New(numbers) if cursor > next_position => !numbers.have_rivals(),
            Numbering::New(numbers) => !numbers.have_a_gap_at(cursor),
        };
        if is_ours || self.means_the_end(cursor) {
            return Ok(());
        }
        Err(Error::from_another_history())
    }

    /// See [`Numbers::resume_from_of_format_7`].
    pub fn resume_from_of_format_7(&self, cursor: u64) -> u64 {
        self.numbers().map_or(0, |it| it.resume_from_of_format_7(cursor, self.counter))
    }

    /// Whether `cursor` lies in a gap that only another history can have filled. Its reader holds writes that were lost.
    #[inline]
    pub fn was_lost(&self, cursor: u64) -> bool {
        self.numbers().is_some_and(|it| it.have_lost(cursor))
    }

    /// Whether this shard has certainly or probably never given `cursor`, though it is not beyond the counter.
    #[inline]
    pub fn is_in_a_gap(&self, cursor: u64) -> bool {
        self.was_lost(cursor) || self.is_between_spans(cursor)
    }

    /// All that it takes to judge the cursors above `floor`.
    pub fn for_cursors_above(&self, floor: u64) -> Header {
        let mut header = Header {
            counter: self.counter,
            numbering: self.numbering.clone(),
            ..Header::new(TokenRange::ALL)
        };
        if let Some((numbers, counter)) = header.numbers_mut() {
            numbers.raise_floor(floor.min(*counter));
        }
        header
    }

    /// Gets ready for that.
    #[inline]
    pub fn prefetch_numbering(&self) {
        self.numbering.as_deref().into_iter().for_each(flotilla_types::prefetch::prefetch);
    }

    fn means_the_end(&self, cursor: u64) -> bool {
        let has_only_skipped = self.has_skips() && self.epoch() == Epoch(0);
        cursor >= if has_only_skipped { LARGEST_SAFE_NUMBER } else { LARGEST_COUNTER }
    }

    /// Whether `cursor` is of another history, and lies between two spans. It then passes over nothing in a log
    /// that began above it. Below the first span it may be of another history only in a log that was restored.
    #[inline]
    pub fn is_between_spans(&self, cursor: u64) -> bool {
        self.numbering.as_ref().is_some_and(|it| {
            it.have_a_gap_at(cursor)
                || self.last_restored() > 0 && (2..=self.floor()).contains(&cursor)
        })
    }

    /// Whether it may lie between spans once the next write has passed over what is owed.
    pub fn may_be_skipped(&self, cursor: u64) -> bool {
        cursor > self.counter + 1 && self.numbers().is_some_and(Numbers::owe_a_gap)
    }

    /// The disks may then have gone back to copies, which the counter does not show yet.
    pub fn owes_a_skip(&self) -> bool {
        self.numbers().is_some_and(Numbers::owe_a_skip)
    }

    pub fn is_of_format_8(&self) -> bool {
        self.numbers().is_some_and(|it| it.are_of_format_8)
    }

    /// Format 4 began an epoch at its base, and its first write then skipped 8,000 versions for each second
    /// since 2026. Its logs must replay so. An epoch with a random start is already past the base.
    #[inline]
    pub fn enter_epoch(&mut self, date: WallTime) {
        let base = Epoch::of(self.counter).base();
        if base > 0 && self.counter <= base + 1 && self.numbers().is_none() {
            let skipped = date.0.saturating_sub(START_OF_2026.0).saturating_mul(8);
            self.counter += skipped.min(Epoch(1).base() / 2);
        }
    }

    /// Whether no version has been handed out. Without spans, only then does a jump end at an epoch's very base.
    pub fn is_unused(&self) -> bool {
        self.counter == self.noted_floor().unwrap_or(Epoch::of(self.counter).base())
    }

    /// Every number that it has handed out is above this.
    pub fn floor(&self) -> u64 {
        self.noted_floor().unwrap_or(0)
    }

    fn noted_floor(&self) -> Option<u64> {
        self.numbers().map(|it| it.floor).or_else(|| self.spans().map(Spans::floor))
    }

    /// Whether it has been neither written to nor claimed by a restore.
    pub fn is_blank(&self) -> bool {
        self.origin == Origin::NONE && self.is_unused()
    }

    /// Whether the id, if it was ever applied, is this shard's and must still be kept.
    pub fn keeps(&self, id: ScopedId) -> bool {
        self.tokens.contains(id.token()) && self.ids.keeps(id.time())
    }

    /// Those of a record that is appended now. It is dated by the latest reading, so that a clock that
    /// was wrong leaves no mark. A reading whose lag is unknown may merely be old, so it sets nothing back.
    #[inline]
    pub fn times(&self, lag_ms: Option<u16>) -> Times {
        let reading = self.ids.wall() + Duration::from_millis(lag_ms.unwrap_or(0).into());
        match reading + CLOCK_JITTER < self.last_date && lag_ms.is_some() {
            true => Times { shard: self.time, wall: reading, era: self.era.saturating_add(1) },
            false => Times { shard: self.time, wall: self.last_date.max(reading), era: self.era },
        }
    }

    #[inline]
    pub fn note_append(&mut self, lag_ms: Option<u16>) -> Times {
        let times = self.times(lag_ms);
        (self.last_date, self.era) = (times.wall, times.era);
        self.appends.note(self.time);
        times
    }

    #[inline]
    pub fn own_ages(&self) -> Lifetimes {
        self.lifetimes.as_ref().map_or(Lifetimes::NONE, |own| own.ages)
    }

    /// Whether any log was ever noted as that of a gateway's stream.
    #[inline]
    pub fn has_streams(&self) -> bool {
        self.lifetimes.as_ref().is_some_and(|own| own.has_streams)
    }

    pub fn note_stream(&mut self) {
        self.lifetimes.get_or_insert_default().has_streams = true;
    }

    #[inline]
    pub fn idle_streams_end(&self) -> Option<ShardTime> {
        self.lifetimes.as_ref()?.idle_streams_end
    }

    pub fn note_idle_stream(&mut self, end: ShardTime) {
        let own = self.lifetimes.get_or_insert_default();
        own.idle_streams_end = own.idle_streams_end.max(Some(end));
        if let Some(review) = &mut own.review {
            review.idle_end = review.idle_end.max(Some(end));
        }
    }

    #[inline]
    pub fn doubts_idle_streams(&self) -> bool {
        self.lifetimes.as_ref().is_some_and(|own| own.doubts_idle_streams)
    }

    /// Call when a stream may have gone before its end.
    pub fn doubt_idle_streams(&mut self) {
        if let Some(own) = &mut self.lifetimes {
            own.doubts_idle_streams = own.idle_streams_end.is_some();
        }
    }

    #[inline]
    pub fn dated_streams(&self) -> Option<&Dated> {
        self.lifetimes.as_ref()?.dated_streams.as_ref()
    }

    pub fn dated_streams_mut(&mut self) -> &mut Dated {
        self.lifetimes.get_or_insert_default().dated_streams.get_or_insert_default()
    }

    pub fn note_dated_stream(&mut self, origin: WallTime, end: ShardTime, is_short: bool) {
        self.dated_streams_mut().note(origin, end, is_short);
        if let Some(review) = &mut self.lifetimes.get_or_insert_default().review {
            review.dated.get_or_insert_default().note(origin, end, is_short);
        }
    }

    /// Time stands still until the end of a review that has yet to begin.
    pub fn stop_until_reviewed(&mut self) {
        let own = self.lifetimes.get_or_insert_default();
        (own.dated_streams, own.review) = (Some(Dated::STOPPED), None);
    }

    #[inline]
    pub fn review(&self) -> Option<&Progress> {
        self.lifetimes.as_ref()?.review.as_deref()
    }

    /// The old bounds hold until the last step. A stream that goes after the first is doubted anew.
    pub fn note_review(&mut self, progress: Progress, is_last: bool) {
        let own = self.lifetimes.get_or_insert_default();
        own.doubts_idle_streams &= own.review.is_some();
        if is_last {
            own.doubts_idle_streams &= progress.idle_end.is_some();
            (own.idle_streams_end, own.dated_streams) = (progress.idle_end, progress.dated);
        } else {
            // It is stored with them.
            own.dated_streams.get_or_insert_default();
        }
        own.review = (!is_last).then(|| progress.into());
    }

    /// The rules for maximum ages have expired nothing since, and wait for the next list.
    #[inline]
    pub fn rules_stopped_at(&self) -> Option<ShardTime> {
        self.lifetimes.as_ref()?.rules_stopped_at
    }

    /// Unless they have stopped already.
    pub fn stop_rules(&mut self, time: ShardTime) {
        self.lifetimes.get_or_insert_default().rules_stopped_at.get_or_insert(time);
    }

    pub fn start_rules(&mut self) {
        self.lifetimes.take_if(|own| {
            own.rules_stopped_at.take().is_some() && **own == OwnLifetimes::default()
        });
    }

    /// No log was begun by a restore, or given a restored record, after this version. So beyond it every
    /// record is shown at the position at which it is stored.
    #[inline]
    pub fn last_restored(&self) -> u64 {
        self.lifetimes.as_ref().map_or(0, |own| own.last_restored)
    }

    pub fn note_restored(&mut self, version: u64) {
        self.lifetimes.get_or_insert_default().last_restored = version;
    }

    /// Whether any log's records may expire other than by a rule.
    #[inline]
    pub fn has_own_ages(&self) -> bool {
        self.own_ages() != Lifetimes::NONE || self.has_streams()
    }

    /// For a put that has just taken its version.
    pub fn note_ttl(&mut self, key: &[u8], ttl: Duration) {
        let notes_names = self.numbers().is_some();
        let own = self.lifetimes.get_or_insert_default();
        if notes_names {
            // A stream's key is renewed with no put.
            let end = if own.has_streams { ShardTime::NEVER } else { own.ttls_end() };
            let others_end = own.has_ttls().then_some(end);
            let names = own.ttl_names.get_or_insert_with(|| TtlNames::new(others_end));
            names.note(key, self.counter, self.time);
        }
        own.note_ttl(ttl, self.time);
    }

    /// Whether a key that begins with `prefix` may have had a TTL at any version from `version` on.
    pub fn may_have_had_ttl(&self, prefix: &[u8], version: u64) -> bool {
        self.lifetimes.as_ref().is_some_and(|it| it.has_ttls())
            && self.ttl_names().is_none_or(|it| it.may_include(prefix, version))
    }

    fn ttl_names(&self) -> Option<&TtlNames> {
        self.lifetimes.as_ref()?.ttl_names.as_ref()
    }

    /// When what is written now has certainly lasted for `ttl`. Times are rounded down.
    pub fn expiry_after(&self, ttl: Duration) -> ShardTime {
        self.time + ttl + Duration::from_millis(1)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        self.tokens.encode(out);
        out.varint(self.counter);
        out.varint(self.time.0);
        self.ids.encode(out);
        out.varint(self.last_drop);
        self.appends.encode(out);
        out.varint(self.last_date.0);
        out.varint(self.era.into());
        let is_restored = self.last_restored() > 0;
        out.push(
            u8::from(self.lifetimes.is_some())
                | u8::from(self.numbering.is_some() || is_restored) << 1
                | u8::from(self.has_streams()) << 2
                | u8::from(self.rules_stopped_at().is_some()) << 3
                | u8::from(self.idle_streams_end().is_some()) << 4
                | u8::from(self.dated_streams().is_some()) << 5
                | u8::from(self.doubts_idle_streams()) << 6
                | u8::from(self.has_old_skips()) << 7,
        );
        if let Some(lifetimes) = &self.lifetimes {
            lifetimes.encode(out);
        }
        let more = u8::from(self.numbers().is_some()) << 1
            | u8::from(is_restored) << 2
            | u8::from(self.ttl_names().is_some()) << 3
            | u8::from(self.is_of_format_8()) << 4;
        if more != 0 {
            out.extend([0, u8::from(self.spans().is_some()) | more]);
        }
        if let Some(spans) = self.spans() {
            spans.encode(out);
        }
        if let Some(numbers) = self.numbers() {
            numbers.encode(out);
        }
        if is_restored {
            out.varint(self.last_restored());
        }
        if let Some(names) = self.ttl_names() {
            names.encode(out);
        }
        if let Some(end) = self.idle_streams_end() {
            out.varint(end.0);
        }
        if let Some(time) = self.rules_stopped_at() {
            out.varint(time.0);
        }
        if let Some(dated) = self.dated_streams() {
            dated.encode(self.review(), out);
        }
        self.origin.encode(out);
    }

    pub fn decode(decoder: &mut Decoder) -> Result<Header, Malformed> {
        let mut header = Header {
            tokens: TokenRange::decode(decoder)?,
            counter: decoder.varint()?,
            time: ShardTime(decoder.varint()?),
            ids: IdExpiry::decode(decoder)?,
            last_drop: decoder.varint()?,
            appends: Writes::decode(decoder)?,
            last_date: WallTime(decoder.varint()?),
            era: decoder.varint32()?,
            lifetimes: None,
            numbering: None,
            origin: Origin::NONE,
        };
        let parts = decoder.byte()?;
        if parts & 1 != 0 {
            header.lifetimes = Some(OwnLifetimes::decode(decoder)?.into());
        }
        if parts & 4 != 0 {
            header.note_stream();
        }
        let mut more = u8::from(parts & 2 != 0);
        if more == 1 && decoder.0.first() == Some(&0) {
            [_, more] = decoder.array()?;
        }
        let (counter, has_skips) = (header.counter, parts & 128 != 0);
        let spans = (more & 1 != 0).then(|| Spans::decode(decoder, counter, has_skips));
        header.numbering = match (spans.transpose()?, more & 2 != 0) {
            (spans, true) => {
                let numbers = Numbers::decode(decoder, counter, spans, more & 16 != 0)?;
                Some(Numbering::New(numbers).into())
            }
            (spans, false) => spans.map(|it| Numbering::Old(it).into()),
        };
        if more & 4 != 0 {
            header.note_restored(decoder.varint()?);
        }
        if more & 8 != 0 {
            header.numbers().ok_or(Malformed("a shard of format 6 notes names with TTLs"))?;
            header.lifetimes.get_or_insert_default().ttl_names = Some(TtlNames::decode(decoder)?);
        }
        if parts & 16 != 0 {
            header.note_idle_stream(ShardTime(decoder.varint()?));
        }
        if parts & 8 != 0 {
            header.stop_rules(ShardTime(decoder.varint()?));
        }
        if parts & 32 != 0 {
            let (dated, has_review) = Dated::decode(decoder)?;
            let own = header.lifetimes.get_or_insert_default();
            own.dated_streams = Some(dated);
            own.review = has_review.then(|| Progress::decode(decoder).map(Box::new)).transpose()?;
        }
        if parts & 64 != 0 {
            header.doubt_idle_streams();
        }
        header.origin = Origin::decode(decoder)?;
        if header.counter > LARGEST_COUNTER
            || header.last_drop.max(header.last_restored()) > header.counter
        {
            return Err(Malformed("a shard's counter is out of range"));
        }
        Ok(header)
    }

    /// As the engine holds it, with the number of the [freeze](crate::Shard::freeze) that saved it.
    pub fn decode_stored(stored: &[u8]) -> Result<(Header, u32), Malformed> {
        let decoder = &mut Decoder(stored);
        Ok((Header::decode(decoder)?, decoder.varint32()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The next increment leaves out whatever lies below a counter that the shard came from.
    #[test]
    fn a_partitions_restore_does_not_make_a_lost_historys_backup_this_ones() {
        let mut header = Header::new(TokenRange::ALL);
        header.counter = 3;
        header.skip(1 << 32);
        let lost = header.counter + (1 << 20);
        assert!(!header.came_from(lost));
        let own = header.counter;
        header.catch_up_with(lost, Some(0));
        assert!(!header.came_from(lost), "it joins the lost history");
        assert!(header.counter > lost && header.came_from(own));
    }

    #[test]
    fn no_client_takes_a_shard_out_of_its_epoch_however_often_it_asks() {
        let mut header = Header::new(TokenRange::ALL);
        header.catch_up_with(50, Some(7));
        assert_eq!((header.counter, &header.numbering), (50, &None));
        for _ in 0..1000 {
            header.catch_up_with(header.counter + (1 << 37), Some(u32::MAX));
        }
        assert!((FURTHEST_SKIP / 2..FURTHEST_SKIP + (1 << 34)).contains(&header.counter));
        let mut stored = Vec::new();
        header.encode(&mut stored);
        assert_eq!(Header::decode(&mut Decoder(&stored)), Ok(header));
    }
}
