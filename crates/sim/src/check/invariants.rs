//! Raft's invariants, checked at every frame, batch, sync and restart.
//!
//! A host is judged by the bytes that it sends and logs, and by when its disk has synced them. It
//! is asked only what it takes to be committed and applied, and what it recovered. The formats are
//! read by [`inspect`]; the rules are in `wal_model` for one node, and `group_model` for a group.

use std::collections::{BTreeMap, BTreeSet};

use flotilla_multiraft::inspect::{self, Claim, Sent, Voters};
use flotilla_multiraft::{Channel, Host, Output, Ticket};
use flotilla_types::{BatchNo, NodeId, ShardId};

use super::group_model::GroupModel;
use crate::clients::Ask;
use crate::machine::Machine;
use crate::sim::Sim;

#[derive(Default)]
pub(crate) struct Groups {
    models: BTreeMap<ShardId, GroupModel>,
    excused: BTreeSet<ShardId>,
    /// The shards in which each node has entries that it has yet to commit.
    uncommitted: BTreeMap<NodeId, BTreeSet<ShardId>>,
    /// The leaders that this turn has shown for the first time, of terms that were over already.
    late_leaders: u64,
    /// Elections that were won in such a turn, by votes from before a pause. They depose nobody.
    pub(super) late_wins: u64,
}

impl Groups {
    pub(super) fn get(&mut self, shard: ShardId) -> Option<&mut GroupModel> {
        (!self.excused.contains(&shard)).then(|| self.models.entry(shard).or_default())
    }

    /// Call after each turn that has been checked.
    pub(crate) fn on_elections_won(&mut self, count: u64) {
        self.late_wins += count.min(self.late_leaders);
    }

    pub(crate) fn may_diverge(&self) -> bool {
        !self.excused.is_empty()
    }

    pub(super) fn voters(&self, shard: ShardId) -> Option<&Voters> {
        self.models.get(&shard).filter(|_| !self.excused.contains(&shard))?.voters()
    }
}

impl Sim {
    /// From now on the replicas of `shard` may disagree, as after an operator has forced a new
    /// quorum. Each is still held to the rules for one node.
    pub fn allow_divergence(&mut self, shard: ShardId) {
        self.groups.excused.insert(shard);
    }

    /// From now on `node` may be convicted though its disk is honest, as after a peer has admitted its clone.
    pub fn allow_conviction(&mut self, node: NodeId) {
        self.machines[node].data.tainted = true;
    }

    /// Call before the host is given the frame.
    pub(crate) fn note_received(
        &mut self,
        node: NodeId,
        peer: NodeId,
        channel: Channel,
        payload: &[u8],
    ) {
        let Machine { process, data, .. } = &mut self.machines[node];
        let frames = &mut process.as_mut().expect("it is running").frames;
        let replica = |shard| data.wal_model.serial_and_term(shard);
        frames.on_received(peer, channel, payload, replica).expect("the host reads its own frames");
    }

    /// Call before any of `out` is carried out.
    pub(crate) fn check_turn(&mut self, node: NodeId, out: &Output) {
        // A follower can commit with no record, message or answer to show for it.
        let mut active = self.groups.uncommitted.remove(&node).unwrap_or_default();
        let sent = self.read_frames(node, out);
        self.groups.late_leaders = 0;
        if let Some((no, parts)) = &out.batch {
            let records = inspect::batch(&parts.concat()).expect("the host reads its own batches");
            for record in &records {
                active.insert(record.shard);
                if let Some(group) = self.groups.get(record.shard) {
                    group.check_record(node, record);
                }
            }
            let data = &mut self.machines[node].data;
            data.wal_model.write(node, data.incarnation, data.tainted, *no, records);
        }
        for sent in sent {
            active.insert(sent.shard);
            self.check_message(node, &sent);
        }
        for &(shard, other) in &out.split {
            let may_differ = self.groups.excused.contains(&shard);
            assert!(may_differ, "n{node} takes s{shard} for split from n{other}");
            self.alarms.split.push((node, shard));
        }
        let given_up = out.given_up.iter().flat_map(|it| &it.writes);
        self.alarms.given_up.extend(given_up.map(|(_, write)| (node, write.clone())));
        let pending = &self.machines[node].running().pending;
        let tickets = out.replies.iter().map(|it| it.0).chain(out.lookups.iter().map(|it| it.0));
        active.extend(tickets.filter_map(|ticket| Some(pending.get(&ticket.tag)?.0.shard)));
        active.into_iter().for_each(|shard| self.check_commit(node, shard));
        let answers = out.replies.iter().filter(|(_, reply)| reply.answers_a_read());
        for ticket in answers.map(|it| it.0).chain(out.lookups.iter().map(|it| it.0)) {
            self.check_read(node, ticket);
        }
    }

