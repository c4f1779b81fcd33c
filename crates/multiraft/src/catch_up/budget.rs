//! How fast this node lets itself be caught up.
//!
//! As in TCP, the rate grows by a share until live writes first become slower than usual. From then
//! on it drops by a share when they are, and climbs steadily when they are not.
//! It never drops below what it takes to gain on the shards' own growth. That does not
//! ensure that catch-up ends: if the WAL wraps while a snapshot is under way, another is needed.
//! A shard that cannot commit until this node has caught up gets the most, whatever the strain.

use flotilla_types::Moment;

/// Granted on top of the shards' growth, however strained the cluster is.
const LEAST_BYTES_PER_S: u64 = 4 << 20;
/// Where a catch-up begins, and what it gains on a beat once it has met strain.
const FIRST_BYTES_PER_S: u64 = 16 << 20;
const STEP_BYTES_PER_S: u64 = 4 << 20;

pub struct Budget {
    most_bytes_per_s: Option<u64>,
    bytes_per_s: u64,
    has_met_strain: bool,
    accrued_at: Moment,
}

impl Budget {
    pub fn new(most_bytes_per_s: Option<u64>) -> Budget {
        let bytes_per_s = FIRST_BYTES_PER_S.min(most_bytes_per_s.unwrap_or(0) / 8);
        Budget { most_bytes_per_s, bytes_per_s, has_met_strain: false, accrued_at: Moment(0) }
    }

    /// Call between catch-ups: what the last one could take says nothing of the next.
    pub fn restart(&mut self) {
        *self = Budget { accrued_at: self.accrued_at, ..Budget::new(self.most_bytes_per_s) };
    }

    /// Call on every beat of a catch-up.
    pub fn adjust(&mut self, strained: bool, growth_bytes_per_s: u64) {
        let Some(most) = self.most_bytes_per_s else { return };
        self.has_met_strain |= strained;
        let rate = match (strained, self.has_met_strain) {
            (true, _) => self.bytes_per_s * 2 / 3,
            (false, true) => self.bytes_per_s + STEP_BYTES_PER_S.min(most / 32),
            (false, false) => self.bytes_per_s * 3 / 2,
        };
        let least = LEAST_BYTES_PER_S.min(most) + growth_bytes_per_s * 3 / 2;
        self.bytes_per_s = rate.min(most).max(least);
    }

    /// Call instead of `adjust` while a shard is down for want of this node, or no neighbour has clients.
    pub fn open_fully(&mut self) {
        self.bytes_per_s = self.bytes_per_s.max(self.most_bytes_per_s.unwrap_or(0));
    }

    /// The bytes earned since the last call. Unused time is not saved up for a burst.
    pub fn take(&mut self, now: Moment) -> u64 {
        let elapsed = now - std::mem::replace(&mut self.accrued_at, now);
        match self.most_bytes_per_s {
            Some(_) => (self.bytes_per_s as f64 * elapsed.as_secs_f64().min(0.05)).ceil() as u64,
            None => u64::MAX,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_is_quick_to_rise_only_until_it_meets_strain() {
        let mut budget = Budget::new(Some(512 << 20));
        let mut after = |strains: &[bool]| {
            strains.iter().for_each(|&strained| budget.adjust(strained, 0));
            budget.bytes_per_s >> 20
        };
        assert_eq!([after(&[false; 9]), after(&[true; 2]), after(&[false; 9])], [512, 227, 263]);
    }

    #[test]
    fn strain_slows_catch_up_but_never_below_the_shards_growth() {
        let mut budget = Budget::new(Some(128 << 20));
        (0..100).for_each(|_| budget.adjust(false, 10 << 20));
        assert_eq!(budget.bytes_per_s, 128 << 20);
        (0..100).for_each(|_| budget.adjust(true, 10 << 20));
        assert_eq!(budget.bytes_per_s, 19 << 20);
    }
}
