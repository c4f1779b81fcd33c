//! The receiving end of catch-up: granting the budget, and telling the snapshots in a stream apart.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use flotilla_shard::{Frozen, Slot};
use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{Awake, Moment, NodeId};

use super::arrivals::{Arrivals, Staged};
use super::budget::{Budget, Claim, Pace};
use crate::api::report::CatchUpReport;
use crate::format::counter;
use crate::format::frame::{
    Grant, LANES, PROBE, SNAPSHOT_BEGIN, SNAPSHOT_CHUNK, SNAPSHOT_END, SNAPSHOT_LANE,
    SnapshotHeader, Urgency, Want,
};
use crate::peers::Peers;
use crate::{Config, Identity, Map};

const GRANT_INTERVAL: Duration = Duration::from_millis(10);
/// Granted to one peer and not yet received. It must fit in a link's queue.
const MAX_CREDIT_BYTES: usize = 3 << 20;
/// Quick snapshots may have more, or a sender's lanes would each wait for a round trip between reads.
pub const MAX_SNAPSHOT_CREDIT_BYTES: usize = 8 << 20;
const CREDIT_TIME: Duration = Duration::from_millis(40);
/// Senders repeat their want on every heartbeat, so this much silence ends it.
const WANT_LIFETIME: Duration = Duration::from_millis(600);
/// Snapshots are installed this far apart on each core, since each sets off work here and on its neighbours. A checkpoint
/// holds back seconds of them. But none waits for longer than the second figure, which its sender allows for.
const INSTALL_GAP: Duration = Duration::from_millis(2);
const LONGEST_INSTALL_WAIT: Duration = Duration::from_secs(3);
const STAGING_LIFETIME: Duration = Duration::from_secs(5);
/// Of the receiver's CPU: to take in a snapshot apart from its bytes, and for the changes of membership that usually follow.
const SNAPSHOT_COST: Duration = Duration::from_micros(100);

pub struct Intake {
    me: Identity,
    pace: Pace,
    max_credit_bytes: u64,
    senders: Map<NodeId, Sender>,
    pub arrivals: Arrivals,
    /// A backup's chunks are arriving, by way of the front end.
    pub restoring_until: Moment,
    /// Durable, and to be installed at these moments.
    saved: VecDeque<(Moment, Staged)>,
    install_gap: Duration,
    abandoned: Vec<Slot>,
    next_grant_at: Moment,
    received: ReceiveRate,
}

#[derive(Default)]
struct Sender {
    grant: Grant,
    grant_is_news: bool,
    received_bytes: u64,
    want: Option<Want>,
    wanted_at: Awake,
    /// Credit outlives a want, so a snapshot can begin before we have heard that it is wanted.
    sent_since_heartbeat: bool,
    /// When it last had a want or sent something, or was not there to say so.
    excused_at: Awake,
    /// Where the snapshot in each lane goes.
    lanes: [Option<Slot>; LANES],
    /// That of the frame that is being read.
    lane: usize,
}

impl Sender {
    fn abandon_snapshots(&mut self, arrivals: &mut Arrivals) {
        self.lanes.iter_mut().filter_map(Option::take).for_each(|slot| arrivals.abandon(slot));
    }
}

#[derive(Default)]
struct ReceiveRate {
    since_heartbeat: u64,
    bytes_per_s: f64,
}

/// What is granted arrives even once the node keeps its room, so a slow disk grants little at a time.
fn max_credit_bytes(is_disk_slow: bool, config: &Config) -> u64 {
    MAX_CREDIT_BYTES.min(config.checkpoint_bytes / if is_disk_slow { 8 } else { 1 }) as u64
}

