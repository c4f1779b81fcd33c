//! Lists the logs and partitions that hold anything. Appends and puts are blind, so there is no
//! catalogue: it seeks from each name to the next, and passes over those with only garbage.

use std::ops::Range;

use bytes::Bytes;
use flotilla_types::NamePage;

use super::Room;
use crate::keys::{self, Key, Partition, Parts, Space};
use crate::max_ages::Expiry;

use crate::{Direction, EngineError, SlotRange, View, pack, stored};

/// A shard as it was at one moment.
#[derive(Debug)]
pub(super) struct Lister<'a> {
    pub view: &'a dyn View,
    pub expiry: &'a Expiry,
    pub last_drop: u64,
}

impl Lister<'_> {
    pub fn logs(&self, mut packs: Range<Key>, mut room: Room) -> Result<NamePage, EngineError> {
        let mut names = Vec::new();
        while !room.is_spent()
            && let Some(log) = self.next_log(&mut packs)?
        {
            let name = Parts::of(&log)?.name;
            room.spend(name.len());
            names.push(Bytes::copy_from_slice(name));
        }
        Ok(NamePage { names, more: room.is_spent() })
    }

    pub fn partitions(
        &self,
        replica: SlotRange,
        mut after: Option<Bytes>,
        mut room: Room,
    ) -> Result<NamePage, EngineError> {
        let mut names = Vec::new();
        while !room.is_spent()
            && let Some(name) = self.next_partition(replica, after.as_deref())?
        {
            let partition = Partition::new(replica.slot, &name);
            if self.has_an_item(partition)?
                || self.next_log(&mut partition.keys(Space::Records))?.is_some()
            {
                room.spend(name.len());
                names.push(name.clone());
            }
            after = Some(name);
        }
        Ok(NamePage { names, more: room.is_spent() })
    }

    /// The key of the first log among `packs` that has a record. It moves `packs` past that log.
    fn next_log(&self, packs: &mut Range<Key>) -> Result<Option<Key>, EngineError> {
        loop {
            let mut first = None;
            self.view.scan(packs, Direction::Forward, &mut |key, pack| {
                let newest = pack::newest(key, pack)?;
                first = Some((keys::log_of(key), newest.position, newest.times.shard));
                Ok(false)
            })?;
            let Some((log, position, time)) = first else { return Ok(None) };
            packs.start = keys::starting_with(Space::Records.twin(&log)).end;
            let state = stored::log_state(self.view, &log, self.last_drop)?;
            if position >= state.mark && time >= self.expiry.expired_before(&log, &state) {
                return Ok(Some(log));
            }
        }
    }

    /// The next that has any key, if only of garbage.
    fn next_partition(
        &self,
        replica: SlotRange,
        after: Option<&[u8]>,
    ) -> Result<Option<Bytes>, EngineError> {
        let mut candidates = Vec::new();
        for space in [Space::Items, Space::Records] {
            let mut range = replica.keys(space);
            if let Some(after) = after {
                range.start = range.start.max(Partition::new(replica.slot, after).keys(space).end);
            }
            self.view.scan(&range, Direction::Forward, &mut |key, _| {
                let partition = Parts::of(key)?.partition;
                candidates.push((partition.prefix(Space::Items), partition.name.to_vec()));
                Ok(false)
            })?;
        }
        Ok(candidates.into_iter().min().map(|(_, name)| name.into()))
    }

    fn has_an_item(&self, partition: Partition) -> Result<bool, EngineError> {
        let (items, mut found) = (keys::starting_with(partition.item(&[])), false);
        stored::items(self.view, &items, self.last_drop, |_, item| {
            found = item.expiry > self.expiry.now;
            !found
        })?;
        Ok(found)
    }
}
