//! What it costs to give up the parts of an engine that cannot be read, where no other replica has them.
//!
//! ```text
//! the engine closes off its holes ─► each shard stops, and a checkpoint has all its names ─► find the losses
//!   ─► each shard takes its own ─► a checkpoint ─► the engine gives up its holes
//! ```
//!
//! A hole may hide a newer value, a delete or an erasure, and nothing that those removed may come back. So
//! whatever could show through is dropped first:
//!
//! | A hole among | Costs |
//! |---|---|
//! | Records | Only the records in it, since none is ever overwritten. Their replacements are erased |
//! | Items | All the keys of each partition that may have had one in it |
//! | Marks, or the copies of logs' marks among the items | Each partition that may have had one in it, whole |
//! | Request ids | The shard's memory of its ids, which it refuses from then on |
//!
//! Names are known only from the keys that can still be read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use flotilla_engine::{Hole, Snapshot};
use flotilla_types::codec::Malformed;
use flotilla_types::{EpochStart, ShardTime, Token, TokenRange};

use crate::header::{Header, LEAP};
use crate::keys::{self, Key, Kind, Partition, Parts, Space};
use crate::values::Erasure;
use crate::{Direction, EngineError, Shard, SlotRange, View, pack};

const OF_PARTITIONS: [Space; 3] = [Space::Marks, Space::Items, Space::Records];

#[derive(Debug, Default)]
pub struct Losses {
    pub(crate) holes: Vec<Hole>,
    /// For each replica that a hole reaches, in order.
    pub shards: Vec<ShardLosses>,
}

#[derive(Debug)]
pub struct ShardLosses {
    pub replica: SlotRange,
    /// By name.
    pub partitions: BTreeMap<Bytes, Loss>,
    pub request_ids: bool,
    /// The shard's counter in the checkpoint where these were found.
    pub found_at: u64,
    /// The keys of replacements whose records are lost, which no write could erase. With the dates of those records.
    orphans: BTreeMap<Key, ShardTime>,
    /// The shard's counter once it has taken these.
    taken_at: OnceLock<u64>,
}

/// What is asked of a shard's only replica, again and again until it [is stored](LossStep::is_stored).
#[derive(Clone, Debug)]
pub enum LossStep {
    /// Have a checkpoint take all that it has applied, since losses are named from the engine alone.
    Save {
        replica: SlotRange,
        /// And apply nothing more.
        stops: bool,
        /// Its counter when it was first asked.
        at: Arc<OnceLock<u64>>,
    },
    Take(Arc<ShardLosses>),
}

impl LossStep {
    pub fn replica(&self) -> SlotRange {
        match self {
            LossStep::Save { replica, .. } => *replica,
            LossStep::Take(losses) => losses.replica,
        }
    }

    /// The shard's counter once it has made the step.
    pub fn made_at(&self) -> Option<u64> {
        match self {
            LossStep::Save { at, .. } => at.get().copied(),
            LossStep::Take(losses) => losses.taken_at.get().copied(),
        }
    }

    /// Whether the shard has made it, and `view` has all that the shard had then.
    pub fn is_stored(&self, view: &dyn View) -> Result<bool, EngineError> {
        has_reached(self.replica(), self.made_at(), view)
    }
}

fn has_reached(
    replica: SlotRange,
    counter: Option<u64>,
    view: &dyn View,
) -> Result<bool, EngineError> {
    let Some((counter, stored)) = counter.zip(view.get(&replica.header())?) else {
        return Ok(false);
    };
    Ok(Header::decode_stored(&stored)?.0.counter >= counter)
}

/// What one partition loses.
#[derive(Debug, Default, PartialEq)]
pub struct Loss {
    pub everything: bool,
    pub keys: bool,
    /// The logs that lose some or all of their records.
    pub logs: BTreeSet<Bytes>,
    /// It may have had other logs, whose names are only in the hole.
    pub unnamed_logs: bool,
}

