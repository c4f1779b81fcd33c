//! What one node's WAL says about each of its replicas, worked out from the bytes written to it.
//!
//! The rules here need no other node: a replica promises only what is synced, and takes nothing back.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use flotilla_multiraft::inspect::{Change, Entry, EntryId, HardState, Logged, Sent, Serial};
use flotilla_multiraft::{Host, Pledge};
use flotilla_types::{BatchNo, Incarnation, NodeId, ShardId};

/// The least by which a rescue raises the term.
const RESCUE_TERMS: u64 = 1 << 20;

/// It belongs to the disk, so a copy of the disk takes a copy of it.
#[derive(Clone, Default)]
pub(crate) struct WalModel {
    /// With the batches that are not synced yet.
    written: Replicas,
    synced: Replicas,
    /// Each with whether this copy of the disk, or any other, has synced it.
    unsynced: VecDeque<(BatchNo, Vec<Logged>, Arc<AtomicBool>)>,
    /// The votes that have left the node, by shard, voter and term.
    votes_sent: BTreeMap<(ShardId, Serial, u64), Serial>,
    /// No host has run since the WAL was emptied for a new incarnation.
    is_new_incarnation: bool,
}

type Replicas = BTreeMap<ShardId, ReplicaLog>;

#[derive(Clone)]
pub(super) struct ReplicaLog {
    pub serial: Serial,
    removed: bool,
    quarantined: bool,
    /// The disk that its group had admitted when it started.
    admitted: Option<Incarnation>,
    /// It has been, at least, since it last started.
    is_log_only: bool,
    /// Since it last became log-only.
    is_refilled: bool,
    hard_state: HardState,
    /// The last entry of the snapshot that it began from.
    pub start: EntryId,
    entries: Vec<Entry>,
}

impl ReplicaLog {
    pub fn entry(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.start.index + 1)? as usize)
    }

    pub fn term(&self) -> u64 {
        self.hard_state.term
    }

    fn last(&self) -> EntryId {
        let term = self.entries.last().map_or(self.start.term, |entry| entry.term);
        EntryId { term, index: self.start.index + self.entries.len() as u64 }
    }

    /// A replay that meets damage is left without a state again, and logs nothing of that.
    fn may_lack_state(&self, is_tainted: bool) -> bool {
        self.is_log_only && (!self.is_refilled || is_tainted)
    }

    /// A rescue starts a log-only replica again, from an entry of its log and without the later ones.
    /// That is sound only if the `rest` of the same batch goes on from there with the rescue's leap of
    /// terms, and leaves it the only voter. To hear from a rescued leader is not enough.
    fn gives_up_tail(&self, start: &Logged, rest: &[Logged], incarnation: Incarnation) -> bool {
        let Change::Start { after, admitted, .. } = start.change else { return false };
        let own = rest.iter().filter(|it| (it.shard, it.serial) == (start.shard, start.serial));
        let has_leapt = |term| term >= self.term() + RESCUE_TERMS;
        let leaps = |it: &Logged| matches!(it.change, Change::HardState(it) if has_leapt(it.term));
        let goes_on_alone = |it: &Logged| {
            let Change::Entries { first, entries } = &it.change else { return false };
            let voters = entries.last().and_then(|it| it.voters.as_deref());
            *first == after.index + 1
                && entries.iter().all(|it| has_leapt(it.term))
                && voters.is_some_and(|it| it.old == [self.serial] && it.new == it.old)
        };
        !self.removed
            && self.serial == start.serial
            && (admitted == Some(incarnation) || self.quarantined && admitted == self.admitted)
            && after.index >= self.start.index
            && (self.quarantined || self.holds(after))
            && own.clone().any(leaps)
            && own.clone().any(goes_on_alone)
    }

    /// A snapshot holds only committed entries, which every later leader has too.
    fn holds(&self, id: EntryId) -> bool {
        id.index <= self.start.index || self.entry(id.index).is_some_and(|it| it.term == id.term)
    }
}

