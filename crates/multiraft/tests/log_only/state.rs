//! One group, and what must hold of it. A, B and C are its voters, and D may take A's place.
//! In some worlds it begins with fewer, and D joins them. In others D becomes a fourth voter, and then one leaves.

pub const NODES: usize = 4;
pub const MAX_LOG: usize = 8;

/// A set of nodes.
pub type Nodes = u8;
/// The voters at first, after one change of members, and after another. The last two are equal if there is only one.
pub type Stages = [Nodes; 3];

pub fn each(nodes: Nodes) -> impl Iterator<Item = usize> + Clone {
    (0..NODES).filter(move |node| nodes >> node & 1 == 1)
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u8,
    /// Changes enter a joint configuration and leave it by turns.
    pub is_change: bool,
}

/// From index 1.
pub type Log = [Entry; MAX_LOG + 1];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Members {
    Old,
    Joint,
    New,
    JointAgain,
    Last,
}

impl Members {
    pub fn after(log: &Log, index: u8) -> Members {
        let changes = log[..=index as usize].iter().filter(|it| it.is_change).count();
        [Members::Old, Members::Joint, Members::New, Members::JointAgain, Members::Last][changes]
    }

    pub fn is_joint(self) -> bool {
        matches!(self, Members::Joint | Members::JointAgain)
    }

    /// The voters before this joint configuration, or else the present ones.
    pub fn settled(self, stages: Stages) -> Nodes {
        stages[self as usize / 2]
    }

    /// The voters once the present or the next change has ended.
    pub fn goal(self, stages: Stages) -> Nodes {
        stages[if self < Members::New { 1 } else { 2 }]
    }

    fn halves(self, stages: Stages) -> [Nodes; 2] {
        [self.settled(stages), stages[(self as usize).div_ceil(2)]]
    }

    pub fn voters(self, stages: Stages) -> Nodes {
        let [old, new] = self.halves(stages);
        old | new
    }

    pub fn is_quorum(self, stages: Stages, nodes: Nodes) -> bool {
        let has = |half: Nodes| 2 * (nodes & half).count_ones() > half.count_ones();
        self.halves(stages).into_iter().all(has)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub term: u8,
    /// Up to `base`, only the checks know it.
    pub log: Log,
    pub last: u8,
    pub commit: u8,
    /// It lacks the entries and the state up to here. 0 if it is complete.
    pub base: u8,
    /// In a world with gaps: its old state has been brought up to here, and saved up to here.
    pub filled: u8,
    pub saved: u8,
    /// Each peer may be log-only, until it says that it is complete up to this index.
    pub doubts: [Option<u8>; NODES],
    pub is_rejoining: bool,
}

impl Replica {
    pub fn is_complete(&self) -> bool {
        self.base == 0
    }

    pub fn holds(&self, log: &Log, index: u8) -> bool {
        index <= self.last && self.log[index as usize] == log[index as usize]
    }

    /// Whether a disk that holds this would still have the entry, or its effect, after a power loss.
    fn keeps(&self, log: &Log, index: u8) -> bool {
        index > self.base
            && !(self.saved + 1..=self.filled).contains(&index)
            && self.holds(log, index)
    }

    pub fn last_id(&self) -> (u8, u8) {
        (self.log[self.last as usize].term, self.last)
    }

    pub fn members(&self) -> Members {
        Members::after(&self.log, self.commit)
    }

    pub fn push(&mut self, entry: Entry) {
        self.last += 1;
        self.log[self.last as usize] = entry;
    }

    pub fn take_log(&mut self, log: &Log, last: u8) {
        (self.log, self.last) = (*log, last);
        self.log[last as usize + 1..].fill(Entry::default());
    }

    pub fn doubt(&mut self, peer: usize, index: u8) {
        self.doubts[peer] = self.doubts[peer].max(Some(index));
    }
}

/// A request to become log-only. It may arrive at any later time.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Rebase {
    pub from: u8,
    pub to: u8,
    pub term: u8,
    pub base: u8,
    pub log: Log,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub memory: [Replica; NODES],
    pub disks: [Replica; NODES],
    pub leaders: Nodes,
    pub rebase: Option<Rebase>,
    /// A copy of B's disk.
    pub backup: Option<Replica>,
    /// What B's disk held before it was restored. It stands in for B until B has caught up, or has
    /// skipped entries in place of that.
    pub lost: Option<Replica>,
    pub was_restored: bool,
    pub committed: Log,
    pub commit: u8,
    pub has_replaced: bool,
}

pub const RESTORED: usize = 1;

impl State {
    pub fn members(&self) -> Members {
        Members::after(&self.committed, self.commit)
    }

    pub fn has_log_only_replica(&self) -> bool {
        self.disks.iter().any(|it| !it.is_complete())
    }

    fn voters(&self, stages: Stages) -> impl Iterator<Item = usize> + Clone {
        each(self.members().settled(stages))
    }

    /// Whether a log-only voter could get a state from either other disk, though it could read only
    /// the log there.
    pub fn outlasts_a_bad_block(&self, stages: Stages, logs_fill_gaps: bool) -> bool {
        let can_be_filled = |node: usize| {
            let me = &self.disks[node];
            let mut others = self.voters(stages).filter(|&it| it != node).map(|it| &self.disks[it]);
            logs_fill_gaps && others.all(|it| it.base <= me.saved && it.holds(&me.log, me.base))
        };
        self.lost.is_some()
            || self.voters(stages).all(|it| self.disks[it].is_complete() || can_be_filled(it))
    }

    pub fn broken(&self, stages: Stages, has_couriers: bool) -> Option<&'static str> {
        if self.has_replaced {
            return Some("a committed entry was replaced");
        }
        let voters = self.voters(stages);
        // A disk that was lost may have had what the restored one lacks, and the other way round.
        let disks =
            |node| [self.disks[node]].into_iter().chain(self.lost.filter(|_| node == RESTORED));
        let copies = voters.clone().count().min(2);
        for index in 1..=self.commit {
            let has = |it: Replica| it.keeps(&self.committed, index);
            if voters.clone().filter(|&node| disks(node).any(has)).count() < copies {
                return Some("a committed entry is on fewer than two disks");
            }
        }
        let resumes = |a: &Replica, b: &Replica| {
            let can_carry = has_couriers && b.is_complete() && b.holds(&a.log, a.base);
            a.last_id() >= b.last_id() && (a.is_complete() || can_carry)
        };
        let mut pairs = voters.clone().flat_map(|a| voters.clone().map(move |b| (a, b)));
        let is_stuck = |(a, b): (usize, usize)| {
            let (one, other) = (&self.disks[a], &self.disks[b]);
            a < b && !resumes(one, other) && !resumes(other, one)
        };
        (self.lost.is_none() && pairs.any(is_stuck))
            .then_some("two disks cannot resume without the third")
    }
}
