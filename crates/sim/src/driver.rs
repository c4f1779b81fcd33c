//! What a node does around its host: gives it inputs, and carries out what it asks.

use std::time::Duration;

use flotilla_multiraft::{Done, Input, Job, Order, Output, ReplicaOrder, Reply, Ticket};
use flotilla_shard::{EngineError, Lookup};
use flotilla_types::{BatchNo, Error, NodeId, Now, ShardId};

use crate::check::Tick;
use crate::clients::Attempt;
use crate::coverage::Rare;
use crate::dice::{ms, us};
use crate::machine::Ending;
use crate::sim::{Event, Sim};
use crate::trace::{Detail, trace};

const HOUSEKEEPING_INTERVAL: Duration = ms(100);

pub(crate) enum ProcessEvent {
    /// The loop at this place begins or ends one.
    Turn(usize),
    /// Ten times a second: admission, links, free space, and exiting after SIGTERM.
    Housekeeping,
    Request(Attempt),
    /// It looks at how much its link to this machine has yet to send.
    Unsent(NodeId),
    Sync,
    Synced(BatchNo),
    Job(Job),
    Done(Done),
    /// The next step of one of the engine's own jobs.
    Background(Box<flotilla_engine::Job>),
    Lookup {
        ticket: Ticket,
        shard: ShardId,
        lookup: Lookup,
        confirmed: Tick,
    },
}

impl Sim {
    /// Plans an event for the process that now runs on `node`.
    pub(crate) fn plan(&mut self, node: NodeId, delay: Duration, event: ProcessEvent) {
        let boot = self.machines[node].boots;
        self.agenda.after(delay, Event::Process { node, boot, event });
    }

    pub(crate) fn on_process_event(&mut self, node: NodeId, boot: u64, event: ProcessEvent) {
        use ProcessEvent::*;
        let machine = &mut self.machines[node];
        let Some(process) = machine.process.as_mut().filter(|_| machine.boots == boot) else {
            return;
        };
        let needs_disk = matches!(event, Sync | Job(_) | Background(_) | Lookup { .. });
        if machine.paused || (machine.hung_disk && needs_disk) {
            return process.held.push_back(event);
        }
        match event {
            Turn(place) => self.on_loop_due(node, place),
            Housekeeping => self.keep_house(node),
            Request(attempt) => self.admit(node, attempt),
            Unsent(peer) => self.report_unsent(node, peer),
            Sync => self.sync(node),
            Synced(batch) => {
                if process.host.awaits_sync() {
                    process.loops.iter_mut().for_each(|it| it.rests_until = process.started);
                }
                self.give(node, Input::Synced(batch))
            }
            Job(job) => self.run_job(node, job),
            Done(done) => self.give(node, Input::Done(done)),
            Background(job) => self.step_background_job(node, job),
            Lookup { ticket, shard, lookup, confirmed } => {
                let reply = lookup.run().map(Reply::Answer).unwrap_or_else(|error| {
                    if let EngineError::ForeignCursor = error {
                        return Reply::Failed(Error::from_another_history());
                    }
                    assert!(self.spoiled_nodes().contains(&node), "an undamaged engine: {error}");
                    self.fail_read(node, Some(shard), error);
                    Reply::Failed(Error::NotLeader { leader: None })
                });
                self.on_reply(node, ticket, reply, confirmed);
            }
        }
    }

    /// Lets the events that were held happen, in any order: threads wake as they please.
    pub(crate) fn release_held(&mut self, node: NodeId) {
        let Some(process) = &mut self.machines[node].process else { return };
        for event in std::mem::take(&mut process.held) {
            let in_order = matches!(event, ProcessEvent::Synced(_));
            let delay = if in_order { Duration::ZERO } else { self.dice.span(us(1), ms(2)) };
            self.plan(node, delay, event);
        }
    }

    pub(crate) fn host_clocks(&mut self, node: NodeId) -> Now {
        let started = self.machines[node].running().started;
        self.clocks(node, started)
    }

    pub(crate) fn give(&mut self, node: NodeId, mut input: Input) {
        if let Input::Frame { peer, channel, payload } = &mut input {
            self.note_received(node, *peer, *channel, payload);
            *payload = self.as_received(node, std::mem::take(payload));
        }
        if let Input::Order(shard, Order::Replica(ReplicaOrder::Rescue(..)))
        | Input::Order(shard, Order::StartAfresh) = input
        {
            self.allow_divergence(shard);
        }
        if let Input::LinkUp { peer, .. } = input {
            self.machines[node].running().frames.on_link_up(peer);
        }
        if let Input::Order(shard, Order::KeepLog) = input {
            self.machines[node].data.orders_to_keep.give(shard);
        }
        let now = self.read_heartbeats(node);
        let before = matches!(input, Input::Done(_)).then(|| self.lenders_checkpoints(node));
        self.machines[node].running().host.handle(now, input);
        if before.is_some_and(|before| before < self.lenders_checkpoints(node)) {
            self.review_orders_to_keep(node);
        }
        self.wake_due_loops(node);
    }

    pub(crate) fn read_heartbeats(&mut self, node: NodeId) -> Now {
        let now = self.host_clocks(node);
        let process = self.machines[node].running();
        process.unread.drain(..).for_each(|heartbeat| process.host.handle(now, heartbeat));
        now
    }

