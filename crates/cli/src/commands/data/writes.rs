//! The commands that make one write.

use std::io::{self, Read};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use flotilla_client::Client;
use flotilla_types::{
    Condition, Error, Guard, LogRange, Mutation, RequestId, Write, Written, limits,
};
use serde_json::{Value, json};

use super::raw;
use crate::ClientOptions;
use crate::options::parse_duration;
use crate::terminal::escaped;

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
    /// Only if the key exists
    #[arg(long, conflicts_with_all = ["if_absent", "if_version"])]
    if_exists: bool,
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
    /// Have the key vanish after this long, such as 30s
    #[arg(long, value_name = "DURATION", value_parser = parse_ttl)]
    ttl: Option<Duration>,
    /// Only if the key does not exist, or its value is a number below this
    #[arg(long, value_name = "N", allow_negative_numbers = true)]
    #[arg(conflicts_with_all = ["if_absent", "if_exists", "if_version"])]
    if_below: Option<i64>,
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
    /// Only if the log ends at this position: the `end` of `read --json`, or 0 for no record
    #[arg(long, value_name = "P")]
    if_ends_at: Option<u64>,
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
        &self,
        options: &ClientOptions,
        guards: Vec<Guard>,
        mutations: impl IntoIterator<Item = Mutation>,
    ) -> anyhow::Result<Written> {
        let write = self.checked(guards, mutations)?;
        send(&options.connect().await?, self, write).await
    }

    pub fn checked(
        &self,
        guards: Vec<Guard>,
        mutations: impl IntoIterator<Item = Mutation>,
    ) -> Result<Write, Error> {
        let id = self.request_id.unwrap_or_else(RequestId::generate);
        let mutations = mutations.into_iter().collect();
        let write = Write { id, partition: self.partition.clone(), guards, mutations };
        write.validate().map(|()| write)
    }
}

/// Explains a failed guard, and names the id of a write whose outcome is unknown.
pub async fn send(client: &Client, target: &Target, mut write: Write) -> anyhow::Result<Written> {
    let outcome = match target.request_id {
        Some(_) => client.write(write.clone()).await,
        None => client.write_or_redate(&mut write).await,
    };
    let Write { id, guards, .. } = write;
    match outcome {
        Err(error @ Error::GuardFailed { guard, version }) => {
            // A reused request id is answered for its first write, whose guards may differ.
            let Some(guard) = guards.get(guard as usize) else { return Err(error.into()) };
            let name = escaped(&guard.key);
            Err(error).context(match (guard.condition, version) {
                (Condition::LogEndsAt(_), end) => format!("{name} ends at {}", end.unwrap_or(0)),
                (Condition::Below(bound), _) => format!("{name} is not below {bound}"),
                (_, Some(version)) => format!("{name} exists, at version {version}"),
                (_, None) => format!("{name} does not exist"),
            })
        }
        Err(error) if error.is_outcome_unknown() => {
            Err(error).context(format!("the write with --request-id {id}"))
        }
        result => Ok(result?),
    }
}

impl OnlyIf {
    fn guards(&self, key: &Bytes) -> Vec<Guard> {
        let condition = match self.if_version {
            Some(version) => Condition::Version(version),
            None if self.if_absent => Condition::Absent,
            None if self.if_exists => Condition::Exists,
            None => return Vec::new(),
        };
        vec![Guard { key: key.clone(), condition }]
    }
}

impl Put {
    pub async fn run(self) -> anyhow::Result<()> {
        let guards = match self.if_below {
            Some(bound) => {
                vec![Guard { key: self.key.clone(), condition: Condition::Below(bound) }]
            }
            None => self.only_if.guards(&self.key),
        };
        let (key, value) = (self.key, or_stdin(self.value)?);
        let put = match self.ttl {
            None => Mutation::Put { key, value },
            Some(ttl) => Mutation::PutWithTtl { key, value, ttl },
        };
        let written = self.target.write(&self.options, guards, [put]).await?;
        let version = written.effects[0].version;
        print(&self.options, &written, json!({ "version": version }), format!("version {version}"))
    }
}

