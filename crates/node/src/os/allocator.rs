//! Keeps memory that has been freed from taking the process past its `memory` setting, and huge
//! pages from nodes that would lose by them.
//!
//! The allocator holds on to free pages for seconds, since getting them back from the kernel costs
//! a fault each. Under overload with large values they came to more than all the memory in use.
//! So they are kept while there is room, and returned at once when there is not.
//!
//! Left to itself, the allocator returns those that it has kept on whichever thread next calls it.
//! That is often the host's, for 30 ms. So a thread of ours returns them first.
//!
//! That thread also sizes the row cache. The other shares of `memory` are limits that are seldom
//! reached together, so the rows borrow what they leave, and give it back when they want it.

use std::ffi::c_long;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use flotilla_shard::RowCache;
use libmimalloc_sys::{
    mi_arenas_purge, mi_option_arena_purge_min_size, mi_option_generic_collect,
    mi_option_purge_delay, mi_option_set,
};

use crate::lifecycle::failure;
use crate::os::process;

/// Sets how long a given headroom is sure to last.
const FASTEST_GROWTH_BYTES_PER_S: f64 = 4e9;
const SHORTEST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// How long free pages are still returned at once, after the process has shrunk.
const CAUTION: Duration = Duration::from_secs(1);
/// How often free pages are returned while there is room. Seldom, or each checkpoint would fault in
/// again what the last one freed.
const SWEEP_INTERVAL: Duration = Duration::from_secs(30);
/// So long that a sweep always comes first.
const USUAL_DELAY_MS: c_long = 60_000;
/// Of slow allocations, between two in which a thread tidies all its pages. It is the most allowed.
const ALLOCATIONS_PER_TIDYING: c_long = 1_000_000;
/// A peak is remembered for one or two of these. It is longer than from one sweep to the next, so that
/// under a steady load the rows are not lent memory that they must give back seconds later.
const PEAK_PERIOD: Duration = Duration::from_secs(35);
/// With this many, a turn misses the TLB so often that huge pages are worth their price.
const REPLICAS_FOR_HUGE_PAGES: usize = 16_000;
/// Returning part of a huge page splits it, but what is kept would be taken from the rows for good.
const LEAST_RETURNED_KIB: c_long = 64;

/// While all but the rows come within this of `memory`, or within an eighth, clients get less of it.
const LEAST_MARGIN_BYTES: u64 = 32 << 20;

pub static MEMORY_IS_SHORT: AtomicBool = AtomicBool::new(false);
static SPARE_BYTES: AtomicU64 = AtomicU64::new(0);

/// False if whoever started the process had turned them off.
static HUGE_PAGES_POSTPONED: AtomicBool = AtomicBool::new(false);

/// A checkpoint's thread frees much that the host's allocated. Taking all of that back at once would
/// stop the host for 9 ms, so it is left until each page is next needed.
#[expect(unsafe_code, reason = "no library wraps this call")]
pub fn tidy_seldom() {
    // SAFETY: it takes no pointer, and the allocator reads the option afresh at each use.
    unsafe { mi_option_set(mi_option_generic_collect, ALLOCATIONS_PER_TIDYING) }
}

/// The allocator asks for huge pages. They quadruple the memory of a small node, and on a virtual
/// machine touching a new one can stop a thread for milliseconds.
pub fn postpone_huge_pages() {
    HUGE_PAGES_POSTPONED.store(allow_huge_pages(false), Relaxed);
}

pub fn wants_huge_pages(replicas: usize) -> bool {
    replicas >= REPLICAS_FOR_HUGE_PAGES && HUGE_PAGES_POSTPONED.load(Relaxed)
}

/// Keep it while making the replicas, so that they lie in huge pages if there are to be any.
pub fn prepare_for(replicas: usize) -> Option<HugePages> {
    wants_huge_pages(replicas).then(|| {
        allow_huge_pages(true);
        HugePages
    })
}

/// They are allowed until this is dropped. For as long as they are, the kernel makes split ones whole
/// again. What was returned of them is then resident, and the allocator never returns it twice.
pub struct HugePages;

impl Drop for HugePages {
    fn drop(&mut self) {
        allow_huge_pages(false);
    }
}

