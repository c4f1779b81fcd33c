//! The bytes in which jobs and outcomes cross. Crossing with an object for each value costs several times a whole call.
//!
//! Both sides come from one build, so the bytes have no version. Numbers are big-endian, a blob is its length in 32 bits
//! and then its bytes, a list is its length and then its items, and an optional value follows a flag of one byte.

pub mod jobs;
pub mod outcomes;
