//! Sorts each input to the worker or the part of the node that it concerns.

use std::sync::Arc;

use flotilla_placement::ClusterMap;
use flotilla_shard::{Shard, SlotRange, View};
use flotilla_types::{Now, ShardId};

use super::Supervisor;
use super::pressure::THROTTLED;
use crate::format::lane_of;
use crate::replica::Event;
use crate::replica::raft::membership::Membership;
use crate::storage::job::Finished;
use crate::worker::Worker;
use crate::worker::lane::Birth;
use crate::{Done, Input, Order};

impl Supervisor {
    pub fn handle(&mut self, worker: &mut Worker, now: Now, input: Input) {
        self.read_clocks(now);
        match input {
            Input::Request(request) => {
                let is_keeping_up = self.vitals.pressure.backlog() <= THROTTLED;
                worker.on_request(request, is_keeping_up, now.moment)
            }
            Input::Wish(stream, wish) => worker.on_wish(stream, wish, now.moment),
            Input::LinkUp { peer, incarnation } => self.on_link_up(worker, peer, incarnation),
            Input::Receiving { peer, bytes } => {
                let awake = self.vitals.awake.advance(now.moment);
                self.peers.on_receiving(peer, bytes, awake, &self.config)
            }
            Input::LinkDown { peer } => self.on_link_down(worker, peer),
            Input::Frame { peer, channel, payload } => {
                self.on_frame(worker, peer, channel, payload)
            }
            Input::Synced(batch) => {
                let (batches, bytes) = self.syncs.on_synced(batch, self.vitals.awake.now());
                self.checkpointer.on_synced(batch, batches, bytes);
                self.gate.check.on_synced(batch);
                worker.lanes.iter_mut().for_each(|lane| lane.on_synced(batch));
            }
            Input::Done(done) => self.on_done(worker, done),
            Input::Map(map) => self.on_map(worker, map),
            Input::ReadFailed(failure) => self.on_read_failed(worker, failure),
            Input::Order(shard, order) => self.on_order(worker, shard, order),
            Input::Vouch => self.on_vouch(),
            Input::CpuUsed { share, host_share } => {
                worker.batching.on_cpu_used(share, host_share);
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

    fn on_order(&mut self, worker: &mut Worker, shard: ShardId, order: Order) {
        match order {
            Order::StartAfresh => self.start_afresh(worker, shard),
            Order::KeepLog => {
                if let Some(replica) = worker.replica(shard) {
                    let first = replica.first_to_lend(self.vitals.storage.oldest_batch);
                    self.retention.keep(shard, first);
                    self.release = Some(self.retention.release());
                }
            }
            Order::Replica(order) => worker.push(shard, Event::Order(order)),
        }
    }

    fn on_done(&mut self, worker: &mut Worker, Done { finished, failure }: Done) {
        if let Some(failure) = failure {
            self.on_read_failed(worker, failure);
        }
        match finished {
            Finished::FailedFetch(shard, slot) => {
                self.vitals.fetches.end(self.vitals.awake.now());
                worker.push(shard, Event::FetchFailed(slot))
            }
            Finished::FailedTail(shard, to) => worker.push(shard, Event::TailReadFailed(to)),
            Finished::FailedEarlierLog(shard) => worker.push(shard, Event::EarlierLogReadFailed),
            Finished::Failed => {}
            Finished::Fetch(shard, slot, fetched) => {
                self.vitals.fetches.end(self.vitals.awake.now());
                worker.push(shard, Event::Fetched(slot, fetched))
            }
            Finished::Digest(shard, index, step) => {
                worker.push(shard, Event::Digested(index, step))
            }
            Finished::Reread(shard, slot, step) => worker.push(shard, Event::Reread(slot, step)),
            Finished::Tail(shard, to, found) => worker.push(shard, Event::TailRead(to, found)),
            Finished::Logged(shard, to, found) => worker.push(shard, Event::Logged(to, found)),
            Finished::Checkpoint(view, damage, list) => {
                list.into_iter().for_each(|list| worker.keep_change_list(list, &self.config));
                damage.into_iter().for_each(|it| self.on_damage_reported(worker, it));
                self.on_checkpoint(worker, view)
            }
            Finished::CatchUp(peer, number, done) => {
                if let Some(session) = self.sessions.get_mut(&peer).filter(|it| it.number == number)
                {
                    let (now, scanned) =
                        (self.vitals.now.moment, worker.multi_appends.sender.scanned(peer));
                    let sent = session.feed.on_read_done(
                        done,
                        now,
                        &mut worker.lanes,
                        &self.view,
                        scanned,
                    );
                    self.counters.snapshots_sent += sent as u64;
                }
            }
        }
    }

    fn on_checkpoint(&mut self, worker: &mut Worker, view: Arc<dyn View>) {
        self.view = view;
        let now = self.vitals.now.moment;
        if self.checkpointer.on_snapshots_written(now) {
            self.intake.on_written(now, self.peers.any_has_load());
            return;
        }
        self.counters.checkpoints += 1;
        let needed = self.checkpointer.on_written(now, &mut worker.lanes);
        let (mut lenders, env) = (self.retention.lenders.clone(), self.env());
        lenders
            .retain(|&shard, _| worker.replica(shard).is_some_and(|it| it.may_have_to_lend(&env)));
        self.retention.lenders = lenders;
        self.retention.on_checkpoint(
            needed,
            self.vitals.awake.now(),
            2 * self.config.suspect_after,
        );
        self.release = Some(self.retention.release());
    }

    pub(super) fn install_snapshots(&mut self, worker: &mut Worker) {
        while let Some((header, state)) = self.intake.next_to_install(self.vitals.now.moment) {
            worker.lanes[lane_of(header.shard)].push_birth(Birth::Snapshot(header, state));
        }
    }

    /// Does nothing for a shard that the map lacks.
    fn start_afresh(&mut self, worker: &mut Worker, shard: ShardId) {
        if let Some(map) = self.map.as_ref().filter(|map| !map.replicas(shard).is_empty()) {
            let place = SlotRange { slot: self.checkpointer.new_slot(), tokens: map.range(shard) };
            worker.lanes[lane_of(shard)].push_birth(Birth::Afresh(shard, Shard::new(place)));
        }
    }

    fn on_map(&mut self, worker: &mut Worker, map: Arc<ClusterMap>) {
        if self.map.as_ref().is_some_and(|known| known.version() >= map.version()) {
            return;
        }
        // Only the very disks that `init` saw may create voters out of nothing.
        if map.version() == 1
            && map.node(self.me.node).is_some_and(|node| node.incarnation == self.me.incarnation)
        {
            for shard in map.shards_on(self.me.node) {
                let lane = &mut worker.lanes[lane_of(shard)];
                if !lane.has_ever_held(shard) {
                    let nodes = map.replicas(shard).iter().filter_map(|&node| map.node(node));
                    let membership =
                        Membership::founding(nodes.map(|node| (node.id, node.incarnation)));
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