impl Intake {
    pub fn new(me: Identity, config: &Config) -> Intake {
        Intake {
            me,
            pace: Pace::default(),
            max_credit_bytes: max_credit_bytes(false, config),
            senders: Map::default(),
            arrivals: Arrivals::new(config),
            restoring_until: Moment(0),
            saved: VecDeque::new(),
            install_gap: INSTALL_GAP / config.cores as u32,
            abandoned: Vec::new(),
            next_grant_at: Moment::NEVER,
            received: ReceiveRate::default(),
        }
    }

    pub fn begin_session(&mut self, peer: NodeId, stream: u64) {
        let grant = Grant { stream, ..Grant::default() };
        self.senders.insert(peer, Sender { grant, ..Sender::default() });
    }

    pub fn end_session(&mut self, peer: NodeId) {
        if let Some(mut sender) = self.senders.remove(&peer) {
            sender.abandon_snapshots(&mut self.arrivals);
        }
    }

    pub fn on_want(&mut self, peer: NodeId, want: Want, now: Moment, awake: Awake) {
        if let Some(sender) = self.senders.get_mut(&peer) {
            sender.want = Some(want);
            sender.wanted_at = awake;
            sender.grant_is_news = true;
            self.next_grant_at = self.next_grant_at.min(now);
        }
    }

    /// Reads a bulk frame's header. Returns whether it is the next frame of this session.
    pub fn accept(&mut self, peer: NodeId, input: &mut Decoder) -> Result<bool, Malformed> {
        let (stream, number) = (input.fixed()?, input.varint()?);
        let sender = self.senders.get_mut(&peer).filter(|it| it.grant.stream == stream);
        let Some(sender) = sender else { return Ok(false) };
        sender.grant_is_news = true;
        if number == PROBE {
            let (sent_frames, resends) = (input.varint()?, counter(input)?);
            if sent_frames > sender.grant.received_frames {
                sender.grant.resends = sender.grant.resends.max(resends + 1);
            }
        }
        let is_next = number == sender.grant.received_frames + 1;
        if is_next {
            sender.grant.received_frames = number;
            (sender.sent_since_heartbeat, sender.lane) = (true, 0);
            sender.received_bytes += input.0.len() as u64;
            self.received.since_heartbeat += input.0.len() as u64;
            // Waiting for the timer would limit a sender to one credit in each interval.
            self.next_grant_at = Moment(0);
        }
        Ok(is_next)
    }

    pub fn on_snapshot_section(
        &mut self,
        peer: NodeId,
        tag: u8,
        body: Bytes,
        new_slot: impl FnOnce() -> Slot,
    ) -> Result<(), Malformed> {
        let Some(sender) = self.senders.get_mut(&peer) else { return Ok(()) };
        let lane = &mut sender.lanes[sender.lane];
        match (tag, &body[..]) {
            (SNAPSHOT_LANE, &[next]) if usize::from(next) < LANES => sender.lane = next.into(),
            (SNAPSHOT_BEGIN, _) => {
                lane.take().into_iter().for_each(|slot| self.arrivals.abandon(slot));
                let header = SnapshotHeader::decode(&body)?;
                let member = header.membership.get(header.to);
                // Only the disk that the group admitted may take up the replica's id.
                let is_ours = member.is_some_and(|it| {
                    it.id.node == self.me.node && it.incarnation == self.me.incarnation
                });
                let is_sealed_out = header.seals != sender.grant.seals;
                if is_ours && !is_sealed_out {
                    self.arrivals.begin(header, *lane.insert(new_slot()));
                }
            }
            (SNAPSHOT_CHUNK, _) => {
                lane.map_or(Ok(()), |slot| self.arrivals.on_chunk(slot, body))?
            }
            (SNAPSHOT_END, _) => lane.take().into_iter().for_each(|it| self.arrivals.on_end(it)),
            _ => {
                sender.abandon_snapshots(&mut self.arrivals);
                return Err(Malformed("unknown kind of section"));
            }
        }
        Ok(())
    }

