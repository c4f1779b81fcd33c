//! Why leadership moves. It cannot be given up or campaigned for without one of these.

macro_rules! reasons {
    ($($(#[$doc:meta])* $reason:ident = $name:literal,)*) => {
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub enum Reason {
            $($(#[$doc])* $reason,)*
        }

        impl Reason {
            pub const ALL: &[Reason] = &[$(Reason::$reason,)*];

            /// For metrics, the log and the console.
            pub fn name(self) -> &'static str {
                match self {
                    $(Reason::$reason => $name,)*
                }
            }
        }
    };
}

reasons! {
    /// An election, because the leader is down, has stepped down, or was never known.
    #[default]
    NoLeader = "no_leader",
    /// An election, because the leader is up but makes no progress.
    NoProgress = "no_progress",
    NoQuorum = "no_quorum",
    /// The replica is no longer a voter, or is being replaced.
    Removed = "removed",
    Diverged = "diverged",
    Stopped = "stopped",
    ApplyBacklog = "apply_backlog",
    Retiring = "retiring",
    DiskFull = "disk_full",
    SyncsStalled = "syncs_stalled",
    ReadsStalled = "reads_stalled",
    LinksStalled = "links_stalled",
    SlowCommits = "slow_commits",
    /// The process is kept from running, again and again.
    Starved = "starved",
    StoragePressure = "storage_pressure",
    /// The map wants the shard on other nodes.
    Moved = "moved",
    Preferred = "preferred",
    HotShard = "hot_shard",
}

impl Reason {
    pub(crate) fn is_stall(self) -> bool {
        matches!(self, Reason::SyncsStalled | Reason::ReadsStalled | Reason::LinksStalled)
    }
}

/// The leaderships that a node has given up, and the elections that it has won.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LeaderChanges([u64; Reason::ALL.len()]);

impl LeaderChanges {
    pub(crate) fn count(&mut self, reason: Reason) {
        self.0[reason as usize] += 1;
    }

    pub fn of(&self, reason: Reason) -> u64 {
        self.0[reason as usize]
    }

    /// The reasons that have been counted since `earlier`, and how often.
    pub fn since(self, earlier: LeaderChanges) -> impl Iterator<Item = (Reason, u64)> {
        let counts = Reason::ALL.iter().map(move |&it| (it, self.of(it) - earlier.of(it)));
        counts.filter(|&(_, count)| count > 0)
    }
}

impl std::ops::AddAssign for LeaderChanges {
    fn add_assign(&mut self, other: LeaderChanges) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, more)| *sum += more);
    }
}
