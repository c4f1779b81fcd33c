//! The published limits. They are the same on every node, since replicas must agree on them.

use std::time::Duration;

use crate::Error;

/// Of a partition, a key or a log's name.
pub const NAME_BYTES: usize = 1 << 10;
/// Of a value or a record.
pub const VALUE_BYTES: usize = 1 << 20;
/// Of all the names and values in one batch.
pub const BATCH_BYTES: usize = 4 << 20;
/// Besides, of a log's name in appends that follow one to the same log. A gateway's largest body needs it.
pub const REPEATED_NAME_BYTES: usize = 1 << 20;
/// Of the values that one batch's guards and increments find, each key counted once.
pub const BATCH_READ_BYTES: usize = 16 << 20;
/// Guards and mutations in one batch.
pub const BATCH_OPERATIONS: usize = 4096;
/// Items or records in one page.
pub const PAGE_ITEMS: u32 = 1000;
/// A page ends with the item that takes it past this size.
pub const PAGE_BYTES: usize = 1 << 20;
/// Reads in one call.
pub const MANY_READS: usize = 1000;
/// In one `WriteMany`, and the mutations of them all. Their effects then fit in a reply.
pub const MANY_WRITES: usize = 1000;
pub const MANY_MUTATIONS: usize = 100_000;
/// Of any message that a node sends to a client. Generated gRPC stubs take no more by default.
pub const REPLY_BYTES: usize = 4 << 20;
/// Of the answers to many reads. The rest of the reply is left for the errors of those that do not fit.
pub const MANY_READ_BYTES: usize = REPLY_BYTES - MANY_READS * 512;
/// Prefixes in one listing.
pub const LISTED_PREFIXES: usize = 1000;
/// Maximum ages that are set by a prefix or a name, in one cluster.
pub const MAX_AGE_RULES: usize = 64;
/// Of all their prefixes and names. Every shard keeps a copy.
pub const MAX_AGE_RULE_BYTES: usize = 4 << 10;
/// Of what every shard keeps of one user's rules once they are raised or removed.
pub const MAX_AGE_HISTORY_BYTES: usize = 32 << 10;
/// How far ahead of the servers' clocks a request id may be.
pub const REQUEST_ID_LEAD: Duration = Duration::from_secs(60);

pub(crate) fn check(what: &str, size: usize, limit: usize) -> Result<(), Error> {
    if size > limit {
        return Err(Error::Invalid(format!("{what} is {size}, over the limit of {limit}")));
    }
    Ok(())
}

pub fn check_name(what: &str, name: &[u8]) -> Result<(), Error> {
    if name.len() > NAME_BYTES {
        return check(&format!("the length of the {what}"), name.len(), NAME_BYTES);
    }
    Ok(())
}
