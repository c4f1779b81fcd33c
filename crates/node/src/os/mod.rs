//! The process and its machine: memory, clocks, threads and limits.

pub mod affinity;
pub mod allocator;
mod arena;
pub mod clock;
pub mod huge_pages;
pub mod machine;
pub mod process;
pub mod runtime;
pub mod spare_time;
pub mod vm_generation;