    fn read_frames(&mut self, node: NodeId, out: &Output) -> Vec<Sent> {
        let Machine { process, data, .. } = &mut self.machines[node];
        let frames = &mut process.as_mut().expect("it is running").frames;
        let read = |frame| frames.read(frame, |shard| data.wal_model.serial_and_term(shard));
        let sent = out.frames.iter().map(read);
        sent.flat_map(|sent| sent.expect("the host reads its own frames")).collect()
    }

    /// The history shows a deposed leader's answer only if it misses a write. This needs none.
    fn check_read(&mut self, node: NodeId, ticket: Ticket) {
        let pending = self.machines[node].running().pending.get(&ticket.tag);
        let read = pending.filter(|(attempt, _)| matches!(attempt.ask, Ask::Read(_)));
        let Some((shard, arrived)) = read.map(|(attempt, tick)| (attempt.shard, *tick)) else {
            return;
        };
        let report = self.host(node).and_then(|host| host.shard_report(shard));
        if let Some((report, group)) = report.zip(self.groups.get(shard)) {
            group.check_read(node, shard, &report, arrived);
        }
    }

    fn check_message(&mut self, node: NodeId, sent: &Sent) {
        if !matches!(sent.claim, Claim::Nothing | Claim::Settles(_)) {
            let report = self.host(node).and_then(|host| host.shard_report(sent.shard));
            let is_quarantined = report.is_some_and(|it| it.quarantined);
            assert!(!is_quarantined, "node {node} spoke for a quarantined replica: {sent:?}");
        }
        let now = self.history.tick(self.now());
        let (wal, group) = (&mut self.machines[node].data.wal_model, self.groups.get(sent.shard));
        match sent.claim {
            Claim::VotesFor(candidate) => wal.check_vote(node, sent, candidate),
            Claim::Leads(holds) => {
                // A sole voter leads at once. Until its term is synced it may win the same term
                // again, which is harmless as long as it has shown no entry of that term.
                if holds.term == sent.term {
                    wal.check_vote(node, sent, sent.from);
                }
                if let Some(group) = group {
                    let is_late = group.has_skipped(sent.term);
                    group.check_leader(sent, holds, now);
                    self.groups.late_leaders += u64::from(is_late);
                }
            }
            Claim::Acknowledges(index) => {
                let term = group.and_then(|group| group.offered_term(sent.term, index));
                wal.check_ack(node, sent, index, term);
            }
            Claim::Confirms { had } => assert!(
                had.is_some_and(|(serial, term)| serial == sent.from && term <= sent.term),
                "node {node} confirmed a read for a term or a replica that it had left: {sent:?}"
            ),
            Claim::Settles(entry) => wal.check_settled(node, sent, entry),
            Claim::Nothing => {}
        }
    }

    fn check_commit(&mut self, node: NodeId, shard: ShardId) {
        let Some(report) = self.host(node).and_then(|host| host.shard_report(shard)) else {
            return;
        };
        assert!(
            report.applied <= report.committed,
            "node {node} applied an uncommitted entry of shard {shard}"
        );
        let Some(log) = self.machines[node].data.wal_model.written(shard) else {
            panic!("node {node} runs a replica of shard {shard} that it never logged");
        };
        // What an earlier incarnation committed was checked then, and its WAL is gone.
        if let Some(group) = self.groups.get(shard).filter(|_| !report.quarantined) {
            if report.leader == Some(node) {
                group.check_leader_commit(node, shard, log, report.committed);
            }
            group.check_commit(node, shard, log, report.committed);
            if report.committed < report.last_index {
                self.groups.uncommitted.entry(node).or_default().insert(shard);
            }
        }
    }

    /// The WAL's sync has returned. Whether it did its job shows after a power loss.
    pub(crate) fn note_synced(&mut self, node: NodeId, through: BatchNo) {
        for record in self.machines[node].data.wal_model.sync(through) {
            if let Some(group) = self.groups.get(record.shard) {
                group.on_synced(&record);
            }
        }
    }

    /// `host` has been recovered from a WAL that ends with batch `last`.
    pub(crate) fn check_restart(&mut self, node: NodeId, host: &Host, last: BatchNo) {
        self.note_synced(node, last);
        let wal = &mut self.machines[node].data.wal_model;
        wal.lose_unsynced();
        wal.take_over_salvaged(node, self.map.shards(), host);
        wal.check_recovered(node, |shard| host.pledge(shard));
        for (&shard, group) in &mut self.groups.models {
            group.on_restart(node);
            if let Some(replica) = host.shard_report(shard).filter(|it| it.log_only.is_none()) {
                group.on_complete(replica.serial);
            }
        }
    }
}
