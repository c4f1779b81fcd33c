//! What the host keeps on disk: records in the shared log, and saved replicas in checkpoints.
//!
//! ```text
//! record   shard, the replica's serial, tag: u8, then
//!   0 start      image
//!   1 vote       term, node, serial            (0, 0 for no vote)
//!   2 entries    first index, commit, entries  (they replace any from that index on; just before a rebase there may be none)
//!   3 removed
//!   4 rebased    base (term, index), membership (its log begins again, and it is log-only)
//!   5 doubts     doubts                        (they replace any earlier)
//!   6 refilled   slot, (term, index)           (a log-only replica has a state as of that entry)
//!   7 fenced     u8                            (1, or 0 once a rescue has chosen it after all)
//!   8 promoted   index                         (its doubts allow for the entry that made it a voter)
//!   9 owes skip  term, or 0                    (release 0.3 wrote it. It is passed over, since every restart owes one)
//!  10 unproven   first index, end              (it keeps these through the rebase that follows. From version 8)
//!
//! entries that begin a term take three records, which are read as one
//!   1            the term of the entry before them, 1, 0
//!   1 vote       the vote as it stands, for a reader that takes the first for a vote
//!   2 entries
//!
//! saved    serial, as_of, then nothing for a removed replica, or image, [history, [doubts, [255, owes skip], (254, unproven)*, [log-only], [fenced: 1]]]
//! image    slot, token range, term, vote, commit, applied (term, index), membership, unapplied entries
//!
//! node     incarnation: 8 bytes, checkpoint's number, replay_from, must_reach, next_slot, [horizon of purges]
//! lenders  for each shard whose entries are kept for `recover`: shard, the first of them
//! ```
//!
//! The witness's testimony is one more section of a batch, and one more record of a checkpoint.
//! The first batch after a checkpoint has a section with that checkpoint's number.

use std::ops::Range;

use bytes::Bytes;
use flotilla_shard::Slot;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{BatchNo, Incarnation, NodeId, ShardId, TokenRange};

use super::batch::for_each_record;
use super::log_only::{Doubt, LogOnly, Unproven, decode_doubts, encode_doubts};
use super::run::Run;
use super::{counter, history};
use crate::Horizon;
use crate::StopReason;
use crate::raft_types::entries::{Entries, EntryId};
use crate::raft_types::membership::{Membership, ReplicaId};
use crate::raft_types::numbers::{LogIndex, Term};
use crate::supervisor::retention::Lenders;

pub const TESTIMONY: u8 = 0x80;
pub const CHECKPOINTED: u8 = 0x81;
pub const TESTIMONY_KEY: u64 = SavedNode::KEY + 1;
/// There is no such record while there are none. An earlier version ignores it.
pub const LENDERS_KEY: u64 = SavedNode::KEY + 2;

/// No saved log-only state begins with either.
const OWES_SKIP: u8 = 255;
const UNPROVEN: u8 = 254;

/// In place of a candidate. No replica has the serial 0.
const NAMES_TERM_BEFORE: ReplicaId = ReplicaId { node: NodeId(1), serial: 0 };

/// A promise that must outlive a crash: the latest term seen, and who got the vote in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vote {
    pub term: Term,
    pub candidate: Option<ReplicaId>,
}

/// Everything that Raft needs to resume a replica.
#[derive(Debug)]
pub struct Image {
    pub slot: Slot,
    /// For a replica that no checkpoint has saved yet. Otherwise the state in `slot` says.
    pub tokens: TokenRange,
    pub vote: Vote,
    pub commit: LogIndex,
    /// As of the applied entry, like the state in `slot`.
    pub membership: Membership,
    pub entries: Entries,
    /// A start record has none of these.
    pub doubts: Vec<Doubt>,
    pub log_only: Option<LogOnly>,
    pub fenced: bool,
    pub unproven: Vec<Unproven>,
    /// Of the last promotion that the log has a record of. A checkpoint does not save it.
    pub promoted_at: LogIndex,
}

/// An [`Image`] that borrows from a running replica.
pub struct ImageRef<'a> {
    pub slot: Slot,
    pub tokens: TokenRange,
    pub vote: Vote,
    pub commit: LogIndex,
    pub membership: &'a Membership,
    pub entries: &'a Entries,
    pub doubts: &'a [Doubt],
    pub log_only: Option<LogOnly>,
    pub fenced: bool,
    pub unproven: &'a [Unproven],
}