/// Returns whether they were allowed before.
#[cfg(target_os = "linux")]
fn allow_huge_pages(allow: bool) -> bool {
    use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};
    let were_allowed = transparent_huge_pages_are_disabled() == Ok(false);
    disable_transparent_huge_pages(!allow).ok();
    were_allowed
}

#[cfg(not(target_os = "linux"))]
fn allow_huge_pages(_: bool) -> bool {
    false
}

pub fn keep_within(memory_bytes: u64, rows: Arc<OnceLock<RowCache>>) {
    failure::spawn("allocator", move || {
        let (mut next_sweep, mut pause) = (Instant::now(), Duration::ZERO);
        let mut budget = Budget::new(memory_bytes);
        while let Some(resident_bytes) = process::resident_bytes() {
            let row_bytes = rows.get().map_or(0, |rows| rows.stats().bytes);
            let headroom = budget.headroom(resident_bytes, row_bytes);
            tend_free_pages(headroom, &mut next_sweep);
            let others_bytes = resident_bytes.saturating_sub(row_bytes);
            let spare_bytes = budget.spare(others_bytes);
            SPARE_BYTES.store(spare_bytes, Relaxed);
            MEMORY_IS_SHORT.store(spare_bytes == 0 && std::env::var("NOGOV").is_err(), Relaxed);
            let room = budget.room_for_rows(others_bytes, pause);
            rows.get().inspect(|rows| rows.set_capacity(room as usize));
            let lasts = Duration::from_secs_f64(headroom as f64 / FASTEST_GROWTH_BYTES_PER_S);
            pause = SHORTEST_PAUSE + lasts.min(LONGEST_PAUSE);
            std::thread::sleep(pause);
        }
    });
}

/// How much more the process could take, if the rows gave way, before memory would be short.
pub fn spare_bytes() -> usize {
    SPARE_BYTES.load(Relaxed) as usize
}

fn tend_free_pages(headroom: u64, next_sweep: &mut Instant) {
    if headroom == 0 {
        return_free_pages(0);
        *next_sweep = Instant::now() + CAUTION;
    } else if Instant::now() >= *next_sweep {
        return_free_pages(USUAL_DELAY_MS);
        *next_sweep = Instant::now() + SWEEP_INTERVAL;
    }
}

/// All but the rows aim to stay within three quarters of `memory`. The rows may fill the rest, since
/// they never surge and can be let go of at once.
struct Budget {
    memory_bytes: u64,
    /// The most that everything but the rows has taken in the last period, and in this one so far.
    others_peak_bytes: [u64; 2],
    period_age: Duration,
}

impl Budget {
    fn new(memory_bytes: u64) -> Budget {
        Budget { memory_bytes, others_peak_bytes: [0; 2], period_age: Duration::ZERO }
    }

    fn headroom(&self, resident_bytes: u64, row_bytes: u64) -> u64 {
        let limit = (self.memory_bytes / 4 * 3 + row_bytes).min(self.memory_bytes);
        limit.saturating_sub(resident_bytes)
    }

    fn spare(&self, others_bytes: u64) -> u64 {
        let margin = LEAST_MARGIN_BYTES.max(self.memory_bytes / 8);
        self.memory_bytes.saturating_sub(margin + others_bytes)
    }

    /// What leaves a sixteenth of `memory` as headroom, though the rows keep a sixteenth while it fits.
    /// They give up no more than the rest takes: their misses add to an overload, and so to the rest.
    fn room_for_rows(&mut self, others_bytes: u64, elapsed: Duration) -> u64 {
        let [last, this] = &mut self.others_peak_bytes;
        self.period_age += elapsed;
        if self.period_age >= PEAK_PERIOD {
            (*last, self.period_age) = (std::mem::take(this), Duration::ZERO);
        }
        *this = others_bytes.max(*this);
        let sixteenth = self.memory_bytes / 16;
        let left = self.memory_bytes.saturating_sub(*last.max(this));
        left.saturating_sub(sixteenth).max(left.min(sixteenth))
    }
}