    pub fn on_heartbeat(&mut self, awake: Awake, heartbeat_interval: Duration, peers: &Peers) {
        for (&peer, sender) in &mut self.senders {
            // A sender that was paused carries on where it stopped, so its snapshot must be kept.
            let is_sending = std::mem::take(&mut sender.sent_since_heartbeat);
            if is_sending || sender.want.is_some() || peers.up(peer).is_none() {
                sender.excused_at = awake;
            }
            sender
                .want
                .take_if(|_| sender.wanted_at + WANT_LIFETIME.max(3 * heartbeat_interval) <= awake);
            if sender.excused_at + STAGING_LIFETIME <= awake {
                sender.abandon_snapshots(&mut self.arrivals);
            }
        }
        let rate = std::mem::take(&mut self.received.since_heartbeat) as f64
            / heartbeat_interval.as_secs_f64();
        self.received.bytes_per_s += (rate - self.received.bytes_per_s) / 8.0;
    }

    /// What its senders' streams ask of the node's budget.
    pub fn claims(&mut self, now: Moment) -> impl Iterator<Item = Claim> {
        let (is_used, is_for_snapshots) =
            (self.pace.is_used(now), self.arrivals.unsaved_bytes() > 0);
        self.wants().map(move |Want { urgency, .. }| Claim { urgency, is_used, is_for_snapshots })
    }

    /// Takes the shares of all its senders, within the operator's limit. Their floors overrule both.
    pub fn set_pace(&mut self, budget: &Budget, now: Moment, config: &Config) {
        let Some(Want { floor_bytes_per_s, .. }) = Want::sum(self.wants()) else { return };
        let shares: Option<u64> = self.wants().map(|it| budget.share(it.urgency)).sum();
        let rate = shares.zip(config.catch_up_bytes_per_s);
        self.pace.set_rate(rate.map(|(shares, most)| shares.min(most) + floor_bytes_per_s), now);
    }

    pub fn charge_for_snapshot(&mut self, budget: &Budget) {
        self.pace.spend(budget.price_of(SNAPSHOT_COST));
    }

    /// Shares out the budget among the senders whose need is most urgent, and sends new grants.
    /// A need that is less urgent than `room_for` gets nothing.
    pub fn grant(
        &mut self,
        now: Moment,
        room_for: Option<Urgency>,
        mut send: impl FnMut(NodeId, Grant),
    ) {
        if self.next_grant_at <= now {
            self.next_grant_at =
                if self.is_active() { now + GRANT_INTERVAL } else { Moment::NEVER };
            if let Some(least) = room_for.filter(|_| self.arrivals.has_room()) {
                let available = self.pace.available(now);
                let granted = self.share_out(available as u64, least);
                self.pace.spend(granted as usize);
            }
        }
        for (&peer, sender) in &mut self.senders {
            if std::mem::take(&mut sender.grant_is_news) {
                send(peer, sender.grant);
            }
        }
    }

    /// A sender that leaves its credit unused stops being hungry, so it cannot starve the others.
    /// Returns how much was granted.
    fn share_out(&mut self, bytes: u64, least: Urgency) -> u64 {
        let max_credit_bytes = self.max_credit_bytes;
        let room = |it: &Sender| {
            (it.received_bytes + max_credit_bytes).saturating_sub(it.grant.limit_bytes)
        };
        let hunger = |it: &Sender| it.want.filter(|_| room(it) > 0).map(|want| want.urgency);
        let most = self.senders.values().filter_map(hunger).max();
        let Some(urgency) = most.filter(|&it| it >= least) else { return 0 };
        let count = self.senders.values().filter(|it| hunger(it) == Some(urgency)).count();
        let mut granted = 0;
        for sender in self.senders.values_mut().filter(|it| hunger(it) == Some(urgency)) {
            let share = bytes.div_ceil(count as u64).min(room(sender));
            sender.grant.limit_bytes += share;
            sender.grant_is_news = true;
            granted += share;
        }
        granted
    }

