//! Sorts each input to the worker or the part of the node that it concerns.

use std::sync::Arc;

use flotilla_placement::ClusterMap;
use flotilla_shard::{Shard, SlotRange, View};
use flotilla_types::{FormatVersion, Now, ShardId};

use super::Supervisor;
use super::errands::Errand;
use crate::catch_up::Reach;
use crate::replica::Event;
use crate::storage::job::Finished;
use crate::worker::mail::Mail;
use crate::worker::replicas::Birth;
use crate::{Done, Input, Order};

impl Supervisor {
    /// Afterwards some workers may be [due](Self::due).
    pub fn handle(&mut self, now: Now, input: Input) {
        let (_, awake) = self.read_clocks(now);
        self.has_news |= !matches!(input, Input::Unsent { .. });
        match input {
            Input::LinkUp { peer, incarnation } => self.on_link_up(peer, incarnation),
            Input::Receiving { peer, bytes } => {
                self.peers.on_receiving(peer, bytes, awake, &self.config)
            }
            Input::Unsent { peer, bytes } => {
                if let Some(session) = self.sessions.get_mut(&peer) {
                    session.pieces.on_unsent(bytes, awake);
                    self.has_news |= session.pieces.is_ready();
                }
            }
            Input::LinkDown { peer } => self.on_link_down(peer),
            Input::Frame { peer, channel, payload } => self.on_frame(peer, channel, payload),
            Input::Synced(batch) => {
                let (batches, bytes) = self.syncs.on_synced(batch, awake);
                self.checkpointer.on_synced(batch, batches, bytes);
                self.gate.check.on_synced(batch);
                self.desks.iter_mut().for_each(|desk| desk.on_synced(batch));
            }
            Input::Done(done) => self.on_done(done),
            Input::Map(map) => self.on_map(map),
            Input::ReadFailed(failure) => self.on_read_failed(failure),
            Input::Order(shard, order) => self.on_order(shard, order),
            Input::Purge(order) => self.on_purge_order(order),
            Input::Vouch => self.on_vouch(),
            Input::CpuUsed { share, host_share } => {
                self.batching.on_cpu_used(share, host_share);
                self.vitals.traffic.cpu_share = share;
                let utilisation = &mut self.vitals.meter.utilisation;
                *utilisation += (share.max(host_share) - *utilisation) / 4.0;
            }
            Input::SpareMemory(bytes) => self.vitals.spare_bytes = bytes,
            Input::Storage(storage) => {
                // A checkpoint says which replicas the damage has touched.
                if storage.damage_count > self.vitals.storage.damage_count {
                    self.checkpointer.ask();
                }
                self.vitals.storage = storage;
                self.vitals.unmeasured_bytes = self.intake.arrivals.unsaved_bytes() as u64;
                // An idle node would otherwise keep what compactions have replaced.
                if let Some(view) = self.view.refreshed() {
                    self.view = view;
                }
            }
            Input::Retire => self.vitals.told_to_retire = true,
            Input::ReserveStop { until } => self.vitals.stop_reserved_until = until,
        }
    }

    fn on_order(&mut self, shard: ShardId, order: Order) {
        match order {
            Order::StartAfresh => self.start_afresh(shard),
            Order::KeepLog => self.desks.of(shard).errands.push(Errand::KeepLog(shard)),
            Order::Replica(order) => self.desks.post(shard, Event::Order(order)),
        }
    }

