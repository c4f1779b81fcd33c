//! What nodes send each other, and what a node remembers about one session with a neighbour.

use std::collections::VecDeque;

use crate::disk::BatchNo;
use crate::log::{Entry, EntryId, LogIndex, NODES, ReplicaId, Row, Set, Term};
use crate::pieces::{Partial, Piece};

/// Of a multi-append. Each session counts from 1 again, on each channel.
pub type Number = u32;
pub type ReadId = u32;

#[derive(Clone, Copy)]
pub struct Header {
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: Term,
}

#[derive(Clone)]
pub struct Append {
    pub previous: EntryId,
    pub entries: Vec<Entry>,
    pub commit: LogIndex,
}

impl Append {
    pub fn end(&self) -> LogIndex {
        self.previous.1 + self.entries.len()
    }

    pub fn last_id(&self) -> EntryId {
        self.entries.last().map_or(self.previous, |entry| (entry.term, self.end()))
    }
}

#[derive(Clone)]
pub enum Body {
    Append(Append),
    Appended { index: LogIndex, commit: LogIndex },
    Rejected { index: LogIndex, hint: LogIndex },
    StaleTerm,
    Absent,
    Snapshot(Box<Row>),
    Vote(EntryId),
    Voted,
    ReadIndex(ReadId),
    ReadIndexReply(ReadId),
    RejoinQuestion(u32),
    RejoinAnswer(u32, EntryId),
}

/// One of the ordinary path's.
pub type Message = (Header, Body);

#[derive(Clone, Copy, PartialEq)]
pub enum Channel {
    Live,
    CatchUp,
}

/// An append as it is encoded, once, for every follower and for all their logs.
#[derive(Clone)]
pub struct FastAppend {
    pub from: ReplicaId,
    pub term: Term,
    /// By node. A node with none gets the same bytes, and passes over them.
    pub recipients: [Option<Recipient>; NODES],
    pub append: Append,
}

#[derive(Clone, Copy)]
pub struct Recipient {
    pub id: ReplicaId,
    /// The leader and this follower are a majority for these entries.
    pub is_marked: bool,
}

impl FastAppend {
    pub fn header(&self, to: Recipient) -> Header {
        Header { from: self.from, to: to.id, term: self.term }
    }
}

#[derive(Clone)]
pub struct MultiAppend {
    pub channel: Channel,
    pub number: Number,
    pub appends: Vec<FastAppend>,
    /// The id is not sent: the leader finds it in its own list.
    pub read: Option<(Header, ReadId)>,
}

/// An acknowledgement or a confirmation.
#[derive(Clone, Copy)]
pub struct Receipt {
    pub channel: Channel,
    pub number: Number,
    pub exceptions: Set,
}

#[derive(Clone, Default)]
pub struct Frame {
    pub multi_append: Option<MultiAppend>,
    pub pieces: Vec<Piece>,
    pub confirmed: Vec<Receipt>,
    pub acknowledged: Vec<Receipt>,
    pub settled: Number,
    pub messages: Vec<Message>,
}

impl Frame {
    pub fn is_empty(&self) -> bool {
        self.multi_append.is_none()
            && self.pieces.is_empty()
            && self.confirmed.is_empty()
            && self.acknowledged.is_empty()
            && self.messages.is_empty()
    }

    /// What may still be handled after its session has ended.
    pub fn keep_only_messages(&mut self) {
        *self = Frame { messages: std::mem::take(&mut self.messages), ..Frame::default() };
    }
}

/// Marked entries that the follower accepted, and may come to commit by itself.
#[derive(Clone, Copy)]
pub struct Accepted {
    pub number: Number,
    pub batch: BatchNo,
    pub last: EntryId,
}

#[derive(Clone, Default)]
pub struct Link {
    pub is_up: bool,
    pub next_frame: Frame,
    /// For the catch-up connection, which keeps no order.
    pub catch_up: Vec<Frame>,
    pub messages_after_sync: VecDeque<(BatchNo, Message)>,

    // As a sender of multi-appends.
    pub last_number: [Number; 2],
    pub unsent_pieces: VecDeque<Piece>,
    /// Of the last append that was cut into pieces.
    pub last_cut: Number,
    pub unacknowledged: Vec<MultiAppend>,
    pub unconfirmed: Vec<(Number, Header, ReadId)>,
    pub unsettled: VecDeque<(BatchNo, Number)>,
    pub settled: Number,
    pub settled_told: Number,

    // As a receiver.
    pub partial: Option<Partial>,
    pub acknowledge_after_sync: VecDeque<(BatchNo, Receipt)>,
    pub accepted: VecDeque<Accepted>,
    pub settled_heard: Number,
}