/// A shard's record in a checkpoint.
#[derive(Debug)]
pub struct Saved {
    pub serial: u32,
    /// It reflects this shard's records up to this batch, so replay skips them. That lets a
    /// checkpoint save each replica at a different moment.
    pub as_of: BatchNo,
    /// `None` is a tombstone: no replica up to `serial` may return here.
    pub image: Option<Image>,
}

/// The node's own record in a checkpoint.
#[derive(Clone, Copy, Debug)]
pub struct SavedNode {
    /// The data directory that the engine belongs to.
    pub incarnation: Incarnation,
    /// Commits to the engine count from 1 in each incarnation.
    pub number: u64,
    pub replay_from: BatchNo,
    /// Synced before the checkpoint was published, so a log that ends sooner is damaged.
    pub must_reach: BatchNo,
    pub next_slot: Slot,
    pub horizon: Horizon,
}

#[derive(Debug)]
pub enum Record<'a> {
    /// The replica begins, or begins again from a snapshot already durable in its slot.
    Start(Box<Image>),
    Vote(Vote),
    Entries {
        first: LogIndex,
        commit: LogIndex,
        entries: Run<&'a [u8]>,
        /// The term of the entry before `first`. It may be left out if it is the term of `first`. Older logs lack it.
        term_before: Option<Term>,
    },
    Removed,
    Rebased(EntryId, Box<Membership>),
    Doubts(Vec<Doubt>),
    /// The state is durable already.
    Refilled(Slot, EntryId),
    Fenced(bool),
    Promoted(LogIndex),
    OwesSkip,
    Unproven(Range<LogIndex>),
}

/// Appends records about one replica.
pub struct RecordWriter<'a> {
    pub out: &'a mut Vec<u8>,
    pub shard: ShardId,
    pub serial: u32,
}

impl<'a> RecordWriter<'a> {
    pub fn start(self, image: ImageRef) {
        image.encode(self.begin(0));
    }

    pub fn vote(self, vote: Vote) {
        vote.encode(self.begin(1));
    }

    pub fn entries(self, first: LogIndex, commit: LogIndex, entries: Run<&[u8]>) {
        let out = self.begin(2);
        first.encode(out);
        commit.encode(out);
        entries.encode(out);
    }

    /// The replica's entries must come next. `vote` is the one that it has last recorded.
    pub fn term_before(self, term: Term, vote: Vote) {
        let RecordWriter { out, shard, serial } = self;
        term.encode(RecordWriter { out, shard, serial }.begin(1));
        NAMES_TERM_BEFORE.encode(out);
        RecordWriter { out, shard, serial }.vote(vote);
    }

    pub fn removed(self) {
        self.begin(3);
    }

    pub fn rebased(self, base: EntryId, membership: &Membership) {
        let out = self.begin(4);
        base.encode(out);
        membership.encode(out);
    }

    pub fn doubts(self, doubts: &[Doubt]) {
        encode_doubts(doubts, self.begin(5));
    }

    pub fn refilled(self, slot: Slot, applied: EntryId) {
        let out = self.begin(6);
        out.varint(slot.0.into());
        applied.encode(out);
    }

    pub fn fenced(self, fenced: bool) {
        self.begin(7).push(fenced.into());
    }

    pub fn promoted(self, index: LogIndex) {
        index.encode(self.begin(8));
    }

    pub fn unproven(self, indexes: &Range<LogIndex>) {
        let out = self.begin(10);
        indexes.start.encode(out);
        indexes.end.encode(out);
    }

    fn begin(self, tag: u8) -> &'a mut Vec<u8> {
        self.out.varint(self.shard.0.into());
        self.out.varint(self.serial.into());
        self.out.push(tag);
        self.out
    }
}

impl<'a> Record<'a> {
    /// Such a record comes just before a rebase, and only a restart has any use for it.
    pub fn is_only_a_commit(&self) -> bool {
        matches!(self, Record::Entries { entries, .. } if entries.len() == 0)
    }

    /// Also gives the shard and the serial of the replica that wrote it.
    pub fn decode(input: &mut Decoder<'a>) -> Result<(ShardId, u32, Record<'a>), Malformed> {
        let (shard, serial, record) = Record::decode_one(input)?;
        let Record::Vote(Vote { term, candidate: Some(NAMES_TERM_BEFORE) }) = record else {
            return Ok((shard, serial, record));
        };
        let (Record::Vote(_), mut next) =
            (Record::decode_one(input)?.2, Record::decode_one(input)?)
        else {
            return Err(Malformed("a term is named without the vote"));
        };
        match &mut next.2 {
            Record::Entries { term_before, .. } => *term_before = Some(term),
            _ => return Err(Malformed("a term is named for no entries")),
        }
        Ok(next)
    }