    fn on_done(&mut self, Done { finished, failure }: Done) {
        if let Some(failure) = failure {
            self.on_read_failed(failure);
        }
        match finished {
            Finished::FailedFetch(shard, slot) => {
                self.vitals.fetches.end(self.vitals.awake.now());
                self.desks.post(shard, Event::FetchFailed(slot))
            }
            Finished::FailedTail(shard, to) => self.desks.post(shard, Event::TailReadFailed(to)),
            Finished::FailedEarlierLog(shard) => {
                self.desks.post(shard, Event::EarlierLogReadFailed)
            }
            Finished::Failed => {}
            Finished::Fetch(shard, slot, fetched) => {
                self.vitals.fetches.end(self.vitals.awake.now());
                self.desks.post(shard, Event::Fetched(slot, fetched))
            }
            Finished::Digest(shard, index, step) => {
                self.desks.post(shard, Event::Digested(index, step))
            }
            Finished::Reread(shard, slot, step) => {
                self.desks.post(shard, Event::Reread(slot, step))
            }
            Finished::Tail(shard, to, found) => self.desks.post(shard, Event::TailRead(to, found)),
            Finished::Logged(shard, to, found) => self.desks.post(shard, Event::Logged(to, found)),
            Finished::Checkpoint { view, damage, mended, list } => {
                list.inspect(|list| self.desks.post_to_all(|| Mail::ChangeList(list.clone())));
                mended.iter().for_each(|it| self.on_damage_mended(it));
                damage.into_iter().for_each(|it| self.on_damage_reported(it));
                self.on_checkpoint(view)
            }
            Finished::Arrival(done) => {
                self.counters.bad_frames += done.refused;
                self.intake.arrivals.on_job_done(done, self.vitals.now.moment)
            }
            Finished::Scan(convoy) => {
                self.counters.scanned_bytes += convoy.read_bytes as u64;
                for ((peer, number), done) in convoy.steps {
                    if let Some(it) = self.sessions.get_mut(&peer).filter(|it| it.number == number)
                    {
                        it.feed.on_scanned(done, peer, self.vitals.now.moment, &mut self.desks);
                    }
                }
            }
            Finished::Snapshots((peer, number), done) => {
                let caught_up = self.caught_up();
                if let Some(session) = self.sessions.get_mut(&peer).filter(|it| it.number == number)
                {
                    let (desks, view) = (&mut self.desks, &self.view);
                    let reach = &mut Reach { desks, workers: &mut [], view, caught_up };
                    let (now, budget) = (self.vitals.now.moment, &self.repair_budget);
                    let sent = session.feed.on_read_done(done, now, budget, reach);
                    self.counters.snapshots_sent += sent as u64;
                }
            }
        }
    }

    fn on_checkpoint(&mut self, view: Arc<dyn View>) {
        self.view = view;
        let now = self.vitals.now.moment;
        self.intake.on_written(now, self.peers.any_has_load());
        if self.checkpointer.on_snapshots_written() {
            return;
        }
        self.counters.checkpoints += 1;
        let (needed, awake) = (self.checkpointer.on_written(now), self.vitals.awake.now());
        self.retention.on_checkpoint(needed, awake, 2 * self.config.suspect_after);
        self.desks.post_to_all(|| Mail::CheckpointWritten);
        if self.retention.lenders.is_empty() {
            self.release = Some(self.retention.release());
        } else {
            self.desks.iter_mut().for_each(|desk| desk.errands.push(Errand::ReviewLenders));
        }
    }

    pub(super) fn install_snapshots(&mut self) {
        while let Some((header, state)) = self.intake.next_to_install(self.vitals.now.moment) {
            self.desks.post_birth(header.shard, Birth::Snapshot(header, state));
        }
    }

    /// Does nothing for a shard that the map lacks.
    fn start_afresh(&mut self, shard: ShardId) {
        if let Some(map) = self.map.as_ref().filter(|map| !map.replicas(shard).is_empty()) {
            let place = SlotRange { slot: self.checkpointer.new_slot(), tokens: map.range(shard) };
            self.desks.post_birth(shard, Birth::Afresh(shard, Shard::new(place)));
        }
    }

    fn on_map(&mut self, map: Arc<ClusterMap>) {
        if self.map.as_ref().is_some_and(|known| known.version() >= map.version()) {
            return;
        }
        // Only the very disks that `init` saw may create voters out of nothing.
        if map.version() == 1
            && map.node(self.me.node).is_some_and(|node| node.incarnation == self.me.incarnation)
        {
            self.is_founder = true;
            self.desks.iter_mut().for_each(|desk| desk.errands.push(Errand::Found(map.clone())));
        }
        let is_far = |&node: &_| map.role(node).is_far && !map.role(self.me.node).is_far;
        self.peers.set_far(map.nodes().iter().map(|node| node.id).filter(is_far));
        self.checkpointer.format = map.format();
        if map.format() >= FormatVersion::V8 {
            self.gate.check.keep_fences(self.me.node);
        }
        self.needs_review |= self.map.as_ref().is_none_or(|known| !map.only_settles(known));
        self.map = Some(map);
        self.neighbour_search.is_due = true;
    }
}
