//! Where checkpoints are kept: an ordered map with one writer and immutable views.

mod damage;
pub(crate) mod memory;
pub(crate) mod runs;
mod writers;

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_engine::{Access, Landmark};
use flotilla_types::codec::Malformed;

pub use self::damage::Damage;
pub use self::writers::Writers;
use crate::checkpoint::Store;
use crate::keys::Key;
use crate::{Blocks, Checkpoint, Losses, Rows};

pub trait Engine: Send + Sync {
    /// The last checkpoint.
    fn view(&self) -> Arc<dyn View>;

    /// Saves the checkpoint atomically, and returns its view once it is durable. It never waits for
    /// compaction. After an error, the engine must be opened again.
    fn commit(&self, checkpoint: Checkpoint) -> Result<Arc<dyn View>, EngineError>;

    /// Writes what `write` stores, in order within each space, beside any commit. It counts only once a
    /// checkpoint has it. On a full disk it fails with [`EngineError::Withdrawn`].
    fn write_segments(&self, write: &mut Entries) -> Result<Segments, EngineError>;

    /// The threads that share the work of a large checkpoint.
    fn writers(&self) -> Writers {
        Writers::default()
    }

    /// Called by each of those, after each short stretch of an
    /// [unhurried](Checkpoint::is_unhurried) checkpoint. It may let other threads have the core.
    fn give_way(&self, _bytes: usize) {}

    /// Never waits.
    fn debt(&self) -> Debt {
        Debt::default()
    }

    /// Never waits.
    fn stats(&self) -> EngineStats {
        EngineStats::default()
    }

    /// The damage that it has come across so far. A read that needs those keys fails. Other reads,
    /// and commits, still succeed.
    fn damage(&self) -> Vec<Damage> {
        Vec::new()
    }

    /// What could not be read and now can, since the last call.
    fn take_mended(&self) -> Vec<Damage> {
        Vec::new()
    }

    /// What it would cost to give up all that is known to be damaged, and still is. Waits for the disk.
    /// A restart forgets what is known, so it also looks among `suspects`, which are earlier [`Losses::keys`].
    fn find_losses(&self, _suspects: &[Range<Bytes>]) -> Result<Losses, EngineError> {
        Ok(Losses::default())
    }

    /// Makes every read of what `losses` stand for fail, even if it could succeed. It undoes any earlier call.
    fn close_off(&self, _losses: &Losses) {}

    /// Takes what could not be read for empty, and purges. Each shard's losses must [be stored](crate::ShardLosses::are_stored).
    fn give_up(&self, _losses: Losses) {}

    /// Rises whenever the damage or what was mended has gained something. Never waits.
    fn damage_count(&self) -> u64 {
        0
    }

    /// Fails if background work has. The engine must then be opened again. Never waits.
    fn check(&self) -> Result<(), EngineError> {
        Ok(())
    }

    /// Asks that whatever is garbage in the last checkpoint, or was overwritten or dropped before it,
    /// leave the files `within` this time, even if nothing more is committed. It returns at once. A
    /// restart forgets the request.
    fn purge(&self, _within: Duration) {}

    /// Whether bytes that it was asked to purge may still be on the disk.
    fn is_purging(&self) -> bool {
        false
    }

    /// Whether the last purge may have left garbage, because of what could not be read.
    fn has_kept_unjudged(&self) -> bool {
        false
    }
}

/// Stores some keys.
pub type Entries<'a> = dyn FnMut(&mut Store) -> Result<(), EngineError> + 'a;

/// Entries that an engine has written, and that no view shows yet.
#[derive(Debug)]
pub enum Segments {
    OnDisk(flotilla_engine::Segments),
    InMemory(Vec<(Bytes, Bytes)>),
}

