//! Sorts each input to the lane or the part of the node that it concerns.

use std::hash::BuildHasher;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_placement::ClusterMap;
use flotilla_shard::{Shard, SlotRange, View};
use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{Epoch, Error, Life, Limit, NodeId, Now, ShardId};

use super::{Host, Session};
use crate::catch_up::Feed;
use crate::format::frame::LiveHeader;
use crate::format::multi_append::{APPENDS, READS};
use crate::format::{LANES, lane_of, sections};
use crate::job::Finished;
use crate::lane::Birth;
use crate::links::Link;
use crate::membership::{Membership, ReplicaId};
use crate::multi_append::MultiAppends;
use crate::pressure::THROTTLED;
use crate::replica::Event;
use crate::throttle::Verdict;
use crate::{Channel, Done, Input, LARGE_FRAME_BYTES, Operation, Request};

impl Host {
    /// Queues `input` for the next [`Self::turn`].
    pub fn handle(&mut self, now: Now, input: Input) {
        self.read_clocks(now);
        match input {
            Input::Request(request @ Request { operation: Operation::Watch { .. }, .. }) => {
                self.push(request.shard, Event::Request(request))
            }
            Input::Request(request) => self.on_request(request),
            Input::Unwatch { shard, ticket } => self.push(shard, Event::Unwatch(ticket)),
            Input::LinkUp { peer, life } => self.on_link_up(peer, life),
            Input::Receiving { peer, bytes } => {
                let awake = self.vitals.awake.advance(now.moment);
                self.peers.on_receiving(peer, bytes, awake, &self.config)
            }
            Input::LinkDown { peer } => self.on_link_down(peer),
            Input::Frame { peer, channel, payload } => {
                self.counters.frames_received += 1;
                let outcome = match channel {
                    Channel::Live => self.on_stamped_frame(peer, payload),
                    Channel::Bulk => self.on_bulk_frame(peer, &payload),
                };
                self.counters.bad_frames += u64::from(outcome.is_err());
            }
            Input::Synced(batch) => {
                let (batches, bytes) = self.syncs.on_synced(batch, self.vitals.awake.now());
                self.checkpointer.on_synced(batch, batches, bytes);
                self.gate.check.on_synced(batch);
                self.lanes.iter_mut().for_each(|lane| lane.on_synced(batch));
            }
            Input::Done(done) => self.on_done(done),
            Input::Map(map) => self.on_map(map),
            Input::ReadFailed(failure) => self.on_read_failed(failure),
            Input::Rescue(shard, high_water, epoch) => {
                self.push(shard, Event::Rescue(high_water, epoch))
            }
            Input::StartAfresh(shard, epoch) => self.start_afresh(shard, epoch),
            Input::Borrow(shard, node, serial, term) => self
                .push(shard, Event::Borrow(ReplicaId { node, serial }, crate::numbers::Term(term))),
            Input::KeepLog(shard) => {
                if let Some(replica) = self.lanes[lane_of(shard)].replica(shard) {
                    let first = replica.first_to_lend(self.vitals.storage.oldest_batch);
                    self.retention.keep(shard, first);
                    self.release = Some(self.retention.release());
                }
            }
            Input::Fence(shard) => self.push(shard, Event::Fence),
            Input::Excuse(shard) => self.push(shard, Event::Excuse),
            Input::CpuUsed { share, host_share } => {
                self.batching.on_cpu_used(share);
                self.vitals.traffic.cpu_share = share;
                let utilisation = &mut self.vitals.meter.utilisation;
                *utilisation += (share.max(host_share) - *utilisation) / 4.0;
            }
            Input::Storage(storage) => {
                (self.vitals.storage, self.vitals.unmeasured_bytes) = (storage, 0);
                // An idle node would otherwise keep what compactions have replaced.
                if let Some(view) = self.view.refreshed() {
                    self.view = view;
                }
            }
            Input::Retire => self.vitals.told_to_retire = true,
        }
    }

    /// The directory is never slowed: it is small, and it takes a write there to add nodes.
    /// Writes that free space are not slowed for want of it, but only for this node's own backlog.
    fn on_request(&mut self, request: Request) {
        let is_keeping_up = self.vitals.pressure.backlog() <= THROTTLED;
        let verdict = match &request.operation {
            Operation::Write(command)
                if request.shard != ShardId::DIRECTORY
                    && !(is_keeping_up && command.only_frees_space()) =>
            {
                let bytes = command.len();
                self.throttle.offer(self.vitals.now.moment, request, bytes)
            }
            _ => Some(Verdict::Pass(request)),
        };
        verdict.into_iter().for_each(|verdict| self.on_verdict(verdict));
    }

