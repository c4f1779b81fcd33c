//! The `flotilla` binary: a node, and the tools that talk to one.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::error::ErrorKind;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use flotilla::{block_on, commands, examples, exit, signals};
use flotilla_proto::v1::change_nodes_request::Action;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A replicated log and key-value store.
#[derive(Parser)]
#[command(version = flotilla::VERSION, after_help = exit::HELP)]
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
    /// Serve a cluster over HTTP, to curl, browsers and Durable Streams clients
    Gateway(commands::gateway::Args),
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
    /// Show or set which racks should lead, and which are the standby region
    Racks(commands::racks::Args),
    /// Even out what the nodes store and serve now, or show how that would be done
    Rebalance(commands::rebalance::Args),
    /// Keep replicas from moving while you take snapshots of the disks, and print a ticket
    Hold(commands::hold::HoldArgs),
    /// End a hold; fails if a replica has moved since its ticket was given
    Release(commands::hold::ReleaseArgs),
    /// Show each node's build and formats, or finalize an upgrade
    Upgrade(commands::upgrade::Args),
    /// Find the gateway's streams that an old release left in doubt, and keep or expire them
    SettleStreams(commands::settle_streams::Args),
    /// Take the bytes of what has been removed out of every node's files now
    Purge(commands::purge::Args),
    /// Let rebooted nodes count while a peer is absent; loses writes if one was rolled back
    Vouch(commands::vouch::Args),
    /// Bring back shards that have lost their majority for good; may lose writes
    Recover(commands::recover::Args),
    /// Make the standby region the cluster, once the home region is lost; loses its latest writes
    Promote(commands::promote::Args),
    /// Make the certificates, users and tokens of a secured cluster
    #[command(subcommand, after_help = commands::cert::EXAMPLE)]
    Cert(commands::cert::Command),
    /// Add, change, revoke and list the users that a secured cluster keeps
    #[command(subcommand, after_help = commands::user::EXAMPLE)]
    User(commands::user::Command),
    /// Copy a running cluster's data to a directory or to S3
    Backup(commands::backup::Args),
    /// Fill a new cluster from a backup, or bring back one partition
    Restore(commands::backup::RestoreArgs),
    /// Verify and print a stopped node's log
    Inspect(commands::inspect::Args),
    /// Put a cluster under load, check its answers and measure it
    Bench(commands::bench::Args),
    /// Print a script that completes these commands in a shell
    Completions { shell: clap_complete::Shell },
    /// Write a manual page for each command into a directory
    Man { directory: PathBuf },
}

fn cli() -> clap::Command {
    examples::add_to(Cli::command())
}

fn main() -> ExitCode {
    exit::report(parse().and_then(run))
}

fn parse() -> anyhow::Result<Command> {
    match cli().try_get_matches().and_then(|matches| Cli::from_arg_matches(&matches)) {
        Ok(parsed) => Ok(parsed.command),
        // It may be a script's value, such as `-hello`, and status 0 would say that it was stored.
        Err(help) if help.kind() == ErrorKind::DisplayHelp && !asks_only_for_help() => {
            _ = writeln!(io::stderr(), "{help}");
            let why = "nothing was done, since an argument asks for help; \
                       put `--` before a name or value that begins with `-`";
            Err(exit::Failure::Usage(why.into()).into())
        }
        Err(error) => error.exit(),
    }
}

fn asks_only_for_help() -> bool {
    let (root, mut words) = (cli(), std::env::args_os().skip(1));
    let mut command = &root;
    while let Some(word) = words.next() {
        match command.find_subcommand(&word) {
            Some(inner) => command = inner,
            None if word == "help" => return command.has_subcommands(),
            None => return (word == "-h" || word == "--help") && words.next().is_none(),
        }
    }
    false
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        // These handle signals themselves.
        Command::Node(_) | Command::Local(_) | Command::Gateway(_) => {}
        Command::Data(commands::data::Command::Changes(_)) => {}
        Command::Data(_) => signals::end_between_lines()?,
        _ if signals::is_first_process() => signals::end_between_lines()?,
        _ => {}
    }
    match command {
        // Its client sends batches on a second thread, while it makes the next.
        Command::Data(import @ commands::data::Command::Import(_)) => {
            let mut runtime = tokio::runtime::Builder::new_multi_thread();
            runtime.worker_threads(1).enable_all().build()?.block_on(commands::data::run(import))
        }
        Command::Data(command) => block_on(commands::data::run(command)),
        Command::Local(args) => block_on(commands::local::run(args)),
        Command::Init(args) => block_on(commands::init::run(args)),
        Command::Status(args) => block_on(commands::status::status(args)),
        Command::Locate(args) => block_on(commands::status::locate(args)),
        Command::Drain(args) => block_on(commands::retire::run(Action::Drain, args)),
        Command::Resume(args) => block_on(commands::retire::run(Action::Resume, args)),
        Command::Racks(args) => block_on(commands::racks::run(args)),
        Command::Rebalance(args) => block_on(commands::rebalance::run(args)),
        Command::Hold(args) => block_on(commands::hold::hold(args)),
        Command::Release(args) => block_on(commands::hold::release(args)),
        Command::Upgrade(args) => block_on(commands::upgrade::run(args)),
        Command::SettleStreams(args) => block_on(commands::settle_streams::run(args)),
        Command::Purge(args) => block_on(commands::purge::run(args)),
        Command::Vouch(args) => block_on(commands::vouch::run(args)),
        Command::Recover(args) => block_on(commands::recover::run(args)),
        Command::Promote(args) => block_on(commands::promote::run(args)),
        Command::Decommission(args) => block_on(commands::retire::run(Action::Decommission, args)),
        Command::Cert(command) => commands::cert::run(command),
        Command::User(command) => block_on(commands::user::run(command)),
        Command::Backup(args) => block_on(commands::backup::backup(args)),
        Command::Restore(args) => block_on(commands::backup::restore(args)),
        Command::Inspect(args) => commands::inspect::run(args),
        Command::Bench(args) => block_on(commands::bench::run(args)),
        Command::Gateway(args) => commands::gateway::run(args),
        Command::Node(args) => commands::node::run(args),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut cli(), "flotilla", &mut script);
            Ok(io::stdout().write_all(&script)?)
        }
        Command::Man { directory } => std::fs::create_dir_all(&directory)
            .and_then(|()| clap_mangen::generate_to(cli(), &directory))
            .with_context(|| format!("cannot write into {}", directory.display())),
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
