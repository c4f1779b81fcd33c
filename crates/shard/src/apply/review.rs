//! Runs a [review of the streams](crate::stream_review), and holds the shard's time until one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_types::stream_keys;

use crate::change::Listener;
use crate::checksum::Value;
use crate::command::{Change, Stamp};
use crate::facts::{Facts, Need};
use crate::keys::Parts;
use crate::stream_review::Review;
use crate::{Fetch, Fetched, Shard, View};

impl Shard {
    /// Whether its time stands still until a review of its streams.
    #[inline]
    pub fn awaits_review(&self) -> bool {
        self.header.dated_streams().is_some_and(|it| it.held_by.is_some())
            && self.check_serving().is_ok()
    }

    /// Whether a review might find that it no longer [has idle streams](Shard::has_idle_streams).
    #[inline]
    pub fn may_have_lost_idle_streams(&self) -> bool {
        self.header.doubts_idle_streams() && self.has_idle_streams() && self.check_serving().is_ok()
    }

    /// What is left of `stamp`, if it may end no stream before its date.
    #[inline]
    pub(super) fn held(&self, stamp: Stamp) -> Stamp {
        match self.header.dated_streams() {
            Some(dated) => Stamp { elapsed_ms: dated.hold(stamp, self.header.time), ..stamp },
            None => stamp,
        }
    }

    pub(super) fn review_streams(
        &mut self,
        command: &[u8],
        stamp: Stamp,
        view: &Arc<dyn View>,
        tell: &mut Listener,
    ) -> Result<(), Fetch> {
        let supplied = self.fetched.take().filter(|fetched| fetched.command == command);
        if !self.awaits_review() && !self.may_have_lost_idle_streams() {
            return Ok(());
        }
        let review = (supplied.and_then(|fetched| fetched.facts.review))
            .unwrap_or_else(|| Review::new(self.slot_range(), &self.header, stamp).into());
        if !review.is_finished() {
            let facts = Box::new(Facts::of_review(review));
            let (command, needs) = (Bytes::copy_from_slice(command), vec![Need::Review]);
            return Err(self.fetch(Fetched { command, facts, needs, ..Fetched::default() }, view));
        }
        for (log, state) in &review.changes {
            let Parts { partition, name, .. } = Parts::of(log).expect("it is a log's key");
            if let Some(end) = state.stream_end {
                let ttl = end - self.header.expiry_after(Duration::ZERO);
                let alive = Change::Put(Value::computed(&[], true), Some(ttl));
                self.change_blindly(partition, &stream_keys::name(name, "alive"), alive, tell);
            }
            self.put_log(partition, name, *state);
        }
        self.header.set_streams(review.idle_end, review.dated());
        Ok(())
    }
}
