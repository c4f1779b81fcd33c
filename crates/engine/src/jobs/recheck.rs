//! Reads again what the disk once failed to return, so that an error which has passed is forgotten.

use crate::chunks::ChunkReader;
use crate::key::borrowed;
use crate::run::{Cursor, ReadAhead};
use crate::storage::Reader;
use crate::store::Shared;
use crate::{Damage, Direction, Error, Result};

const STEP_ENTRIES: usize = 512;

pub(super) struct Recheck {
    damage: Damage,
    /// Over its keys, one for each run that is left.
    cursors: Vec<Cursor>,
}

impl Recheck {
    pub fn new(shared: &Shared, damage: Damage) -> Recheck {
        let (keys, mut cursors) = (damage.keys.clone().unwrap_or_default(), Vec::new());
        for partition in &shared.version().partitions {
            let cursor = |run| {
                partition.cursor(run, borrowed(&keys), Direction::Forward, ReadAhead::Growing(0))
            };
            cursors.extend(partition.candidates(borrowed(&keys), None).into_iter().map(cursor));
        }
        Recheck { damage, cursors }
    }

    /// Returns whether it has ended.
    pub fn step(&mut self, shared: &Shared, reader: &mut Reader) -> Result<bool> {
        reader.is_uncached = true;
        for _ in 0..STEP_ENTRIES {
            if reader.read_bytes > shared.context.options.segment_bytes as u64 / 4 {
                break;
            }
            let Some(cursor) = self.cursors.last_mut() else {
                shared.context.note_mended(&self.damage);
                return Ok(true);
            };
            let mut advanced = cursor.advance(reader);
            if advanced == Ok(true) {
                advanced = ChunkReader::default().check(cursor, reader).map(|()| true);
            }
            match advanced {
                Ok(true) => {}
                Ok(false) => _ = self.cursors.pop(),
                Err(Error::Damaged(_)) => return Ok(true),
                Err(error) => return Err(error),
            }
        }
        Ok(false)
    }
}
