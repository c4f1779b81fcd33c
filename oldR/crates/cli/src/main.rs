//! The `flotilla` binary: a node, and the tools that talk to one.

use std::io::{self, Write};
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use flotilla::{block_on, commands, examples, exit};
use flotilla_proto::v1::change_nodes_request::Action;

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
    /// Run a node
    Node(commands::node::Args),
    /// Run a whole cluster on this machine
    Local(commands::local::Args),
    /// Found a cluster on running nodes
    Init(commands::init::Args),
    /// Show the nodes, and the health of the shards
    Status(commands::status::StatusArgs),
    /// Show a partition's shard, leader and replicas
    Locate(commands::status::LocateArgs),
    /// Move leadership off nodes, so that they can be stopped unnoticed
    Drain(commands::retire::Args),
    /// Undo a drain, or an unfinished decommission
    Resume(commands::retire::Args),
    /// Move every replica off nodes, and remove them for good
    Decommission(commands::retire::Args),
    /// Bring back shards that have lost their majority for good; may lose writes
    Recover(commands::recover::Args),
    /// Make the certificates, users and tokens of a secured cluster
    #[command(subcommand, after_help = commands::cert::EXAMPLE)]
    Cert(commands::cert::Command),
    /// Copy a running cluster's data into a new directory
    Backup(commands::backup::Args),
    /// Fill a new cluster from a backup
    Restore(commands::backup::RestoreArgs),
    /// Verify and print a stopped node's log
    Inspect(commands::inspect::Args),
    /// Put a cluster under load, check its answers and measure it
    Bench(commands::bench::Args),
    /// Print a script that completes these commands in a shell
    Completions { shell: clap_complete::Shell },
}

fn cli() -> clap::Command {
    examples::add_to(Cli::command())
}

fn main() -> ExitCode {
    let parsed = Cli::from_arg_matches(&cli().get_matches());
    exit::report(run(parsed.unwrap_or_else(|error| error.exit()).command))
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Data(command) => block_on(commands::data::run(command)),
        Command::Local(args) => block_on(commands::local::run(args)),
        Command::Init(args) => block_on(commands::init::run(args)),
        Command::Status(args) => block_on(commands::status::status(args)),
        Command::Locate(args) => block_on(commands::status::locate(args)),
        Command::Drain(args) => block_on(commands::retire::run(Action::Drain, args)),
        Command::Resume(args) => block_on(commands::retire::run(Action::Resume, args)),
        Command::Recover(args) => block_on(commands::recover::run(args)),
        Command::Decommission(args) => block_on(commands::retire::run(Action::Decommission, args)),
        Command::Cert(command) => commands::cert::run(command),
        Command::Backup(args) => block_on(commands::backup::backup(args)),
        Command::Restore(args) => block_on(commands::backup::restore(args)),
        Command::Inspect(args) => commands::inspect::run(args),
        Command::Bench(args) => block_on(commands::bench::run(args)),
        Command::Node(args) => commands::node::run(args),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut cli(), "flotilla", &mut script);
            Ok(io::stdout().write_all(&script)?)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_has_an_example_and_every_example_parses() {
        for command in cli().get_subcommands() {
            let (name, help) = (command.get_name(), command.get_after_help());
            let help = help.map(ToString::to_string).unwrap_or_default().replace("\\\n", " ");
            assert!(help.contains(&format!("\n  flotilla {name} ")), "{name} has no example");
            for example in help.lines().filter(|line| line.starts_with("  flotilla ")) {
                let words =
                    shlex::Shlex::new(example).take_while(|word| word != ">" && word != "|");
                cli().try_get_matches_from(words).unwrap_or_else(|it| panic!("{example}: {it}"));
            }
        }
    }
}
