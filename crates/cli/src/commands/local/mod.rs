//! `flotilla local`: a whole cluster on this machine, each node a process of its own.

mod certs;
mod layout;
mod processes;

use std::num::NonZero;
use std::path::{Path, PathBuf, absolute};
use std::time::Duration;

use anyhow::Context;
use clap::value_parser;
use flotilla_control::{Admin, InitError, InitOptions};
use flotilla_disk::RealDisk;
use flotilla_proto::v1::ClusterStatus;
use flotilla_security::Dialer;
use serde::Serialize;
use serde_json::json;
use tokio::signal::unix::{Signal, SignalKind, signal};

use layout::{Cpus, Layout};
use processes::Processes;

use super::vouch;

/// Removed at each start, and written once every shard has a leader.
const MANIFEST: &str = "cluster.json";

/// For the nodes to answer. A thousand of them on one disk take their time.
const PATIENCE: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
#[command(after_help = "\
Once every shard has a leader, DIR/cluster.json lists each node's id, pid, addr, http, data_dir and \
argv. A node that dies is not restarted. SIGINT or SIGTERM stops them all.")]
pub struct Args {
    /// [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// [default: 64]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    shards: Option<u32>,
    /// Where the nodes keep their data and logs. A cluster that is there is resumed
    #[arg(long, default_value = "flotilla-data", value_parser = crate::options::parse_path)]
    dir: PathBuf,
    /// The first port. Each node takes two: one for clients and nodes, then one for HTTP [default: 7400]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// Cores to split evenly among the nodes, such as 0-11
    #[arg(long, value_name = "LIST")]
    cpus: Option<Cpus>,
    /// Deal the nodes into this many racks
    #[arg(long, value_name = "N")]
    racks: Option<NonZero<u16>>,
    /// A configuration file for every node
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Require TLS and credentials. DIR/certs gets the certificates, and DIR/admin.env names an admin's
    #[arg(long)]
    secure: bool,
}