impl Losses {
    /// From the holes within `damaged`, and any more that turn up beside them. `view` is of `snapshot`.
    pub(crate) fn find(
        snapshot: &Snapshot,
        view: &dyn View,
        damaged: impl Iterator<Item = Range<flotilla_engine::Key>>,
    ) -> Result<Losses, EngineError> {
        let mut losses = Losses::default();
        for keys in damaged {
            losses.add(snapshot.inspect(&keys.start..&keys.end, |_, _| Ok(()))?);
        }
        let mut replicas = Vec::new();
        view.scan(&Space::Headers.range(), Direction::Forward, &mut |key, stored| {
            if keys::is_header(key) {
                let Header { tokens, counter, .. } = Header::decode_stored(stored)?.0;
                replicas.push((SlotRange { slot: keys::slot_of(key)?, tokens }, counter));
            }
            Ok(true)
        })?;
        let (mut shards, mut next) = (BTreeMap::new(), 0);
        while let Some(hole) = losses.holes.get(next).cloned() {
            next += 1;
            let space = Space::of(&hole.keys.start)
                .filter(|it| *it == Space::Ids || OF_PARTITIONS.contains(it));
            let what = || {
                format!("{}, among the node's own records, which cannot be given up", hole.place())
            };
            let space = space.ok_or_else(|| EngineError::Io(what()))?;
            for &(replica, found_at) in
                replicas.iter().filter(|it| reaches(&hole, &it.0.keys(space)))
            {
                let shard = shards.entry(replica).or_insert_with(|| ShardLosses {
                    replica,
                    partitions: BTreeMap::new(),
                    request_ids: false,
                    found_at,
                    orphans: BTreeMap::new(),
                    taken_at: OnceLock::new(),
                });
                match space {
                    Space::Ids => shard.request_ids = true,
                    _ => losses.add(shard.name_those_in(&hole, space, snapshot)?),
                }
            }
        }
        Ok(Losses { shards: shards.into_values().collect(), ..losses })
    }

    fn add(&mut self, holes: Vec<Hole>) {
        for hole in holes {
            if !self.holes.contains(&hole) {
                self.holes.push(hole);
            }
        }
    }

    /// Where the damage is, in words.
    pub fn places(&self) -> BTreeSet<&str> {
        self.holes.iter().map(Hole::place).collect()
    }

    /// The same, in the engine's keys.
    pub fn keys(&self) -> impl Iterator<Item = Range<Bytes>> {
        let copy = Bytes::copy_from_slice;
        self.holes.iter().map(move |it| copy(&it.keys.start)..copy(&it.keys.end))
    }
}

impl ShardLosses {
    /// Goes through every partition that lies within `hole`'s tokens. Returns the holes that it meets.
    fn name_those_in(
        &mut self,
        hole: &Hole,
        space: Space,
        snapshot: &Snapshot,
    ) -> Result<Vec<Hole>, EngineError> {
        let (own, SlotRange { slot, tokens }) = (self.replica.keys(space), self.replica);
        let first = if hole.keys.start > own.start[..].into() {
            token_near(&hole.keys.start)
        } else {
            tokens.first
        };
        let last = if hole.keys.end < own.end[..].into() {
            token_near(&hole.keys.end)
        } else {
            tokens.last
        };
        let (within, mut holes) =
            (SlotRange { slot, tokens: TokenRange { first, last } }, Vec::new());
        let mut orphans = BTreeMap::new();
        for seen_in in OF_PARTITIONS {
            let (range, mut last_seen) = (within.keys(seen_in), None);
            holes.extend(snapshot.inspect(&range.start..&range.end, |key, value| {
                let Parts { partition, kind, name } = Parts::of(key)?;
                if space == Space::Records {
                    follow_replacements(&mut orphans, kind, key, value)?;
                }
                let has_log = space == Space::Records && matches!(kind, Kind::Pack | Kind::Log);
                let log = has_log.then(|| Space::Records.twin(&partition.log(name)));
                let group = log.unwrap_or_else(|| partition.prefix(space));
                // Dropping all the keys makes up for a lost copy of a drop of keys, such as an earlier attempt leaves.
                let guards_logs = seen_in == Space::Marks && kind != Kind::KeysDropped;
                let seen = (group.clone(), guards_logs);
                if last_seen.replace(seen.clone()) == Some(seen)
                    || !reaches(hole, &partition.keys(space))
                {
                    return Ok(());
                }
                let group = keys::starting_with(group);
                let is_held = (has_log || space != Space::Records)
                    && snapshot.may_have_held(hole, &group.start..&group.end)?;
                if !is_held && space != Space::Records {
                    return Ok(());
                }
                let loss =
                    self.partitions.entry(Bytes::copy_from_slice(partition.name)).or_default();
                let copies_of_marks = group.start..partition.item(&[]);
                match space {
                    Space::Records => {
                        loss.unnamed_logs = true;
                        loss.logs.extend(is_held.then(|| Bytes::copy_from_slice(name)));
                    }
                    Space::Items => {
                        loss.keys = true;
                        loss.everything |= guards_logs && reaches(hole, &copies_of_marks);
                    }
                    _ => loss.everything = true,
                }
                Ok(())
            })?);
        }
        self.orphans.append(&mut orphans);
        Ok(holes)
    }

