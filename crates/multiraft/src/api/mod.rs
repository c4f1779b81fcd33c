//! What goes into the host and what comes out.

pub mod config;
pub mod order;
pub mod report;

use std::sync::Arc;

use bytes::Bytes;
use flotilla_placement::ClusterMap;
use flotilla_shard::{Command, Lookup};
use flotilla_types::codec::Malformed;
use flotilla_types::{
    Answer, BatchNo, EncodedPage, Error, Incarnation, Moment, NodeId, Query, RawAnswer, ShardId,
    Written,
};

use self::order::Order;
use crate::Storage;
use crate::subscribe::{Notice, StreamId};
use crate::{Done, Job, ReadFailure};

/// No frame is larger. Most are a few kilobytes.
pub const MAX_FRAME_BYTES: usize = 256 << 20;
/// A live frame of this size may keep a narrow link from carrying heartbeats for a while.
pub const LARGE_FRAME_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug)]
pub struct Identity {
    pub node: NodeId,
    pub incarnation: Incarnation,
}

/// Runs the workers' parts of a recovery. They share nothing mutable, so any order or overlap will do.
pub trait Cores {
    fn for_each<T: Send>(&self, items: &mut [T], work: impl Fn(&mut T) + Sync);
}

/// Runs everything on the caller's thread.
pub struct OneCore;

impl Cores for OneCore {
    fn for_each<T: Send>(&self, items: &mut [T], work: impl Fn(&mut T) + Sync) {
        items.iter_mut().for_each(work);
    }
}

pub enum Input {
    /// A session with `peer` begins. No live frame of an earlier session may follow.
    LinkUp {
        peer: NodeId,
        incarnation: Incarnation,
    },
    LinkDown {
        peer: NodeId,
    },
    /// More has come of a live frame of at least [`LARGE_FRAME_BYTES`], which is not yet whole.
    Receiving {
        peer: NodeId,
        /// How much of it has come in all.
        bytes: usize,
    },
    /// So much has yet to leave this machine for `peer`, up to the end of the last [watched](Frame::is_watched) frame.
    Unsent {
        peer: NodeId,
        bytes: usize,
    },
    /// Each channel is ordered, but may drop frames. A malformed frame is counted and ignored.
    Frame {
        peer: NodeId,
        channel: Channel,
        payload: Bytes,
    },
    /// Every batch up to this one is durable.
    Synced(BatchNo),
    Done(Done),
    /// Give the founding map, version 1, first at every start: only it creates replicas from nothing.
    Map(Arc<ClusterMap>),
    /// The share of its cores that the process has used lately, from 0 to 1.
    CpuUsed {
        share: f64,
        /// The share of the time that the busiest loop has spent in turns.
        host_share: f64,
    },
    /// How many more bytes the process could take now. Until it is said, there is no limit.
    SpareMemory(usize),
    /// Wanted every second or so, and more often while there are writes.
    Storage(Storage),
    /// Hand all leadership over and take no more, for the node is about to stop.
    Retire,
    /// The same, but only until then, and in place of any earlier reservation.
    ReserveStop {
        until: Moment,
    },
    /// A lookup or a backup could not read a shard's state, so its replica here must stop.
    ReadFailed(ReadFailure),
    Order(ShardId, Order),
    Purge(crate::PurgeOrder),
    /// An operator's word that an [unproved](crate::Suspicion::Unproved) disk was not rolled back.
    Vouch,
}

/// Why a replica has stopped applying and answering. It keeps its vote and its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopReason {
    /// Some of its stored state fails a checksum. Its leader sends it a snapshot.
    Damaged,
    /// Something passed its checksum and cannot be decoded. That is a bug or a newer version, which
    /// every replica may meet alike, so nothing is replaced.
    Malformed,
    /// It skipped to its leader's log, because its group could not wait for it. Its leader sends it
    /// a snapshot.
    Behind,
    /// It was log-only, and has its snapshot. It is applying the entries that it stored meanwhile.
    Replaying,
}

/// A committed command that has stopped its replica here.
#[derive(Debug)]
pub struct MalformedCommand {
    pub shard: ShardId,
    pub index: u64,
    pub error: Malformed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    Live,
    /// Catch-up, on a connection of its own so that it cannot delay live frames.
    Bulk,
}

/// Says where a reply goes. The top bit of `caller` is the host's, which marks retries with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket {
    pub caller: u64,
    pub tag: u64,
}

impl Ticket {
    /// The one `caller` that no driver may use: the host's own, for reads that only confirm a leader.
    pub const PROBE: u64 = u64::MAX;
    const RETRY: u64 = 1 << 63;

    pub(crate) fn for_retry(self) -> Ticket {
        Ticket { caller: self.caller | Ticket::RETRY, ..self }
    }

    /// The ticket as it was given, and whether the host has found its write to be a retry.
    #[inline]
    pub fn split_retry(self) -> (Ticket, bool) {
        let is_retry = self.caller & Ticket::RETRY != 0 && self.caller != Ticket::PROBE;
        (
            if is_retry { Ticket { caller: self.caller & !Ticket::RETRY, ..self } } else { self },
            is_retry,
        )
    }
}

