//! The measurements behind journal/shared-log.md.
//!
//! Contenders take turns, and each row gives the median and the range over the rounds.

mod growth;
mod logs;
mod measure;
mod write_modes;

use std::path::PathBuf;

use clap::{Parser, ValueEnum};

#[derive(Clone, Copy, ValueEnum)]
enum Comparison {
    /// Flotilla's log against raft-engine, on the same entries.
    Logs,
    /// Buffered against direct writes, on a bare file.
    WriteModes,
    /// Flotilla's log as it grows and restarts, with little and with much in it.
    Growth,
}

#[derive(Parser)]
struct Args {
    comparison: Comparison,
    /// A directory on the disk to measure.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    #[arg(long, default_value_t = 5)]
    rounds: usize,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    match args.comparison {
        Comparison::Growth => growth::measure(&args.dir, args.rounds),
        Comparison::Logs => logs::compare(&args.dir, args.rounds),
        Comparison::WriteModes => write_modes::compare(&args.dir, args.rounds),
    }
}
