//! Runs a [review of the streams](crate::stream_review), and holds the shard's time until one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::{FormatVersion, ShardTime, WallTime, stream_keys};

use crate::change::Listener;
use crate::checksum::Value;
use crate::command::{Change, Command, Stamp};
use crate::facts::{Facts, Need};
use crate::keys::{Partition, Parts};
use crate::stream_review::{Review, longer_end, origin};
use crate::{CLOCK_JITTER, Fetch, Fetched, Shard, View};

impl Shard {
    /// Whether a review of its streams is under way, or its time stands still until one.
    #[inline]
    pub fn awaits_review(&self) -> bool {
        (self.is_in_review() || self.header.dated_streams().is_some_and(|it| it.held_by.is_some()))
            && self.check_serving().is_ok()
    }

    #[inline]
    pub fn is_in_review(&self) -> bool {
        self.header.review().is_some()
    }

    /// Whether a review might find that it no longer [has idle streams](Shard::has_idle_streams).
    #[inline]
    pub fn may_have_lost_idle_streams(&self) -> bool {
        self.header.doubts_idle_streams() && self.has_idle_streams() && self.check_serving().is_ok()
    }

    /// For a shard that [awaits a review](Shard::awaits_review) or
    /// [may gain by one](Shard::may_have_lost_idle_streams), as none does before format 6.
    pub fn next_review(&self, format: FormatVersion) -> Command {
        if format < FormatVersion::V7 {
            return Command::review_streams();
        }
        let end = self.memory.as_ref().and_then(|it| it.review_end.as_deref());
        Command::review_streams_until(end.filter(|_| self.is_in_review()).map_or(&[], |it| it))
    }

    /// What is left of `stamp`, if it may end no stream before its date.
    #[inline]
    pub(super) fn held(&self, stamp: Stamp) -> Stamp {
        match self.header.dated_streams() {
            Some(dated) => Stamp { elapsed_ms: dated.hold(stamp, self.header.time), ..stamp },
            None => stamp,
        }
    }

    /// Notes a stream that a write has left with this `date` and `end`, and returns its end. A copy's may be too
    /// short, and is lengthened here and now, so that no writer can hold the shard's time up.
    pub(super) fn note_dated(
        &mut self,
        partition: Partition,
        log: &[u8],
        (date, mut end): (WallTime, ShardTime),
        tell: &mut Listener,
    ) -> ShardTime {
        let now = self.header.times(self.lag_ms());
        let clocks = origin(now.wall, now.shard);
        let due = ShardTime(date.0.saturating_sub(clocks.0));
        if let Some(longer) = longer_end(end, due, now.shard).filter(|_| end + CLOCK_JITTER < due) {
            end = longer;
            self.keep_alive_until(partition, log, end, tell);
        }
        let (is_short, origin) = (end + CLOCK_JITTER < due, origin(date, end));
        self.header.note_dated_stream(
            if is_short { origin } else { origin.min(clocks) },
            end,
            is_short,
        );
        end
    }

    fn keep_alive_until(
        &mut self,
        partition: Partition,
        log: &[u8],
        end: ShardTime,
        tell: &mut Listener,
    ) {
        let ttl = end - self.header.expiry_after(Duration::ZERO);
        let alive = Change::Put(Value::computed(&[], true), Some(ttl));
        self.change_blindly(partition, &stream_keys::name(log, "alive"), alive, tell);
    }

    pub(super) fn review_streams(
        &mut self,
        command: &[u8],
        stamp: Stamp,
        end: Option<&[u8]>,
        view: &Arc<dyn View>,
        tell: &mut Listener,
    ) -> Result<(), Fetch> {
        let supplied = self.fetched.take().filter(|fetched| fetched.command == command);
        if !self.awaits_review() && !self.may_have_lost_idle_streams() {
            return Ok(());
        }
        let review = (supplied.and_then(|fetched| fetched.facts.review))
            .unwrap_or_else(|| Review::new(self.slot_range(), &self.header, stamp, end).into());
        if !review.is_finished() {
            let facts = Box::new(Facts::of_review(review));
            let (command, needs) = (Bytes::copy_from_slice(command), vec![Need::Review]);
            return Err(self.fetch(Fetched { command, facts, needs, ..Fetched::default() }, view));
        }
        for (log, state) in &review.changes {
            let Parts { partition, name, .. } = Parts::of(log).expect("it is a log's key");
            if let Some(end) = state.stream_end {
                self.header.pass_owed_numbers();
                self.keep_alive_until(partition, name, end, tell);
            }
            self.put_log(partition, name, *state);
        }
        let is_last = review.is_last();
        self.change().review_end = review.next_end.map(Box::new);
        self.header.note_review(review.progress, is_last);
        Ok(())
    }
}