    #[inline]
    fn decode_one(input: &mut Decoder<'a>) -> Result<(ShardId, u32, Record<'a>), Malformed> {
        let (shard, serial) = (ShardId(input.varint32()?), input.varint32()?);
        let record = match input.byte()? {
            0 => Record::Start(Box::new(Image::decode(input)?)),
            1 => {
                let (term, id) = (Term::decode(input)?, ReplicaId::decode(input)?);
                let is_named = id.serial != 0 || id == NAMES_TERM_BEFORE;
                Record::Vote(Vote { term, candidate: is_named.then_some(id) })
            }
            2 => Record::Entries {
                first: LogIndex::decode(input)?,
                commit: LogIndex::decode(input)?,
                entries: Run::decode(input)?,
                term_before: None,
            },
            3 => Record::Removed,
            4 => Record::Rebased(EntryId::decode(input)?, Box::new(Membership::decode(input)?)),
            5 => Record::Doubts(decode_doubts(input)?),
            6 => Record::Refilled(Slot(input.varint32()?), EntryId::decode(input)?),
            7 => Record::Fenced(input.byte()? != 0),
            8 => Record::Promoted(LogIndex::decode(input)?),
            9 => Term::decode(input).map(|_| Record::OwesSkip)?,
            10 => Record::Unproven(
                LogIndex::decode(input)?.max(LogIndex::FIRST)..LogIndex::decode(input)?,
            ),
            _ => return Err(Malformed("unknown kind of record")),
        };
        Ok((shard, serial, record))
    }
}

impl Vote {
    fn encode(self, out: &mut Vec<u8>) {
        self.term.encode(out);
        let candidate = self.candidate.filter(|id| id.serial != 0);
        candidate.unwrap_or(ReplicaId { node: NodeId(0), serial: 0 }).encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Vote, Malformed> {
        let term = Term::decode(input)?;
        Ok(Vote { term, candidate: Some(ReplicaId::decode(input)?).filter(|id| id.serial != 0) })
    }
}

impl ImageRef<'_> {
    fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.slot.0.into());
        self.tokens.encode(out);
        self.vote.encode(out);
        self.commit.encode(out);
        self.entries.applied_id().encode(out);
        self.membership.encode(out);
        self.entries.from(self.entries.applied().next()).encode(out);
    }
}

impl Image {
    /// A damaged replica becomes log-only without a record.
    pub fn as_log_only(&self) -> LogOnly {
        let applied = self.entries.applied_id();
        self.log_only.unwrap_or(LogOnly::new(StopReason::Behind, applied, self.slot))
    }

    pub fn as_ref(&self) -> ImageRef<'_> {
        let Image {
            slot,
            tokens,
            vote,
            commit,
            ref membership,
            ref entries,
            ref doubts,
            log_only,
            fenced,
            ref unproven,
            promoted_at: _,
        } = *self;
        ImageRef {
            slot,
            tokens,
            vote,
            commit,
            membership,
            entries,
            doubts,
            log_only,
            fenced,
            unproven,
        }
    }

    fn decode(input: &mut Decoder) -> Result<Image, Malformed> {
        let (slot, tokens) = (Slot(input.varint32()?), TokenRange::decode(input)?);
        let (vote, commit) = (Vote::decode(input)?, LogIndex::decode(input)?);
        let mut entries = Entries::new(EntryId::decode(input)?);
        let membership = Membership::decode(input)?;
        Run::decode(input)?.iter().for_each(|entry| entries.push(entry));
        if !(entries.applied()..=entries.last()).contains(&commit) {
            return Err(Malformed("a replica's commit index lies outside its log"));
        }
        Ok(Image {
            slot,
            tokens,
            vote,
            commit,
            membership,
            entries,
            doubts: vec![],
            log_only: None,
            fenced: false,
            unproven: vec![],
            promoted_at: LogIndex::ZERO,
        })
    }
}

impl Saved {
    pub fn encode(serial: u32, as_of: BatchNo, image: Option<ImageRef>) -> Vec<u8> {
        let mut out = Vec::with_capacity(128);
        out.varint(serial.into());
        out.varint(as_of.0);
        if let Some(image) = image {
            image.encode(&mut out);
            let has_more = !image.doubts.is_empty() || image.log_only.is_some() || image.fenced;
            if has_more || !image.entries.marks().is_empty() {
                history::encode(image.entries, &mut out);
            }
            if has_more {
                encode_doubts(image.doubts, &mut out);
                for unproven in image.unproven {
                    out.push(UNPROVEN);
                    unproven.encode(&mut out);
                }
                image.log_only.inspect(|it| it.encode(&mut out));
                out.extend(image.fenced.then_some(1));
            }
        }
        out
    }