    pub(crate) fn carry_out(&mut self, node: NodeId, out: Output) {
        self.trace.absorb((self.now(), node, out.replies.len(), out.lookups.len(), out.jobs.len()));
        self.check_turn(node, &out);
        if let Some(conviction) = out.convicted {
            self.coverage.hit(Rare::Convicted);
            return self.begin_new_incarnation(node, conviction);
        }
        if out.refill_due {
            return self.on_refill_due(node);
        }
        if out.doubted {
            self.on_doubted(node);
        }
        if out.confirmed {
            self.on_confirmed(node);
        }
        self.count(node);
        if self.trace.detail >= Detail::Story {
            self.trace_replicas(node);
        }

        if out.neighbours_changed {
            self.dial(node);
        }
        for frame in out.frames {
            self.send_frame(node, frame);
        }
        if let Some((no, parts)) = out.batch {
            self.append(node, no, parts);
        }
        self.start_sync(node);
        if let Some(release) = out.release {
            self.check_cap(node, release.lifts_cap);
            self.machines[node].running().log.release(release);
        }
        for job in out.jobs {
            self.start_job(node, job);
        }
        for (ticket, shard, lookup) in out.lookups {
            self.coverage.hit(Rare::ColdRead);
            let confirmed = self.history.tick(self.now());
            if let Err(limit) = self.machines[node].running().front_end.look_up(ticket.tag) {
                self.on_reply(node, ticket, Reply::Failed(Error::Overloaded(limit)), confirmed);
                continue;
            }
            let longest = self.slow_read_time(node).unwrap_or(self.shape.job_time);
            let delay = self.dice.span(us(10), longest);
            self.plan(node, delay, ProcessEvent::Lookup { ticket, shard, lookup, confirmed });
        }
        for (stream, notices) in out.news {
            self.on_news(node, stream, notices);
        }
        for (ticket, reply) in out.replies {
            let reply = reply.decoded();
            let ended = self.history.tick(self.now());
            self.on_reply(node, ticket, reply, ended);
        }
        let process = self.machines[node].running();
        process.front_end.ledger.count_retries(process.host.retries_found());
        self.release_requests(node);
    }

    fn count(&mut self, node: NodeId) {
        let misread_frames = self.machines[node].misread_frames;
        let process = self.machines[node].running();
        let new = process.host.counters();
        let old = std::mem::replace(&mut process.counters, new);
        assert!(
            new.bad_frames <= misread_frames,
            "node {node} could not decode a frame that a peer made"
        );
        if new.elections > old.elections {
            trace!(self, Story, "n{node} wins {} elections", new.elections - old.elections);
        }
        self.groups.on_elections_won(new.elections - old.elections);
        self.coverage.add(Rare::Election, new.elections - old.elections);
        self.coverage.add(Rare::FastWrite, new.fast_writes - old.fast_writes);
        self.coverage.add(Rare::FastRead, new.fast_reads - old.fast_reads);
        self.coverage
            .add(Rare::OrdinaryRead, (new.reads - new.fast_reads) - (old.reads - old.fast_reads));
        self.coverage.add(Rare::Exception, new.exceptions - old.exceptions);
        self.coverage.add(Rare::Scrubbed, new.scrubs - old.scrubs);
        self.coverage.add(Rare::ScrubMismatch, new.scrub_mismatches - old.scrub_mismatches);
        assert!(
            new.scrub_mismatches == 0 || self.machines.iter().any(|it| it.garbled.is_some()),
            "node {node} found that a shard's replicas differ"
        );
        self.coverage.add(Rare::Transfer, new.transfers - old.transfers);
        self.coverage.add(Rare::Checkpoint, new.checkpoints - old.checkpoints);
        self.coverage.add(Rare::Joined, new.messages_joined - old.messages_joined);
        self.coverage.add(Rare::Rebased, new.rebases - old.rebases);
        self.coverage.add(Rare::GapFilled, new.gaps_filled - old.gaps_filled);
        self.coverage
            .add(Rare::SnapshotInstalled, new.snapshots_installed - old.snapshots_installed);
        self.coverage
            .hit_if(new.catch_up_bytes_received > old.catch_up_bytes_received, Rare::CatchUp);
    }

    fn keep_house(&mut self, node: NodeId) {
        let (now, storage) = (self.now(), self.storage(node));
        let process = self.machines[node].running();
        if process.retire_by.is_some_and(|limit| now >= limit || process.counters.leaders == 0) {
            return self.end(node, Ending::Exit);
        }
        process.front_end.adapt(HOUSEKEEPING_INTERVAL, self.shape.cpu_share, process.host.map());
        let age = now - process.started;
        self.release_requests(node);
        if age.subsec_millis() < 100 {
            self.give(node, Input::CpuUsed { share: self.shape.cpu_share, host_share: 0.0 });
            if let Some(bytes) = self.shape.spare_bytes {
                self.give(node, Input::SpareMemory(bytes));
            }
            self.give(node, Input::Storage(storage));
            self.start_background_jobs(node);
        }
        self.time_out_links(node);
        self.dial(node);
        self.plan(node, HOUSEKEEPING_INTERVAL, ProcessEvent::Housekeeping);
        self.vouch_if_alone(node);
        self.step_purger(node);
    }

    fn trace_replicas(&mut self, node: NodeId) {
        for shard in self.map.shards() {
            let report = self.machines[node].running().host.shard_report(shard);
            let view = report.as_ref().map(|report| {
                let ids = |nodes: &[NodeId]| nodes.iter().map(|node| node.0).collect::<Vec<_>>();
                let leader = report.leader.map(|node| node.0);
                let voters = ids(&report.voters);
                let learners = ids(&report.learners);
                format!(
                    "term {} leader {leader:?} voters {voters:?} learners {learners:?}",
                    report.term
                )
            });
            if self.trace.views.insert((node, shard), view.clone()).flatten() != view {
                let log =
                    report.map(|report| (report.applied, report.committed, report.last_index));
                trace!(
                    self,
                    Story,
                    "n{node} s{shard}: {} log {log:?}",
                    view.as_deref().unwrap_or("gone")
                );
            }
        }
    }
}