    pub fn wake_at(&self) -> Moment {
        let install_at = self.saved.front().map_or(Moment::NEVER, |&(due, _)| due);
        self.next_grant_at.min(install_at).min(self.arrivals.wake_at())
    }

    fn wants(&self) -> impl Iterator<Item = Want> {
        self.senders.values().filter_map(|sender| sender.want)
    }

    pub fn is_active(&self) -> bool {
        self.wants().next().is_some()
    }

    /// Whether some group cannot commit until this node has caught up.
    pub fn is_awaited(&self) -> bool {
        self.wants().any(|it| it.urgency == Urgency::Stalled)
    }

    pub fn set_slow(&mut self, is_disk_slow: bool, config: &Config) {
        self.max_credit_bytes = max_credit_bytes(is_disk_slow, config);
        if !is_disk_slow && self.arrivals.unsaved_bytes() > 0 {
            let bytes = (self.received.bytes_per_s * CREDIT_TIME.as_secs_f64()) as usize;
            let share = bytes.min(config.checkpoint_bytes / 4) / self.wants().count().max(1);
            self.max_credit_bytes =
                self.max_credit_bytes.max(share.min(MAX_SNAPSHOT_CREDIT_BYTES) as u64);
        }
    }

    /// All wants together, while any of a snapshot is in memory.
    pub fn snapshot_want(&self) -> Option<Want> {
        Want::sum(self.wants()).filter(|_| self.arrivals.unsaved_bytes() > 0)
    }

    pub fn report(&self) -> Option<CatchUpReport> {
        Want::sum(self.wants()).map(|want| CatchUpReport {
            shards_left: want.shards,
            bytes_left: want.bytes,
            bytes_per_s: self.received.bytes_per_s as u64,
        })
    }

    pub fn has_abandoned(&self) -> bool {
        !self.abandoned.is_empty()
    }

    pub fn take_abandoned(&mut self) -> Vec<Slot> {
        std::mem::take(&mut self.abandoned)
    }

    /// Hands a commit everything written so far.
    pub fn freeze(&mut self) -> Vec<Frozen> {
        self.arrivals.freeze(&mut self.abandoned)
    }

    /// The commit has made some snapshots wholly durable.
    pub fn on_written(&mut self, now: Moment, are_clients_near: bool) {
        let whole = self.arrivals.on_committed(now);
        let can_wait = are_clients_near && self.wants().all(|it| it.urgency < Urgency::Stalled);
        self.plan_installs(whole, now, if can_wait { self.install_gap } else { Duration::ZERO });
    }

    /// They follow those that wait already. With no `gap`, none waits any longer.
    fn plan_installs(&mut self, whole: Vec<Staged>, now: Moment, gap: Duration) {
        if gap.is_zero() {
            self.saved.iter_mut().for_each(|(due, _)| *due = now);
        }
        let first = self.saved.back().map_or(now, |&(due, _)| due.max(now));
        let gap = gap.min((now + LONGEST_INSTALL_WAIT - first) / whole.len().max(1) as u32);
        self.saved.extend((0..).map(|place| first + gap * place).zip(whole));
    }

    pub fn next_to_install(&mut self, now: Moment) -> Option<Staged> {
        self.saved.pop_front_if(|(due, _)| *due <= now).map(|(_, staged)| staged)
    }

    /// Of the snapshots that have begun to arrive, and have yet to be installed.
    pub fn headers(&self) -> impl Iterator<Item = &SnapshotHeader> {
        self.arrivals.headers().chain(self.saved.iter().map(|(_, (header, _))| header))
    }

    /// Their senders may never return, and a purge cannot end while they are kept.
    pub fn abandon_stalled_snapshots(&mut self, peers: &Peers) {
        let absent = self.senders.iter_mut().filter(|(peer, _)| peers.up(**peer).is_none());
        absent.for_each(|(_, sender)| sender.abandon_snapshots(&mut self.arrivals));
    }

