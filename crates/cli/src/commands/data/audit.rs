//! `flotilla audit`: who did what, from every node's audit log.

use std::io::Write;

use comfy_table::{Table, presets};
use flotilla_proto::v1::{AuditLine, AuditRequest};
use flotilla_types::WallTime;
use serde_json::Value;

use super::times::parse_since;
use crate::{ClientOptions, terminal};

#[derive(clap::Args)]
pub struct Audit {
    /// Only from this time on, such as 2h or 2027-01-08T09:30:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_since)]
    since: Option<WallTime>,
    /// Only this user's
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
    /// Only admins' calls, only drops and changes of ages, or only refused credentials
    #[arg(long, value_parser = ["admin", "data", "refused"])]
    log: Option<String>,
    /// At most this many, the latest
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    limit: u32,
    #[command(flatten)]
    options: ClientOptions,
}

impl Audit {
    pub async fn run(self) -> anyhow::Result<()> {
        let Audit { since, user, log, limit, options } = self;
        let (user, log) = (user.unwrap_or_default(), log.unwrap_or_default());
        let request = AuditRequest { since_ms: since.map_or(0, |it| it.0), user, log, limit };
        let reply = options.admin().audit(&request).await?;
        if !reply.silent_nodes.is_empty() {
            say!("note: this leaves out nodes {:?}, which did not answer", reply.silent_nodes);
        }
        if reply.has_more {
            say!("note: there are earlier lines. Raise --limit, or narrow it with --user or --log");
        }
        let lines = reply.lines.iter().map(|AuditLine { node, json }| {
            let mut line: serde_json::Map<_, _> = serde_json::from_str(json)?;
            line.insert("node".into(), (*node).into());
            Ok(Value::from(line))
        });
        let lines = lines.collect::<anyhow::Result<Vec<_>>>()?;
        if options.json {
            return lines.iter().try_for_each(|line| options.print(line, ""));
        }
        Ok(writeln!(std::io::stdout(), "{}", table(&lines))?)
    }
}

/// Users' text is always escaped, so none can pass for a column or a row.
fn table(lines: &[Value]) -> String {
    if lines.is_empty() {
        return "nothing was recorded".into();
    }
    let (mut table, fields) =
        (Table::new(), ["time", "node", "user", "from", "outcome", "count", "action", "what"]);
    table.load_style(presets::NOTHING).set_header(fields.map(str::to_uppercase));
    for line in lines {
        table.add_row(fields.map(|field| match &line[field] {
            Value::Null => "-".into(),
            Value::String(text) => terminal::escaped(text.as_bytes()),
            other => terminal::always_disarmed(&other.to_string()),
        }));
    }
    table.trim_fmt()
}
