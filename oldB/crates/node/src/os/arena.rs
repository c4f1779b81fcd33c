//! A fixed range of huge pages, from which the allocator serves every thread before it looks elsewhere.
//!
//! None of it ever goes back to the kernel, so its pages stay whole, and what a surge can leave behind
//! is bounded by its size. It takes only addresses until it is used or [touched](Arena::touch).

use std::ffi::c_void;
use std::time::Duration;

use libmimalloc_sys::{mi_arena_min_alignment, mi_free, mi_malloc, mi_manage_os_memory_ex};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The allocator divides an arena into chunks of this size.
const CHUNK_BYTES: usize = 32 << 20;
/// A block of this size takes a chunk to itself.
const FILLER_BYTES: usize = CHUNK_BYTES - HUGE_PAGE_BYTES;
/// Enough for 8 GiB. The allocator starts with one.
const MOST_FILLERS: usize = 256;
/// Touching holds a lock for which a thread that maps memory waits.
const PAUSE_BETWEEN_TOUCHES: Duration = Duration::from_micros(200);

#[derive(Clone, Copy)]
pub struct Arena {
    start: usize,
    bytes: usize,
}

#[expect(unsafe_code, reason = "no library gives the allocator an arena")]
impl Arena {
    /// `None` if the kernel or the allocator refuses, which costs only speed.
    pub fn reserve(most_bytes: usize) -> Option<Arena> {
        let bytes = Some(most_bytes / CHUNK_BYTES * CHUNK_BYTES).filter(|&bytes| bytes > 0)?;
        let (access, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the mapping is new and zeroed, is never unmapped, and holds the aligned range.
        let arena = unsafe {
            let alignment = mi_arena_min_alignment();
            let mapping = mmap_anonymous(std::ptr::null_mut(), bytes + alignment, access, flags);
            let start = mapping.ok()?.expose_provenance().next_multiple_of(alignment);
            let (arena, no_id) = (Arena { start, bytes }, std::ptr::null_mut());
            madvise(arena.at(0), bytes, Advice::LinuxHugepage).ok()?;
            let (committed, pinned, zeroed, any_node, exclusive) = (true, true, true, -1, false);
            let start = arena.at(0);
            mi_manage_os_memory_ex(
                start, bytes, committed, pinned, zeroed, any_node, exclusive, no_id,
            )
            .then_some(arena)?
        };
        arena.fill_older_arenas();
        Some(arena)
    }

    pub fn bytes(self) -> usize {
        self.bytes
    }

    pub fn contains(self, block: *const c_void) -> bool {
        (self.start..self.start + self.bytes).contains(&block.addr())
    }

    /// Makes all of it resident. A hypervisor can take 5 ms to supply a huge page, and a busy node
    /// would otherwise wait for dozens in a row.
    pub fn touch(self) {
        for offset in (0..self.bytes).step_by(HUGE_PAGE_BYTES) {
            // SAFETY: it changes no memory's contents.
            unsafe { madvise(self.at(offset), HUGE_PAGE_BYTES, Advice::LinuxPopulateWrite) }.ok();
            std::thread::sleep(PAUSE_BETWEEN_TOUCHES);
        }
    }

    /// The allocator tries its arenas from the oldest on. So their unused chunks are taken for good
    /// by blocks that nobody writes to, and that cost only addresses.
    fn fill_older_arenas(self) {
        for _ in 0..MOST_FILLERS {
            // SAFETY: a block is freed at most once, and the advice changes no memory's contents.
            unsafe {
                let block = mi_malloc(FILLER_BYTES);
                if block.is_null() || self.contains(block) {
                    return mi_free(block);
                }
                let first_page = block.map_addr(|addr| addr & !(rustix::param::page_size() - 1));
                madvise(first_page, FILLER_BYTES, Advice::LinuxNoHugepage).ok();
            }
        }
    }

    fn at(self, offset: usize) -> *mut c_void {
        std::ptr::with_exposed_provenance_mut(self.start + offset)
    }
}
