//! Multi-appends, and the replies to them. Each is one section of a frame.
//!
//! ```text
//! appends   number, append*
//! reads     number, address*
//! reply     number, count, the position of each exception, in order
//!
//! address   shard, sender's serial, receiver's serial, term
//! append    address, previous (term, index), commit, commit - replicated, marked: u8, entries
//! ```

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{NodeId, ShardId};

use super::message::{Body, Message, check_terms};
use super::run::Run;
use crate::entries::EntryId;
use crate::membership::ReplicaId;
use crate::numbers::{LogIndex, Term};

/// On either channel.
pub const APPENDS: u8 = 0x90;
pub const READS: u8 = 0x91;
/// Replies to live appends, to those of a catch-up, and to reads.
pub const ACKNOWLEDGED: u8 = 0x92;
pub const CATCH_UP_ACKNOWLEDGED: u8 = 0x93;
pub const CONFIRMED: u8 = 0x94;

/// Names a multi-append within a session. Numbers rise, and may skip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Number(pub u64);

/// From a leader to one of its followers. The link supplies both node ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address {
    pub shard: ShardId,
    pub leader_serial: u32,
    pub follower_serial: u32,
    pub term: Term,
}

/// One shard's AppendEntries. It has at least one entry.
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

    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.address.encode(out);
        self.previous.encode(out);
        self.commit.encode(out);
        out.varint(self.commit.distance_from(self.replicated).unwrap_or(0));
        out.push(self.marked.into());
        self.entries.encode(out);
    }

    #[inline]
    pub fn decode(input: &mut Decoder<'a>) -> Result<Append<'a>, Malformed> {
        let (address, previous) = (Address::decode(input)?, EntryId::decode(input)?);
        let commit = LogIndex::decode(input)?;
        let replicated = LogIndex(commit.0.saturating_sub(input.varint()?));
        let (marked, entries) = (input.byte()? != 0, Run::decode(input)?);
        check_terms(previous, entries, address.term)?;
        if entries.len() == 0 || (marked && previous.term != address.term) {
            return Err(Malformed("an append is empty, or marked and of an earlier term"));
        }
        Ok(Append { address, previous, commit, replicated, marked, entries })
    }
}

/// Reads a section of appends or of reads, or refuses the whole.
#[inline]
pub fn decode_list<'a, T>(
    section: &'a [u8],
    decode: impl Fn(&mut Decoder<'a>) -> Result<T, Malformed>,
) -> Result<(Number, Vec<T>), Malformed> {
    let mut items = Vec::new();
    decode_each(section, decode, |item| items.push(item)).map(|number| (number, items))
}

/// If it fails, the caller must forget the items that it was given.
#[inline]
pub fn decode_each<'a, T>(
    section: &'a [u8],
    decode: impl Fn(&mut Decoder<'a>) -> Result<T, Malformed>,
    mut take: impl FnMut(T),
) -> Result<Number, Malformed> {
    let mut input = Decoder(section);
    let number = Number(input.varint()?);
    while !input.is_empty() {
        take(decode(&mut input)?);
    }
    Ok(number)
}

impl ListReply {
    pub fn put_section(&self, out: &mut Vec<u8>, tag: u8) {
        let mut body = Vec::with_capacity(16);
        body.varint(self.number.0);
        body.varint(self.exceptions.len() as u64);
        self.exceptions.iter().for_each(|&position| body.varint(position.into()));
        super::put_section(out, tag, &body);
    }

    pub fn decode(section: &[u8]) -> Result<ListReply, Malformed> {
        let mut input = Decoder(section);
        let (number, count) = (Number(input.varint()?), input.varint32()?);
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
        let append = Append {
            address: Address {
                shard: ShardId(7),
                leader_serial: 1,
                follower_serial: 2,
                term: Term(3),
            },
            previous: EntryId { term: Term(3), index: LogIndex(300) },
            commit: LogIndex(299),
            replicated: LogIndex(298),
            marked: true,
            entries: run.as_slice(),
        };
        let mut list = vec![9];
        append.encode(&mut list);
        assert_eq!(decode_list(&list, Append::decode), Ok((Number(9), vec![append])));

        let (reply, mut section) =
            (ListReply { number: Number(9), exceptions: vec![0, 200] }, vec![]);
        reply.put_section(&mut section, ACKNOWLEDGED);
        assert_eq!(ListReply::decode(&section[2..]), Ok(reply));
        let hex = [list, section].map(|bytes| format!("{:x}\n", Bytes::from(bytes))).concat();
        expect_test::expect_file!["../../tests/fixtures/v3/multi_appends.hex"].assert_eq(&hex);
    }
}
