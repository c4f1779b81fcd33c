//! What a group's state is made of: terms, indexes, members and entries. Formats and replicas both build on these.

pub mod entries;
pub mod membership;
pub mod numbers;
pub mod pool;
