//! `flotilla init`: founds a cluster on nodes that are running and belong to none.

use flotilla_control::InitOptions;
use flotilla_placement::{DEFAULT_NEIGHBOURS, MAX_SHARDS};
use flotilla_types::ClusterId;
use serde_json::json;

use crate::ClientOptions;

const REBOOTS: &str = "note: if a machine reboots while another is away, their shards wait for that one or for \
    `flotilla vouch`. The settings `stamp_dir` and `disk_never_restored` each end that wait, at a price that \
    docs/operating/disks.md explains. `flotilla status` says which nodes would wait";

#[derive(clap::Args)]
pub struct Args {
    /// How many shards the cluster has, for ever
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_SHARDS)))]
    shards: u32,

    /// Wait until this many nodes have been found
    #[arg(long, default_value_t = 1)]
    nodes: usize,

    /// How many other nodes each node shares shards with
    #[arg(long, default_value_t = DEFAULT_NEIGHBOURS)]
    neighbours: usize,

    /// Found a new cluster although these nodes were in this one, and not all of its nodes are here.
    /// The new one has none of its data
    #[arg(long, value_name = "CLUSTER,...", value_delimiter = ',', value_parser = parse_cluster)]
    abandon: Vec<ClusterId>,

    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let Args { shards, nodes, neighbours: max_neighbours, abandon, client } = args;
    let (addrs, timeout) = (client.addr.to_vec(), client.timeout);
    let options = InitOptions {
        addrs,
        shards,
        nodes,
        max_neighbours,
        timeout,
        dialer: client.dialer(),
        abandon,
    };
    let flotilla_control::Founded { cluster, address, nodes } =
        flotilla_control::init(&options).await?;
    let founded = json!({
        "cluster": cluster.to_string(),
        "name": address.name.map(|name| name.to_string()),
        "address": address.to_string(),
        "shards": shards,
        "nodes": nodes,
    });
    if !client.json {
        say!("{REBOOTS}");
    }
    client.print_done(
        &founded,
        format_args!(
            "founded cluster {cluster}: {shards} shards on {nodes} nodes\n\
             give clients this address: {address}"
        ),
    )
}

fn parse_cluster(text: &str) -> Result<ClusterId, &'static str> {
    u64::from_str_radix(text, 16).map(ClusterId).or(Err("give a cluster's id, as `init` names it"))
}
