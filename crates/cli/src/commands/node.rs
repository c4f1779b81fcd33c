//! `flotilla node`

use std::path::PathBuf;

use flotilla_node::{Config, Options};
use flotilla_placement::Weight;

use crate::exit::Failure;
use crate::options::{parse_addr, parse_path};

const EXAMPLE: &str = "\
Example, once for each of three nodes, and then `flotilla init --shards 64`:
  flotilla node --data-dir n1 --listen 127.0.0.1:7400 --http 127.0.0.1:7401 \\
                --join 127.0.0.1:7400,127.0.0.1:7402,127.0.0.1:7404

SIGTERM or SIGINT makes the node hand its leadership over and exit. A SIGTERM that follows a yes
from /stoppable first waits until the node can still be spared.
FLOTILLA_LOG=debug logs more, and FLOTILLA_LOG_FORMAT=json logs JSON.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    /// Where the node keeps its data. It is created if it is missing
    #[arg(long, value_name = "DIR", value_parser = parse_path)]
    data_dir: PathBuf,
    /// The address that serves clients and other nodes
    #[arg(long, value_name = "ADDR")]
    listen: String,
    /// The address at which others reach this node [default: --listen]
    #[arg(long, value_name = "ADDR", value_parser = parse_addr)]
    advertise: Option<String>,
    /// The address that it advertised before every node's changed. The cluster then gets a new name
    #[arg(long, value_name = "ADDR", value_parser = parse_addr)]
    moved_from: Option<String>,
    /// With --moved-from, wait until this many nodes have been found
    #[arg(long, requires = "moved_from")]
    nodes: Option<usize>,
    /// Some nodes of the cluster, which may include this one
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',', required = true)]
    #[arg(value_parser = parse_addr)]
    join: Vec<String>,
    /// The nodes of a rack may fail together, so a shard's replicas are put in different racks
    #[arg(long)]
    rack: Option<String>,
    /// Join even as the first node of a rack that will be given more than its share of replicas
    #[arg(long, requires = "rack")]
    new_rack: bool,
    /// Its share of replicas and leaders is in proportion to this, from 0.1 to 100 [default: the one that it has, or 1]
    #[arg(long)]
    weight: Option<Weight>,
    /// The address that serves the console, /metrics, /healthz, /readyz and /stoppable
    #[arg(long, value_name = "ADDR")]
    http: Option<String>,
    /// A TOML file, as described in docs/operating/configuration.md
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Require TLS and credentials. DIR has ca.crt, node.crt, node.key and access.toml
    #[arg(long, value_name = "DIR")]
    certs: Option<PathBuf>,
    /// Listen beyond loopback without --certs: anyone who can connect can read and change all data
    #[arg(long, conflicts_with = "certs")]
    insecure: bool,
}

/// Returns only if the arguments are unusable.
pub fn run(args: Args) -> anyhow::Result<()> {
    let Args {
        data_dir,
        listen,
        advertise,
        moved_from,
        nodes,
        join,
        rack,
        new_rack,
        weight,
        http,
        config,
        certs,
        insecure,
    } = args;
    let load = |path: PathBuf| {
        Config::load(&path).map_err(|error| Failure::Usage(format!("{}: {error}", path.display())))
    };
    let config = config.map(load).transpose()?.unwrap_or_default();
    let rack = rack.unwrap_or_default();
    flotilla_node::run(Options {
        build: crate::BUILD,
        data_dir,
        listen,
        advertise,
        moved_from,
        moved_nodes: nodes.unwrap_or(1),
        join,
        rack,
        new_rack,
        weight,
        http,
        certs,
        insecure,
        config,
    })
}