    /// Whether the shard has taken them, and `view` has what that changed.
    pub fn are_stored(&self, view: &dyn View) -> Result<bool, EngineError> {
        has_reached(self.replica, self.taken_at.get().copied(), view)
    }
}

/// Given every mark and then every pack, oldest run first, it leaves the replacements whose records cannot be read.
fn follow_replacements(
    orphans: &mut BTreeMap<Key, ShardTime>,
    kind: Kind,
    key: &[u8],
    value: Option<&[u8]>,
) -> Result<(), Malformed> {
    match (kind, value) {
        (Kind::Erasure, _) => match value.map(Erasure::decode).transpose()? {
            Some(Erasure { appended_at, replacement: Some(_) }) => {
                _ = orphans.insert(key.into(), appended_at)
            }
            _ => _ = orphans.remove(key),
        },
        (Kind::Pack, Some(records)) if !orphans.is_empty() => {
            for record in pack::records(keys::position_of(key)?, records) {
                orphans.remove(&keys::erasure(keys::without_position(key), record?.position));
            }
        }
        _ => {}
    }
    Ok(())
}

impl Shard {
    /// Returns false if it has taken them before. No log has this change, so the shard must have no other replica,
    /// and must apply nothing more until it [is stored](Shard::is_stored). No fetch may be under way, and
    /// no command that may have been acknowledged may be left to apply.
    pub fn take_losses(&mut self, losses: &ShardLosses) -> bool {
        assert_eq!(losses.replica, self.slot_range(), "they are another replica's");
        if losses.taken_at.get().is_some() {
            return false;
        }
        // As after a snapshot, no cached row or list of changes can be brought up to date.
        let memory = self.change();
        (memory.active.installed, memory.foreseen) = (true, None);
        for (key, &appended_at) in &losses.orphans {
            memory
                .active
                .put_sized(key, 0, |out| Erasure { appended_at, replacement: None }.encode(out));
        }
        self.fetched = None;
        // As after a recovery, feeds and backups begin again.
        self.header.start_epoch(LEAP, EpochStart::default());
        for (name, loss) in losses.partitions.iter().filter(|(_, it)| it.everything || it.keys) {
            let partition = Partition::new(self.slot, name);
            self.header.counter += 1;
            if loss.everything {
                self.drop_partition(partition);
            } else {
                self.drop_keys(partition, &[]);
                // Its streams are plain logs now, and must not end when their lifetimes would have.
                self.header.stop_until_reviewed();
            }
        }
        if losses.request_ids {
            self.header.ids.forget_all();
        }
        losses.taken_at.set(self.header.counter).is_ok()
    }
}

fn reaches(hole: &Hole, keys: &Range<Key>) -> bool {
    hole.keys.start[..] < keys.end[..] && keys.start[..] < hole.keys.end[..]
}

/// The token of the keys that follow `bound`, which may end anywhere.
fn token_near(bound: &[u8]) -> Token {
    let mut key = Key::from_slice(bound);
    key.resize(keys::NAME_AT, 0);
    keys::token_of(&key).expect("it is long enough")
}
