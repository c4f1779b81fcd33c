//! Work that time brings: letting request ids, records and keys expire.
//!
//! No replica acts on its own clock. The leader proposes a [tick](crate::Command::tick), and the
//! shard's own time decides. A shard with nothing left to expire has no chores, and stays idle.

use std::time::Duration;

use flotilla_types::{MaxAgeRules, ShardTime, WallTime, limits};

use crate::header::Header;
use crate::lifetimes::{Lifetimes, PAUSE};
use crate::{MaxAgeHistory, Shard};

impl Shard {
    /// As of the last command.
    pub fn time(&self) -> ShardTime {
        self.header.time
    }

    /// A date that new request ids can have, by `clock` or else by the latest stamp.
    pub fn usable_id_date(&self, clock: Option<WallTime>) -> WallTime {
        self.header.ids.forgotten().first_free(clock.unwrap_or(self.header.ids.wall()))
    }

    /// Request ids expire a window behind it.
    #[inline]
    pub fn confirmed_date(&self) -> WallTime {
        self.header.ids.confirmed()
    }

    /// The rules that were last [set](crate::Command::set_max_ages).
    pub fn max_ages(&self) -> &MaxAgeRules {
        &self.rules().list
    }

    /// Whether any log was ever given a maximum age of its own, or a stream's end.
    #[inline]
    pub fn has_own_ages(&self) -> bool {
        self.header.has_own_ages()
    }

    pub fn max_age_history(&self) -> MaxAgeHistory {
        MaxAgeHistory(self.expiry())
    }

    /// The time by which the shard wants another command, if only a tick. Any command may change it.
    pub fn chores_due(&self) -> Option<ShardTime> {
        self.check_serving().ok()?;
        let Header { time, appends, ref lifetimes, .. } = self.header;
        let ages_due = self.ages().map(|ages| ages.tick_due(appends, time));
        let ttls_due = lifetimes.as_ref().map_or(ShardTime::NEVER, |own| own.ttls_due(time));
        let data_due = ages_due.fold(ttls_due, ShardTime::min);
        Some(self.header.ids_due().min(data_due)).filter(|&due| due != ShardTime::NEVER)
    }

    /// Whether a gateway's stream may yet end for want of use.
    #[inline]
    pub fn has_idle_streams(&self) -> bool {
        self.header.idle_streams_end().is_some_and(|end| self.header.time < end)
    }

    /// While any record or key has yet to expire, the most time that should pass without a command.
    /// What none has counted can be lost, which makes them that much late.
    #[inline]
    pub fn count_interval(&self) -> Option<Duration> {
        let Header { time, appends, ref lifetimes, .. } = self.header;
        let of_ages = self.ages().filter_map(|ages| ages.count_interval_ms(appends, time));
        let of_ttls = lifetimes.as_ref().and_then(|own| own.ttls_count_interval_ms(time));
        let interval_ms = of_ages.chain(of_ttls).min()?;
        self.check_serving().is_ok().then(|| Duration::from_millis(interval_ms))
    }

    #[inline]
    fn ages(&self) -> impl Iterator<Item = Lifetimes> {
        let of_rules = self.max_ages().rules.iter().map(|rule| Lifetimes::NONE.with(rule.max_age));
        of_rules.chain([self.header.own_ages()])
    }
}

impl Header {
    fn ids_due(&self) -> ShardTime {
        match self.ids.due_in() {
            Some(Duration::ZERO) => self.time,
            // Only the checkpoint after another command frees their memory.
            Some(wait) if self.ids.has_far_ahead() => {
                self.time + wait.min(limits::REQUEST_ID_LEAD) + PAUSE
            }
            Some(wait) => self.time + wait + PAUSE,
            None => ShardTime::NEVER,
        }
    }
}