impl WalModel {
    /// The host has handed out a batch.
    pub(super) fn write(
        &mut self,
        node: NodeId,
        incarnation: Incarnation,
        is_tainted: bool,
        no: BatchNo,
        records: Vec<Logged>,
    ) {
        for (place, record) in records.iter().enumerate() {
            let log = self.written.get(&record.shard);
            let checked = match (&record.change, log) {
                (Change::Start { hard_state, .. }, Some(log))
                    if log.may_lack_state(is_tainted)
                        && log.gives_up_tail(record, &records[place + 1..], incarnation) =>
                {
                    check_hard_state(log.hard_state, *hard_state)
                }
                _ => check_record(log, record, incarnation),
            };
            if let Err(why) = checked {
                panic!("node {node} {why}, in shard {}", record.shard);
            }
            apply(&mut self.written, record);
        }
        self.unsynced.push_back((no, records, Arc::default()));
    }

    /// Returns the records that have become durable for the first time. A copy of the disk may find
    /// them again long after, which is no new act of its replicas.
    pub(super) fn sync(&mut self, through: BatchNo) -> Vec<Logged> {
        let mut durable = Vec::new();
        while let Some((_, records, was_synced)) = self.unsynced.pop_front_if(|it| it.0 <= through)
        {
            records.iter().for_each(|record| apply(&mut self.synced, record));
            if !was_synced.swap(true, Relaxed) {
                durable.extend(records);
            }
        }
        durable
    }

    pub(super) fn lose_unsynced(&mut self) {
        self.unsynced.clear();
        self.written = self.synced.clone();
    }

    pub fn begin_new_incarnation(&mut self) {
        *self = WalModel { is_new_incarnation: true, ..WalModel::default() };
    }

    /// A new incarnation's WAL follows on from the replicas that were salvaged, all of them quarantined.
    pub(super) fn take_over_salvaged(
        &mut self,
        node: NodeId,
        shards: impl Iterator<Item = ShardId>,
        host: &Host,
    ) {
        if !std::mem::take(&mut self.is_new_incarnation) {
            return;
        }
        for shard in shards {
            let Some((report, pledge)) = host.shard_report(shard).zip(host.pledge(shard)) else {
                continue;
            };
            assert!(report.quarantined, "a replica of shard {shard} passed into a new incarnation");
            let (serial, term) = (report.serial, report.last_term);
            let unknown = Entry { term, data: Default::default(), voters: None };
            let member = |node| report.membership.members.iter().find(|it| it.id.node == node);
            let vote = pledge.voted_for.map(|node| member(node).map_or(serial, |it| it.id.serial));
            let log = ReplicaLog {
                serial,
                removed: false,
                quarantined: true,
                admitted: member(node).map(|it| it.incarnation),
                is_log_only: report.log_only.is_some(),
                is_refilled: false,
                hard_state: HardState { term: pledge.term, vote },
                start: EntryId { term, index: report.applied },
                entries: vec![unknown; (report.last_index - report.applied) as usize],
            };
            self.synced.insert(shard, log);
        }
        self.written = self.synced.clone();
    }

    /// Whether a restart would find a replica that can take part in its group.
    pub fn has_replica(&self, shard: ShardId) -> bool {
        self.synced.get(&shard).is_some_and(|log| !log.removed && !log.quarantined)
    }

    pub(super) fn written(&self, shard: ShardId) -> Option<&ReplicaLog> {
        self.written.get(&shard).filter(|log| !log.removed)
    }

    pub(super) fn serial_and_term(&self, shard: ShardId) -> Option<(Serial, u64)> {
        self.written(shard).map(|log| (log.serial, log.term()))
    }

    /// A node that restarts has the terms, votes and logs that it synced.
    pub(super) fn check_recovered(&self, node: NodeId, pledge: impl Fn(ShardId) -> Option<Pledge>) {
        for (&shard, log) in &self.synced {
            let HardState { term, vote } = log.hard_state;
            let synced = (!log.removed).then_some((log.serial, term, vote.is_some(), log.last()));
            let recovered = pledge(shard).map(|it| {
                let last = EntryId { term: it.last_term, index: it.last_index };
                (it.serial, it.term, it.voted_for.is_some(), last)
            });
            assert_eq!(
                recovered, synced,
                "node {node} restarted without what it had synced for shard {shard}"
            );
        }
    }

