//! Estimates how much a checkpoint made obsolete. Writes are blind, so only a read can tell, and a
//! sample keeps those reads few.

use std::ops::Range;

use super::janitor::{Footprint, SPACES};
use crate::garbage::{Sieve, Verdict};
use crate::header::Header;
use crate::keys::{self, Key, Kind, Parts, Space};
use crate::values::LogState;
use crate::{Direction, EngineError, View};

const MOST_SAMPLES: usize = 128;
const JUDGED_SHARDS: usize = 16;
const JUDGED_BYTES: usize = 32 << 10;

/// Evenly spaced changes to a checkpoint's headers, logs and items.
#[derive(Default)]
pub(super) struct Sample([Strided; 3]);

#[derive(Default)]
struct Strided {
    offered: u64,
    /// One change in 2 to this power is kept.
    sparsity: u32,
    changes: Vec<(Key, Option<Key>)>,
}

impl Sample {
    #[inline]
    pub fn offer(&mut self, key: &[u8], value: Option<&[u8]>) {
        let (strided, value) = match Space::of(key) {
            Some(Space::Headers) if keys::is_header(key) => (&mut self.0[0], value),
            Some(Space::Marks) if Parts::of(key).is_ok_and(|it| it.kind == Kind::Log) => {
                (&mut self.0[1], value)
            }
            Some(Space::Items) => (&mut self.0[2], None),
            _ => return,
        };
        if strided.offered.trailing_zeros() >= strided.sparsity {
            strided.changes.push((Key::from_slice(key), value.map(Key::from_slice)));
            if strided.changes.len() == MOST_SAMPLES {
                strided.changes = strided.changes.drain(..).step_by(2).collect();
                strided.sparsity += 1;
            }
        }
        strided.offered += 1;
    }

    /// `before` is the view that the checkpoint replaces.
    pub fn footprint(
        self,
        before: &dyn View,
        dropped: impl Iterator<Item = Range<Key>>,
    ) -> Result<Footprint, EngineError> {
        let mut garbage = [0; SPACES.len()];
        let mut add = |key: &[u8], bytes: u64| {
            let index = SPACES.iter().position(|&space| Some(space) == Space::of(key));
            if let Some(index) = index {
                garbage[index] += bytes;
            }
        };
        for range in dropped {
            add(&range.start, before.approximate_bytes(&range));
        }
        let sampled_record_garbage = self.record_garbage(before)?;
        for Strided { offered, changes, .. } in self.0 {
            let scaled = |bytes: u64| bytes * offered / changes.len() as u64;
            for (key, value) in &changes {
                let old = before.get(key)?;
                match value {
                    None => add(key, scaled(old.map_or(0, |old| key.len() + old.len()) as u64)),
                    Some(new) => {
                        let range = condemned(key, old.as_deref(), new)?;
                        add(&range.start, scaled(before.approximate_bytes(&range)));
                    }
                }
            }
        }
        Ok(Footprint { garbage, sampled_record_garbage })
    }

    /// Judges the first records of a few of the shards that changed, and takes the rest to be alike.
    fn record_garbage(&self, view: &dyn View) -> Result<u64, EngineError> {
        let (headers, mut seen_bytes, mut garbage_bytes) = (&self.0[0].changes, 0, 0);
        for (header, _) in headers.iter().step_by(headers.len() / JUDGED_SHARDS + 1) {
            let (range, mut sieve) =
                (Space::Records.slot_range(keys::slot_of(header)?), Sieve::default());
            let enough_bytes = seen_bytes + JUDGED_BYTES;
            view.scan(&range, Direction::Forward, &mut |key, pack| {
                seen_bytes += pack.len();
                garbage_bytes += match sieve.judge(key, pack, view)? {
                    Verdict::Keep => 0,
                    Verdict::Replace(rest) => pack.len().saturating_sub(rest.len()),
                    Verdict::Drop | Verdict::Delete => pack.len(),
                };
                Ok(seen_bytes < enough_bytes)
            })?;
        }
        // One small shard says nothing of the others, and compacting them would not change it.
        let share = garbage_bytes as f64 / seen_bytes.max(JUDGED_SHARDS * JUDGED_BYTES / 4) as f64;
        Ok((share * view.approximate_bytes(&Space::Records.range()) as f64) as u64)
    }
}

/// The ids or records between the old and the new value of a header or a log.
fn condemned(key: &[u8], old: Option<&[u8]>, new: &[u8]) -> Result<Range<Key>, EngineError> {
    if Space::of(key) == Some(Space::Marks) {
        let old = old.map(LogState::decode).transpose()?.unwrap_or_default();
        return Ok(keys::records(key, old.mark..LogState::decode(new)?.mark));
    }
    let slot = keys::slot_of(key)?;
    // Ids are forgotten from the oldest on.
    let oldest_id = |stored| -> Result<_, EngineError> {
        let ids = Header::decode_stored(stored)?.0.ids;
        Ok(ids.remembered().first().map(|dates| keys::first_id_pack(slot, dates.start)))
    };
    let end = oldest_id(new)?.unwrap_or_else(|| Space::Ids.slot_range(slot).end);
    let start = old.map(oldest_id).transpose()?.flatten().filter(|start| *start < end);
    Ok(start.unwrap_or_else(|| end.clone())..end)
}
