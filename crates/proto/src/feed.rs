//! The change feed's messages.

use std::collections::HashMap;

use bytes::Bytes;
use flotilla_types::feed::{Change, Kept, Kind};
use flotilla_types::limits::check_name;
use flotilla_types::{ClusterId, Error, PackedChanges, Token, TokenRange, WallTime};
use prost::{DecodeError, Message};

use crate::v1::change::Kind as Wire;
use crate::v1::{self, ChangeScope, FeedCursor};
use crate::wire::Value::{Blob, Fixed32, Varint};
use crate::wire::{Fields, Sink, field, field_or_fixed32, parse};

/// Its kind on the wire, and its time.
#[inline]
fn parts_of(kind: &Kind) -> (Wire, u64) {
    match kind {
        Kind::Put => (Wire::Put, 0),
        Kind::Deleted => (Wire::Deleted, 0),
        Kind::KeysDropped => (Wire::KeysDropped, 0),
        Kind::KeysKept(_) => (Wire::KeysKept, 0),
        Kind::Record(time) => (Wire::Record, time.0),
        Kind::Replaced => (Wire::Replaced, 0),
        Kind::Erased => (Wire::Erased, 0),
        Kind::Trimmed => (Wire::Trimmed, 0),
        Kind::PartitionDropped => (Wire::PartitionDropped, 0),
        Kind::Reset(_) => (Wire::Reset, 0),
        Kind::Missed => (Wire::Missed, 0),
    }
}

#[inline]
fn scope_of(kind: &Kind) -> Option<Box<ChangeScope>> {
    let of = |TokenRange { first, last }| ChangeScope {
        first_token: first.0,
        last_token: last.0,
        ..ChangeScope::default()
    };
    match kind {
        Kind::KeysKept(kept) => {
            let Kept { tokens, start: start_key, end, versions } = Kept::clone(kept);
            let end_key = end.unwrap_or_default();
            Some(ChangeScope { start_key, end_key, versions, ..of(tokens) }.into())
        }
        Kind::Reset(tokens) => Some(of(*tokens).into()),
        _ => None,
    }
}

impl<B: AsRef<[u8]>> Fields for Change<B> {
    #[inline]
    fn put(&self, out: &mut impl Sink) {
        let (kind, time_ms) = parts_of(&self.kind);
        out.number(1, kind as u64);
        out.blob(2, self.partition.as_ref());
        out.fixed32(3, self.token.0);
        out.blob(4, self.name.as_ref());
        out.number(5, self.version);
        out.blob(6, self.value.as_ref());
        out.number(7, time_ms);
        if let Some(scope) = scope_of(&self.kind) {
            out.optional_blob(8, Some(&scope.encode_to_vec()));
        }
    }
}

/// The changes, and then a reply that has all else.
impl Fields for (PackedChanges, v1::LedChangesReply) {
    fn put(&self, out: &mut impl Sink) {
        self.0.iter().for_each(|change| out.message(1, &change));
        out.fields_of(&self.1);
    }
}

impl<Reply: FeedReply> Fields for (Vec<Change>, Reply) {
    fn put(&self, out: &mut impl Sink) {
        self.0.iter().for_each(|change| out.message(1, change));
        out.fields_of(&self.1);
    }
}

/// A reply whose first field is its changes.
pub trait FeedReply: Message + Default {
    fn take_changes(&mut self) -> Vec<v1::Change>;

    /// The changes of known kinds, and a reply that has all else.
    fn decode_apart(bytes: Bytes) -> Result<(Vec<Change>, Self), DecodeError> {
        let (mut changes, mut input, mut unread) = (Vec::new(), &bytes[..], bytes.len());
        while let Some((1, Blob(change))) = field(&mut input)
            && let Some(change) = plain_change(change, &bytes)
        {
            changes.extend(change.into_change());
            unread = input.len();
        }
        let mut rest = Self::decode(bytes.slice(bytes.len() - unread..))?;
        changes.extend(rest.take_changes().into_iter().filter_map(v1::Change::into_change));
        Ok((changes, rest))
    }
}

impl FeedReply for v1::LedChangesReply {
    fn take_changes(&mut self) -> Vec<v1::Change> {
        std::mem::take(&mut self.changes)
    }
}

impl FeedReply for v1::ChangesReply {
    fn take_changes(&mut self) -> Vec<v1::Change> {
        std::mem::take(&mut self.changes)
    }
}

impl FeedReply for v1::ConsumeReply {
    fn take_changes(&mut self) -> Vec<v1::Change> {
        std::mem::take(&mut self.changes)
    }
}

/// `None` leaves it, and all that follow, to prost.
#[inline]
fn plain_change(bytes: &[u8], reply: &Bytes) -> Option<v1::Change> {
    Some(parse!(field_or_fixed32(bytes) as it: v1::Change {
        (1, Varint(kind)) => it.kind = kind as i32,
        (2, Blob(partition)) => it.partition = reply.slice_ref(partition),
        (3, Fixed32(token)) => it.token = token,
        (4, Blob(name)) => it.name = reply.slice_ref(name),
        (5, Varint(version)) => it.version = version,
        (6, Blob(value)) => it.value = reply.slice_ref(value),
        (7, Varint(time_ms)) => it.time_ms = time_ms,
        (8, Blob(scope)) => it.scope.get_or_insert_default().merge(scope).ok()?,
    }))
}

