//! Which nodes keep their heap in huge pages, and when they take them.
//!
//! A node with many replicas gets an [`Arena`] as it starts. While the node is quiet, the arena
//! becomes resident only as it is used. Once the node is busy or has filled it, all of it is touched,
//! and the process takes no further huge page.

use std::sync::Arc;
use std::time::Duration;

use flotilla_disk::IoScheduler;

use super::allocator::{self, HugePages};
use super::arena::Arena;
use super::process;
use crate::lifecycle::failure;

/// The rest of `memory` must be free to pass between the rows and the heap.
const SHARE_OF_MEMORY: u64 = 4;
const LARGEST_ARENA_BYTES: u64 = 1 << 30;
const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// A node is busy if it logs this much between two looks, twice in a row: about 5,000 small writes a second.
const BUSY_BYTES: u64 = 1 << 20;

pub struct HugeHeap {
    arena: Option<Arena>,
    _allowed: HugePages,
}

impl HugeHeap {
    /// Call it before making the replicas, so that they lie in it.
    pub fn for_node(replicas: usize, memory_bytes: u64) -> Option<HugeHeap> {
        let bytes = (memory_bytes / SHARE_OF_MEMORY).min(LARGEST_ARENA_BYTES);
        // First, or each of its fillers would make a huge page resident.
        let arena =
            allocator::wants_huge_pages(replicas).then(|| Arena::reserve(bytes as usize))?;
        Some(HugeHeap { arena, _allowed: allocator::prepare_for(replicas)? })
    }

    pub fn touch_when_needed(self, scheduler: Arc<IoScheduler>) {
        let Some(arena) = self.arena else { return };
        failure::spawn("huge-pages", move || {
            let mut need = Need::default();
            while !need.has_come(scheduler.logged_bytes(), process::resident_bytes(), arena.bytes())
            {
                std::thread::sleep(LOOK_INTERVAL);
            }
            arena.touch();
            drop(self);
        });
    }
}

#[derive(Default)]
struct Need {
    logged_bytes: u64,
    was_busy: bool,
}

impl Need {
    /// One burst is not enough, since founding the replicas makes one.
    fn has_come(
        &mut self,
        logged_bytes: u64,
        resident_bytes: Option<u64>,
        arena_bytes: usize,
    ) -> bool {
        let is_busy =
            logged_bytes - std::mem::replace(&mut self.logged_bytes, logged_bytes) >= BUSY_BYTES;
        let stays_busy = std::mem::replace(&mut self.was_busy, is_busy) && is_busy;
        stays_busy || resident_bytes.is_none_or(|bytes| bytes >= arena_bytes as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_arena_is_touched_only_for_a_lasting_load_or_once_it_is_full() {
        // At each look, the MiB logged so far and the MiB resident. The arena has 100.
        let touched_at = |looks: &[(u64, u64)]| {
            let mut need = Need::default();
            looks.iter().position(|(logged, resident)| {
                need.has_come(logged << 20, Some(resident << 20), 100 << 20)
            })
        };
        assert_eq!(touched_at(&[(0, 30), (0, 30), (0, 99)]), None);
        assert_eq!(touched_at(&[(9, 30), (9, 30), (18, 30), (18, 30)]), None);
        assert_eq!(touched_at(&[(0, 30), (1, 30), (2, 30)]), Some(2));
        assert_eq!(touched_at(&[(0, 30), (0, 100)]), Some(1));
    }
}
