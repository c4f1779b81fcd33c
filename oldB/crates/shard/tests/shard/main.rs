//! The shard's promises, tested through its public interface.

mod bad_memory;
mod batches;
mod cache;
mod changes;
mod clocks;
mod damage;
mod dates;
mod differential;
mod fetches;
mod fingerprints;
mod formats;
mod histories;
mod hostile;
mod listings;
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