    pub fn decode(bytes: &[u8]) -> Result<Saved, Malformed> {
        let input = &mut Decoder(bytes);
        let (serial, as_of) = (input.varint32()?, BatchNo(input.varint()?));
        let mut image = (!input.is_empty()).then(|| Image::decode(input)).transpose()?;
        if let Some(image) = &mut image {
            history::decode(input, &mut image.entries)?;
            if !input.is_empty() {
                image.doubts = decode_doubts(input)?;
            }
            if let Some(rest) = input.0.strip_prefix(&[OWES_SKIP]) {
                input.0 = rest;
                Term::decode(input)?;
            }
            while let Some(rest) = input.0.strip_prefix(&[UNPROVEN]) {
                input.0 = rest;
                image.unproven.push(Unproven::decode(input)?);
            }
            // The one takes several bytes, and the other just one.
            image.log_only = (input.0.len() > 1).then(|| LogOnly::decode(input)).transpose()?;
            image.fenced = !input.is_empty() && input.byte()? != 0;
        }
        Ok(Saved { serial, as_of, image })
    }
}

impl SavedNode {
    /// Shards' records go by their ids, which all lie below this.
    pub const KEY: u64 = 1 << 32;

    /// What stands for the checkpoint of an empty engine.
    pub fn new(incarnation: Incarnation) -> SavedNode {
        let (replay_from, must_reach) = (BatchNo(1), BatchNo(0));
        SavedNode {
            incarnation,
            number: 0,
            replay_from,
            must_reach,
            next_slot: Slot(0),
            horizon: Horizon::default(),
        }
    }

    pub fn encode(self) -> Vec<u8> {
        let mut out = Vec::new();
        out.fixed(self.incarnation.0);
        out.varint(self.number);
        out.varint(self.replay_from.0);
        out.varint(self.must_reach.0);
        out.varint(self.next_slot.0.into());
        self.horizon.encode(&mut out);
        out
    }

    pub fn decode(bytes: &[u8]) -> Result<SavedNode, Malformed> {
        let input = &mut Decoder(bytes);
        Ok(SavedNode {
            incarnation: Incarnation(input.fixed()?),
            number: counter(input)?,
            replay_from: BatchNo(input.varint()?),
            must_reach: BatchNo(input.varint()?),
            next_slot: Slot(input.varint32()?),
            horizon: Horizon::decode(input)?,
        })
    }
}

pub fn encode_lenders(lenders: &Lenders) -> Option<Vec<u8>> {
    let mut out = Vec::new();
    for (shard, first) in lenders {
        out.varint(shard.0.into());
        first.encode(&mut out);
    }
    (!out.is_empty()).then_some(out)
}

pub fn decode_lenders(bytes: &[u8]) -> Result<Lenders, Malformed> {
    let (input, mut lenders) = (&mut Decoder(bytes), Lenders::new());
    while !input.is_empty() {
        lenders.insert(ShardId(input.varint32()?), LogIndex::decode(input)?);
    }
    Ok(lenders)
}

