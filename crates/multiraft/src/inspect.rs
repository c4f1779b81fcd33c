//! Frames and WAL batches in Raft's own terms, for a checker that watches a host from outside.
//!
//! This is all that the simulator's invariants know about the formats. When a format changes,
//! change how it is read here, and leave the rules alone.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Malformed};
use flotilla_types::{Incarnation, NodeId, ShardId};
use flotilla_witness::LiveFrame;

use crate::format::batch::for_each_record;
use crate::format::frame::{LiveHeader, PROBE, SNAPSHOT_BEGIN, Settled, SnapshotHeader};
use crate::format::message::{Ballot, Body, LogOnlyMessage, Message};
use crate::format::multi_append::{
    ACKNOWLEDGED, APPENDS, Address, Append, CATCH_UP_ACKNOWLEDGED, CONFIRMED, ListReply, Number,
    READS, decode_appends, decode_reads,
};
use crate::format::piece::{Joiner, PIECE, Piece};
use crate::format::record::{Record, Vote};
use crate::format::run::{EntryKind, Run};
use crate::format::{is_workers, sections};
use crate::raft_types::membership::{MemberRole, Membership};
use crate::raft_types::numbers::Term;
use crate::{Channel, Frame, WorkerCount};

/// A replica's number, which is unique within its group and never used again.
pub type Serial = u32;

/// Names an entry in every replica of its group. Ordered as Raft compares logs.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryId {
    pub term: u64,
    pub index: u64,
}

/// As `term/index`.
impl std::fmt::Debug for EntryId {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{}/{}", self.term, self.index)
    }
}

/// One message of a frame.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    pub shard: ShardId,
    pub from: Serial,
    pub term: u64,
    pub claim: Claim,
}

/// What a message lets its receiver rely on.
#[derive(Clone, Copy, Debug)]
pub enum Claim {
    /// The sender's vote in this term is this replica's. A candidate's is its own.
    VotesFor(Serial),
    /// The sender leads this term, and its log holds this entry.
    Leads(EntryId),
    /// The sender's log is that of this term's leader, up to this index.
    Acknowledges(u64),
    /// The sender had entered no later term when it was asked about a read. `had` is what its WAL
    /// said of the shard at that moment: the replica, and its term.
    Confirms {
        had: Option<(Serial, u64)>,
    },
    /// The sender has synced this entry, which it sent marked.
    Settles(EntryId),
    Nothing,
}

/// One record of a batch.
#[derive(Clone, Debug)]
pub struct Logged {
    pub shard: ShardId,
    pub serial: Serial,
    pub change: Change,
}

#[derive(Clone, Debug)]
pub enum Change {
    /// The replica begins, or begins again, from a snapshot that ends with `after`.
    Start {
        after: EntryId,
        voters: Voters,
        /// The disk that the group admitted.
        admitted: Option<Incarnation>,
        hard_state: HardState,
        entries: Vec<Entry>,
    },
    HardState(HardState),
    /// These replace any from index `first` on.
    Entries {
        first: u64,
        entries: Vec<Entry>,
    },
    Removed,
    /// The replica becomes log-only. Its log begins again after `base`.
    Rebased {
        base: EntryId,
    },
    /// A log-only replica has a state again, as of this entry.
    Refilled {
        applied: EntryId,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HardState {
    pub term: u64,
    pub vote: Option<Serial>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub term: u64,
    pub data: Bytes,
    /// If it changes the membership.
    pub voters: Option<Box<Voters>>,
}

/// The two halves are the same unless the configuration is joint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Voters {
    pub old: Vec<Serial>,
    pub new: Vec<Serial>,
}

type SerialAndTerm = (Serial, u64);

/// Reads the frames that one process sends, and spells out the replies that only give a number.
#[derive(Default)]
pub struct Frames {
    /// What each list asked of this node, by its sender, its reply's tag and its number.
    received: BTreeMap<(NodeId, u8, Number), Vec<Sent>>,
    /// What the WAL said at each request to confirm a round, by its shard, term and round. An answer's
    /// frame may be held until a later turn, by when the replica may have entered a later term.
    asked: BTreeMap<(ShardId, u64, u64), VecDeque<Option<SerialAndTerm>>>,
    /// What each peer will take it to mean, when a number is settled.
    unsettled: BTreeMap<NodeId, [VecDeque<(u64, Sent)>; WorkerCount::MAX]>,
    /// What each peer has been sent of a message in pieces.
    joiners: BTreeMap<NodeId, Joiner>,
}

impl Frames {
    /// No list of an earlier session may be answered after this.
    pub fn on_link_up(&mut self, peer: NodeId) {
        self.received.retain(|&(from, ..), _| from != peer);
    }