    /// Refuses the snapshots that are taken before their senders hear of this.
    pub fn seal(&mut self) {
        for sender in self.senders.values_mut() {
            sender.grant.seals += 1;
            sender.grant_is_news = true;
        }
    }

    /// Of the one that `peer` is sending.
    pub fn header_from(&self, peer: NodeId) -> Option<&SnapshotHeader> {
        let sender = self.senders.get(&peer)?;
        self.arrivals.header(sender.lanes[sender.lane]?)
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::{Incarnation, ShardId};

    use super::*;
    use crate::catch_up::Strain;
    use crate::catch_up::stream::Stream;
    use crate::format::frame::LiveHeader;
    use crate::raft_types::entries::EntryId;
    use crate::raft_types::membership::Membership;
    use crate::raft_types::numbers::{LogIndex, Term};

    /// What a strained node grants a sender that uses all its credit, in two seconds.
    fn granted_bytes(urgency: Urgency) -> u64 {
        let (me, peer) = (Identity { node: NodeId(1), incarnation: Incarnation(1) }, NodeId(2));
        let mut intake = Intake::new(me, &Config::default());
        intake.begin_session(peer, 0);
        let mut budget = Budget::new(&Config::default());
        for now in (1..=200).map(|step| Moment(0) + GRANT_INTERVAL * step) {
            intake.on_want(peer, Want { urgency, ..Want::default() }, now, Awake(now.0));
            budget.adjust(Strain::Present, intake.claims(now));
            intake.set_pace(&budget, now, &Config::default());
            intake.grant(now, Some(Urgency::Spare), |_, _| {});
            let sender = intake.senders.get_mut(&peer).unwrap();
            sender.received_bytes = sender.grant.limit_bytes;
        }
        intake.senders[&peer].received_bytes
    }

    #[test]
    fn a_shard_that_is_down_until_this_node_catches_up_gets_the_whole_budget() {
        assert!(granted_bytes(Urgency::AtRisk) < 16 << 20);
        assert!(granted_bytes(Urgency::Stalled) > 500 << 20);
    }

    fn header() -> SnapshotHeader {
        let membership =
            Membership::founding([1, 2].map(|n| (NodeId(n), Incarnation(1))).into_iter());
        let [to, from] = [0, 1].map(|member| membership.members[member].id);
        let applied = EntryId { term: Term(1), index: LogIndex(1) };
        SnapshotHeader {
            shard: ShardId(0),
            from,
            to,
            term: Term(1),
            applied,
            membership,
            seals: 0,
            caught_up: Default::default(),
        }
    }

    #[test]
    fn the_snapshots_of_several_commits_are_installed_one_by_one_and_none_waits_for_long() {
        let me = Identity { node: NodeId(1), incarnation: Incarnation(1) };
        let mut intake = Intake::new(me, &Config::default());
        let mut last_due_after = |count, gap| {
            let staged = |_| (header(), flotilla_shard::Shard::new(Slot(0)));
            intake.plan_installs((0..count).map(staged).collect(), Moment(0), gap);
            assert!(intake.saved.iter().is_sorted_by_key(|it| it.0));
            intake.saved.back().unwrap().0.0 / 1000
        };
        let commits =
            [(501, INSTALL_GAP), (501, INSTALL_GAP), (2000, INSTALL_GAP), (1, Duration::ZERO)];
        assert_eq!(commits.map(|(count, gap)| last_due_after(count, gap)), [1000, 2000, 2999, 0]);
    }

    #[test]
    fn a_snapshot_gives_up_its_slot_when_its_session_ends() {
        let (me, peer) = (Identity { node: NodeId(1), incarnation: Incarnation(1) }, NodeId(2));
        let mut intake = Intake::new(me, &Config::default());
        intake.begin_session(peer, 0);
        intake
            .on_snapshot_section(peer, SNAPSHOT_BEGIN, header().encode().into(), || Slot(7))
            .unwrap();
        intake.end_session(peer);
        intake.freeze();
        assert_eq!((intake.headers().count(), intake.take_abandoned()), (0, vec![Slot(7)]));
    }

    #[test]
    fn only_the_disk_that_the_group_admitted_takes_a_snapshot() {
        let header @ SnapshotHeader { from, to, .. } = header();
        for (incarnation, is_taken) in [(Incarnation(1), true), (Incarnation(2), false)] {
            let mut intake =
                Intake::new(Identity { node: to.node, incarnation }, &Config::default());
            intake.begin_session(from.node, 0);
            for (tag, body) in [(SNAPSHOT_BEGIN, header.encode()), (SNAPSHOT_END, Vec::new())] {
                intake.on_snapshot_section(from.node, tag, body.into(), || Slot(0)).unwrap();
            }
            assert_eq!(intake.arrivals.is_commit_due(Moment(0)), is_taken);
        }
    }

    #[test]
    fn frames_that_arrive_keep_a_snapshot_although_the_senders_wants_are_lost() {
        let (me, peer) = (Identity { node: NodeId(1), incarnation: Incarnation(1) }, NodeId(2));
        let mut intake = Intake::new(me, &Config::default());
        intake.begin_session(peer, 0);
        let mut peers = Peers::default();
        peers.on_link_up(peer, Incarnation(2), Awake(0));
        let heartbeat = LiveHeader { number: 1, hears_you: true, ..LiveHeader::default() };
        peers.on_heartbeat(peer, &heartbeat, Moment(0), Awake(0));

        let mut first_frame = vec![0; 8];
        first_frame.push(1);
        assert_eq!(intake.accept(peer, &mut Decoder(&first_frame)), Ok(true));
        let later = Awake(0) + 2 * STAGING_LIFETIME;
        intake.on_heartbeat(later, GRANT_INTERVAL, &peers);
        assert_eq!(intake.senders[&peer].excused_at, later);
    }

    /// How often one frame is sent in 10 s, if each copy takes 3 s to come and the first `lost` never do.
    fn copies_sent(lost: usize) -> usize {
        let (me, peer) = (Identity { node: NodeId(1), incarnation: Incarnation(1) }, NodeId(2));
        let (mut intake, mut stream) = (Intake::new(me, &Config::default()), Stream::default());
        intake.begin_session(peer, 0);
        stream.on_grant(Grant::default(), Moment(0));
        stream.push_frame(vec![7]);
        let (mut copies, mut link) = (0, VecDeque::new());
        for now in (0..1000).map(|step| Moment(0) + GRANT_INTERVAL * step) {
            stream.take_frames(now, |parts| {
                let is_copy = parts.len() == 2;
                copies += usize::from(is_copy);
                if !is_copy || copies > lost {
                    link.push_back((now + Duration::from_secs(3), parts.concat()));
                }
            });
            while let Some((_, frame)) = link.pop_front_if(|it| it.0 <= now) {
                intake.accept(peer, &mut Decoder(&frame)).unwrap();
            }
            intake.grant(now, None, |_, grant| stream.on_grant(grant, now));
        }
        assert!(stream.is_drained());
        copies
    }

    #[test]
    fn a_frame_is_sent_again_once_for_each_loss_and_never_for_being_slow() {
        assert_eq!([0, 1, 2].map(copies_sent), [1, 2, 3]);
    }

    #[test]
    fn a_frame_of_an_earlier_session_is_refused() {
        let (me, peer) = (Identity { node: NodeId(1), incarnation: Incarnation(1) }, NodeId(2));
        let mut intake = Intake::new(me, &Config::default());
        intake.begin_session(peer, 1);
        let first_frame_of_stream_0 = [0, 0, 0, 0, 0, 0, 0, 0, 1];
        assert_eq!(intake.accept(peer, &mut Decoder(&first_frame_of_stream_0)), Ok(false));
    }
}
