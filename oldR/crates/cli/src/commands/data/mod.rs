//! The commands that read and write data.

mod batch;
mod max_age;
mod reads;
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
    Follow(reads::Follow),
    /// Drop a log's records before a position
    Trim(writes::Trim),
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
        Command::Trim(trim) => trim.run().await,
        Command::MaxAge(max_age) => max_age.run().await,
        Command::Batch(batch) => batch.run().await,
    }
}

/// Takes an argument as it is, UTF-8 or not.
fn raw() -> impl TypedValueParser<Value = Bytes> {
    OsStringValueParser::new().map(|argument: OsString| argument.into_vec().into())
}
