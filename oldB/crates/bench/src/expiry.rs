//! Checking that no record expires early.
//!
//! A record is appended after it is stamped, so it must be kept for the maximum age from then, unless
//! we have trimmed it. It may expire at any time after that. Stamps are serial numbers, so a short
//! list of marks dates every record.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;

use crate::judge::{Ack, Wrong};
use crate::value::Stamp;

const EARLY: Wrong = "a record expired before its maximum age";
/// How finely an age is divided.
const MARKS: u32 = 1000;
/// A shard counts whole milliseconds, on clocks that may run a thousandth faster than ours.
const ROUNDING: Duration = Duration::from_millis(2);

/// Checks nothing unless the workload has a maximum age.
#[derive(Default)]
pub struct Expiry {
    /// The least time for which a record is kept, by our clock.
    lifetime: Option<Duration>,
    /// At each time, this stamp was yet to be used. Oldest first, and no older than they matter.
    marks: VecDeque<(Duration, Stamp)>,
    /// By room: the highest position that a trim has been sent with.
    trimmed_before: HashMap<u32, u64>,
}

impl Expiry {
    pub fn new(max_age: Option<Duration>) -> Expiry {
        let lifetime = max_age.map(|age| age.saturating_sub(age / 1000 + ROUNDING));
        Expiry { lifetime, ..Expiry::default() }
    }

    /// Call it often, with the next stamp.
    pub fn mark(&mut self, now: Duration, next: Stamp) {
        let Some(lifetime) = self.lifetime else { return };
        if self.marks.back().is_none_or(|&(time, _)| now >= time + lifetime / MARKS) {
            self.marks.push_back((now, next));
            while self.marks.pop_front_if(|(time, _)| *time + lifetime < now).is_some() {}
        }
    }

    pub fn on_trim_sent(&mut self, room: u32, before: u64) {
        if self.lifetime.is_some() && before > 0 {
            let highest = self.trimmed_before.entry(room).or_default();
            *highest = before.max(*highest);
        }
    }

    /// Until when one of our records must be kept. `None` if it may be gone already.
    pub fn kept_until(&self, room: u32, Ack { version, stamp }: Ack) -> Option<Duration> {
        let marks_before = self.marks.partition_point(|(_, next)| next.0 <= stamp.0);
        let (stamped_after, _) = self.marks[marks_before.checked_sub(1)?];
        let is_trimmed = self.trimmed_before.get(&room).is_some_and(|&before| version < before);
        (!is_trimmed).then_some(stamped_after + self.lifetime?)
    }

    /// By `now`, the cluster has said that this record is gone.
    pub fn check_gone(&self, room: u32, ack: Ack, now: Duration) -> Result<(), Wrong> {
        if self.kept_until(room, ack) > Some(now) { Err(EARLY) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_may_go_once_it_has_its_age_or_has_been_trimmed_and_no_sooner() {
        let at = Duration::from_millis;
        let mut expiry = Expiry::new(Some(at(120_000)));
        // The record with each stamp is made in that millisecond.
        (0..200_000).for_each(|time| expiry.mark(at(time), Stamp(time)));
        let may_go = |expiry: &Expiry, room, made, now| {
            expiry.check_gone(room, Ack { version: made, stamp: Stamp(made) }, at(now)).is_ok()
        };
        assert!(may_go(&expiry, 1, 10, 200_000) && may_go(&expiry, 1, 100_000, 220_000));
        assert!(!may_go(&expiry, 1, 100_000, 219_700));

        expiry.on_trim_sent(1, 100_001);
        assert!(may_go(&expiry, 1, 100_000, 200_000));
        assert!(!may_go(&expiry, 1, 100_001, 200_000) && !may_go(&expiry, 2, 100_000, 200_000));
    }
}
