//! The commands that make one write.

use std::io::{self, Read};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use flotilla_types::{Condition, Error, Guard, Mutation, RequestId, Write, Written, limits};
use serde_json::{Value, json};

use super::raw;
use crate::ClientOptions;

/// What every write takes.
#[derive(clap::Args)]
pub struct Target {
    #[arg(value_parser = raw())]
    pub partition: Bytes,
    /// A UUIDv7. Writes to one partition with the same id take effect at most once
    #[arg(long, value_name = "UUID")]
    pub request_id: Option<RequestId>,
}

#[derive(clap::Args)]
struct OnlyIf {
    /// Only if the key does not exist
    #[arg(long, conflicts_with = "if_version")]
    if_absent: bool,
    /// Only if the key is at this version
    #[arg(long, value_name = "V")]
    if_version: Option<u64>,
}

#[derive(clap::Args)]
pub struct Put {
    #[command(flatten)]
    target: Target,
    #[arg(value_parser = raw())]
    key: Bytes,
    /// `-` reads it from stdin
    #[arg(value_parser = raw(), allow_negative_numbers = true)]
    value: Bytes,
    #[command(flatten)]
    only_if: OnlyIf,
    #[command(flatten)]
    options: ClientOptions,
}

#[derive(clap::Args)]
pub struct Delete {
    #[command(flatten)]
    target: Target,
    #[arg(value_parser = raw())]
    key: Bytes,
    #[command(flatten)]
    only_if: OnlyIf,
    #[command(flatten)]
    options: ClientOptions,
}

#[derive(clap::Args)]
pub struct Increment {
    #[command(flatten)]
    target: Target,
    #[arg(value_parser = raw())]
    key: Bytes,
    #[arg(default_value_t = 1, allow_negative_numbers = true)]
    delta: i64,
    #[command(flatten)]
    options: ClientOptions,
}

#[derive(clap::Args)]
pub struct Append {
    #[command(flatten)]
    target: Target,
    #[arg(value_parser = raw())]
    log: Bytes,
    /// `-` reads it from stdin
    #[arg(value_parser = raw(), allow_negative_numbers = true)]
    record: Bytes,
    #[command(flatten)]
    options: ClientOptions,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("mark").required(true))]
pub struct Trim {
    #[command(flatten)]
    target: Target,
    #[arg(value_parser = raw())]
    log: Bytes,
    /// The first position to keep
    #[arg(group = "mark")]
    position: Option<u64>,
    /// The same, as an option
    #[arg(long, value_name = "P", group = "mark")]
    before: Option<u64>,
    #[command(flatten)]
    options: ClientOptions,
}

impl Target {
    pub async fn write(
        self,
        options: &ClientOptions,
        guards: Vec<Guard>,
        mutations: impl IntoIterator<Item = Mutation>,
    ) -> anyhow::Result<Written> {
        let id = self.request_id.unwrap_or_else(RequestId::generate);
        let mutations = mutations.into_iter().collect();
        let write = Write { id, partition: self.partition, guards, mutations };
        write.validate()?;
        let guards = write.guards.clone();
        match options.connect().await?.write(write).await {
            Err(error @ Error::GuardFailed { guard, version }) => {
                // A reused request id is answered for its first write, whose guards may differ.
                let Some(guard) = guards.get(guard as usize) else { return Err(error.into()) };
                let key = String::from_utf8_lossy(&guard.key);
                Err(error).context(match version {
                    Some(version) => format!("{key} exists, at version {version}"),
                    None => format!("{key} does not exist"),
                })
            }
            Err(error) if error.is_outcome_unknown() => {
                Err(error).context(format!("the write with --request-id {id}"))
            }
            result => Ok(result?),
        }
    }
}

impl OnlyIf {
    fn guards(&self, key: &Bytes) -> Vec<Guard> {
        let condition = match self.if_version {
            Some(version) => Condition::Version(version),
            None if self.if_absent => Condition::Absent,
            None => return Vec::new(),
        };
        vec![Guard { key: key.clone(), condition }]
    }
}

impl Put {
    pub async fn run(self) -> anyhow::Result<()> {
        let guards = self.only_if.guards(&self.key);
        let put = Mutation::Put { key: self.key, value: or_stdin(self.value)? };
        let written = self.target.write(&self.options, guards, [put]).await?;
        let version = written.effects[0].version;
        print(&self.options, &written, json!({ "version": version }), format!("version {version}"))
    }
}

impl Delete {
    pub async fn run(self) -> anyhow::Result<()> {
        let guards = self.only_if.guards(&self.key);
        let delete = Mutation::Delete { key: self.key };
        let written = self.target.write(&self.options, guards, [delete]).await?;
        print(&self.options, &written, json!({}), "deleted".into())
    }
}

impl Increment {
    pub async fn run(self) -> anyhow::Result<()> {
        let increment = Mutation::Increment { key: self.key, delta: self.delta };
        let written = self.target.write(&self.options, Vec::new(), [increment]).await?;
        let effect = written.effects[0];
        let value = effect.counter.context("the node did not return the counter")?;
        let fields = json!({ "value": value, "version": effect.version });
        print(&self.options, &written, fields, value.to_string())
    }
}

impl Append {
    pub async fn run(self) -> anyhow::Result<()> {
        let append = Mutation::Append { log: self.log, record: or_stdin(self.record)? };
        let written = self.target.write(&self.options, Vec::new(), [append]).await?;
        let position = written.effects[0].version;
        let fields = json!({ "position": position });
        print(&self.options, &written, fields, format!("position {position}"))
    }
}

impl Trim {
    pub async fn run(self) -> anyhow::Result<()> {
        let before = self.position.or(self.before).expect("clap requires one of them");
        let trim = Mutation::Trim { log: self.log, before };
        let written = self.target.write(&self.options, Vec::new(), [trim]).await?;
        let mark = written.effects[0].version;
        let fields = json!({ "trimmed_before": mark });
        print(&self.options, &written, fields, format!("trimmed before {mark}"))
    }
}

pub fn set_max_age(log: Bytes, age: Duration) -> Mutation {
    Mutation::SetMaxAge { log, max_age: (!age.is_zero()).then_some(age) }
}

/// Prints `text`, or under `--json` the object `fields` with who acknowledged the write.
pub fn print(
    options: &ClientOptions,
    written: &Written,
    mut fields: Value,
    text: String,
) -> anyhow::Result<()> {
    fields["shard"] = written.shard.0.into();
    fields["term"] = written.term.into();
    fields["leader"] = written.leader.0.into();
    options.print(&fields, text)
}

fn or_stdin(argument: Bytes) -> io::Result<Bytes> {
    if argument != "-" {
        return Ok(argument);
    }
    // One byte over the limit is enough to be refused.
    let mut value = Vec::new();
    io::stdin().take(limits::VALUE_BYTES as u64 + 1).read_to_end(&mut value)?;
    Ok(value.into())
}