impl v1::Change {
    /// `None` for a kind that this version does not know.
    #[inline]
    pub fn into_change(self) -> Option<Change> {
        let v1::Change { kind, partition, token, name, version, value, time_ms, scope } = self;
        let tokens = |it: &ChangeScope| TokenRange {
            first: Token(it.first_token),
            last: Token(it.last_token),
        };
        let kind = match Wire::try_from(kind).ok()? {
            Wire::Unspecified => return None,
            Wire::Put => Kind::Put,
            Wire::Deleted => Kind::Deleted,
            Wire::KeysDropped => Kind::KeysDropped,
            Wire::KeysKept => {
                let (tokens, ChangeScope { start_key: start, end_key, versions, .. }) =
                    (tokens(scope.as_ref()?), *scope?);
                let end = (!end_key.is_empty()).then_some(end_key);
                Kind::KeysKept(Kept { tokens, start, end, versions }.into())
            }
            Wire::Record => Kind::Record(WallTime(time_ms)),
            Wire::Replaced => Kind::Replaced,
            Wire::Erased => Kind::Erased,
            Wire::Trimmed => Kind::Trimmed,
            Wire::PartitionDropped => Kind::PartitionDropped,
            Wire::Missed => Kind::Missed,
            Wire::Reset => Kind::Reset(tokens(scope.as_ref()?)),
        };
        Some(Change { kind, partition, token: Token(token), name, version, value })
    }
}

impl FeedCursor {
    /// One of the same cluster and prefix.
    pub fn with_shards(&self, shards: HashMap<u32, Bytes>) -> FeedCursor {
        FeedCursor { cluster_id: self.cluster_id, prefix: self.prefix.clone(), shards }
    }

    /// Whether it stands for no cursor, and so for an empty copy. Whoever has saved any other may have
    /// applied more since, so each shard that it lacks begins with a reset.
    pub fn is_none(&self) -> bool {
        self.cluster_id == 0 && self.shards.is_empty()
    }

    /// Refuses one that would skip changes of `cluster`'s partitions with `prefix`.
    pub fn check(&self, cluster: ClusterId, prefix: &[u8]) -> Result<(), Error> {
        check_name("prefix", prefix)?;
        let (theirs, [was, is]) =
            (ClusterId(self.cluster_id), [&*self.prefix, prefix].map(<[u8]>::escape_ascii));
        if self.is_none() {
            Ok(())
        } else if theirs != cluster {
            Err(Error::Invalid(format!("the cursor is of cluster {theirs}, and this is {cluster}")))
        } else if self.prefix != prefix {
            check_name("the cursor's prefix", &self.prefix)?;
            Err(Error::Invalid(format!("the cursor is for the prefix \"{was}\", and not \"{is}\"")))
        } else {
            Ok(())
        }
    }

    /// As the command and every client store it.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.encode_to_vec()
    }

    pub fn from_bytes(bytes: impl Into<Bytes>) -> Result<FeedCursor, Error> {
        let bytes: Bytes = bytes.into();
        // Many a short text is a message of unknown fields.
        let cursor = FeedCursor::decode(bytes.clone())
            .ok()
            .filter(|it| bytes.is_empty() || it.cluster_id != 0);
        cursor.ok_or_else(|| Error::Invalid("the cursor is not one that a feed returned".into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_of_change_is_written_as_prost_writes_it() {
        let tokens = TokenRange { first: Token(0), last: Token(0) };
        let kept =
            Kept { tokens, start: "a".into(), end: Some("b".into()), versions: vec![1, 300] };
        let mut changes =
            Vec::from([Kind::Reset(tokens), Kind::KeysKept(kept.into())].map(Change::from));
        let of_keys = [Kind::Put, Kind::Deleted, Kind::KeysDropped, Kind::PartitionDropped];
        let of_logs = [
            Kind::Record(WallTime(1 << 40)),
            Kind::Replaced,
            Kind::Erased,
            Kind::Trimmed,
            Kind::Missed,
        ];
        for (n, kind) in (0..).zip(of_keys.into_iter().chain(of_logs)) {
            let (partition, name) = ("room".into(), "name".into());
            let (token, value) = (Token(n << 20), vec![7; 50 * n as usize].into());
            changes.push(Change { kind, partition, token, name, version: n.into(), value });
        }
        let (mut packed, mut bytes) = (PackedChanges::default(), Vec::new());
        changes.iter().for_each(|it| packed.push(it));
        let reply = (packed, v1::LedChangesReply { shards_live: 3, ..Default::default() });
        reply.put(&mut bytes);

        let decoded = v1::LedChangesReply::decode(&*bytes).unwrap();
        assert_eq!((reply.encoded_bytes(), decoded.shards_live), (bytes.len(), 3));
        assert_eq!(decoded.encode_to_vec(), bytes);
        assert!(decoded.changes.into_iter().filter_map(|it| it.into_change()).eq(changes));
    }

    #[test]
    fn a_reply_is_read_as_prost_reads_it_whichever_byte_is_altered() {
        let change = |kind| v1::Change {
            kind,
            partition: "room".into(),
            token: 7 << 20,
            name: "name".into(),
            version: 300,
            value: "value".into(),
            time_ms: 1 << 40,
            scope: (kind == 4)
                .then(|| ChangeScope { versions: vec![1, 300], ..Default::default() }.into()),
        };
        let (changes, shards) = ([5, 4, 99, 1].map(change).into(), [(3, "at".into())].into());
        let whole = v1::LedChangesReply { changes, shards, ..Default::default() }.encode_to_vec();
        for (at, byte) in (0..whole.len()).flat_map(|at| (0..=255).map(move |it| (at, it))) {
            let mut bytes = whole.clone();
            bytes[at] = byte;
            let expected = v1::LedChangesReply::decode(&*bytes).map(|mut it| {
                (
                    Vec::from_iter(it.take_changes().into_iter().filter_map(|it| it.into_change())),
                    it,
                )
            });
            assert_eq!(v1::LedChangesReply::decode_apart(bytes.into()).ok(), expected.ok());
        }
    }
}
