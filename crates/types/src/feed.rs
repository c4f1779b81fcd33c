//! What the change feed delivers. `docs/using/changes.md` says what it promises.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::{Token, TokenRange, WallTime};

/// It says what was so at one moment, so applying it twice does no harm.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change<B = Bytes> {
    pub kind: Kind,
    /// Empty, with a token of 0, for a kind that names tokens itself.
    pub partition: B,
    pub token: Token,
    /// The key, the log or the dropped prefix.
    pub name: B,
    /// Of a key or a drop. For a log, a position.
    pub version: u64,
    pub value: B,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    Put,
    /// The key may have been absent already.
    Deleted,
    /// No key of the partition begins with the name.
    KeysDropped,
    KeysKept(Box<Kept>),
    /// With the time at which it was appended.
    Record(WallTime),
    /// Ignore it if you do not have the record.
    Replaced,
    Erased,
    /// The log has no record before the position. They were trimmed, dropped or expired.
    Trimmed,
    /// The partition has no key and no record from before the version.
    PartitionDropped,
    /// Forget all that has these tokens. What exists there follows.
    Reset(TokenRange),
    /// Only for a consumer group. Records before the position may have been trimmed, dropped or expired before it
    /// got them. With no name, that is true of all the partition's logs.
    Missed,
}

/// The partitions in which consumer groups keep their state begin with this. No feed has them.
pub const GROUPS_PREFIX: &str = "flotilla/group/";

/// Whether a feed with `prefix` has the partition.
#[inline]
pub fn covers(prefix: &[u8], partition: &[u8]) -> bool {
    partition.starts_with(prefix) && !partition.starts_with(GROUPS_PREFIX.as_bytes())
}

/// What makes a feed a consumer group's. It is also told of what it has [missed](Kind::Missed).
#[derive(Clone, Debug, Default)]
pub struct GroupView {
    /// Only the logs of this name, and no keys.
    pub log: Option<Bytes>,
}

impl GroupView {
    pub fn has_log(&self, name: &[u8]) -> bool {
        self.log.as_ref().is_none_or(|log| log == name)
    }

    #[inline]
    pub fn has(&self, change: &Change<impl AsRef<[u8]>>) -> bool {
        match change.kind {
            Kind::Put | Kind::Deleted | Kind::KeysDropped | Kind::KeysKept(_) => self.log.is_none(),
            Kind::PartitionDropped | Kind::Reset(_) => true,
            Kind::Missed if change.name.as_ref().is_empty() => true,
            Kind::Record(_) | Kind::Replaced | Kind::Erased | Kind::Trimmed | Kind::Missed => {
                self.has_log(change.name.as_ref())
            }
        }
    }
}

/// Of the keys within these bounds, only those with one of these versions exist.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Kept {
    pub tokens: TokenRange,
    pub start: Bytes,
    /// Not included.
    pub end: Option<Bytes>,
    /// In rising order.
    pub versions: Vec<u64>,
}

impl Kept {
    pub fn removes(&self, token: Token, key: &[u8], version: u64) -> bool {
        self.tokens.contains(token)
            && self.start <= key
            && self.end.as_ref().is_none_or(|end| key < end)
            && self.versions.binary_search(&version).is_err()
    }
}

impl From<Kind> for Change {
    fn from(kind: Kind) -> Change {
        let (partition, name, value) = Default::default();
        Change { kind, partition, token: Token::MIN, name, version: 0, value }
    }
}

impl<B> Change<B> {
    /// The same change, with its bytes held in another way.
    #[inline]
    pub fn map<'a, T>(&'a self, mut convert: impl FnMut(&'a B) -> T) -> Change<T> {
        let Change { ref kind, token, version, .. } = *self;
        let (partition, name) = (convert(&self.partition), convert(&self.name));
        Change { kind: kind.clone(), partition, token, name, version, value: convert(&self.value) }
    }
}

impl<B: AsRef<[u8]>> Change<B> {
    /// The memory that it takes if it owns its bytes, which is more than it takes on the wire.
    #[inline]
    pub fn bytes(&self) -> usize {
        let kept = match &self.kind {
            Kind::KeysKept(kept) => {
                let bounds = kept.start.len() + kept.end.as_ref().map_or(0, Bytes::len);
                size_of::<Kept>() + bounds + size_of_val(&*kept.versions)
            }
            _ => 0,
        };
        let names = self.partition.as_ref().len() + self.name.as_ref().len();
        size_of::<Change>() + names + self.value.as_ref().len() + kept
    }
}

/// A copy in memory, which is the simplest consumer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Mirror {
    /// None is empty.
    pub partitions: BTreeMap<(Token, Bytes), Mirrored>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Mirrored {
    /// Each with its version and value.
    pub keys: BTreeMap<Bytes, (u64, Bytes)>,
    /// By log and position.
    pub records: BTreeMap<(Bytes, u64), (WallTime, Bytes)>,
}

impl Mirror {
    pub fn apply(&mut self, Change { kind, partition, token, name, version, value }: Change) {
        match kind {
            Kind::Reset(tokens) => self.partitions.retain(|(token, _), _| !tokens.contains(*token)),
            Kind::KeysKept(kept) => self.partitions.retain(|&(token, _), it| {
                if kept.tokens.contains(token) {
                    it.keys.retain(|key, &mut (version, _)| !kept.removes(token, key, version));
                }
                *it != Mirrored::default()
            }),
            kind => {
                let mirrored = self.partitions.entry((token, partition.clone())).or_default();
                mirrored.apply(kind, name, version, value);
                if *mirrored == Mirrored::default() {
                    self.partitions.remove(&(token, partition));
                }
            }
        }
    }
}

impl Mirrored {
    fn apply(&mut self, kind: Kind, name: Bytes, version: u64, value: Bytes) {
        let Mirrored { keys, records } = self;
        match kind {
            Kind::Put => _ = keys.insert(name, (version, value)),
            Kind::Deleted => _ = keys.remove(&name),
            Kind::KeysDropped => keys.retain(|key, _| !key.starts_with(&name)),
            Kind::Record(time) => _ = records.insert((name, version), (time, value)),
            Kind::Replaced => _ = records.entry((name, version)).and_modify(|it| it.1 = value),
            Kind::Erased => _ = records.remove(&(name, version)),
            Kind::Trimmed => {
                records.extract_if((name.clone(), 0)..(name, version), |_, _| true).for_each(drop)
            }
            Kind::PartitionDropped => {
                keys.retain(|_, it| it.0 >= version);
                records.retain(|it, _| it.1 >= version);
            }
            Kind::Missed => {}
            Kind::KeysKept(_) | Kind::Reset(_) => unreachable!("they are of no one partition"),
        }
    }
}
