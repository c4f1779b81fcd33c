//! `flotilla racks`: what each rack is for.

use std::collections::BTreeMap;
use std::time::Duration;

use comfy_table::{Table, presets};
use flotilla_proto::v1::set_racks_request::Ranks;
use flotilla_proto::v1::{ClusterStatus, NodeStatus, Racks, SetRacksRequest, Standby};
use serde_json::json;

use crate::ClientOptions;

#[derive(clap::Args)]
pub struct Args {
    /// Lead shards in these racks, and elsewhere only while their nodes there cannot
    #[arg(long, value_name = "RACK,...", value_parser = parse_racks)]
    lead: Option<Racks>,

    /// The racks that rank next. It can be repeated. Racks that are not named rank last
    #[arg(long, value_name = "RACK,...", value_parser = parse_racks, requires = "lead")]
    then: Vec<Racks>,

    /// Let every rack lead alike
    #[arg(long, conflicts_with = "lead")]
    no_ranks: bool,

    /// These racks are the standby region: they have no voters, and keep a copy of every shard. Set it before their
    /// nodes join. Naming every rack that has voters makes the regions change places
    #[arg(long, value_name = "RACK,...", value_parser = parse_racks)]
    standby: Option<Racks>,

    /// Have no standby region. Decommission its nodes first
    #[arg(long, conflicts_with = "standby")]
    no_standby: bool,

    #[command(flatten)]
    client: ClientOptions,
}

fn parse_racks(text: &str) -> Result<Racks, String> {
    let names = Vec::from_iter(text.split(',').map(String::from));
    names
        .iter()
        .all(|name| !name.is_empty())
        .then_some(Racks { names })
        .ok_or_else(|| "a rack's name is empty".into())
}

pub async fn run(
    Args { lead, then, no_ranks, standby, no_standby, client }: Args,
) -> anyhow::Result<()> {
    let ranks = (lead.is_some() || no_ranks)
        .then(|| Ranks { racks: lead.into_iter().chain(then).collect() });
    let request = SetRacksRequest {
        ranks,
        standby: standby.or(no_standby.then(Racks::default)),
        change_id: 0,
    };
    if request == SetRacksRequest::default() {
        return show(&client, &client.admin().status().await?);
    }
    let mut lines = Vec::new();
    lines.extend(request.ranks.as_ref().map(|it| ranks_in_words(&it.racks)));
    lines.extend(request.standby.as_ref().map(|it| standby_in_words(&it.names)));
    let version = client.admin().set_racks(request).await?;
    client.print_done(&json!({ "map_version": version }), lines.join("\n"))
}

fn show(client: &ClientOptions, status: &ClusterStatus) -> anyhow::Result<()> {
    let mut racks = BTreeMap::<_, Vec<&NodeStatus>>::new();
    status.nodes.iter().for_each(|node| racks.entry(&node.rack).or_default().push(node));
    let (mut table, mut rows) = (Table::new(), Vec::new());
    table
        .load_style(presets::NOTHING)
        .set_header(["RACK", "REGION", "RANK", "NODES", "REPLICAS", "LEADERS"]);
    for (rack, nodes) in racks {
        let rank = 1 + status.ranks.iter().take_while(|it| !it.names.contains(rack)).count();
        let region = if status.standby.iter().any(|it| it.racks.contains(rack)) {
            "standby"
        } else {
            "home"
        };
        let sum = |of: fn(&NodeStatus) -> u32| nodes.iter().map(|node| of(node)).sum::<u32>();
        let (nodes, replicas, leaders) = (sum(|_| 1), sum(|it| it.replicas), sum(|it| it.leaders));
        table.add_row([
            rack.clone(),
            region.into(),
            rank.to_string(),
            nodes.to_string(),
            replicas.to_string(),
            leaders.to_string(),
        ]);
        rows.push(json!({ "rack": rack, "region": region, "rank": rank, "nodes": nodes, "replicas": replicas, "leaders": leaders }));
    }
    client.print(&json!({ "racks": rows }), table.trim_fmt())
}

fn ranks_in_words(ranks: &[Racks]) -> String {
    if ranks.is_empty() {
        return "every rack leads alike".into();
    }
    let ranks = Vec::from_iter(ranks.iter().map(|racks| racks.names.join(",")));
    format!("leaders belong in racks {}", ranks.join(", and then "))
}

fn standby_in_words(racks: &[String]) -> String {
    match racks.is_empty() {
        true => "there is no standby region".into(),
        false => format!("the standby region is racks {}", racks.join(",")),
    }
}

/// For `status`.
pub fn summary(status: &ClusterStatus) -> String {
    let ranks = (!status.ranks.is_empty()).then(|| format!("\n{}", ranks_in_words(&status.ranks)));
    let standby = status.standby.as_ref().map(|standby @ Standby { racks, .. }| {
        let is_silent = status.nodes.iter().any(|node| racks.contains(&node.rack) && !node.up);
        let cost = "\nwhile a node there is down or cut off, the others keep more log for it, and no purge ends";
        let cost = if is_silent { cost } else { "" };
        format!("\n{}: {}{cost}", standby_in_words(racks), lag_in_words(standby, status))
    });
    ranks.into_iter().chain(standby).collect()
}

fn lag_in_words(standby: &Standby, status: &ClusterStatus) -> String {
    let time = |ms| humantime::format_duration(Duration::from_millis(ms));
    let shards = standby.shards_behind;
    let are = match status.leaderless > 0 || status.directory_leader.is_none() {
        true => "are behind or have no leader to ask",
        false => "are behind",
    };
    // Release 0.4 sends no lag if it is 0.
    let lag = match (standby.lag_ms.or((shards == 0).then_some(0)), standby.oldest_copy_ms) {
        (Some(ms), _) => format!("the longest lag is {}", time(ms)),
        (None, Some(ms)) => format!("the longest lag is at most {}", time(ms)),
        (None, None) => "the lag is not known, and may be of any length".into(),
    };
    format!("{shards} shards {are}, and {lag}")
}