    pub(super) fn tend_throttle(&mut self) {
        let now = self.vitals.now.moment;
        // Only this node's own stop refuses writes. Another's must still hold them back.
        let others = self.vitals.majority_pressure.min(0.99);
        self.throttle.revise(now, self.vitals.slowing_pressure().max(others));
        while let Some(verdict) = self.throttle.poll(now) {
            self.on_verdict(verdict);
        }
    }

    #[inline]
    fn on_verdict(&mut self, verdict: Verdict<Request>) {
        match verdict {
            Verdict::Pass(request) => self.multi_appends.sender.queue(request),
            Verdict::Refuse(Request { shard, ticket, .. }) => {
                self.lanes[lane_of(shard)].out.fail(ticket, Error::Overloaded(Limit::Storage))
            }
        }
    }

    pub(super) fn push(&mut self, shard: ShardId, event: Event) {
        self.lanes[lane_of(shard)].push(shard, event);
    }

    pub(super) fn begin_session(&mut self, peer: NodeId, life: Life) {
        self.sessions_begun += 1;
        let number = self.sessions_begun;
        let (link, feed) = (Link::default(), Feed::new(&self.config));
        self.sessions.insert(peer, Session { number, link, feed });
        self.peers.on_link_up(peer, life, self.vitals.awake.advance(self.vitals.now.moment));
        let stream = foldhash::quality::FixedState::with_seed(self.seed).hash_one(number);
        self.intake.begin_session(peer, stream);
        self.multi_appends.begin_session(peer);
    }

    pub(super) fn end_session(&mut self, peer: NodeId) {
        if let Some(session) = self.sessions.remove(&peer) {
            session.feed.abandon(&mut self.lanes);
            self.intake.end_session(peer);
            self.multi_appends.end_session(peer, &mut self.lanes);
            self.peers.on_link_down(peer);
        }
    }

    pub(super) fn on_live_frame(&mut self, peer: NodeId, payload: &Bytes) -> Result<(), Malformed> {
        let Some(Session { link, feed, .. }) = self.sessions.get_mut(&peer) else { return Ok(()) };
        let mut input = Decoder(payload);
        let header = LiveHeader::decode(&mut input)?;
        let sections = sections(input.0)?;
        if !link.accept(&header) {
            return Ok(());
        }
        let now = self.vitals.now.moment;
        let awake = self.vitals.awake.advance(now);
        if payload.len() >= LARGE_FRAME_BYTES {
            self.peers.on_large_frame(peer, payload.len(), awake);
        }
        if self.peers.on_beat(peer, &header, now, awake) {
            link.resync();
        }
        if let Some(want) = header.want {
            self.intake.on_want(peer, want, now, awake);
        }
        if let Some(grant) = header.grant {
            feed.stream.on_grant(grant, now);
        }
        let MultiAppends { sender, receivers, .. } = &mut self.multi_appends;
        let receiver = receivers.get_mut(&peer).expect("it has a session");
        receiver.on_settled(header.settled);
        for (tag, section) in sections {
            match tag {
                APPENDS | READS => receiver.receive(tag, Channel::Live, payload.slice_ref(section)),
                lane if usize::from(lane) < LANES => {
                    self.lanes[usize::from(lane)].push_section(peer, payload.slice_ref(section))
                }
                _ => sender.on_reply(peer, tag, section, &mut self.lanes)?,
            }
        }
        Ok(())
    }

    fn on_bulk_frame(&mut self, peer: NodeId, payload: &Bytes) -> Result<(), Malformed> {
        let mut input = Decoder(payload);
        if !self.gate.check.accepts(peer) || !self.intake.accept(peer, &mut input)? {
            return Ok(());
        }
        self.counters.catch_up_bytes_received += input.0.len() as u64;
        self.vitals.unmeasured_bytes += input.0.len() as u64;
        let mut outcome = Ok(());
        for (tag, section) in sections(input.0)? {
            let section = payload.slice_ref(section);
            if tag == APPENDS {
                let receiver = self.multi_appends.receivers.get_mut(&peer);
                receiver.expect("it has a session").receive(tag, Channel::Bulk, section);
            } else {
                let new_slot = || self.checkpointer.new_slot();
                outcome =
                    outcome.and(self.intake.on_snapshot_section(peer, tag, section, new_slot));
            }
        }
        outcome
    }

