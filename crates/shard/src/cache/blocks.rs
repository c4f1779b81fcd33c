//! The engine's blocks, for the reads that rows cannot serve: scans, reads from a position, and large
//! values. They lie among the rows, so the two share memory by what each is worth.
//!
//! ```text
//! key     0 │ blob u64 │ offset u32 │ piece u32        no row's key begins with 0
//! value   length of the block u32 │ a piece of it
//! ```
//!
//! A block never changes, so nothing updates these. Those of runs that are gone are evicted in time.

use bytes::Bytes;
use flotilla_engine::{BlockCache, BlockId};
use parking_lot::Mutex;

use super::table::Table;

/// Two pieces fill a page of the table.
const PIECE_BYTES: usize = (16 << 10) - 32;
/// A read that passes over much garbage keeps only its first blocks.
const MOST_OFFERED_BYTES: usize = 2 << 20;
/// A chunk that is as large as so many rows holds a single record.
const CHUNK_IN_ROWS: usize = 4;

/// The cached blocks, as one attempt at a read sees them.
#[derive(Debug)]
pub struct Blocks<'a> {
    table: &'a Table,
    least_bytes: usize,
    offered: Mutex<Offered>,
}

/// The blocks that a read has had from the disk, and their total size.
#[derive(Debug, Default)]
pub(crate) struct Offered(Vec<(BlockId, Bytes)>, usize);

impl Offered {
    pub fn bytes(&self) -> usize {
        self.1
    }
}

impl<'a> Blocks<'a> {
    pub(super) fn new(table: &'a Table) -> Blocks<'a> {
        Blocks { table, least_bytes: 0, offered: Mutex::default() }
    }

    /// For a read that leaves a row, unless what it finds is too large for one.
    pub(crate) fn only_large(self) -> Blocks<'a> {
        Blocks { least_bytes: self.table.largest_row_bytes(), ..self }
    }

    /// A note is like a block: it stays true, whatever is written later. No row has its key.
    pub(crate) fn note(&self, key: &[u8]) -> Option<Vec<u8>> {
        let mut entry = self.table.try_entry(key, self.table.hash(key))?;
        entry.earn_credit();
        entry.value().map(Vec::from)
    }

    pub(crate) fn set_note(&self, key: &[u8], note: &[u8]) {
        self.table.entry(key, self.table.hash(key)).set(note, &[]);
    }

    /// For a read that has kept them from one attempt to the next.
    pub(crate) fn swap_offered(&mut self, other: &mut Offered) {
        std::mem::swap(self.offered.get_mut(), other);
    }

    /// Call it once the read has succeeded. Otherwise its next attempt would count as a hit.
    pub(crate) fn admit(self) {
        for (id, block) in self.offered.into_inner().0 {
            for (number, piece) in (0..).zip(block.chunks(PIECE_BYTES)) {
                let key = key(id, number);
                let Some(mut entry) = self.table.try_entry(&key, self.table.hash(&key)) else {
                    continue;
                };
                if number == 0 && !entry.admits(block.len()) {
                    break;
                }
                entry.set(&(block.len() as u32).to_ne_bytes(), &[piece]);
            }
        }
    }
}

impl BlockCache for Blocks<'_> {
    fn get(&self, id: BlockId) -> Option<Bytes> {
        let mut block = Vec::new();
        loop {
            let key = key(id, (block.len() / PIECE_BYTES) as u32);
            let mut entry = self.table.try_entry(&key, self.table.hash(&key))?;
            let (len, piece) = entry.value()?.split_first_chunk()?;
            let len = u32::from_ne_bytes(*len) as usize;
            block.reserve_exact(len - block.len());
            block.extend_from_slice(piece);
            entry.earn_credit();
            if block.len() == len {
                return Some(block.into());
            }
        }
    }

    fn offer(&self, id: BlockId, block: &Bytes) {
        let Offered(offered, bytes) = &mut *self.offered.lock();
        if block.len() >= self.least_bytes && *bytes < MOST_OFFERED_BYTES {
            *bytes += block.len();
            offered.push((id, block.clone()));
        }
    }

    /// A chunk of small records is as large as a row may be, and yet what is wanted of it fits in one.
    fn offer_chunk(&self, id: BlockId, value: &Bytes) {
        if value.len() >= CHUNK_IN_ROWS * self.least_bytes {
            self.offer(id, value);
        }
    }
}

fn key(id: BlockId, piece: u32) -> [u8; 17] {
    let mut key = [0; 17];
    key[1..9].copy_from_slice(&id.blob.to_ne_bytes());
    key[9..13].copy_from_slice(&id.offset.to_ne_bytes());
    key[13..].copy_from_slice(&piece.to_ne_bytes());
    key
}
