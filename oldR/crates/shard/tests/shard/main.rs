//! The shard's promises, tested through its public interface.

mod batches;
mod cache;
mod clocks;
mod damage;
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
mod runs;
mod space;
mod tokens;
