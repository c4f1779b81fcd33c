//! What applying a command reports: each change once, in the order in which it takes effect.
//!
//! A retry, a failed guard or any other refusal reports nothing. Neither does expiry, which writes
//! nothing: a put says when its key will expire, and [`Shard::time`](crate::Shard::time) says when
//! that has come. A restore or a snapshot replaces the state without reporting it.

use flotilla_types::{Record, ShardTime, Token};

use crate::keys::Partition;
use crate::pack::Packed;

/// It borrows from the command, so a listener copies only what it wants.
#[derive(Clone, Copy, Debug)]
pub struct Change<'a> {
    pub token: Token,
    pub partition: &'a [u8],
    /// The key, the log or the dropped prefix. Empty for a whole partition.
    pub name: &'a [u8],
    /// The shard's counter after the change. Every change raises it but a trim.
    pub version: u64,
    pub kind: ChangeKind<'a>,
}

#[derive(Clone, Copy, Debug)]
pub enum ChangeKind<'a> {
    /// Data, or the marker that says which earlier record was erased or replaced.
    Appended(NewRecord<'a>),
    /// The new bytes of the record at `position`. Its marker follows, with the same version.
    Replaced { position: u64, value: &'a [u8] },
    /// The log's trim mark has risen to `before`. In a log that was restored, it is `stored` higher up.
    Trimmed { before: u64, stored: u64 },
    /// The log's trim mark is now the change's version.
    LogDropped,
    /// A restore has emptied the log. The records that follow may have positions below any that it has had.
    LogRestored,
    /// Also the result of an increment. The key is absent from `expiry` on.
    Put { value: &'a [u8], expiry: ShardTime },
    /// The key may have been absent already.
    Deleted,
    /// All that begin with the name.
    KeysDropped,
    /// Every key and every log.
    PartitionDropped,
}

#[derive(Clone, Copy, Debug)]
pub struct NewRecord<'a>(pub(crate) Packed<'a>);

impl NewRecord<'_> {
    /// Copies its value.
    pub fn to_record(self) -> Record {
        self.0.to_record()
    }
}

/// With no listener, a change costs one test.
pub(crate) struct Listener<'a>(pub Option<&'a mut dyn FnMut(&Change)>);

impl Listener<'_> {
    #[inline]
    pub fn tell(&mut self, partition: Partition, name: &[u8], version: u64, kind: ChangeKind) {
        if let Some(listener) = &mut self.0 {
            let Partition { token, name: partition, .. } = partition;
            listener(&Change { token, partition, name, version, kind });
        }
    }
}