/// Those that are free now go at once, and later ones after `delay_ms`.
#[expect(unsafe_code, reason = "no library wraps these calls")]
fn return_free_pages(delay_ms: c_long) {
    // SAFETY: none takes a pointer, and the allocator reads both options afresh at each use.
    unsafe {
        mi_option_set(mi_option_purge_delay, delay_ms);
        mi_option_set(mi_option_arena_purge_min_size, LEAST_RETURNED_KIB);
        mi_arenas_purge();
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use libmimalloc_sys::{mi_free, mi_malloc};

    use super::*;

    /// A surge takes 64 buffers, and every other one outlives it. Returns what share of those that
    /// were freed is still resident after a sweep, and so is taken from the rows.
    fn resident_after_a_surge(uses_huge_pages: bool) -> f64 {
        resident_after(uses_huge_pages, || tend_free_pages(u64::MAX, &mut Instant::now()))
    }

    #[expect(unsafe_code, reason = "the tests' own allocator is the system's")]
    fn resident_after(uses_huge_pages: bool, tend: impl FnOnce()) -> f64 {
        const BYTES: usize = 1 << 20;
        static OPTIONS: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
        let _alone = OPTIONS.lock();
        postpone_huge_pages();
        let huge_pages = prepare_for(if uses_huge_pages { REPLICAS_FOR_HUGE_PAGES } else { 0 });
        return_free_pages(USUAL_DELAY_MS);
        // SAFETY: each buffer is written within its size, and freed once.
        let take = |_| unsafe {
            let buffer = std::ptr::NonNull::new(mi_malloc(BYTES)).unwrap();
            buffer.cast::<u8>().write_bytes(1, BYTES);
            buffer.as_ptr()
        };
        // SAFETY: as above.
        let free = |&buffer| unsafe { mi_free(buffer) };
        let buffers = [(); 64].map(take);
        drop(huge_pages);
        buffers.iter().step_by(2).for_each(free);
        tend();
        // What the kernel would do by itself within minutes. It fails if huge pages are not allowed.
        const MADV_COLLAPSE: std::ffi::c_int = 25;
        for buffer in buffers.iter().step_by(2) {
            let huge_page = buffer.map_addr(|addr| (addr + BYTES / 2) & !(2 * BYTES - 1));
            // SAFETY: it changes no memory's contents.
            unsafe { libc::madvise(huge_page, 2 * BYTES, MADV_COLLAPSE) };
        }

        let pages = std::fs::File::open("/proc/self/pagemap").unwrap();
        let is_resident = |buffer: &&*mut std::ffi::c_void| {
            let page = (buffer.addr() + BYTES / 2) / rustix::param::page_size();
            let mut entry = [0; 8];
            pages.read_exact_at(&mut entry, 8 * page as u64).unwrap();
            u64::from_ne_bytes(entry) >> 63 == 1
        };
        let resident = buffers.iter().step_by(2).filter(is_resident).count();
        buffers.iter().skip(1).step_by(2).for_each(free);
        allow_huge_pages(HUGE_PAGES_POSTPONED.load(Relaxed));
        resident as f64 / 32.0
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn what_a_surge_has_freed_goes_back_to_the_rows() {
        let share = resident_after_a_surge(false);
        assert!(share < 0.25, "{share} is still resident");
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn what_a_surge_has_freed_goes_back_to_the_rows_with_huge_pages_too() {
        let share = resident_after_a_surge(true);
        assert!(share < 0.25, "{share} is still resident");
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_node_with_no_room_returns_free_pages_at_once_even_huge_ones() {
        let mut next_sweep = Instant::now() + SWEEP_INTERVAL;
        let share = resident_after(true, || tend_free_pages(0, &mut next_sweep));
        assert!(share < 0.25, "{share} is still resident");
    }

    #[test]
    fn the_rows_never_take_a_node_past_its_memory() {
        let room = |others| Budget::new(1600).room_for_rows(others, Duration::ZERO);
        assert_eq!([1450, 1500, 1570, 1700].map(room), [100, 100, 30, 0]);
    }

    #[test]
    fn rows_give_memory_back_at_once_and_borrow_it_again_only_once_the_peaks_have_ended() {
        let mut budget = Budget::new(1600);
        let mut room = |others, seconds| budget.room_for_rows(others, Duration::from_secs(seconds));
        let rooms = [room(600, 0), room(1400, 0), room(600, 16), room(600, 20), room(600, 35)];
        assert_eq!(rooms, [900, 100, 100, 100, 900]);
        for _sweep in 0..10 {
            assert_eq!([room(700, 10), room(600, 10), room(650, 10)], [800; 3]);
        }
        assert_eq!(budget.headroom(600 + 900, 900), 100);
        assert_eq!(budget.headroom(1150 + 100, 100), 50);
    }
}