impl Delete {
    /// Only a guard can tell whether there was a key. Deleting none still succeeds, unless the caller
    /// gave a guard of its own.
    pub async fn run(self) -> anyhow::Result<()> {
        let guard = |condition| vec![Guard { key: self.key.clone(), condition }];
        let (own, delete) =
            (self.only_if.guards(&self.key), Mutation::Delete { key: self.key.clone() });
        let is_guarded = !own.is_empty();
        let guards = if is_guarded { own } else { guard(Condition::Exists) };
        let write = self.target.checked(guards, [delete])?;
        let client = self.options.connect().await?;
        let written = match send(&client, &self.target, write.clone()).await {
            Ok(written) if !self.only_if.if_absent => {
                return print(
                    &self.options,
                    &written,
                    json!({ "deleted": true }),
                    "deleted".into(),
                );
            }
            Ok(written) => Some(written),
            // Any other client sends no guard. The id is taken, so this can only fetch its outcome.
            Err(error)
                if !is_guarded && error.downcast_ref() == Some(&Error::reused_request_id()) =>
            {
                let written =
                    send(&client, &self.target, Write { guards: Vec::new(), ..write }).await?;
                let text = "already done by an earlier attempt".into();
                return print(&self.options, &written, json!({ "deleted": null }), text);
            }
            Err(error)
                if is_guarded
                    || !matches!(error.downcast_ref(), Some(Error::GuardFailed { .. })) =>
            {
                return Err(error);
            }
            // A failure names no shard, term or leader, so JSON gets them from a write that changes nothing.
            Err(_) if self.options.json => {
                let (id, guards) = (RequestId::generate(), guard(Condition::Absent));
                client.write_or_redate(&mut Write { id, guards, ..write }).await.ok()
            }
            Err(_) => None,
        };
        let key = escaped(&self.key);
        if has_records(&client, &self.target.partition, &self.key).await == Ok(true) {
            say!("note: the log {key} is no key, and stays; `flotilla drop --log` removes it");
        }
        let (fields, text) =
            (json!({ "deleted": false }), format!("nothing to delete: no key {key}"));
        match written {
            Some(written) => print(&self.options, &written, fields, text),
            None => self.options.print_done(&fields, text),
        }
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
        let guard = |end| Guard { key: self.log.clone(), condition: Condition::LogEndsAt(end) };
        let guards = Vec::from_iter(self.if_ends_at.map(guard));
        let append = Mutation::Append { log: self.log, record: or_stdin(self.record)? };
        let written = self.target.write(&self.options, guards, [append]).await?;
        let position = written.effects[0].version;
        let fields = json!({ "position": position });
        print(&self.options, &written, fields, format!("position {position}"))
    }
}

impl Trim {
    pub async fn run(self) -> anyhow::Result<()> {
        let before = self.position.or(self.before).expect("clap requires one of them");
        let trim = Mutation::Trim { log: self.log.clone(), before };
        let trim = self.target.checked(Vec::new(), [trim])?;
        let client = self.options.connect().await?;
        let written = send(&client, &self.target, trim).await?;
        note_if_a_key(&client, &self.target.partition, &self.log).await;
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
    options.print_done(&fields, text)
}

pub fn parse_ttl(text: &str) -> Result<Duration, String> {
    let ttl = parse_duration(text).map_err(|error| error.to_string())?;
    if ttl.is_zero() { Err("a TTL must be above 0".into()) } else { Ok(ttl) }
}

/// Keys and logs have separate names, which a command on a log may have overlooked.
pub async fn note_if_a_key(client: &Client, partition: &Bytes, name: &Bytes) {
    if let Ok(Some(_)) = client.get(partition.clone(), name.clone()).await {
        say!("note: the key {} is no log, and stays; `flotilla delete` removes it", escaped(name));
    }
}

pub async fn has_records(client: &Client, partition: &Bytes, log: &Bytes) -> Result<bool, Error> {
    let page = client.read_log(partition.clone(), log.clone(), LogRange::LATEST, 1, true).await?;
    Ok(!page.records.is_empty())
}

/// A value of `-` stands for standard input, in every command.
pub fn or_stdin(argument: Bytes) -> io::Result<Bytes> {
    if argument != "-" {
        return Ok(argument);
    }
    // One byte over the limit is enough to be refused.
    let mut value = Vec::new();
    io::stdin().take(limits::VALUE_BYTES as u64 + 1).read_to_end(&mut value)?;
    Ok(value.into())
}
