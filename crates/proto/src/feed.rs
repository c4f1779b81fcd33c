//! The change feed's messages.

use std::collections::HashMap;

use bytes::Bytes;
use flotilla_types::feed::{Change, Kept, Kind};
use flotilla_types::limits::check_name;
use flotilla_types::{ClusterId, Error, Token, TokenRange, WallTime};
use prost::Message;

use crate::v1::change::Kind as Wire;
use crate::v1::{self, ChangeScope, FeedCursor};

impl From<Change> for v1::Change {
    #[inline]
    fn from(Change { kind, partition, token, name, version, value }: Change) -> v1::Change {
        let of = |TokenRange { first, last }| ChangeScope {
            first_token: first.0,
            last_token: last.0,
            ..ChangeScope::default()
        };
        let (kind, time_ms, scope) = match kind {
            Kind::Put => (Wire::Put, 0, None),
            Kind::Deleted => (Wire::Deleted, 0, None),
            Kind::KeysDropped => (Wire::KeysDropped, 0, None),
            Kind::KeysKept(kept) => {
                let Kept { tokens, start: start_key, end, versions } = *kept;
                let scope = ChangeScope {
                    start_key,
                    end_key: end.unwrap_or_default(),
                    versions,
                    ..of(tokens)
                };
                (Wire::KeysKept, 0, Some(scope.into()))
            }
            Kind::Record(time) => (Wire::Record, time.0, None),
            Kind::Replaced => (Wire::Replaced, 0, None),
            Kind::Erased => (Wire::Erased, 0, None),
            Kind::Trimmed => (Wire::Trimmed, 0, None),
            Kind::PartitionDropped => (Wire::PartitionDropped, 0, None),
            Kind::Reset(tokens) => (Wire::Reset, 0, Some(of(tokens).into())),
        };
        v1::Change {
            kind: kind.into(),
            partition,
            token: token.0,
            name,
            version,
            value,
            time_ms,
            scope,
        }
    }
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

    /// Refuses one that would skip changes of `cluster`'s partitions with `prefix`.
    pub fn check(&self, cluster: ClusterId, prefix: &[u8]) -> Result<(), Error> {
        check_name("prefix", prefix)?;
        let (theirs, [was, is]) =
            (ClusterId(self.cluster_id), [&*self.prefix, prefix].map(<[u8]>::escape_ascii));
        if self.shards.is_empty() {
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
