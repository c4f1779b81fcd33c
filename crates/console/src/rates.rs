//! From two readings of a node's totals to what it did in between.

use std::collections::BTreeMap;

use flotilla_proto::internal::v1::Activity;
use flotilla_proto::latency::{BUCKETS, quantile};
use serde::Serialize;

/// Of one node, or of several added up.
#[derive(Default, Serialize)]
pub struct Rates {
    pub writes: Flow,
    pub reads: Flow,
    pub deliveries: Flow,
    /// Both at the second reading.
    pub subscriptions: u64,
    pub subscriptions_behind: u64,
    pub subscriptions_shed_per_s: u64,
    pub cores: f32,
    pub failures_per_s: u64,
    /// By the name of each limit that was reached.
    pub refusals_per_s: BTreeMap<String, u64>,
}

#[derive(Clone, Default, Serialize)]
pub struct Flow {
    pub per_s: u64,
    pub p50_ms: Option<f32>,
    pub p99_ms: Option<f32>,
    #[serde(skip)]
    counts: Vec<u64>,
}

impl Rates {
    /// By the node's own clock, so a slow answer skews nothing. `None` if it has restarted.
    pub fn between(before: &Activity, after: &Activity) -> Option<Rates> {
        let micros = after.uptime_micros.checked_sub(before.uptime_micros).filter(|&it| it > 0)?;
        let flow = |before: &[u64], after: &[u64]| {
            let counts = after.iter().zip(before).map(|(after, before)| after.checked_sub(*before));
            let counts: Vec<_> = counts.collect::<Option<_>>()?;
            let per_s = counts.iter().sum::<u64>() as f64 * 1e6 / micros as f64;
            Some(Flow::new(per_s.round() as u64, counts))
        };
        let rare = |count: u64| (count as f64 * 1e6 / micros as f64).ceil() as u64;
        let refusals = after.refusals.iter().filter_map(|(limit, count)| {
            let new = count.saturating_sub(before.refusals.get(limit).copied().unwrap_or(0));
            (new > 0).then(|| (limit.clone(), rare(new)))
        });
        Some(Rates {
            refusals_per_s: refusals.collect(),
            failures_per_s: rare(after.failures.checked_sub(before.failures)?),
            writes: flow(&before.writes, &after.writes)?,
            reads: flow(&before.reads, &after.reads)?,
            deliveries: flow(&before.deliveries, &after.deliveries)?,
            subscriptions: after.subscriptions,
            subscriptions_behind: after.subscriptions_behind,
            subscriptions_shed_per_s: rare(
                after.subscriptions_shed.checked_sub(before.subscriptions_shed)?,
            ),
            cores: after.cpu_micros.checked_sub(before.cpu_micros)? as f32 / micros as f32,
        })
    }
}

impl Flow {
    fn new(per_s: u64, counts: Vec<u64>) -> Flow {
        let millis = |share| quantile(&counts, share).map(|it| (it * 1e5).round() as f32 / 100.0);
        Flow { per_s, p50_ms: millis(0.5), p99_ms: millis(0.99), counts }
    }

    /// Its percentiles are those of all the requests, not an average of the nodes'.
    pub fn total<'a>(flows: impl Iterator<Item = &'a Flow>) -> Flow {
        let (mut per_s, mut counts) = (0, vec![0; BUCKETS]);
        for flow in flows {
            per_s += flow.per_s;
            counts.iter_mut().zip(&flow.counts).for_each(|(total, count)| *total += count);
        }
        Flow::new(per_s, counts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn activity(seconds: u64, writes: [u64; 9]) -> Activity {
        Activity { uptime_micros: seconds * 1_000_000, writes: writes.into(), ..Default::default() }
    }

    #[test]
    fn one_slow_node_shows_in_the_tail_of_the_whole() {
        let start = activity(1, [0; 9]);
        let quick = Rates::between(&start, &activity(3, [1900, 0, 0, 0, 0, 0, 0, 0, 0])).unwrap();
        let slow = Rates::between(&start, &activity(3, [0, 0, 0, 0, 0, 0, 0, 0, 100])).unwrap();
        let total = Flow::total([&quick.writes, &slow.writes].into_iter());
        assert_eq!((total.per_s, total.p50_ms, total.p99_ms), (1000, Some(0.07), Some(1.88)));
    }

    #[test]
    fn only_the_limits_that_are_still_being_reached_are_shown() {
        let [before, after] = [(1, 10), (3, 30)].map(|(seconds, count)| Activity {
            refusals: [("shard".into(), 5), ("storage".into(), count)].into(),
            ..activity(seconds, [0; 9])
        });
        let rates = Rates::between(&before, &after).unwrap();
        assert_eq!(rates.refusals_per_s, [("storage".into(), 10)].into());
    }

    #[test]
    fn a_restart_is_not_taken_for_traffic() {
        assert!(Rates::between(&activity(60, [0; 9]), &activity(2, [5; 9])).is_none());
        assert!(Rates::between(&activity(1, [9; 9]), &activity(2, [5; 9])).is_none());
    }
}
