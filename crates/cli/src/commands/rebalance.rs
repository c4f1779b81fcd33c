//! `flotilla rebalance`: how even the nodes are, and the moves that would even them out.

use bytesize::ByteSize;
use comfy_table::{Table, presets};
use flotilla_proto::v1::{PlannedMove, RebalanceReply};

use crate::ClientOptions;

/// More moves than this are only counted. `--json` lists them all.
const LISTED_MOVES: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// Only show the plan
    #[arg(long)]
    dry_run: bool,

    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(Args { dry_run, client }: Args) -> anyhow::Result<()> {
    let plan = client.admin().rebalance(dry_run).await?;
    let outcome = match dry_run {
        _ if plan.moves.is_empty() && plan.new_leaders == 0 => {
            "No move is needed, or none would help."
        }
        true => "This was a dry run: nothing has changed.",
        false => {
            "It has begun, and the cluster goes on by itself. `flotilla status` shows the moves."
        }
    };
    let print = if dry_run { ClientOptions::print } else { ClientOptions::print_done };
    print(
        &client,
        &plan,
        format!("{}\n\n{}\n{outcome}", table(&plan).trim_fmt(), moves(&plan).join("\n")),
    )
}

fn table(plan: &RebalanceReply) -> Table {
    let mut table = Table::new();
    table.load_style(presets::NOTHING);
    table.set_header([
        "ID",
        "WEIGHT",
        "STORES",
        "OF ITS SHARE",
        "PLANNED",
        "REQUESTS/S",
        "OF ITS SHARE",
        "PLANNED",
    ]);
    let part = |amount: u64, share: u64| match share {
        0 => "-".into(),
        _ => format!("{:.0}%", 100.0 * amount as f64 / share as f64),
    };
    for node in &plan.nodes {
        table.add_row([
            node.id.to_string(),
            node.weight.to_string(),
            ByteSize(node.bytes).to_string(),
            part(node.bytes, node.share_bytes),
            part(node.planned_bytes, node.share_bytes),
            node.load.to_string(),
            part(node.load, node.share_load),
            part(node.planned_load, node.share_load),
        ]);
    }
    table
}

fn moves(RebalanceReply { moves, new_leaders, .. }: &RebalanceReply) -> Vec<String> {
    let line = |PlannedMove { shard, bytes, from, to }: &PlannedMove| {
        format!("shard {shard}, of {}, moves from nodes {from:?} to {to:?}", ByteSize(*bytes))
    };
    let mut lines = Vec::from_iter(moves.iter().take(LISTED_MOVES).map(line));
    if moves.len() > LISTED_MOVES {
        lines.push(format!("and {} more, which --json lists", moves.len() - LISTED_MOVES));
    }
    let copied = ByteSize(moves.iter().map(|it| it.bytes * it.to.len() as u64).sum());
    lines.push(format!(
        "in all, {} shards move, which copies {copied}, and {new_leaders} only get another leader",
        moves.len()
    ));
    lines
}
