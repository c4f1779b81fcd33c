//! A spell in which a majority never stops being connected, so that every write is owed within 5 s.
//!
//! The rounds of a seed time a write only once their faults hold still, and excuse much. Here the faults
//! come and go while the clock runs, and nothing is excused.

use std::collections::BTreeMap;
use std::time::Duration;

use flotilla_multiraft::LARGE_FRAME_BYTES;
use flotilla_types::{Moment, NodeId};

use crate::check::stalls::is_in_time;
use crate::coverage::Rare;
use crate::dice::{ms, secs};
use crate::faults::Fault;
use crate::network::Quality;
use crate::sim::Sim;

const SPELL: Duration = secs(8);
const STEP: Duration = ms(50);
/// For a sync and for a frame, among the nodes that are needed. At 450 ms they add up to 5 s now and then.
const SLOWEST: Duration = ms(150);
/// A probe is sent again this often, and at once to a new leader.
const RETRY: Duration = ms(250);

/// A fault that comes at a time of its own, and may then keep going and coming.
struct Ailment {
    fault: Fault,
    /// The longest that it stays, and that it stays away.
    period: Option<Duration>,
    turns_at: Moment,
}

impl Sim {
    /// One node is gone or arbitrarily bad, and the others are rather slow.
    pub(super) fn suffer_an_ordeal(&mut self) {
        let victim = self.pick_victim();
        let others: Vec<_> = self.nodes().into_iter().filter(|&it| it != victim).collect();
        let is_gone = self.dice.chance(0.4);
        self.start_load();
        self.slow_down(&others);
        self.run_up_to(secs(3));
        let mut ailments = Vec::new();
        for _ in 0..if is_gone { 1 } else { self.dice.within(1..=3) } {
            let fault =
                if is_gone { self.absence(victim) } else { self.any_ailment(victim, &others) };
            let period = self.dice.chance(0.5).then(|| self.dice.span(ms(100), secs(4)));
            let turns_at = self.now() + self.dice.span(ms(1), secs(2));
            ailments.push(Ailment { fault, period, turns_at });
        }
        if self.has_large_frames() && !is_gone {
            let fault = Fault::SlowLink(victim, 1 << self.dice.within(16..=22));
            ailments.push(Ailment { fault, period: None, turns_at: self.now() });
        }
        self.expect_progress_throughout(&mut ailments);
        self.coverage.hit(Rare::OrdealChecked);
    }

    /// On a narrow link they arrive in pieces.
    pub(super) fn has_large_frames(&self) -> bool {
        self.shape.largest_value_bytes >= LARGE_FRAME_BYTES
    }

    /// Each disk and each link gets a speed of its own.
    fn slow_down(&mut self, nodes: &[NodeId]) {
        for (place, &node) in nodes.iter().enumerate() {
            if self.dice.chance(0.6) {
                let sync_time = self.dice.span(SLOWEST / 4, SLOWEST);
                self.inject(Fault::SlowDisk(node, sync_time));
            }
            for &peer in &nodes[..place] {
                if self.dice.chance(0.6) {
                    let delay = self.dice.span(SLOWEST / 4, SLOWEST);
                    self.inject(Fault::LongLink(node, peer, delay));
                }
            }
        }
    }

    fn any_ailment(&mut self, node: NodeId, others: &[NodeId]) -> Fault {
        let (peer, time) = (self.dice.pick(others), self.dice.span(ms(50), secs(4)));
        let faults = [
            self.absence(node),
            Fault::HungDisk(node),
            Fault::SlowDisk(node, time),
            Fault::SlowReads(node, time),
            // Quicker ones are a known issue: they keep a leader backlogged, but never for long at a time.
            Fault::SlowCheckpoints(node, secs(4) + 3 * time),
            Fault::CompactionDebt(node, self.dice.pick(&[0.5, 0.9, 1.0, 1.0])),
            self.dice.pick(&[Fault::FullDisk, Fault::CriticalDisk, Fault::NoSpace])(node),
            Fault::SlowLink(node, 1 << self.dice.within(9..=20)),
            Fault::SlowCatchUp(node, time),
            Fault::LongLink(node, peer, time),
            Fault::BadNetwork(node, Quality { live_delay: time, bulk_delay: time, loss: 0.0 }),
            Fault::partition(&[node], &[peer]),
            Fault::one_way(&[node], &[peer]),
            Fault::one_way(&[peer], &[node]),
        ];
        self.dice.pick(&faults)
    }

    /// Keeps one probe open in each of a few shards.
    fn expect_progress_throughout(&mut self, ailments: &mut [Ailment]) {
        let mut shards: Vec<_> = self.map.shards().collect();
        self.dice.shuffle(&mut shards);
        shards.truncate(4);
        let (mut probes, end) = (BTreeMap::new(), self.now() + SPELL);
        while self.now() < end || !probes.is_empty() {
            ailments.iter_mut().for_each(|it| self.turn_if_due(it));
            probes.retain(|_, (probe, _, _)| !self.is_acknowledged(*probe));
            let now = self.now();
            for &shard in &shards {
                if now < end && !probes.contains_key(&shard) && self.dice.chance(0.25) {
                    probes.insert(shard, (self.new_probe(shard), now, None));
                }
                let Some((probe, began, sent)) = probes.get_mut(&shard) else { continue };
                assert!(
                    is_in_time(now - *began),
                    "shard {shard} kept a majority, but took no write within 5 s: {}",
                    self.describe(shard)
                );
                let is_due =
                    |to: &NodeId| sent.is_none_or(|(it, at)| it != *to || at + RETRY <= now);
                if let Some(leader) = self.leader(shard).filter(is_due) {
                    self.send_to(leader, *probe);
                    *sent = Some((leader, now));
                }
            }
            self.run_for(STEP);
        }
    }

    fn turn_if_due(&mut self, ailment: &mut Ailment) {
        if ailment.turns_at > self.now() {
            return;
        }
        if self.faults.contains(&ailment.fault) {
            self.heal(&ailment.fault);
        } else {
            self.inject(ailment.fault.clone());
        }
        ailment.turns_at = match ailment.period {
            Some(period) => self.now() + self.dice.span(period / 4, period),
            None => Moment::NEVER,
        };
    }
}
