//! Lists of appends and of reads, and the replies to them. Each is one section of a frame.
//!
//! ```text
//! appends    number, the receiving node, append*
//! reads      number, address*
//! reply      number, count, the position of each exception, in order
//!
//! number     turn, then one byte: the sending worker in its high half, and the receiving one
//! address    shard, sender's serial, receiver's serial, term
//! append     shard, sender's serial, term, count, recipient*, previous (term, index), commit, commit - replicated, entries
//! recipient  node, serial << 1 | marked
//! ```
//!
//! An append names all its recipients and depends on no other append. So the same bytes serve every
//! link and every [WAL](super::record), and may be cut or joined between any two appends.

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{NodeId, ShardId};

use super::message::{Body, Message, check_terms};
use super::run::Run;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::{LogIndex, Term};

/// On either channel.
pub const APPENDS: u8 = 0x90;
pub const READS: u8 = 0x91;
/// Replies to live appends, to those of a catch-up, and to reads.
pub const ACKNOWLEDGED: u8 = 0x92;
pub const CATCH_UP_ACKNOWLEDGED: u8 = 0x93;
pub const CONFIRMED: u8 = 0x94;

/// Names a list within a session, and says which workers it lies between.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Number {
    /// By the sending worker's own count. Turns rise, and may skip.
    pub turn: u64,
    pub sender: u8,
    pub receiver: u8,
}

impl Number {
    pub fn encode(self, out: &mut Vec<u8>) {
        out.varint(self.turn);
        out.push(self.sender << 4 | self.receiver);
    }

    pub fn decode(input: &mut Decoder) -> Result<Number, Malformed> {
        let (turn, workers) = (input.varint()?, input.byte()?);
        Ok(Number { turn, sender: workers >> 4, receiver: workers & 0xf })
    }
}

impl std::fmt::Display for Number {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match *self {
            Number { turn, sender: 0, receiver: 0 } => write!(f, "{turn}"),
            Number { turn, sender, receiver } => write!(f, "{turn} (w{sender} to w{receiver})"),
        }
    }
}

/// From a leader to one of its followers. The link supplies both node ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address {
    pub shard: ShardId,
    pub leader_serial: u32,
    pub follower_serial: u32,
    pub term: Term,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recipient {
    pub id: ReplicaId,
    /// As in [`Append`].
    pub marked: bool,
}

/// One shard's AppendEntries, to any number of followers. It has at least one entry.
#[derive(Clone, Copy)]
pub struct SharedAppend<'a> {
    pub shard: ShardId,
    pub leader_serial: u32,
    pub term: Term,
    /// In the order of their nodes, and at most one on each.
    pub recipients: &'a [Recipient],
    pub previous: EntryId,
    pub commit: LogIndex,
    pub replicated: LogIndex,
    pub entries: Run<&'a [u8]>,
}

/// A [`SharedAppend`], as one of its recipients reads it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Append<'a> {
    pub address: Address,
    pub previous: EntryId,
    pub commit: LogIndex,
    pub replicated: LogIndex,
    /// The entries are of the leader's term, and these two replicas are a majority of the voters.
    pub marked: bool,
    pub entries: Run<&'a [u8]>,
}

/// Everything in the list with this number succeeded, except what is at these positions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ListReply {
    pub number: Number,
    pub exceptions: Vec<u32>,
}

impl Address {
    pub fn leader(self, node: NodeId) -> ReplicaId {
        ReplicaId { node, serial: self.leader_serial }
    }

    pub fn follower(self, node: NodeId) -> ReplicaId {
        ReplicaId { node, serial: self.follower_serial }
    }

    #[inline(always)]
    pub fn encode(self, out: &mut Vec<u8>) {
        out.varint(self.shard.0.into());
        out.varint(self.leader_serial.into());
        out.varint(self.follower_serial.into());
        self.term.encode(out);
    }

    #[inline(always)]
    pub fn decode(input: &mut Decoder) -> Result<Address, Malformed> {
        Ok(Address {
            shard: ShardId(input.varint32()?),
            leader_serial: input.varint32()?,
            follower_serial: input.varint32()?,
            term: Term::decode(input)?,
        })
    }
}

impl<'a> SharedAppend<'a> {
    #[inline]
    pub fn to(&self, Recipient { id, marked }: Recipient) -> Append<'a> {
        let SharedAppend {
            shard, leader_serial, term, previous, commit, replicated, entries, ..
        } = *self;
        let address = Address { shard, leader_serial, follower_serial: id.serial, term };
        Append { address, previous, commit, replicated, marked, entries }
    }

    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.shard.0.into());
        out.varint(self.leader_serial.into());
        self.term.encode(out);
        out.varint(self.recipients.len() as u64);
        for Recipient { id, marked } in self.recipients {
            out.varint(id.node.0.into());
            out.varint(u64::from(id.serial) << 1 | u64::from(*marked));
        }
        self.previous.encode(out);
        self.commit.encode(out);
        out.varint(self.commit.distance_from(self.replicated).unwrap_or(0));
        self.entries.encode(out);
    }
}

impl<'a> Append<'a> {
    pub fn last_index(&self) -> LogIndex {
        self.previous.index + self.entries.len() as u64
    }

    /// The ordinary message that this stands for. Its entries must lie within `section`.
    pub fn to_message(self, leader: NodeId, follower: NodeId, section: &Bytes) -> Message {
        let Append { address, previous, commit, replicated, entries, .. } = self;
        Message {
            from: address.leader(leader),
            to: address.follower(follower),
            term: address.term,
            body: Body::Append { previous, commit, replicated, entries: entries.share(section) },
        }
    }