impl Segments {
    pub fn memory_bytes(&self) -> usize {
        match self {
            Segments::OnDisk(segments) => segments.memory_bytes(),
            Segments::InMemory(_) => 0,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EngineStats {
    pub disk_bytes: u64,
    /// The part of that which is sealed history, and is not merged again.
    pub sealed_bytes: u64,
    /// The places that a read may have to look. Writers are slowed when they are too many.
    pub sorted_runs: u64,
    /// What the compactions that are due or under way have to rewrite.
    pub compaction_debt_bytes: u64,
    pub cache_bytes: u64,
}

/// The engine's part in storage pressure.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Debt {
    /// From 0 while compaction keeps up, to 1 where one more checkpoint would be too many. Up to a
    /// half it only hurries compaction. Beyond that it slows writers.
    pub compaction: f32,
    /// Space that the engine has taken from the file system, and will reuse or soon give back.
    pub reusable_bytes: u64,
}

/// One checkpoint. Nothing that a shard could ask of it ever changes, though
/// [garbage](crate::garbage) may vanish. Packs are never joined within a view, since readers go
/// through them in several scans. Holding one keeps space from being reclaimed.
pub trait View: Send + Sync + Debug {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, EngineError>;

    /// Visits the keys within `range` in order. A range that ends before it starts is empty.
    fn scan(
        &self,
        range: &Range<Key>,
        direction: Direction,
        visit: &mut Visitor,
    ) -> Result<(), EngineError>;

    /// Given a batch, it notes there the blocks that it lacks, and then fails with [`EngineError::WouldBlock`].
    fn get_with(&self, key: &[u8], _: Access) -> Result<Option<Bytes>, EngineError> {
        self.get(key)
    }

    /// Likewise. It may have visited some keys by then, and will visit them again at the next try.
    fn scan_with(
        &self,
        range: &Range<Key>,
        direction: Direction,
        _: Access,
        visit: &mut Visitor,
    ) -> Result<(), EngineError> {
        self.scan(range, direction, visit)
    }

    /// False only if it has no key in `key`'s [group](crate::keys::group). It asks only the filters
    /// that are in memory, and never waits.
    fn may_contain(&self, _key: &[u8]) -> bool {
        true
    }

    /// The same for `key` alone.
    fn may_contain_key(&self, key: &[u8]) -> bool {
        self.may_contain(key)
    }

    /// About how many reads of the disk all of `key`'s group would take. Never waits.
    fn runs_with_group(&self, _key: &[u8]) -> usize {
        usize::MAX
    }

    fn approximate_bytes(&self, range: &Range<Key>) -> u64;

    /// Some positions, and their times, of the replica whose records `range` has. They are only hints. Never waits.
    fn landmarks(&self, _range: &Range<Key>) -> Vec<Landmark> {
        Vec::new()
    }

    /// A view of the same checkpoint, if one has come to be that holds on to less and reads faster.
    /// Whoever keeps a view while no checkpoints come should ask now and then. Never waits.
    fn refreshed(&self) -> Option<Arc<dyn View>> {
        None
    }

    /// The same within `ranges`, which are in order, for a reader that may take long. It holds on to
    /// no more than those. If the disk cannot spare that, its reads fail with
    /// [`EngineError::Withdrawn`]. `None` if this view will do. Never waits.
    fn excerpt(&self, _ranges: &[Range<Key>]) -> Option<Arc<dyn View>> {
        None
    }

    /// For an excerpt: nothing before `key` will be read again, of the range that holds it or ends with it.
    fn pass(&self, _key: &[u8]) {}

    /// The memory that it shares with no other view.
    fn copied_bytes(&self) -> usize {
        0
    }

    /// The row cache, if that stands in front of it. No engine need know of it.
    fn rows(&self) -> Option<Rows<'_>> {
        None
    }

    /// The cache's blocks. Unlike rows, they are right for a view that lays changes over the engine's.
    fn blocks(&self) -> Option<Blocks<'_>> {
        None
    }
}

/// Takes a key and its value, and returns whether to go on.
pub type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> Result<bool, EngineError> + 'a;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Forward,
    Backward,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EngineError {
    #[error("the stored state is damaged, and must be refilled from other replicas: {0}")]
    Damaged(Box<Damage>),
    /// The disk refused a read. That may pass, so it is no reason to give up more than those keys.
    #[error("the stored state could not be read; check the disk: {0}")]
    Unreadable(Box<Damage>),
    /// It passed its checksum, so the disk is not to blame, and other replicas may hold the same.
    #[error("the stored state cannot be decoded, which is a bug: {0}")]
    Malformed(#[from] Malformed),
    #[error("the stored state could not be read or written; check the disk: {0}")]
    Io(String),
    /// Only from a batched call.
    #[error("a block must be read first")]
    WouldBlock,
    /// Only from an [excerpt](View::excerpt) or [`Engine::write_segments`]. Nothing is wrong with the data:
    /// begin again.
    #[error("the disk has no room for a copy of a shard")]
    Withdrawn,
    /// Only from a [`Lookup`](crate::Lookup). Nothing is wrong with the data: give the reader
    /// [`Error::ForeignPosition`](flotilla_types::Error::ForeignPosition).
    #[error("the position is from another history")]
    ForeignCursor,
}
