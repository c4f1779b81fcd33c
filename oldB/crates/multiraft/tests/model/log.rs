//! Replica ids, membership, entries, and what a replica keeps across a restart.

pub const NODES: usize = 4;
pub const REPLICAS: usize = 16;

pub type NodeId = usize;
/// Lives on node `id % NODES`, and is never used again. A successor there has a higher id.
pub type ReplicaId = usize;
pub type Term = u32;
pub type LogIndex = usize;
/// Ordered as Raft compares logs.
pub type EntryId = (Term, LogIndex);

/// Of nodes, of replicas, or of positions in a multi-append.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Set(pub u16);

impl Set {
    pub const ALL_NODES: Set = Set(0b1111);

    pub fn of(items: impl IntoIterator<Item = usize>) -> Set {
        items.into_iter().fold(Set(0), Set::with)
    }

    pub fn has(self, item: usize) -> bool {
        self.0 >> item & 1 == 1
    }

    pub fn with(self, item: usize) -> Set {
        Set(self.0 | 1 << item)
    }

    pub fn without(self, item: usize) -> Set {
        Set(self.0 & !(1 << item))
    }

    pub fn count(self) -> u32 {
        self.0.count_ones()
    }

    pub fn shared_with(self, other: Set) -> u32 {
        (self.0 & other.0).count_ones()
    }

    pub fn iter(mut self) -> impl Iterator<Item = usize> {
        std::iter::from_fn(move || {
            let lowest = (self.0 != 0).then(|| self.0.trailing_zeros() as usize)?;
            self = self.without(lowest);
            Some(lowest)
        })
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Membership {
    /// Voters and learners.
    pub members: Set,
    pub voters: Set,
    /// The old half of a joint configuration.
    pub old_voters: Option<Set>,
    /// Everyone who is or was a member.
    pub ever: Set,
}

impl Membership {
    pub fn votes(self, id: ReplicaId) -> bool {
        self.voters.has(id) || self.old_voters.is_some_and(|it| it.has(id))
    }

    pub fn is_quorum(self, set: Set) -> bool {
        let is_majority = |half: Set| 2 * half.shared_with(set) > half.count();
        is_majority(self.voters) && self.old_voters.is_none_or(is_majority)
    }

    pub fn has_removed(self, id: ReplicaId) -> bool {
        self.ever.has(id) && !self.members.has(id)
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Payload {
    #[default]
    Empty,
    /// No two writes have the same value.
    Write(u32),
    Membership(Membership),
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Entry {
    pub term: Term,
    pub payload: Payload,
}

impl Entry {
    pub fn membership(&self) -> Option<Membership> {
        match self.payload {
            Payload::Membership(membership) => Some(membership),
            _ => None,
        }
    }

    /// The state machine: a hash of the writes, in order.
    pub fn apply_to(&self, state: u64) -> u64 {
        match self.payload {
            Payload::Write(value) => (state ^ u64::from(value)).wrapping_mul(0x9e37_79b9_7f4a_7c15),
            _ => state,
        }
    }
}

/// The one home of a replica's facts. Both paths read and change it.
#[derive(Clone, Default)]
pub struct Row {
    pub id: ReplicaId,
    /// The replica was removed, or its disk was emptied. Only `id` means anything.
    pub is_tombstone: bool,
    pub term: Term,
    pub vote: Option<ReplicaId>,
    /// Complete from index 0, for the checks.
    pub log: Vec<Entry>,
    /// Entries up to here are no longer cached.
    pub evicted: LogIndex,
    /// Entries up to here came in a snapshot, so the WAL does not have them.
    pub snapshot: LogIndex,
    pub commit: LogIndex,
    pub applied: LogIndex,
    pub state: u64,
    /// As of `applied`.
    pub membership: Membership,
}

impl Row {
    pub fn tombstone(id: ReplicaId) -> Row {
        Row { id, is_tombstone: true, log: vec![Entry::default()], ..Row::default() }
    }

    pub fn last(&self) -> LogIndex {
        self.log.len() - 1
    }

    pub fn id_at(&self, index: LogIndex) -> EntryId {
        (self.log[index].term, index)
    }

    pub fn last_id(&self) -> EntryId {
        self.id_at(self.last())
    }

    pub fn holds(&self, (term, index): EntryId) -> bool {
        self.log.get(index).is_some_and(|entry| entry.term == term)
    }

    pub fn others(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        self.membership.members.without(self.id).iter()
    }

    pub fn has_unapplied_change(&self, through: LogIndex) -> bool {
        self.log[self.applied + 1..=through].iter().any(|entry| entry.membership().is_some())
    }
}
