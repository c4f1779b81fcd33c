//! The commands of the `flotilla` binary, and what they share.

/// As `eprintln!`, which would panic on a full disk, and so change the exit status.
/// Standard error has no buffer, so the line is put together first.
macro_rules! say {
    ($($text:tt)*) => {{
        use std::io::Write as _;
        _ = std::io::stderr().write_all((format!($($text)*) + "\n").as_bytes());
    }};
}

mod address;
pub mod commands;
mod credentials;
pub mod examples;
pub mod exit;
mod options;
mod output;
pub mod signals;
pub mod terminal;

pub use options::ClientOptions;

pub const BUILD: flotilla_types::Build =
    flotilla_types::Build { release: env!("CARGO_PKG_VERSION"), commit: env!("COMMIT") };
/// What `--version` prints.
pub const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("COMMIT"), ")");

/// Runs a command on this thread. Commands that need more threads start their own.
pub fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
