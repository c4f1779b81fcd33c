//! `flotilla slow`: recent slow requests, and where their time went.

use std::time::{Duration, UNIX_EPOCH};

use comfy_table::{CellAlignment, Table, presets};
use flotilla_proto::v1::{ListSlowRequest, SlowRequest};
use flotilla_types::{RequestId, WallTime};
use serde_json::{Value, json};

use super::show::set_bytes;
use super::times::parse_since;
use crate::options::parse_duration;
use crate::{ClientOptions, terminal};

#[derive(clap::Args)]
pub struct Slow {
    /// Only those that took this long in their leader. Nodes keep none that took under 25ms
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    over: Option<Duration>,
    /// Only from this time on, such as 10m or 2027-01-08T09:30:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_since)]
    since: Option<WallTime>,
    /// Only this user's. Any but an admin sees only its own
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
    /// At most this many, the latest
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=1000))]
    limit: u32,
    #[command(flatten)]
    options: ClientOptions,
}

impl Slow {
    pub async fn run(self) -> anyhow::Result<()> {
        let Slow { over, since, user, limit, options } = self;
        let over_micros = over.unwrap_or_default().as_micros().try_into().unwrap_or(u64::MAX);
        let wanted =
            ListSlowRequest { over_micros, since_ms: since.map_or(0, |it| it.0), user, limit };
        let reply = options.admin().slow(&wanted).await?;
        if !reply.silent_nodes.is_empty() {
            say!("note: this leaves out nodes {:?}, which did not answer", reply.silent_nodes);
        }
        let requests = Value::from_iter(reply.requests.iter().map(to_json));
        let value = json!({ "requests": requests, "silent_nodes": reply.silent_nodes });
        options.print(&value, table(&reply.requests))
    }
}

fn id_of(request: &SlowRequest) -> Option<String> {
    Some(RequestId(request.request_id[..].try_into().ok()?).to_string())
}

fn to_json(request: &SlowRequest) -> Value {
    let [total, queueing, syncing, replicating, reading] = request.times_in_ms();
    let mut object = json!({
        "time_ms": request.time_ms, "node": request.node, "user": request.user, "kind": request.kind(),
        "request_id": id_of(request), "partition": null, "total_ms": total, "queueing_ms": queueing,
        "syncing_ms": syncing, "replicating_ms": replicating, "reading_ms": reading,
        "error": Some(&request.error).filter(|it| !it.is_empty()),
    });
    request.partition.iter().for_each(|name| set_bytes(&mut object, "partition", name));
    object
}

/// Names are always escaped, so none can pass for a row.
fn table(requests: &[SlowRequest]) -> String {
    if requests.is_empty() {
        return "no request was slow".into();
    }
    let mut table = Table::new();
    let heads = "TIME NODE MS QUEUEING SYNCING REPLICATING READING KIND USER ID PARTITION ERROR";
    table.load_style(presets::NOTHING).set_header(heads.split(' '));
    for request in requests {
        let time =
            humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(request.time_ms));
        let name = |it: Option<&[u8]>| {
            it.filter(|it| !it.is_empty()).map_or("-".into(), terminal::escaped)
        };
        let words = [
            request.kind().into(),
            name(Some(request.user.as_bytes())),
            id_of(request).unwrap_or("-".into()),
            name(request.partition.as_deref()),
            terminal::escaped(request.error.as_bytes()),
        ];
        let times = request.times_in_ms().map(|ms| format!("{ms:.1}"));
        table.add_row(
            [time.to_string(), request.node.to_string()].into_iter().chain(times).chain(words),
        );
    }
    table
        .column_iter_mut()
        .skip(1)
        .take(6)
        .for_each(|it| it.set_cell_alignment(CellAlignment::Right));
    table.trim_fmt()
}
