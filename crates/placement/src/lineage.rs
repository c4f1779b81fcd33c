//! The names that a history has had, and which of them each shard still takes.
//!
//! Founding, finalizing an upgrade from format 6, a recovery and a move each give a history a new name. Two rules
//! follow from it:
//!
//! - **A disk takes a map only under its own name, or under one that it has promised to an operator's command.**
//!   That a map descends from a disk's name is not enough, since the disk may have gone on without it.
//! - **A shard takes a caller only under a name since which it has lost nothing.** A caller with no name is taken
//!   until the shard is first rescued.

use std::collections::BTreeMap;

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Error, HistoryName, ShardId};

use crate::format::{list, put_list};

/// Empty until format 7 is in force.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    /// Oldest first. The numbers below are places in this list.
    names: Vec<HistoryName>,
    /// The name that the last move gave, or 0. No shard takes an earlier one.
    moved_at: usize,
    /// The name under which each shard was last rescued. It takes no earlier one, and no caller without one.
    rescued_at: BTreeMap<ShardId, usize>,
}

/// A new name, and the shards that take no other from then on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Naming {
    pub name: HistoryName,
    pub rescued: Vec<ShardId>,
}

/// The names by which a node's disk goes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct DiskNames {
    /// That of its map.
    pub held: Option<HistoryName>,
    /// Those that commands have drawn since, and that may yet come into force. The latest is last.
    pub promised: Vec<HistoryName>,
}

impl DiskNames {
    /// Whether it has `name`, or is ready to take it.
    pub fn goes_by(&self, name: Option<HistoryName>) -> bool {
        self.held == name || name.is_some_and(|name| self.promised.contains(&name))
    }

    /// Earlier promises are dropped, since no map that follows on from `name` can have one of those.
    pub fn take(&mut self, name: Option<HistoryName>) {
        let place = self.promised.iter().position(|&promised| Some(promised) == name);
        self.promised.drain(..place.map_or(self.promised.len(), |place| place + 1));
        self.held = name;
    }
}

impl Lineage {
    /// The present one.
    pub fn name(&self) -> Option<HistoryName> {
        self.names.last().copied()
    }

    /// The shards that take only the present name, since they were rescued under it.
    pub fn last_rescued(&self) -> Vec<ShardId> {
        let last = self.rescued_at.iter().filter(|&(_, &place)| place + 1 == self.names.len());
        last.map(|(&shard, _)| shard).collect()
    }

    /// Having no name comes before every name.
    pub fn has_had(&self, name: Option<HistoryName>) -> bool {
        name.is_none_or(|name| self.names.contains(&name))
    }

    /// Whether this history had `name` before its last move.
    pub fn has_moved_since(&self, name: Option<HistoryName>) -> bool {
        let earlier = &self.names[..self.moved_at];
        name.map_or(!earlier.is_empty(), |name| earlier.contains(&name))
    }

    /// Whether `disk` may take a map of this lineage, and so is of this history.
    pub fn includes(&self, disk: &DiskNames) -> bool {
        disk.goes_by(self.name()) && self.has_had(disk.held)
    }

    /// Refuses a caller whose name this history has never had.
    pub fn check_known(&self, caller: Option<HistoryName>) -> Result<(), Error> {
        self.has_had(caller).then_some(()).ok_or(Error::UnknownName { name: self.name() })
    }

    /// Refuses a node that has missed a recovery or a move, since it may have been given up. One that has only yet to
    /// hear of the name that finalizing gave is taken.
    pub fn check_node(&self, caller: Option<HistoryName>) -> Result<(), Error> {
        let is_first_name = self.names.len() == 1 && self.rescued_at.is_empty();
        match self.name() {
            Some(name) if caller != Some(name) && !is_first_name => Err(Error::Renamed { name }),
            _ => Ok(()),
        }
    }

    /// If not, every shard takes the caller. It is quicker than asking about each.
    pub fn may_refuse(&self, caller: Option<HistoryName>) -> bool {
        caller != self.name()
            && (!self.rescued_at.is_empty() || (caller.is_some() && self.moved_at > 0))
    }

    pub fn check_shard(&self, caller: Option<HistoryName>, shard: ShardId) -> Result<(), Error> {
        self.check_since(caller, self.rescued_at.get(&shard).copied())
    }

    /// Fails if any shard refuses the caller. The directory does not count.
    pub fn check_all_shards(&self, caller: Option<HistoryName>) -> Result<(), Error> {
        if caller == self.name() {
            return Ok(());
        }
        let rescues = self.rescued_at.range(..ShardId::DIRECTORY);
        self.check_since(caller, rescues.map(|(_, &place)| place).max())
    }

    fn check_since(
        &self,
        caller: Option<HistoryName>,
        rescued_at: Option<usize>,
    ) -> Result<(), Error> {
        self.check_known(caller)?;
        let is_taken = match caller {
            None => rescued_at.is_none(),
            Some(name) => self.names[rescued_at.unwrap_or(0).max(self.moved_at)..].contains(&name),
        };
        match self.name() {
            Some(name) if !is_taken => Err(Error::Renamed { name }),
            _ => Ok(()),
        }
    }

    pub fn rename(&mut self, naming: &Naming) {
        self.rescued_at.extend(naming.rescued.iter().map(|&shard| (shard, self.names.len())));
        self.names.push(naming.name);
    }

    /// A move may have been made from clones or from old disks, so no shard takes an earlier name.
    pub fn rename_for_move(&mut self, name: HistoryName) {
        self.moved_at = self.names.len();
        self.names.push(name);
    }

    pub(crate) fn split(&mut self, parent: ShardId, child: ShardId) {
        self.rescued_at.extend(self.rescued_at.get(&parent).map(|&place| (child, place)));
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        put_list(out, &self.names, |out, &name| HistoryName::encode(Some(name), out));
        out.varint(self.moved_at as u64);
        put_list(out, &self.rescued_at, |out, (shard, &place)| {
            out.varint(shard.0.into());
            out.varint(place as u64);
        });
    }

    pub(crate) fn decode(input: &mut Decoder) -> Result<Lineage, Malformed> {
        let names: Vec<_> = list(input, name)?;
        let moved_at = input.varint()? as usize;
        let rescued_at: BTreeMap<_, _> =
            list(input, |input| Ok((ShardId(input.varint32()?), input.varint()? as usize)))?;
        let is_sound = (moved_at == 0 || moved_at < names.len())
            && rescued_at.values().all(|&place| place < names.len());
        let lineage = Lineage { names, moved_at, rescued_at };
        is_sound.then_some(lineage).ok_or(Malformed("a shard goes by a name that the map lacks"))
    }
}

impl Naming {
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        HistoryName::encode(Some(self.name), out);
        put_list(out, &self.rescued, |out, shard| out.varint(shard.0.into()));
    }

    pub(crate) fn decode(input: &mut Decoder) -> Result<Naming, Malformed> {
        Ok(Naming { name: name(input)?, rescued: list(input, |it| it.varint32().map(ShardId))? })
    }
}

fn name(input: &mut Decoder) -> Result<HistoryName, Malformed> {
    HistoryName::decode(input)?.ok_or(Malformed("a history's name is empty"))
}
