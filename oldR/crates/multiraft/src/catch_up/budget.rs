//! How fast one end of a catch-up may work. Each end has a budget of its own, for its own clients' sake.
//!
//! As in TCP, the rate grows by a share until the node first meets strain. From then on it drops by a
//! share whenever it does, and climbs slowly otherwise. It grows only while it is being used. It never
//! drops below a floor, which the sender works out so that the catch-up ends.

use std::time::Duration;

use flotilla_types::Moment;

/// Allowed on top of the floor, however strained the node is.
const LEAST_BYTES_PER_S: u64 = 4 << 20;
/// Where a catch-up begins, and what it gains on a beat once it has met strain.
const FIRST_BYTES_PER_S: u64 = 16 << 20;
const STEP_BYTES_PER_S: u64 = 1 << 20;
/// No more than this much time is saved up for a burst.
const BURST: Duration = Duration::from_millis(50);

/// How a node stands, at a beat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Strain {
    /// No client could be disturbed, or clients are waiting for the catch-up itself.
    Irrelevant,
    #[default]
    Absent,
    Present,
}

pub struct Budget {
    /// `None` if there is no budget.
    most_bytes_per_s: Option<u64>,
    bytes_per_s: u64,
    has_met_strain: bool,
    /// Negative when overdrawn.
    balance: i64,
    accrued_at: Moment,
}

impl Budget {
    pub fn new(most_bytes_per_s: Option<u64>) -> Budget {
        let bytes_per_s = FIRST_BYTES_PER_S.min(most_bytes_per_s.unwrap_or(0) / 8).max(1);
        let (has_met_strain, balance, accrued_at) = (false, 0, Moment(0));
        Budget { most_bytes_per_s, bytes_per_s, has_met_strain, balance, accrued_at }
    }

    /// Call between catch-ups: what the last one could take says nothing of the next.
    pub fn restart(&mut self) {
        *self = Budget::new(self.most_bytes_per_s);
    }

    /// Call on every beat of a catch-up. The floor overrules the most.
    pub fn adjust(&mut self, strain: Strain, floor_bytes_per_s: u64, now: Moment) {
        let Some(most) = self.most_bytes_per_s else { return };
        let is_used = self.available(now) < self.burst_bytes();
        self.has_met_strain |= strain == Strain::Present;
        let rate = match strain {
            Strain::Irrelevant => most,
            Strain::Present => self.bytes_per_s * 2 / 3,
            Strain::Absent if !is_used => self.bytes_per_s,
            Strain::Absent if self.has_met_strain => self.bytes_per_s * 65 / 64 + STEP_BYTES_PER_S,
            Strain::Absent => self.bytes_per_s * 5 / 4,
        };
        self.bytes_per_s = rate.min(most).max(LEAST_BYTES_PER_S.min(most) + floor_bytes_per_s);
    }

    /// Any of it buys a whole step, and the overdraft is repaid before the next.
    pub fn available(&mut self, now: Moment) -> usize {
        if self.most_bytes_per_s.is_none() {
            return usize::MAX;
        }
        let elapsed = now - std::mem::replace(&mut self.accrued_at, now);
        let earned = (self.bytes_per_s as f64 * elapsed.as_secs_f64()).ceil() as i64;
        self.balance = self.balance.saturating_add(earned).min(self.burst_bytes() as i64);
        self.balance.max(0) as usize
    }

    pub fn spend(&mut self, bytes: usize) {
        if self.most_bytes_per_s.is_some() {
            self.balance -= bytes as i64;
        }
    }

    /// For what was spent in advance, and not needed.
    pub fn refund(&mut self, bytes: usize) {
        self.balance += bytes as i64;
    }

    /// From then on something is available.
    pub fn repaid_at(&self) -> Moment {
        if self.most_bytes_per_s.is_none() || self.balance > 0 {
            return Moment(0);
        }
        let micros = (self.balance.unsigned_abs() + 1) * 1_000_000 / self.bytes_per_s + 1;
        self.accrued_at + Duration::from_micros(micros)
    }

    fn burst_bytes(&self) -> usize {
        (self.bytes_per_s as f64 * BURST.as_secs_f64()).ceil() as usize
    }
}

#[cfg(test)]
mod tests {
    use super::Strain::*;
    use super::*;

    /// The rate in MiB/s after each of some spells.
    fn rates(floor: u64, is_used: bool, spells: &[(Strain, usize)]) -> Vec<u64> {
        let (mut budget, mut now) = (Budget::new(Some(512 << 20)), Moment(0));
        let spell = |&(strain, beats): &(Strain, usize)| {
            for _ in 0..beats {
                now = now + Duration::from_millis(125);
                let available = budget.available(now);
                budget.spend(if is_used { available } else { 0 });
                budget.adjust(strain, floor << 20, now);
            }
            budget.bytes_per_s >> 20
        };
        spells.iter().map(spell).collect()
    }

    #[test]
    fn the_rate_is_quick_to_rise_only_until_it_meets_strain() {
        assert_eq!(rates(0, true, &[(Absent, 8), (Present, 2), (Absent, 8)]), [95, 42, 56]);
    }

    #[test]
    fn a_rate_that_is_not_used_does_not_grow() {
        assert_eq!(rates(0, false, &[(Absent, 100), (Irrelevant, 1)]), [16, 512]);
    }

    #[test]
    fn nothing_takes_the_rate_below_the_floor() {
        assert_eq!(rates(15, true, &[(Absent, 100), (Present, 100)]), [512, 19]);
        assert_eq!(rates(600, true, &[(Irrelevant, 1), (Present, 100)]), [604, 604]);
    }

    #[test]
    fn an_overdraft_is_repaid_before_more_is_available() {
        let mut budget = Budget::new(Some(512 << 20));
        budget.spend(16 << 20);
        let repaid_at = budget.repaid_at();
        assert_eq!(budget.available(repaid_at - Duration::from_millis(1)), 0);
        assert!(budget.available(repaid_at) > 0 && repaid_at.0 / 1000 == 1000);
    }
}
