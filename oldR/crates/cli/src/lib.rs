//! The commands of the `flotilla` binary, and what they share.

pub mod commands;
mod credentials;
pub mod examples;
pub mod exit;
mod options;

pub use options::ClientOptions;

/// Runs a command on this thread. Commands that need more threads start their own.
pub fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