    /// A vote is synced before it is sent, and a replica has one for each term.
    pub(super) fn check_vote(&mut self, node: NodeId, sent: &Sent, candidate: Serial) {
        let Sent { shard, from, term, .. } = *sent;
        assert!(
            self.has_synced(sent, |log| log.hard_state.vote == Some(candidate)),
            "node {node} relied on a vote that it had not synced: {sent:?}"
        );
        let first = *self.votes_sent.entry((shard, from, term)).or_insert(candidate);
        assert_eq!(first, candidate, "node {node} voted twice in term {term} of shard {shard}");
    }

    /// Entries are synced before they are acknowledged. `term` is that of the leader's entry at
    /// `index`, if known.
    pub(super) fn check_ack(&self, node: NodeId, sent: &Sent, index: u64, term: Option<u64>) {
        let holds = |log: &ReplicaLog| match term {
            Some(term) => log.holds(EntryId { term, index }),
            None => index <= log.last().index,
        };
        assert!(
            self.has_synced(sent, holds),
            "node {node} acknowledged entries that it had not synced: {sent:?}"
        );
    }

    /// A leader syncs an entry before it lets a follower commit it.
    pub(super) fn check_settled(&self, node: NodeId, sent: &Sent, entry: EntryId) {
        assert!(
            self.has_synced(sent, |log| log.holds(entry)),
            "node {node} called an entry settled that it had not synced: {sent:?}"
        );
    }

    /// Whether the sender's synced state bears `sent` out. A message waits for a sync, which may
    /// also make a later term or the replica's end durable. Either keeps it from acting in this
    /// term again, and the WAL is synced in order, so nothing more is needed.
    fn has_synced(&self, sent: &Sent, in_its_term: impl Fn(&ReplicaLog) -> bool) -> bool {
        self.synced.get(&sent.shard).is_some_and(|log| {
            let (synced, claimed) = ((log.serial, log.hard_state.term), (sent.from, sent.term));
            synced > claimed
                || (log.removed && log.serial == sent.from)
                || (synced == claimed && in_its_term(log))
        })
    }
}

/// Nothing goes back, whether the record follows a restart or installs a snapshot.
fn check_record(
    log: Option<&ReplicaLog>,
    record: &Logged,
    incarnation: Incarnation,
) -> Result<(), String> {
    let same = log.filter(|log| log.serial == record.serial && !log.removed);
    match (&record.change, same) {
        (Change::Start { admitted, .. }, _) if *admitted != Some(incarnation) => {
            Err("started a replica that belongs to another disk".into())
        }
        (Change::Start { .. }, None) if log.is_some_and(|log| log.serial >= record.serial) => {
            Err("brought a removed replica back".into())
        }
        (Change::Start { .. }, None) => Ok(()),
        (_, None) => Err("logged a record for a replica that it does not have".into()),
        (Change::Start { after, hard_state, entries, .. }, Some(log)) => {
            if log.holds(*after) && after.index + (entries.len() as u64) < log.last().index {
                return Err("let a snapshot replace a log that went past it".into());
            }
            check_hard_state(log.hard_state, *hard_state)
        }
        (Change::Rebased { base }, Some(log)) if log.holds(*base) => {
            Err("skipped to an entry that its log holds".into())
        }
        (Change::HardState(next), Some(log)) => check_hard_state(log.hard_state, *next),
        (Change::Entries { first, .. }, Some(log))
            if !(log.start.index + 1..=log.last().index + 1).contains(first) =>
        {
            Err("logged entries that do not follow on".into())
        }
        (
            Change::Entries { .. }
            | Change::Removed
            | Change::Rebased { .. }
            | Change::Refilled { .. },
            Some(_),
        ) => Ok(()),
    }
}

fn check_hard_state(old: HardState, new: HardState) -> Result<(), String> {
    let keeps_vote = old.vote.is_none() || old.vote == new.vote;
    if new.term > old.term || (new.term == old.term && keeps_vote) {
        return Ok(());
    }
    Err(format!("took back a term or a vote, from {old:?} to {new:?}"))
}

