//! The shard's promises, tested through its public interface.

mod batches;
mod cache;
mod clocks;
mod dates;
mod differential;
mod fetches;
mod formats;
mod hostile;
mod max_age;
mod model;
mod reads;
mod reference;
mod removal;
mod replica;
mod request_ids;
mod restore;
#[cfg(feature = "rocks")]
mod rocks_damage;
#[cfg(feature = "rocks")]
mod rocks_space;
mod runs;
mod tokens;