    fn on_done(&mut self, Done { finished, failure }: Done) {
        if let Some(failure) = failure {
            self.on_read_failed(failure);
        }
        match finished {
            Finished::FailedFetch(shard, slot) => {
                self.vitals.fetches.end(self.vitals.awake.now());
                self.push(shard, Event::FetchFailed(slot))
            }
            Finished::FailedTail(shard, to) => self.push(shard, Event::TailReadFailed(to)),
            Finished::FailedEarlierLog(shard) => self.push(shard, Event::EarlierLogReadFailed),
            Finished::Failed => {}
            Finished::Fetch(shard, slot, fetched) => {
                self.vitals.fetches.end(self.vitals.awake.now());
                self.push(shard, Event::Fetched(slot, fetched))
            }
            Finished::Digest(shard, index, step) => self.push(shard, Event::Digested(index, step)),
            Finished::Reread(shard, slot, step) => self.push(shard, Event::Reread(slot, step)),
            Finished::Tail(shard, to, found) => self.push(shard, Event::TailRead(to, found)),
            Finished::Logged(shard, to, found) => self.push(shard, Event::Logged(to, found)),
            Finished::Checkpoint(view, damage) => {
                damage.into_iter().for_each(|it| self.on_damage_reported(it));
                self.on_checkpoint(view)
            }
            Finished::CatchUp(peer, number, done) => {
                if let Some(session) = self.sessions.get_mut(&peer).filter(|it| it.number == number)
                {
                    let (now, scanned) =
                        (self.vitals.now.moment, self.multi_appends.sender.scanned(peer));
                    let sent =
                        session.feed.on_read_done(done, now, &mut self.lanes, &self.view, scanned);
                    self.counters.snapshots_sent += sent as u64;
                }
            }
        }
    }

    fn on_checkpoint(&mut self, view: Arc<dyn View>) {
        self.view = view;
        let now = self.vitals.now.moment;
        if self.checkpointer.on_snapshots_written(now) {
            self.intake.on_written(now, self.peers.any_has_load());
            return;
        }
        self.counters.checkpoints += 1;
        let needed = self.checkpointer.on_written(now, &mut self.lanes);
        let (mut lenders, env) = (self.retention.lenders.clone(), self.env());
        lenders.retain(|&shard, _| {
            self.lanes[lane_of(shard)].replica(shard).is_some_and(|it| it.may_have_to_lend(&env))
        });
        self.retention.lenders = lenders;
        self.retention.on_checkpoint(
            needed,
            self.vitals.awake.now(),
            2 * self.config.suspect_after,
        );
        self.release = Some(self.retention.release());
    }

    pub(super) fn install_snapshots(&mut self) {
        while let Some((header, state)) = self.intake.next_to_install(self.vitals.now.moment) {
            self.lanes[lane_of(header.shard)].push_birth(Birth::Snapshot(header, state));
        }
    }

    /// Does nothing for a shard that the map lacks.
    fn start_afresh(&mut self, shard: ShardId, epoch: Epoch) {
        if let Some(map) = self.map.as_ref().filter(|map| !map.replicas(shard).is_empty()) {
            let place = SlotRange { slot: self.checkpointer.new_slot(), tokens: map.range(shard) };
            self.lanes[lane_of(shard)].push_birth(Birth::Afresh(shard, epoch, Shard::new(place)));
        }
    }

    fn on_map(&mut self, map: Arc<ClusterMap>) {
        if self.map.as_ref().is_some_and(|known| known.version() >= map.version()) {
            return;
        }
        // Only the very disks that `init` saw may create voters out of nothing.
        if map.version() == 1
            && map.node(self.me.node).is_some_and(|node| node.life == self.me.life)
        {
            for shard in map.shards_on(self.me.node) {
                let lane = &mut self.lanes[lane_of(shard)];
                if !lane.has_ever_held(shard) {
                    let nodes = map.replicas(shard).iter().filter_map(|&node| map.node(node));
                    let membership = Membership::founding(nodes.map(|node| (node.id, node.life)));
                    let slot = self.checkpointer.new_slot();
                    let state = Shard::new(SlotRange { slot, tokens: map.range(shard) });
                    lane.push_birth(Birth::Founding(shard, membership, state));
                }
            }
        }
        self.map = Some(map);
        self.needs_review = true;
        self.neighbours_are_stale = true;
    }
}