fn apply(replicas: &mut Replicas, Logged { shard, serial, change }: &Logged) {
    if let Change::Start { after, admitted, hard_state, entries, .. } = change.clone() {
        let log = ReplicaLog {
            serial: *serial,
            removed: false,
            quarantined: false,
            admitted,
            is_log_only: false,
            is_refilled: false,
            hard_state,
            start: after,
            entries,
        };
        replicas.insert(*shard, log);
        return;
    }
    let log = replicas.get_mut(shard).expect("checked when it was written");
    match change {
        Change::Start { .. } => unreachable!("handled above"),
        Change::HardState(hard_state) => log.hard_state = *hard_state,
        Change::Entries { first, entries } => {
            log.entries.truncate((first - log.start.index - 1) as usize);
            log.entries.extend_from_slice(entries);
        }
        Change::Removed => log.removed = true,
        Change::Refilled { .. } => log.is_refilled = true,
        Change::Rebased { base } => {
            (log.start, log.entries) = (*base, Vec::new());
            (log.is_log_only, log.is_refilled) = (true, false);
        }
    }
}

#[cfg(test)]
mod tests {
    use flotilla_multiraft::inspect::Voters;

    use super::*;

    const BASE: EntryId = EntryId { term: 2, index: 10 };
    const LEAPT: u64 = 2 + RESCUE_TERMS;

    fn voters(serials: &[Serial]) -> Voters {
        Voters { old: serials.into(), new: serials.into() }
    }

    fn start(after: EntryId, incarnation: Incarnation) -> Change {
        let (hard_state, admitted) = (HardState { term: 2, vote: None }, Some(incarnation));
        Change::Start { after, voters: voters(&[1, 2, 3]), admitted, hard_state, entries: vec![] }
    }

    fn entry(term: u64, serials: &[Serial]) -> Change {
        let (data, voters) = (Default::default(), Some(voters(serials).into()));
        Change::Entries { first: BASE.index + 1, entries: vec![Entry { term, data, voters }] }
    }

    /// A log-only replica has a tail of one entry, and is rescued without it.
    fn judge(doctor: impl FnOnce(&mut Vec<Change>)) {
        let mut changes = vec![
            start(EntryId::default(), Incarnation(0)),
            Change::Rebased { base: BASE },
            entry(2, &[1, 2, 3]),
            start(BASE, Incarnation(0)),
            Change::HardState(HardState { term: LEAPT, vote: None }),
            entry(LEAPT, &[1]),
        ];
        doctor(&mut changes);
        let logged = |change| Logged { shard: ShardId(0), serial: 1, change };
        let records = changes.into_iter().map(logged).collect();
        WalModel::default().write(NodeId(1), Incarnation(0), false, BatchNo(1), records);
    }

    #[test]
    fn a_batch_becomes_durable_once_though_a_copy_of_its_disk_has_it_too() {
        let (mut original, change) = (WalModel::default(), start(BASE, Incarnation(0)));
        let records = vec![Logged { shard: ShardId(0), serial: 1, change }];
        original.write(NodeId(1), Incarnation(0), false, BatchNo(1), records);
        let mut copy = original.clone();
        assert_eq!([original.sync(BatchNo(1)).len(), copy.sync(BatchNo(1)).len()], [1, 0]);
        assert!(copy.synced.contains_key(&ShardId(0)));
    }

    #[test]
    fn a_rescue_may_give_up_a_tail() {
        judge(|_| {});
    }

    #[test]
    #[should_panic(expected = "a log that went past it")]
    fn a_follower_of_a_rescued_leader_may_not_give_up_a_tail() {
        judge(|changes| changes[5] = entry(LEAPT, &[1, 2]));
    }

    #[test]
    #[should_panic(expected = "a log that went past it")]
    fn a_replica_that_has_been_refilled_may_not_give_up_a_tail() {
        judge(|changes| changes.insert(3, Change::Refilled { applied: BASE }));
    }

    #[test]
    #[should_panic(expected = "belongs to another disk")]
    fn a_rescue_takes_over_no_replica_of_another_disk() {
        judge(|changes| changes[3] = start(BASE, Incarnation(7)));
    }
}