    /// For its one recipient, which is on `node`.
    pub fn encode(&self, node: NodeId, out: &mut Vec<u8>) {
        let Append { address, previous, commit, replicated, marked, entries } = *self;
        let Address { shard, leader_serial, term, .. } = address;
        let recipients = &[Recipient { id: address.follower(node), marked }];
        SharedAppend {
            shard,
            leader_serial,
            term,
            recipients,
            previous,
            commit,
            replicated,
            entries,
        }
        .encode(out);
    }

    /// As the recipient on `node` reads it. With no node, as if the leader had sent it to itself.
    #[inline(always)]
    pub fn decode(input: &mut Decoder<'a>, node: Option<NodeId>) -> Result<Append<'a>, Malformed> {
        let (shard, leader_serial) = (ShardId(input.varint32()?), input.varint32()?);
        let term = Term::decode(input)?;
        let mut recipient = node.is_none().then_some(u64::from(leader_serial) << 1);
        for _ in 0..input.varint()? {
            let (named, fields) = (NodeId(input.varint32()?), input.varint()?);
            recipient = if Some(named) == node { Some(fields) } else { recipient };
        }
        let (follower_serial, marked) = recipient
            .and_then(|fields| Some((u32::try_from(fields >> 1).ok()?, fields & 1 == 1)))
            .ok_or(Malformed("an append names no replica on this node"))?;
        let address = Address { shard, leader_serial, follower_serial, term };
        let (previous, commit) = (EntryId::decode(input)?, LogIndex::decode(input)?);
        let replicated = LogIndex(commit.0.saturating_sub(input.varint()?));
        let entries = Run::decode(input)?;
        check_terms(previous, entries, address.term)?;
        if entries.len() == 0 || (marked && previous.term != address.term) {
            return Err(Malformed("an append is empty, or marked and of an earlier term"));
        }
        Ok(Append { address, previous, commit, replicated, marked, entries })
    }
}

/// Begins a list of appends for `node`.
pub fn begin_appends(number: Number, node: NodeId, out: &mut Vec<u8>) {
    number.encode(out);
    out.varint(node.0.into());
}

/// The number of a list of appends, the node that it is for, and the appends.
pub fn open_appends(section: &[u8]) -> Result<(Number, NodeId, Decoder<'_>), Malformed> {
    let mut input = Decoder(section);
    Ok((Number::decode(&mut input)?, NodeId(input.varint32()?), input))
}

pub fn decode_appends(section: &[u8]) -> Result<(Number, Vec<Append<'_>>), Malformed> {
    let (number, node, mut input) = open_appends(section)?;
    let next = || (!input.is_empty()).then(|| Append::decode(&mut input, Some(node)));
    Ok((number, std::iter::from_fn(next).collect::<Result<_, _>>()?))
}

pub fn decode_reads(section: &[u8]) -> Result<(Number, Vec<Address>), Malformed> {
    let mut input = Decoder(section);
    let number = Number::decode(&mut input)?;
    let next = || (!input.is_empty()).then(|| Address::decode(&mut input));
    Ok((number, std::iter::from_fn(next).collect::<Result<_, _>>()?))
}

impl ListReply {
    pub fn put_section(&self, out: &mut Vec<u8>, tag: u8) {
        let mut body = Vec::with_capacity(16);
        self.number.encode(&mut body);
        body.varint(self.exceptions.len() as u64);
        self.exceptions.iter().for_each(|&position| body.varint(position.into()));
        super::put_section(out, tag, &body);
    }

    pub fn decode(section: &[u8]) -> Result<ListReply, Malformed> {
        let mut input = Decoder(section);
        let (number, count) = (Number::decode(&mut input)?, input.varint32()?);
        let exceptions: Vec<u32> =
            (0..count).map(|_| input.varint32()).collect::<Result<_, _>>()?;
        let is_sound = exceptions.is_sorted_by(|a, b| a < b);
        is_sound.then_some(ListReply { number, exceptions }).ok_or(Malformed("exceptions repeat"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::run::{Entry, EntryKind};

    #[test]
    fn appends_and_replies_round_trip_and_keep_their_bytes() {
        let run = Run::from_iter([Entry { term: Term(3), kind: EntryKind::Command, data: b"hi" }]);
        let recipients = [(4, 2, false), (200, 5, true)].map(|(node, serial, marked)| Recipient {
            id: ReplicaId { node: NodeId(node), serial },
            marked,
        });
        let append = SharedAppend {
            shard: ShardId(7),
            leader_serial: 1,
            term: Term(3),
            recipients: &recipients,
            previous: EntryId { term: Term(3), index: LogIndex(300) },
            commit: LogIndex(299),
            replicated: LogIndex(298),
            entries: run.as_slice(),
        };
        let number = Number { turn: 9, sender: 1, receiver: 2 };
        let list_for = |node| {
            let mut list = Vec::new();
            begin_appends(number, node, &mut list);
            append.encode(&mut list);
            list
        };
        for to in recipients {
            assert_eq!(decode_appends(&list_for(to.id.node)), Ok((number, vec![append.to(to)])));
        }
        assert!(decode_appends(&list_for(NodeId(5))).is_err());
        let list = list_for(NodeId(4));

        let (reply, mut section) = (ListReply { number, exceptions: vec![0, 200] }, vec![]);
        reply.put_section(&mut section, ACKNOWLEDGED);
        assert_eq!(ListReply::decode(&section[2..]), Ok(reply));
        let hex = [list, section].map(|bytes| format!("{:x}\n", Bytes::from(bytes))).concat();
        assert_eq!(hex, include_str!("../../tests/fixtures/v5/multi_appends.hex"));
    }
}
