//! `flotilla upgrade`: each node's build and formats, and the step that ends the way back.

use std::collections::BTreeMap;

use comfy_table::{Table, presets};
use flotilla_proto::v1::{ClusterStatus, NodeStatus};
use serde_json::json;

use crate::ClientOptions;

#[derive(clap::Args)]
pub struct Args {
    /// Put the nodes' newest format in force. No earlier binary can be used afterwards
    #[arg(long)]
    finalize: bool,

    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(Args { finalize, client }: Args) -> anyhow::Result<()> {
    let admin = client.admin();
    if finalize {
        let format = admin.finalize_upgrade().await?;
        super::settle_streams::after(&format!("format {format} is in force"), &client).await?;
    }
    let status = admin.status().await?;
    let nodes = status.nodes.iter().map(|node| {
        let NodeStatus { id, addr, up, release, commit, newest_format, directory_format, .. } =
            node;
        json!({
            "id": id, "addr": addr, "up": up, "release": release, "commit": commit,
            "newest_format": newest_format, "directory_format": directory_format,
        })
    });
    let value = json!({ "format": status.format, "nodes": Vec::from_iter(nodes) });
    let text = format!("{}\n\n{}", summary(&status), table(&status).trim_fmt());
    if finalize { client.print_done(&value, text) } else { client.print(&value, text) }
}

/// Also for `status`.
pub fn summary(status: &ClusterStatus) -> String {
    let up = || status.nodes.iter().filter(|node| node.up);
    let builds = match &Vec::from_iter(builds(status))[..] {
        [] => String::new(),
        [(build, _)] => format!("; release {build}"),
        several => several.iter().map(|(build, nodes)| format!("; {nodes} on {build}")).collect(),
    };
    let newest = up().map(|node| node.newest_format).max().filter(|&it| it > status.format);
    let advice = newest.map(|format| {
        let (able, all) = (up().filter(|it| it.newest_format == format).count(), status.nodes.len());
        match able == all {
            _ if up().any(|it| it.directory_format == format) => format!("\nfinalizing format {format} has begun, and has ended the way back: run `flotilla upgrade --finalize` again"),
            true => format!("\nevery node can speak format {format}: `flotilla upgrade --finalize` puts it in force, and ends the way back"),
            false => format!("\n{able} of {all} nodes can speak format {format}"),
        }
    });
    format!("format {} is in force{builds}{}", status.format, advice.unwrap_or_default())
}

/// For `status`, while the nodes' builds differ.
pub fn note(status: &ClusterStatus) -> impl Fn(&NodeStatus) -> Option<String> {
    let differ = builds(status).len() > 1;
    move |node| (differ && node.up).then(|| build(node))
}

fn build(node: &NodeStatus) -> String {
    format!("{} ({})", node.release, node.commit)
}

/// With the number of nodes that run each.
fn builds(status: &ClusterStatus) -> BTreeMap<String, usize> {
    let mut builds = BTreeMap::new();
    for node in status.nodes.iter().filter(|node| node.up) {
        *builds.entry(build(node)).or_default() += 1;
    }
    builds
}

fn table(status: &ClusterStatus) -> Table {
    let mut table = Table::new();
    table.load_style(presets::NOTHING);
    table.set_header(["ID", "ADDRESS", "RELEASE", "COMMIT", "SPEAKS UP TO", "DIRECTORY NEEDS"]);
    for node in &status.nodes {
        let mut row = vec![node.id.to_string(), node.addr.clone()];
        if node.up {
            row.extend([node.release.clone(), node.commit.clone()]);
            row.extend([node.newest_format, node.directory_format].map(|it| it.to_string()));
        } else {
            row.push("DOWN".into());
        }
        table.add_row(row);
    }
    table
}
