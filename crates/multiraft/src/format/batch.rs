//! The sections of a batch of the shared log that hold replicas' [records](super::record).
//!
//! ```text
//! below 16  record*          from one worker's ordinary path
//! 0x82      append*          a multi-append that this node made
//! 0x83      node, append*    appends that this node accepted, as they came
//! ```
//!
//! An [append](super::multi_append) is read as a record of entries. Formats 3 and 4 had none.

use bytes::Bytes;
use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{NodeId, ShardId};

use super::multi_append::Append;
use super::parts::Parts;
use super::record::Record;
use super::{is_workers, sections};

const PROPOSED: u8 = 0x82;
const ACCEPTED: u8 = 0x83;

/// One worker's share of a turn's batch. Appends come first, as the fast path does in a turn.
#[derive(Default)]
pub struct Records {
    appends: Parts,
    /// Of the entries that the fast path has put in replicas' logs, and that it must add here.
    pub appended_bytes: usize,
    pub ordinary: Vec<u8>,
}

impl Records {
    pub fn add_proposed(&mut self, appends: Bytes) {
        self.add_appends(PROPOSED, &[], appends);
    }

    pub fn add_accepted(&mut self, me: NodeId, appends: Bytes) {
        let mut node = Vec::new();
        node.varint(me.0.into());
        self.add_appends(ACCEPTED, &node, appends);
    }

    fn add_appends(&mut self, tag: u8, head: &[u8], appends: Bytes) {
        assert!(self.ordinary.is_empty(), "a replica's records keep the order of events");
        self.appends.begin_section(tag, head.len() + appends.len());
        self.appends.open.extend_from_slice(head);
        self.appends.push(appends);
    }

    pub fn is_empty(&self) -> bool {
        self.appends.is_empty() && self.ordinary.is_empty()
    }

    /// Roughly.
    #[inline]
    pub fn len(&self) -> usize {
        self.appended_bytes + self.ordinary.len()
    }

    pub fn move_to(&mut self, batch: &mut Parts, worker: usize) {
        self.appended_bytes = 0;
        batch.append(&mut self.appends);
        if !self.ordinary.is_empty() {
            batch.take_section(worker as u8, &mut self.ordinary);
        }
    }
}

pub fn holds_records(tag: u8) -> bool {
    is_workers(tag) || tag == PROPOSED || tag == ACCEPTED
}

/// Calls `visit` with each record of a section that [holds them](holds_records), its shard and its replica's serial.
#[inline]
pub fn read_section<'a, E: From<Malformed>>(
    tag: u8,
    section: &'a [u8],
    mut visit: impl FnMut(ShardId, u32, Record<'a>) -> Result<(), E>,
) -> Result<(), E> {
    let mut input = Decoder(section);
    let follower = (tag == ACCEPTED).then(|| input.varint32().map(NodeId)).transpose()?;
    while !input.is_empty() {
        let (shard, serial, record) = match tag {
            PROPOSED | ACCEPTED => as_record(Append::decode(&mut input, follower)?),
            _ => Record::decode(&mut input)?,
        };
        visit(shard, serial, record)?;
    }
    Ok(())
}

#[inline]
fn as_record(append: Append) -> (ShardId, u32, Record) {
    let Append { address, previous, commit, entries, .. } = append;
    let (first, term_before) = (previous.index.next(), Some(previous.term));
    let record = Record::Entries { first, commit, entries, term_before };
    (address.shard, address.follower_serial, record)
}

/// The same for each record of a batch, except a bare commit index.
pub fn for_each_record<'a>(
    batch: &'a [u8],
    mut visit: impl FnMut(ShardId, u32, Record<'a>),
) -> Result<(), Malformed> {
    for (tag, section) in sections(batch)?.into_iter().filter(|&(tag, _)| holds_records(tag)) {
        read_section(tag, section, |shard, serial, record| {
            if !record.is_only_a_commit() {
                visit(shard, serial, record);
            }
            Ok::<(), Malformed>(())
        })?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::multi_append::{Recipient, SharedAppend};
    use crate::format::record::{RecordWriter, describe_batch};
    use crate::format::run::{Entry, EntryKind, Run};
    use crate::raft_types::entries::EntryId;
    use crate::raft_types::membership::ReplicaId;
    use crate::raft_types::numbers::{LogIndex, Term};

    #[test]
    fn an_append_is_logged_without_a_copy_and_read_as_the_entries_of_the_replica_that_logged_it() {
        let entry = Entry { term: Term(3), kind: EntryKind::Command, data: &[7; 4000] };
        let recipient = |(node, serial)| Recipient {
            id: ReplicaId { node: NodeId(node), serial },
            marked: true,
        };
        let mut bytes = Vec::new();
        SharedAppend {
            shard: ShardId(7),
            leader_serial: 1,
            term: Term(3),
            recipients: &[(2, 5), (3, 4)].map(recipient),
            previous: EntryId { term: Term(3), index: LogIndex(8) },
            commit: LogIndex(6),
            replicated: LogIndex(6),
            entries: Run::from_iter([entry]).as_slice(),
        }
        .encode(&mut bytes);
        let (bytes, mut records, mut batch) =
            (Bytes::from(bytes), Records::default(), Parts::default());
        records.add_proposed(bytes.clone());
        records.add_accepted(NodeId(3), bytes.clone());
        RecordWriter { out: &mut records.ordinary, shard: ShardId(7), serial: 4 }.removed();
        records.move_to(&mut batch, 0);

        let parts: Vec<_> = batch.finish().collect();
        assert_eq!(parts.iter().filter(|part| part.as_ptr() == bytes.as_ptr()).count(), 2);
        let expected = [
            "shard 7 replica 1: 1 entries from 9, 4003 bytes, commit 6",
            "shard 7 replica 4: 1 entries from 9, 4003 bytes, commit 6",
            "shard 7 replica 4: is removed",
        ];
        assert_eq!(describe_batch(&parts.concat().into()).unwrap(), expected);
    }
}