/// One line of text for each record in a batch of the shared log.
pub fn describe_batch(payload: &Bytes) -> Result<Vec<String>, Malformed> {
    let mut lines = Vec::new();
    for_each_record(payload, |shard, serial, record| {
        let what = match record {
            Record::Start(image) => {
                format!("starts after entry {} in slot {}", image.entries.applied(), image.slot.0)
            }
            Record::Vote(Vote { term, candidate: None }) => format!("enters term {term}"),
            Record::Vote(Vote { term, candidate: Some(candidate) }) => {
                format!("votes for node {} in term {term}", candidate.node)
            }
            Record::Entries { first, commit, entries, .. } => {
                let (count, bytes) = (entries.len(), entries.byte_len());
                format!("{count} entries from {first}, {bytes} bytes, commit {commit}")
            }
            Record::Fenced(true) => "is fenced".into(),
            Record::Fenced(false) => "is no longer fenced".into(),
            Record::Promoted(index) => format!("became a voter at entry {index}"),
            Record::OwesSkip => "may await a skip".into(),
            Record::Unproven(it) => {
                format!("keeps the entries from {} to before {}", it.start, it.end)
            }
            Record::Removed => "is removed".into(),
            Record::Rebased(base, _) => format!("becomes log-only after entry {}", base.index),
            Record::Refilled(slot, applied) => {
                format!("has a state as of entry {} in slot {}", applied.index, slot.0)
            }
            Record::Doubts(doubts) => {
                let nodes: Vec<_> = doubts.iter().map(|it| it.peer.node.0).collect();
                format!("takes nodes {nodes:?} to be perhaps log-only")
            }
        };
        lines.push(format!("shard {shard} replica {serial}: {what}"));
    })?;
    Ok(lines)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::run::{Entry, EntryKind};

    #[test]
    fn a_replica_that_starts_with_an_impossible_commit_index_is_damage() {
        let membership = &Membership::founding([(NodeId(1), Default::default())].into_iter());
        let entries = &Entries::new(EntryId { term: Term(1), index: LogIndex(5) });
        for commit in [4, 5, 6].map(LogIndex) {
            let (slot, vote, mut out) =
                (Slot(0), Vote { term: Term(1), candidate: None }, Vec::new());
            let image = ImageRef {
                slot,
                tokens: TokenRange::ALL,
                vote,
                commit,
                membership,
                entries,
                doubts: &[],
                log_only: None,
                fenced: false,
                unproven: &[],
            };
            RecordWriter { out: &mut out, shard: ShardId(0), serial: 1 }.start(image);
            assert_eq!(Record::decode(&mut Decoder(&out)).is_ok(), commit == LogIndex(5));
        }
    }

    #[test]
    fn unproven_entries_keep_their_bytes() {
        let entries =
            Run::from_iter([Entry { term: Term(2), kind: EntryKind::Command, data: b"hi" }]);
        let (unproven, mut record) =
            (Unproven { stored_after: LogIndex(3), after: LogIndex(5), entries }, Vec::new());
        RecordWriter { out: &mut record, shard: ShardId(7), serial: 1 }
            .unproven(&(LogIndex(4)..LogIndex(7)));
        let [state, base] =
            [(2, 3), (4, 9)].map(|(t, i)| EntryId { term: Term(t), index: LogIndex(i) });
        let image = ImageRef {
            slot: Slot(0),
            tokens: TokenRange::ALL,
            vote: Vote { term: base.term, candidate: None },
            commit: base.index,
            membership: &Membership::founding([(NodeId(1), Default::default())].into_iter()),
            entries: &Entries::new(base),
            doubts: &[],
            log_only: Some(LogOnly::new(StopReason::Behind, state, Slot(0)).rebased(base)),
            fenced: true,
            unproven: &[unproven.clone(), unproven],
        };
        let saved = Saved::encode(1, BatchNo(5), Some(image));
        let read = Saved::decode(&saved).unwrap().image.unwrap();
        assert_eq!(Saved::encode(1, BatchNo(5), Some(read.as_ref())), saved);
        let hex = [record, saved].map(|it| format!("{:x}\n", Bytes::from(it))).concat();
        expect_test::expect_file!["../../tests/fixtures/v8/unproven.hex"].assert_eq(&hex);
    }

    #[test]
    fn a_reader_that_takes_the_term_before_for_a_vote_is_left_with_the_true_vote() {
        let candidate = Some(ReplicaId { node: NodeId(1), serial: 3 });
        let (vote, shard, index) = (Vote { term: Term(7), candidate }, ShardId(0), LogIndex(2));
        let run = Run::from_iter([Entry { term: Term(7), kind: EntryKind::Command, data: &[] }]);
        let out = &mut Vec::new();
        RecordWriter { out, shard, serial: 1 }.term_before(Term(4), vote);
        RecordWriter { out, shard, serial: 1 }.entries(index, index, run.as_slice());

        let input = &mut Decoder(out);
        let records = [(); 3].map(|_| Record::decode_one(input).unwrap().2);
        assert!(matches!(records, [_, Record::Vote(it), Record::Entries { .. }] if it == vote));
        let record = Record::decode(&mut Decoder(out)).unwrap().2;
        assert!(matches!(record, Record::Entries { term_before: Some(Term(4)), .. }));
    }

    #[test]
    fn a_logged_change_of_membership_that_cannot_be_read_is_damage() {
        let entry = Entry { term: Term(1), kind: EntryKind::Membership, data: &[] };
        let (run, mut out) = (Run::from_iter([entry]), Vec::new());
        let index = LogIndex(2);
        RecordWriter { out: &mut out, shard: ShardId(0), serial: 1 }.entries(
            index,
            index,
            run.as_slice(),
        );
        assert!(Record::decode(&mut Decoder(&out)).is_err());
    }
}
