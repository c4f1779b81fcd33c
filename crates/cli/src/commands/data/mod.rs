//! The commands that read and write data.

mod audit;
mod batch;
mod changes;
mod follow;
mod groups;
mod import;
mod input;
mod list;
mod max_age;
mod read_ahead;
mod read_many;
mod reads;
mod removal;
pub(super) mod show;
mod slow;
mod times;
mod top;
mod watch;
mod writes;

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

use bytes::Bytes;
use clap::builder::{OsStringValueParser, TypedValueParser};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Set a key's value
    Put(writes::Put),
    /// Print a key's value
    Get(reads::Get),
    /// Remove a key
    Delete(writes::Delete),
    /// List keys and their values, in order
    Scan(reads::Scan),
    /// Add to a counter and print the result
    Increment(writes::Increment),
    /// Add a record to a log
    Append(writes::Append),
    /// Print a log's records
    Read(reads::Read),
    /// Print a log's records as they are appended
    Follow(follow::Follow),
    /// Print a key, or the keys with a prefix, and then their changes
    Watch(watch::Watch),
    /// Print all that the cluster holds, and then every change
    Changes(changes::Args),
    /// List consumer groups with their members and lag, or reset or delete one
    Groups(groups::Args),
    /// Drop a log's records before a position
    Trim(writes::Trim),
    /// Remove one record's bytes
    Erase(removal::Erase),
    /// Give one record other bytes, at the same position
    Replace(removal::Replace),
    /// Remove a whole partition, one of its logs, or its keys with a prefix
    Drop(removal::Drop),
    /// List partitions, or one partition's logs
    List(list::List),
    /// Show the busiest partitions
    Top(top::Top),
    /// Show recent slow requests, and where their time went
    Slow(slow::Slow),
    /// Show who has administered the cluster, dropped data or been refused
    Audit(audit::Audit),
    /// Load records with their original times, and keys, from JSON lines
    Import(import::Import),
    /// Have records trimmed once they reach an age, in one log or in many
    MaxAge(max_age::MaxAge),
    /// Apply guards and writes in one partition, all or nothing
    Batch(batch::Batch),
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Put(put) => put.run().await,
        Command::Get(get) => get.run().await,
        Command::Delete(delete) => delete.run().await,
        Command::Scan(scan) => scan.run().await,
        Command::Increment(increment) => increment.run().await,
        Command::Append(append) => append.run().await,
        Command::Read(read) => read.run().await,
        Command::Follow(follow) => follow.run().await,
        Command::Watch(watch) => watch.run().await,
        Command::Changes(changes) => changes.run().await,
        Command::Groups(groups) => groups.run().await,
        Command::Trim(trim) => trim.run().await,
        Command::Erase(erase) => erase.run().await,
        Command::Replace(replace) => replace.run().await,
        Command::Drop(drop) => drop.run().await,
        Command::List(list) => list.run().await,
        Command::Audit(audit) => audit.run().await,
        Command::Slow(slow) => slow.run().await,
        Command::Top(top) => top.run().await,
        Command::Import(import) => import.run().await,
        Command::MaxAge(max_age) => max_age.run().await,
        Command::Batch(batch) => batch.run().await,
    }
}

/// Takes an argument as it is, UTF-8 or not.
fn raw() -> impl TypedValueParser<Value = Bytes> {
    OsStringValueParser::new().map(|argument: OsString| argument.into_vec().into())
}
