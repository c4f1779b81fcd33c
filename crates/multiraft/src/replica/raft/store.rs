//! Where the bytes of a replica's cached entries lie.
//!
//! Most replicas have one append under way at a time. Its entries stay *loose*, in a buffer that a whole
//! turn's appends share, and are applied from there in the order in which they lie. That spares each
//! an allocation, a copy and a cold page.
//!
//! Loose entries are read like any others. They are *gathered* into memory of the replica's own when
//! they must change, and when they would keep the shared buffer alive for long.

use std::ops::Deref;

use bytes::{Bytes, BytesMut};

use crate::format::run::Entry;

/// One leader that waits keeps this much alive.
const ARENA_BYTES: usize = 8 << 10;

#[derive(Debug)]
pub enum Store {
    Loose(Bytes),
    Gathered(Vec<u8>),
}

impl Default for Store {
    fn default() -> Store {
        Store::Gathered(Vec::new())
    }
}

impl Deref for Store {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Store::Loose(bytes) => bytes,
            Store::Gathered(bytes) => bytes,
        }
    }
}

impl Store {
    /// With room for `more` bytes.
    #[inline]
    pub fn gather(&mut self, more: usize) -> &mut Vec<u8> {
        if let Store::Loose(loose) = self {
            let mut bytes = Vec::with_capacity(loose.len() + more);
            bytes.extend_from_slice(loose);
            *self = Store::Gathered(bytes);
        }
        let Store::Gathered(bytes) = self else { unreachable!("it has just been gathered") };
        bytes.reserve(more);
        bytes
    }
}

/// Where a worker's leaders put their loose entries. A follower's stay in the frame that brought them.
#[derive(Default)]
pub struct Arena {
    room: BytesMut,
    head: Vec<u8>,
}

impl Arena {
    #[inline]
    pub fn encode(&mut self, entry: Entry) -> Bytes {
        self.head.clear();
        entry.encode_head(&mut self.head);
        let length = self.head.len() + entry.data.len();
        if self.room.capacity() < length {
            self.room = BytesMut::with_capacity(length.max(ARENA_BYTES));
        }
        self.room.extend_from_slice(&self.head);
        self.room.extend_from_slice(entry.data);
        if length > ARENA_BYTES { std::mem::take(&mut self.room) } else { self.room.split() }
            .freeze()
    }
}