    /// Call with every frame that the process is given. `replica` looks a shard up in its WAL.
    pub fn on_received(
        &mut self,
        peer: NodeId,
        channel: Channel,
        payload: &[u8],
        replica: impl Fn(ShardId) -> Option<(Serial, u64)>,
    ) -> Result<(), Malformed> {
        let reply = if channel == Channel::Live { ACKNOWLEDGED } else { CATCH_UP_ACKNOWLEDGED };
        let answer = |address: Address, claim| {
            let Address { shard, follower_serial: from, term: Term(term), .. } = address;
            Sent { shard, from, term, claim }
        };
        for (tag, section) in sections(split_header(channel, payload)?.1)? {
            if tag == APPENDS {
                let (number, appends) = decode_appends(section)?;
                let acknowledge =
                    |it: &Append| answer(it.address, Claim::Acknowledges(it.last_index().0));
                let answers = appends.iter().map(acknowledge).collect();
                self.received.insert((peer, reply, number), answers);
            } else if tag == READS {
                let (number, reads) = decode_reads(section)?;
                let confirm =
                    |it: &Address| answer(*it, Claim::Confirms { had: replica(it.shard) });
                self.received
                    .insert((peer, CONFIRMED, number), reads.iter().map(confirm).collect());
            } else if channel == Channel::Live && is_workers(tag) {
                for (shard, Message { term: Term(term), body, .. }) in messages(section)? {
                    if let Body::ReadIndex { round } = body {
                        let asked = self.asked.entry((shard, term, round)).or_default();
                        asked.push_back(replica(shard));
                    }
                }
            }
        }
        Ok(())
    }

