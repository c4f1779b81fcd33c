//! One Raft group of three, cut down to what an old disk can break.
//!
//! A leader writes one entry, when it wins, so a log is a set of terms. Any message may be lost or
//! never sent, which covers every partition. Only B's disk is ever restored, so only B is
//! witnessed, by A and C, and only B's replies linger in the network. Who may talk to whom,
//! and how a replica rejoins, is decided by the production code: see [`Links`] and [`Rejoin`].

use flotilla_witness::{BootId, Stamp, StrictRejoin};

use crate::links::Links;

pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;
pub const NODES: [usize; 3] = [A, B, C];
pub const WITNESSES: [usize; 2] = [A, C];

/// Bit `t` is set if the log holds the entry of term `t`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log(u8);

impl Log {
    pub fn with(self, term: u8) -> Log {
        Log(self.0 | 1 << term)
    }

    pub fn last_term(self) -> u8 {
        self.0.checked_ilog2().unwrap_or(0) as u8
    }

    pub fn extends(self, prefix: Log) -> bool {
        self.0 & ((2 << prefix.last_term()) - 1) == prefix.0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Durable {
    pub term: u8,
    pub vote: Option<u8>,
    pub log: Log,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Follower,
    Candidate,
    /// A leader sends its entry while its own sync is under way.
    Leader {
        synced: bool,
        acked: [bool; 3],
    },
}

/// A peer is its index, and a log is known by its last term.
pub type Rejoin = StrictRejoin<u8, u8>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    pub disk: Durable,
    pub role: Role,
    pub rejoin: Option<Rejoin>,
}

impl Node {
    /// The log in memory, which may be ahead of the disk.
    pub fn log(&self) -> Log {
        match self.role {
            Role::Leader { .. } => self.disk.log.with(self.disk.term),
            _ => self.disk.log,
        }
    }
}

/// A stamp, and the truth about it, which only the properties may look at.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Evidence {
    pub stamp: Stamp,
    /// B sent it after syncing something that the copy lacks.
    pub newer_than_copy: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Witness {
    /// It has acted on a frame that is newer than the copy. Only the properties may look at this.
    pub knows_better: bool,
    /// It will answer B before B's wait at the start runs out.
    pub awaited: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reply {
    Vote,
    Ack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct InFlight {
    pub to: usize,
    pub term: u8,
    pub reply: Reply,
    pub evidence: Evidence,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Backup {
    #[default]
    NotTaken,
    Taken(Durable),
    Restored,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cluster {
    pub nodes: [Node; 3],
    /// Indexed like `nodes`; B's own is unused.
    pub witnesses: [Witness; 3],
    pub boot: BootId,
    pub links: Links,
    /// Whether A and C answer each other's questions about B.
    pub confer: bool,
    pub backup: Backup,
    pub in_flight: Option<InFlight>,
    /// B has begun a new life and counts toward nothing. Refilling it is ordinary Raft.
    pub convicted: bool,
    pub power_losses: u8,
    pub history: History,
}

/// What has happened, for the properties alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct History {
    pub acknowledged: Log,
    /// The terms that have had a leader.
    pub led: Log,
    pub lost_a_write: bool,
    pub two_leaders: bool,
    /// The rollback fired no tripwire, and no reachable witness could expose it.
    pub undetectable: bool,
}

impl History {
    pub fn elect(&mut self, term: u8) {
        self.two_leaders |= self.led.with(term) == self.led;
        self.led = self.led.with(term);
    }

    pub fn acknowledge(&mut self, log: Log) {
        if log.extends(self.acknowledged) {
            self.acknowledged = log;
        } else {
            self.lost_a_write |= !self.acknowledged.extends(log);
        }
    }
}
