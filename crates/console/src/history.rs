//! What the console remembers from one survey to the next, and the state that it sends the page.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use flotilla_control::{Overview, ShardSummary};
use flotilla_proto::v1::{ClusterStatus, NodeStatus};
use flotilla_types::{Limit, NodeId, WallTime};
use serde::Serialize;

use crate::rates::{Flow, Rates};

/// The charts reach back this many surveys.
const POINTS: u32 = 180;
const EVENTS: usize = 8;
/// After this many intervals with no viewer, the last survey is too old to compare with.
const GAP: u32 = 10;

#[derive(Default)]
pub struct History {
    last: Option<(WallTime, Overview)>,
    trend: VecDeque<Point>,
    events: VecDeque<Event>,
}

#[derive(Serialize)]
pub struct State<'a> {
    surveyor: u32,
    interval_ms: u64,
    status: &'a ClusterStatus,
    /// By node, for those that answered this survey and the one before.
    rates: BTreeMap<u32, Rates>,
    resident_bytes: BTreeMap<u32, u64>,
    /// What each means, by name.
    limits: BTreeMap<&'static str, &'static str>,
    at_risk: &'a [ShardSummary],
    shards_at_risk: usize,
    hottest: &'a [(ShardSummary, u64)],
    trend: &'a VecDeque<Point>,
    /// The newest first.
    events: &'a VecDeque<Event>,
}

#[derive(Serialize)]
struct Point {
    at_ms: u64,
    /// Unknown at the first survey after a gap.
    writes: Option<Flow>,
    reads: Option<Flow>,
    refused_per_s: Option<u64>,
    failed_per_s: Option<u64>,
    nodes_down: usize,
    leaderless: u32,
    under_replicated: u32,
}

#[derive(Serialize)]
struct Event {
    at_ms: u64,
    #[serde(flatten)]
    what: Happening,
}

#[derive(Serialize)]
#[serde(tag = "kind", content = "detail", rename_all = "snake_case")]
enum Happening {
    NodesDown(Vec<u32>),
    NodesUp(Vec<u32>),
    /// How many shards, and the reasons that their nodes have given.
    LeadersMoved(usize, BTreeSet<String>),
    Whole,
}

impl History {
    pub fn advance(&mut self, now: WallTime, interval: Duration, next: Overview) -> State<'_> {
        let is_within = |intervals, at_ms: u64| {
            now.0.abs_diff(at_ms) < (interval * intervals).as_millis() as u64
        };
        let mut rates = BTreeMap::new();
        if let Some((_, last)) = self.last.take().filter(|(at, _)| is_within(GAP, at.0)) {
            let rates_of = |(node, after): (&NodeId, _)| {
                Some((node.0, Rates::between(last.activity.get(node)?, after)?))
            };
            rates.extend(next.activity.iter().filter_map(rates_of));
            compare(&last, &next).for_each(|what| self.note(now, what, is_within));
        }

        let total = |flow: fn(&Rates) -> &Flow| {
            (!rates.is_empty()).then(|| Flow::total(rates.values().map(flow)))
        };
        let sum = |of: fn(&Rates) -> u64| (!rates.is_empty()).then(|| rates.values().map(of).sum());
        self.trend.retain(|point| is_within(POINTS, point.at_ms));
        self.trend.push_back(Point {
            at_ms: now.0,
            writes: total(|it| &it.writes),
            reads: total(|it| &it.reads),
            refused_per_s: sum(|it| it.refusals_per_s.values().sum()),
            failed_per_s: sum(|it| it.failures_per_s),
            nodes_down: next.status.nodes.iter().filter(|node| !node.up).count(),
            leaderless: next.status.leaderless,
            under_replicated: next.status.under_replicated,
        });

        let (_, overview) = self.last.insert((now, next));
        let memory = overview.activity.iter().map(|(node, it)| (node.0, it.resident_bytes));
        State {
            surveyor: overview.surveyor.0,
            interval_ms: interval.as_millis() as u64,
            status: &overview.status,
            rates,
            resident_bytes: memory.collect(),
            limits: Limit::ALL.map(|it| (it.name(), it.meaning())).into(),
            at_risk: &overview.at_risk,
            shards_at_risk: overview.shards_at_risk,
            hottest: &overview.hottest,
            trend: &self.trend,
            events: &self.events,
        }
    }

    fn note(&mut self, now: WallTime, what: Happening, is_within: impl Fn(u32, u64) -> bool) {
        // Leadership moves in waves that span several surveys.
        if let Happening::LeadersMoved(more, reasons) = &what
            && let Some(Event { at_ms, what: Happening::LeadersMoved(shards, known) }) =
                self.events.front_mut()
            && is_within(GAP, *at_ms)
        {
            *shards += more;
            known.extend(reasons.iter().cloned());
        } else {
            self.events.push_front(Event { at_ms: now.0, what });
            self.events.truncate(EVENTS);
        }
    }
}

fn new_reasons(last: &ClusterStatus, next: &ClusterStatus) -> BTreeSet<String> {
    fn counts(status: &ClusterStatus) -> BTreeSet<(u32, &String, u64)> {
        let nodes =
            status.nodes.iter().filter_map(|node| Some((node.id, node.leadership.as_ref()?)));
        let changes =
            nodes.flat_map(|(id, it)| it.changes.iter().map(move |(why, &count)| (id, why, count)));
        changes.collect()
    }
    counts(next).difference(&counts(last)).map(|&(_, reason, _)| reason.clone()).collect()
}

fn compare(last: &Overview, next: &Overview) -> impl Iterator<Item = Happening> {
    let was_up: BTreeMap<_, _> = last.status.nodes.iter().map(|node| (node.id, node.up)).collect();
    let turned = |up: bool| {
        let has_turned = |node: &&NodeStatus| {
            node.up == up && was_up.get(&node.id).copied().unwrap_or(false) != up
        };
        let nodes: Vec<_> = next.status.nodes.iter().filter(has_turned).map(|it| it.id).collect();
        (!nodes.is_empty()).then_some(nodes)
    };
    let moved = next.leaders.iter().filter(|&(shard, to)| last.leaders.get(shard) != Some(to));
    let moved = moved.filter(|(shard, _)| shard.0 < next.status.shards).count();
    let has_healed = last.status.under_replicated > 0 && next.status.under_replicated == 0;
    let happenings = [
        turned(false).map(Happening::NodesDown),
        turned(true).map(Happening::NodesUp),
        (moved > 0)
            .then(|| Happening::LeadersMoved(moved, new_reasons(&last.status, &next.status))),
        has_healed.then_some(Happening::Whole),
    ];
    happenings.into_iter().flatten()
}
