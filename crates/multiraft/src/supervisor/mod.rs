//! What a node decides for all of its shards together: liveness, balance, checkpoints and disk space.

pub mod balance;
pub mod checkpoint;
pub mod health;
pub mod peers;
pub mod pressure;
pub mod refill;
pub mod retention;
pub mod stoppable;
