//! The process and its machine: memory, clocks, threads and limits.

pub mod allocator;
pub mod clock;
pub mod machine;
pub mod process;
pub mod runtime;