/// An entry of the manifest.
#[derive(Serialize)]
struct Node {
    id: u32,
    pid: u32,
    addr: String,
    http: String,
    data_dir: PathBuf,
    argv: Vec<String>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let dir = absolute(&args.dir)?;
    let layout = Layout::choose(&args, &dir)?;
    layout.check_ports_are_free()?;
    std::fs::create_dir_all(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
    _ = std::fs::remove_file(dir.join(MANIFEST));

    // Before any node starts, so that no signal can end us without ending them.
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hang_up = signal(SignalKind::hangup())?;
    let mut processes = Processes::default();
    tokio::select! {
        // Ctrl-C reaches the nodes too, and then their ending is no news.
        biased;
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
        _ = hang_up.recv() => {}
        failure = supervise(&args, &layout, &dir, &mut processes) => failure?,
    }
    Ok(())
}

/// Returns only if the cluster fails to start.
async fn supervise(
    args: &Args,
    layout: &Layout,
    dir: &Path,
    processes: &mut Processes,
) -> anyhow::Result<()> {
    let mut exits = signal(SignalKind::child())?;
    let dialer = if layout.secure { certs::prepare(dir)? } else { Dialer::default() };
    let mut nodes = Vec::new();
    for index in 0..layout.nodes {
        let data_dir = dir.join(format!("node-{}", index + 1));
        let argv = command_line(args, layout, index, &data_dir)?;
        let pid = processes.start(&argv, &data_dir.with_extension("log"))?;
        let (addr, http) = (layout.addr(index).to_string(), layout.http(index).to_string());
        nodes.push(Node { id: 0, pid, addr, http, data_dir, argv });
    }

    let status = tokio::select! {
        status = found_and_await_leaders(layout, dir, dialer) => status?,
        notice = next_failure(&mut exits, processes, &nodes) => anyhow::bail!("a node failed to start: {notice}"),
    };
    // Any that has no seat has been removed.
    nodes.retain_mut(|node| {
        let seat = status.nodes.iter().find(|seat| seat.addr == node.addr);
        seat.inspect(|seat| node.id = seat.id).is_some()
    });
    let first = nodes.first().context("every node here has been removed from the cluster")?;
    write_json(&dir.join(MANIFEST), &json!({ "nodes": nodes }))?;
    say!(
        "{} nodes serve {} shards at {}, with their data in {}. Ctrl-C stops them.",
        nodes.len(),
        layout.shards,
        first.addr,
        dir.display()
    );
    if layout.secure {
        say!("To act as its admin: . {}", dir.join(certs::ENV_FILE).display());
    }
    let scheme = if layout.secure { "https" } else { "http" };
    say!("The console is at {scheme}://{}/", first.http);
    loop {
        next_exits(&mut exits, processes).await.iter().for_each(|(_, notice)| say!("{notice}"));
    }
}

/// Describes the next node to exit, unless that is because the cluster has removed it.
async fn next_failure(exits: &mut Signal, processes: &mut Processes, nodes: &[Node]) -> String {
    let is_removed = |node: &Node| {
        let map = flotilla_control::stored_map(&RealDisk::for_reading(&node.data_dir));
        matches!(map, Ok(Some(map)) if map.has_removed(&node.addr))
    };
    loop {
        for (pid, notice) in next_exits(exits, processes).await {
            if !nodes.iter().any(|node| node.pid == pid && is_removed(node)) {
                return notice;
            }
        }
    }
}

async fn next_exits(exits: &mut Signal, processes: &mut Processes) -> Vec<(u32, String)> {
    loop {
        exits.recv().await;
        let notices = processes.reap();
        if !notices.is_empty() {
            return notices;
        }
    }
}

/// Complete in itself, pinning included, so that a script can restart the node from anywhere.
fn command_line(
    args: &Args,
    layout: &Layout,
    index: u16,
    data_dir: &Path,
) -> anyhow::Result<Vec<String>> {
    let text = |path: &Path| path.to_str().map(String::from).context("paths must be UTF-8");
    let mut argv = Vec::new();
    if let Some(cpus) = &args.cpus {
        argv.extend(["taskset".into(), "-c".into(), cpus.share(index, layout.nodes)]);
    }
    argv.extend([text(&std::env::current_exe()?)?, "node".into()]);
    let mut option = |name: &str, value: String| argv.extend([name.into(), value]);
    option("--data-dir", text(data_dir)?);
    option("--listen", layout.addr(index).to_string());
    option("--http", layout.http(index).to_string());
    option("--join", layout.seeds().join(","));
    if let Some(racks) = layout.racks {
        option("--rack", format!("rack-{}", index % racks + 1));
    }
    if layout.secure {
        option("--certs", text(&data_dir.with_file_name(certs::DIR))?);
    }
    if let Some(config) = &args.config {
        option("--config", text(&absolute(config)?)?);
    }
    Ok(argv)
}

async fn found_and_await_leaders(
    layout: &Layout,
    dir: &Path,
    dialer: Dialer,
) -> anyhow::Result<ClusterStatus> {
    let addrs = (0..layout.nodes).map(|index| layout.addr(index).to_string()).collect();
    let options = InitOptions { dialer, ..InitOptions::new(addrs, layout.shards, PATIENCE) };
    match flotilla_control::init(&options).await {
        Ok(_) | Err(InitError::AlreadyFounded { .. }) => layout.save(dir)?,
        Err(error) => return Err(error.into()),
    }
    let admin = Admin::new(options.addrs, PATIENCE).with_dialer(options.dialer);
    let mut has_advised = false;
    loop {
        let status = admin.status().await?;
        // A cluster of one has nobody else to ask after a reboot.
        if let [node] = &status.nodes[..]
            && layout.nodes == 1
            && vouch::waits_alone(node)
            && !node.restored
        {
            // The folder may have been copied from another machine, whose own cluster goes on apart.
            _ = std::fs::remove_file(dir.join("node-1").join(flotilla_node::STAMP_PLACES_FILE));
            admin.vouch(node.id, &node.addr).await?;
        } else if status.nodes.iter().any(vouch::waits_alone)
            && !std::mem::replace(&mut has_advised, true)
        {
            say!("{}", vouch::advice(&status).trim_start());
        }
        let mut members = status.nodes.iter().filter(|node| layout.has(&node.addr));
        if status.leaderless == 0 && members.all(|node| node.up || node.state == "removed") {
            return Ok(status);
        }
        tokio::time::sleep(Duration::from_millis(50 + u64::from(layout.nodes))).await;
    }
}

/// A script that waits for the file never sees half of it.
fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    let text = serde_json::to_string_pretty(value)? + "\n";
    let draft = path.with_added_extension(format!("{}.new", std::process::id()));
    std::fs::write(&draft, text)
        .and_then(|()| std::fs::rename(&draft, path))
        .with_context(|| format!("cannot write {}", path.display()))
}
