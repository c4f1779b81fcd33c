//! The process and its machine: memory, clocks, threads and limits.

pub mod affinity;
pub mod allocator;
mod arena;
pub mod clock;
pub mod huge_pages;
pub mod machine;
pub mod process;
pub mod runtime;
pub mod slice;
pub mod spare_time;
pub mod vm_generation;

/// A new thread calls it, since it may have inherited the cores and the slice of one that serves requests.
pub fn make_this_thread_ordinary() {
    affinity::CoreShare::ALL.confine_this_thread();
    slice::Slice::Usual.give_to_this_thread();
}
