//! How much repair a node does beside its clients' work: one budget, for all that it sends and receives.
//!
//! The budget is a rate of bytes, and CPU time is [priced](Budget::price_of) in bytes too. As in TCP, the rate drops by a
//! share whenever the node is strained, and climbs slowly otherwise. As in CUBIC, it climbs ever faster once snapshots
//! have flowed for a while with no strain, since that may have had another cause. It grows only while it is being used.
//!
//! Each stream of repair has a [`Pace`], which is its share of the budget on top of its *floor*. The floor is what the
//! stream needs if it is ever to end, and so follows the growth of the shards that it serves.

use std::time::Duration;

use flotilla_types::Moment;

use crate::Config;
use crate::format::frame::Urgency;

/// However strained a node is, it may spend this much in each second: either in bytes, or as this share of its cores.
const LEAST_BYTES_PER_S: u64 = 4 << 20;
const LEAST_CPU_SHARE: f64 = 0.05;
/// Where a repair begins, and what it gains on a heartbeat once it has met strain.
const FIRST_BYTES_PER_S: u64 = 16 << 20;
const STEP_BYTES_PER_S: u64 = 1 << 20;
/// More than any disk gives. It is also the pace of a shard that is down until its repair ends.
const MOST_BYTES_PER_S: u64 = 4 << 30;
/// The rate climbs slowly for this many heartbeats after a strain.
const WARY_HEARTBEATS: u64 = 8;
/// A stream for shards that are at risk gets this many times the share of one for shards that are only moving.
const AT_RISK_WEIGHT: u64 = 8;
/// No more than this much time is saved up for a burst.
const BURST: Duration = Duration::from_millis(50);

/// How a node stands, at a heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Strain {
    /// No client could be disturbed.
    Irrelevant,
    #[default]
    Absent,
    Present,
}

/// What one stream asks of the budget.
#[derive(Clone, Copy, Debug, Default)]
pub struct Claim {
    pub urgency: Urgency,
    /// It has lately spent some of what it had.
    pub is_used: bool,
    /// Entries from the log are work for the loops, so they alone do not make the rate climb quickly.
    pub is_for_snapshots: bool,
}

pub struct Budget {
    is_on: bool,
    cores: usize,
    bytes_per_s: u64,
    /// Of all the claims, as of the last heartbeat.
    weight: u64,
    /// Since the last strain, and with the rate in use for snapshots.
    calm_heartbeats: u64,
}

fn weight_of(urgency: Urgency) -> u64 {
    if urgency == Urgency::Spare { 1 } else { AT_RISK_WEIGHT }
}

impl Budget {
    pub fn new(config: &Config) -> Budget {
        Budget {
            is_on: config.catch_up_bytes_per_s.is_some(),
            cores: config.cores,
            bytes_per_s: FIRST_BYTES_PER_S,
            weight: 0,
            calm_heartbeats: 2 * WARY_HEARTBEATS,
        }
    }

    /// What so much of one core's time costs. The more cores a node has, the less it misses that time.
    pub fn price_of(&self, cpu: Duration) -> usize {
        let cpu_per_s = LEAST_CPU_SHARE * self.cores as f64;
        (cpu.as_secs_f64() / cpu_per_s * LEAST_BYTES_PER_S as f64) as usize
    }

    /// Call on every heartbeat, with the claims of all the node's streams.
    pub fn adjust(&mut self, strain: Strain, claims: impl Iterator<Item = Claim>) {
        let (mut is_used, mut is_used_for_snapshots) = (false, false);
        self.weight = 0;
        for claim in claims {
            self.weight += weight_of(claim.urgency);
            is_used |= claim.is_used;
            is_used_for_snapshots |= claim.is_used && claim.is_for_snapshots;
        }
        if self.weight == 0 {
            // What the last repair could take says nothing of the next.
            (self.bytes_per_s, self.calm_heartbeats) = (FIRST_BYTES_PER_S, 2 * WARY_HEARTBEATS);
            return;
        }
        self.calm_heartbeats = match strain {
            Strain::Present => 0,
            _ => self.calm_heartbeats + u64::from(is_used_for_snapshots),
        };
        let boldness = self.calm_heartbeats.saturating_sub(WARY_HEARTBEATS).min(8);
        let rate = match strain {
            Strain::Irrelevant => MOST_BYTES_PER_S,
            Strain::Present => self.bytes_per_s * 2 / 3,
            Strain::Absent if !is_used => self.bytes_per_s,
            Strain::Absent if boldness == 0 => self.bytes_per_s * 65 / 64 + STEP_BYTES_PER_S,
            Strain::Absent => self.bytes_per_s * (32 + boldness) / 32,
        };
        self.bytes_per_s = rate.clamp(LEAST_BYTES_PER_S, MOST_BYTES_PER_S);
    }

    /// The bytes a second for one stream, beyond its floor. Clients wait for a shard that is down, so the
    /// budget does not hold that back. `None` if there is no budget.
    pub fn share(&self, urgency: Urgency) -> Option<u64> {
        let weight = weight_of(urgency);
        self.is_on.then(|| match urgency {
            Urgency::Stalled => MOST_BYTES_PER_S,
            _ => self.bytes_per_s * weight / self.weight.max(weight),
        })
    }
}