pub struct Request {
    pub ticket: Ticket,
    pub shard: ShardId,
    pub deadline: Moment,
    pub operation: Operation,
}

/// A write or a read gets exactly one reply, though it may come after the deadline.
pub enum Operation {
    Write(Command),
    Read(Query),
}

#[derive(Clone, Debug)]
pub enum Reply {
    Written(Written),
    Answer(Answer),
    /// The answer to any read of a log, ready to be sent.
    Page(EncodedPage),
    Failed(Error),
}

impl Reply {
    /// For a caller that looks at the records itself. The result is never a [`Reply::Page`].
    pub fn decoded(self) -> Reply {
        match self {
            Reply::Page(page) => Reply::Answer(Answer::Log(page.decode())),
            other => other,
        }
    }

    #[inline]
    pub fn answers_a_read(&self) -> bool {
        matches!(self, Reply::Answer(_) | Reply::Page(_))
    }

    /// The stored data that it holds.
    #[inline]
    pub fn answer_bytes(&self) -> usize {
        match self {
            Reply::Answer(answer) => answer.byte_count(),
            Reply::Page(page) => page.byte_count(),
            Reply::Written(_) | Reply::Failed(_) => 0,
        }
    }
}

impl From<RawAnswer> for Reply {
    #[inline]
    fn from(answer: RawAnswer) -> Reply {
        match answer {
            RawAnswer::Page(page) => Reply::Page(page),
            RawAnswer::Other(answer) => Reply::Answer(answer),
        }
    }
}

/// What the driver must do after a turn.
#[derive(Default)]
pub struct Output {
    /// To send at once. What must wait for the disk is held back until [`Input::Synced`].
    pub frames: Vec<Frame>,
    /// To append to the shared log and sync, once it is [writable](crate::Supervisor::writable_through).
    pub batch: Option<(BatchNo, Vec<Bytes>)>,
    pub release: Option<Release>,
    /// To hand over before this turn's replies and lookups, whose answers may reflect these changes.
    pub news: Vec<(StreamId, Vec<Notice>)>,
    pub replies: Vec<(Ticket, Reply)>,
    /// Confirmed reads that need the engine: run them elsewhere and reply with their answers. If
    /// one fails, reply `NotLeader` and give [`Input::ReadFailed`].
    pub lookups: Vec<(Ticket, ShardId, Lookup)>,
    pub jobs: Vec<Job>,
    /// For the operator's log.
    pub malformed: Vec<MalformedCommand>,
    /// Replicas that have fenced themselves, since that node has committed other entries of their shard.
    pub split: Vec<(ShardId, NodeId)>,
    /// To save for the operator before `batch` is written, which may take them out of the log.
    pub given_up: Vec<GivenUp>,
    /// [`Supervisor::neighbours`](crate::Supervisor::neighbours) has a new answer.
    pub neighbours_changed: bool,
    /// A peer has proved that the disk is an old copy. The host does nothing more: the node must
    /// begin a new incarnation.
    pub convicted: Option<crate::Conviction>,
    /// The engine is damaged, and every group here can do without this node. It must set the engine
    /// aside and begin a new incarnation.
    pub refill_due: bool,
    /// The disk has come under suspicion, so the driver [withdraws the proof](flotilla_witness::StampFiles::doubt)
    /// from its stamps before it writes `batch`.
    pub doubted: bool,
    /// Said once after each suspicion: the disk is known to be current, so the driver
    /// [confirms its stamps](flotilla_witness::StampFiles::confirm).
    pub confirmed: bool,
    /// Said after a start or a doubt: the node is durably a full member of all its groups. A strict rejoin
    /// is then over, and the files of an earlier incarnation are no longer needed.
    pub healed: bool,
}

/// Writes that a replica had logged, and that its shard has gone on without since a vouch. They may have been
/// acknowledged if that vouch was false.
#[derive(Clone, Debug)]
pub struct GivenUp {
    pub shard: ShardId,
    /// The node whose log lacks them.
    pub other: NodeId,
    /// Each with the index of its entry.
    pub writes: Vec<(u64, flotilla_types::Write)>,
}

pub struct Frame {
    pub peer: NodeId,
    pub channel: Channel,
    /// The payload is these, joined.
    pub parts: Vec<Bytes>,
    /// A mere heartbeat. The peer need not wake for it, as long as its next turn is given it.
    pub can_wait: bool,
    /// It has some of a large append. The driver gives [`Input::Unsent`] as that changes, until it is zero.
    pub is_watched: bool,
}

impl Frame {
    pub fn new(peer: NodeId, channel: Channel, parts: Vec<Bytes>) -> Frame {
        Frame { peer, channel, parts, can_wait: false, is_watched: false }
    }
}

/// How much of the shared log is still of use.
#[derive(Clone, Copy, Debug)]
pub struct Release {
    /// A restart replays from here, so these batches must stay.
    pub needed: BatchNo,
    /// A follower may catch up from here, so these should stay while there is room.
    pub wanted: BatchNo,
    /// Those may hold the last copy of some writes, so they stay even beyond the WAL's cap.
    pub lifts_cap: bool,
}
