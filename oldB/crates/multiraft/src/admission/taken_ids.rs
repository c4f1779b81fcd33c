//! The ids of the writes that were last taken while waits were limited.
//!
//! The retry of such a write is let past the limit. It costs little, since it is answered from memory
//! or joins its first attempt, and refusing it would waste the work that has been done. This is only a
//! hint: an id may be forgotten or mistaken, and every other limit and check still applies.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use flotilla_types::RequestId;

const PLACE_BITS: u32 = 16;
/// The low bits of a place count the retries that may still pass. Were there no end to them, callers
/// who hear nothing in time would in the end all be let past.
const PASSES: u32 = 0b11;

pub struct TakenIds(Box<[AtomicU32]>);

impl Default for TakenIds {
    fn default() -> TakenIds {
        TakenIds((0..1 << PLACE_BITS).map(|_| AtomicU32::new(0)).collect())
    }
}

impl TakenIds {
    pub fn insert(&self, id: RequestId) {
        let (place, mark) = self.place_of(id);
        if place.load(Relaxed) & !PASSES != mark {
            place.store(mark | PASSES, Relaxed);
        }
    }

    pub fn use_pass(&self, id: RequestId) -> bool {
        let (place, mark) = self.place_of(id);
        let used = |held| (held & !PASSES == mark && held != mark).then(|| held - 1);
        place.fetch_update(Relaxed, Relaxed, used).is_ok()
    }

    fn place_of(&self, id: RequestId) -> (&AtomicU32, u32) {
        let id = u128::from_be_bytes(id.0);
        let hash = ((id >> 64) as u64 ^ id as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (&self.0[(hash >> (64 - PLACE_BITS)) as usize], (hash >> 16) as u32 & !PASSES | 1 << 31)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_three_retries_of_a_write_pass_however_often_it_is_taken() {
        let (ids, id) = (TakenIds::default(), RequestId([7; 16]));
        assert!(!ids.use_pass(id));
        let passes = (0..10).filter(|_| {
            ids.insert(id);
            ids.use_pass(id)
        });
        assert_eq!(passes.count(), 3);
    }
}