/// Keeps one stream to a rate.
#[derive(Default)]
pub struct Pace {
    /// `None` for no limit.
    bytes_per_s: Option<u64>,
    /// Negative when overdrawn.
    balance: i64,
    accrued_at: Moment,
}

impl Pace {
    pub fn set_rate(&mut self, bytes_per_s: Option<u64>, now: Moment) {
        self.available(now);
        self.bytes_per_s = bytes_per_s.map(|it| it.max(1));
    }

    /// Any of it buys a whole step, and the overdraft is repaid before the next.
    pub fn available(&mut self, now: Moment) -> usize {
        let Some(bytes_per_s) = self.bytes_per_s else { return usize::MAX };
        let elapsed = now - std::mem::replace(&mut self.accrued_at, now);
        let earned = (bytes_per_s as f64 * elapsed.as_secs_f64()).ceil() as i64;
        self.balance = self.balance.saturating_add(earned).min(self.burst_bytes() as i64);
        self.balance.max(0) as usize
    }

    pub fn is_used(&mut self, now: Moment) -> bool {
        self.available(now) < self.burst_bytes()
    }

    pub fn spend(&mut self, bytes: usize) {
        if self.bytes_per_s.is_some() {
            self.balance -= bytes as i64;
        }
    }

    /// For what was spent in advance, and not needed.
    pub fn refund(&mut self, bytes: usize) {
        if self.bytes_per_s.is_some() {
            self.balance += bytes as i64;
        }
    }

    /// From then on something is available.
    pub fn repaid_at(&self) -> Moment {
        let Some(bytes_per_s) = self.bytes_per_s.filter(|_| self.balance <= 0) else {
            return Moment(0);
        };
        let micros = (self.balance.unsigned_abs() + 1) * 1_000_000 / bytes_per_s + 1;
        self.accrued_at + Duration::from_micros(micros)
    }

    fn burst_bytes(&self) -> usize {
        (self.bytes_per_s.unwrap_or(0) as f64 * BURST.as_secs_f64()).ceil() as usize
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use super::Strain::*;
    use super::*;

    const BUSY: Claim = Claim { urgency: Urgency::AtRisk, is_used: true, is_for_snapshots: true };

    /// A lone stream's rate in MiB/s after each of some spells.
    fn rates(is_used: bool, spells: &[(Strain, usize)]) -> Vec<u64> {
        let mut budget = Budget::new(&Config::default());
        let spell = |&(strain, heartbeats): &(Strain, usize)| {
            for _ in 0..heartbeats {
                budget.adjust(strain, [Claim { is_used, ..BUSY }].into_iter());
            }
            budget.share(BUSY.urgency).unwrap() >> 20
        };
        spells.iter().map(spell).collect()
    }

    #[test]
    fn the_rate_is_quick_to_rise_only_until_it_meets_strain() {
        assert_eq!(rates(true, &[(Absent, 8), (Present, 2), (Absent, 8)]), [95, 42, 56]);
    }

    #[test]
    fn strain_at_the_start_is_forgotten_within_four_seconds() {
        let rates = rates(true, &[(Present, 2), (Absent, 32)]);
        assert!(rates[0] == 7 && rates[1] >= 512, "{rates:?}");
    }

    #[test]
    fn a_rate_that_is_not_used_does_not_grow() {
        assert_eq!(rates(false, &[(Absent, 100), (Irrelevant, 1)]), [16, 4096]);
    }

    #[test]
    fn a_strained_node_spends_as_little_on_sixteen_peers_as_on_one() {
        for peers in [1, 2, 16] {
            let mut budget = Budget::new(&Config::default());
            (0..100).for_each(|_| budget.adjust(Present, repeat_n(BUSY, peers)));
            assert_eq!(budget.share(BUSY.urgency).unwrap() * peers as u64, LEAST_BYTES_PER_S);
        }
    }

    #[test]
    fn the_shards_most_at_risk_get_the_most() {
        let mut budget = Budget::new(&Config::default());
        let claims = [BUSY, Claim { urgency: Urgency::Spare, ..BUSY }];
        (0..100).for_each(|_| budget.adjust(Present, claims.into_iter()));
        assert_eq!(Urgency::ALL.map(|it| budget.share(it).unwrap() >> 10), [455, 3640, 4 << 20]);
    }

    #[test]
    fn the_least_budget_buys_a_twentieth_of_the_cores() {
        for cores in [1, 8] {
            let budget = Budget::new(&Config { cores, ..Config::default() });
            let price = budget.price_of(Duration::from_millis(50) * cores as u32);
            assert!(price.abs_diff(LEAST_BYTES_PER_S as usize) <= 1);
        }
    }

    #[test]
    fn an_overdraft_is_repaid_before_more_is_available() {
        let mut pace = Pace::default();
        pace.set_rate(Some(16 << 20), Moment(0));
        pace.spend(16 << 20);
        let repaid_at = pace.repaid_at();
        assert_eq!(pace.available(repaid_at - Duration::from_millis(1)), 0);
        assert!(pace.available(repaid_at) > 0 && repaid_at.0 / 1000 == 1000);
    }
}
