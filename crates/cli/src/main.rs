//! The `flotilla` binary: a node, and the tools that talk to one.

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use flotilla::{block_on, commands, exit};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A replicated log and key-value store.
#[derive(Parser)]
#[command(version, after_help = exit::HELP)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Data(commands::data::Command),
}

fn main() -> ExitCode {
    exit::report(run(Cli::parse().command))
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Data(command) => block_on(commands::data::run(command)),
    }
}