    /// `replica` looks a shard up in the WAL as it was before the turn that made `frame`.
    pub fn read(
        &mut self,
        frame: &Frame,
        replica: impl Fn(ShardId) -> Option<(Serial, u64)>,
    ) -> Result<Vec<Sent>, Malformed> {
        let payload = Bytes::from(frame.parts.concat());
        let (settled, body) = split_header(frame.channel, &payload)?;
        let (mut sent, unsettled) = (Vec::new(), self.unsettled.entry(frame.peer).or_default());
        for (tag, section) in sections(body)? {
            match tag {
                SNAPSHOT_BEGIN => {
                    let SnapshotHeader { shard, from, term: Term(term), applied, .. } =
                        SnapshotHeader::decode(section)?;
                    sent.push(Sent {
                        shard,
                        from: from.serial,
                        term,
                        claim: Claim::Leads(entry_id(applied)),
                    });
                }
                APPENDS => {
                    let (number, appends) = decode_appends(section)?;
                    for append in appends {
                        let message = append.to_message(NodeId(0), NodeId(0), &payload);
                        let offer = Sent::of(append.address.shard, &message);
                        if let (Claim::Leads(last), true) = (offer.claim, append.marked) {
                            let claim = Claim::Settles(last);
                            unsettled[usize::from(number.sender)]
                                .push_back((number.turn, Sent { claim, ..offer }));
                        }
                        sent.push(offer);
                    }
                }
                PIECE => {
                    let piece = Piece::decode(&payload.slice_ref(section))?;
                    let whole = self.joiners.entry(frame.peer).or_default().add(piece);
                    sent.extend(
                        messages(&whole.unwrap_or_default())?
                            .iter()
                            .map(|(shard, it)| Sent::of(*shard, it)),
                    );
                }
                ACKNOWLEDGED | CATCH_UP_ACKNOWLEDGED | CONFIRMED => {
                    let ListReply { number, exceptions } = ListReply::decode(section)?;
                    let list = self.received.remove(&(frame.peer, tag, number));
                    let list = list.ok_or(Malformed("a reply names no list that was received"))?;
                    let accepted = (0..).zip(list).filter(|(at, _)| !exceptions.contains(at));
                    sent.extend(accepted.map(|(_, answer)| answer));
                }
                _ if is_workers(tag) => {
                    for (shard, message) in messages(section)? {
                        let mut one = Sent::of(shard, &message);
                        if let Body::ReadIndexReply { round } = message.body
                            && let asked = self.asked.get_mut(&(shard, one.term, round))
                            && let had @ Some((serial, _)) = asked
                                .and_then(VecDeque::pop_front)
                                .unwrap_or_else(|| replica(shard))
                            && serial == one.from
                        {
                            one.claim = Claim::Confirms { had };
                        }
                        sent.push(one);
                    }
                }
                _ => {}
            }
        }
        for (unsettled, settled) in unsettled.iter_mut().zip(settled) {
            while let Some((_, claim)) = unsettled.pop_front_if(|(turn, _)| *turn <= settled) {
                sent.push(claim);
            }
        }
        Ok(sent)
    }
}

impl Sent {
    fn of(shard: ShardId, message: &Message) -> Sent {
        Sent { shard, from: message.from.serial, term: message.term.0, claim: claim(message) }
    }
}

fn messages(section: &[u8]) -> Result<Vec<(ShardId, Message)>, Malformed> {
    let section = Bytes::copy_from_slice(section);
    let mut input = Decoder(&section);
    let next =
        || (!input.is_empty()).then(|| Message::decode(&mut input, &section, NodeId(0), NodeId(0)));
    std::iter::from_fn(next).collect()
}

/// What the header says is settled, and the sections.
fn split_header(channel: Channel, payload: &[u8]) -> Result<(Settled, &[u8]), Malformed> {
    if channel == Channel::Bulk {
        let mut input = Decoder(payload);
        let (_stream, number) = (input.fixed()?, input.varint()?);
        return Ok((Settled::default(), if number == PROBE { &[] } else { input.0 }));
    }
    let LiveFrame::Stamped(_, _, frame) = LiveFrame::decode(payload)? else {
        return Ok((Settled::default(), &[]));
    };
    let mut input = Decoder(frame);
    Ok((LiveHeader::decode(&mut input)?.settled, input.0))
}

fn claim(message: &Message) -> Claim {
    match message.body {
        Body::Vote { ballot: Ballot::PreVote, .. }
        | Body::Voted { ballot: Ballot::PreVote, .. } => Claim::Nothing,
        Body::Vote { .. } => Claim::VotesFor(message.from.serial),
        Body::Voted { granted: true, .. } => Claim::VotesFor(message.to.serial),
        Body::Append { previous, ref entries, .. } => {
            let previous = entry_id(previous);
            let ids = entries.as_slice().iter().zip(previous.index + 1..);
            let last = ids.last().map(|(entry, index)| EntryId { term: entry.term.0, index });
            Claim::Leads(last.unwrap_or(previous))
        }
        Body::LogOnly(LogOnlyMessage::Rebase { base, .. }) => Claim::Leads(entry_id(base)),
        Body::Appended { index, .. } => Claim::Acknowledges(index.0),
        _ => Claim::Nothing,
    }
}

pub fn batch(payload: &[u8]) -> Result<Vec<Logged>, Malformed> {
    let mut logged = Vec::new();
    for_each_record(payload, |shard, serial, record| {
        logged.extend(change(serial, record).map(|change| Logged { shard, serial, change }));
    })?;
    Ok(logged)
}

fn change(serial: Serial, record: Record) -> Option<Change> {
    Some(match record {
        Record::Start(image) => {
            let member = image.membership.members.iter().find(|it| it.id.serial == serial);
            Change::Start {
                after: entry_id(image.entries.applied_id()),
                voters: voters(&image.membership),
                admitted: member.map(|member| member.incarnation),
                hard_state: hard_state(image.vote),
                entries: entries(image.entries.from(image.entries.applied().next())),
            }
        }
        Record::Vote(vote) => Change::HardState(hard_state(vote)),
        Record::Entries { first, entries: run, .. } => {
            Change::Entries { first: first.0, entries: entries(run) }
        }
        Record::Removed => Change::Removed,
        Record::Rebased(base, _) => Change::Rebased { base: entry_id(base) },
        Record::Refilled(_, applied) => Change::Refilled { applied: entry_id(applied) },
        Record::Doubts(_)
        | Record::Promoted(_)
        | Record::Fenced(_)
        | Record::OwesSkip
        | Record::Unproven(_) => {
            return None;
        }
    })
}

fn entry_id(id: crate::raft_types::entries::EntryId) -> EntryId {
    EntryId { term: id.term.0, index: id.index.0 }
}

fn hard_state(Vote { term, candidate }: Vote) -> HardState {
    HardState { term: term.0, vote: candidate.map(|id| id.serial) }
}

fn entries(run: Run<&[u8]>) -> Vec<Entry> {
    let entries = run.iter().map(|entry| Entry {
        term: entry.term.0,
        data: Bytes::copy_from_slice(entry.data),
        voters: (entry.kind == EntryKind::Membership)
            .then(|| Box::new(voters(&Membership::from_entry(entry.data)))),
    });
    entries.collect()
}

fn voters(membership: &Membership) -> Voters {
    let all_but = |role| {
        membership.voters().filter(|it| it.role != role).map(|member| member.id.serial).collect()
    };
    Voters { old: all_but(MemberRole::Incoming), new: all_but(MemberRole::Outgoing) }
}
