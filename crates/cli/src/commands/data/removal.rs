//! The commands that edit a record, or drop many things at once.

use anyhow::Context;
use bytes::Bytes;
use flotilla_client::Client;
use flotilla_proto::prefix_end;
use flotilla_types::{Error, Mutation};
use serde_json::json;

use super::raw;
use super::writes::{Target, has_records, note_if_a_key, or_stdin, print, send};
use crate::ClientOptions;
use crate::terminal::escaped;

#[derive(clap::Args)]
pub struct Erase {
    #[command(flatten)]
    target: Target,
    #[arg(value_parser = raw())]
    log: Bytes,
    position: u64,
    #[command(flatten)]
    options: ClientOptions,
}

#[derive(clap::Args)]
pub struct Replace {
    #[command(flatten)]
    target: Target,
    #[arg(value_parser = raw())]
    log: Bytes,
    position: u64,
    /// `-` reads it from stdin
    #[arg(value_parser = raw(), allow_negative_numbers = true)]
    record: Bytes,
    #[command(flatten)]
    options: ClientOptions,
}

#[derive(clap::Args)]
pub struct Drop {
    #[command(flatten)]
    target: Target,
    /// Only this log
    #[arg(long, value_parser = raw(), conflicts_with = "prefix")]
    log: Option<Bytes>,
    /// Only the keys that start with this
    #[arg(long, value_name = "P", value_parser = raw())]
    prefix: Option<Bytes>,
    #[command(flatten)]
    options: ClientOptions,
}

impl Erase {
    pub async fn run(self) -> anyhow::Result<()> {
        let erase = Mutation::Erase { log: self.log, position: self.position };
        edit(self.target, &self.options, erase, format!("erased {}", self.position)).await
    }
}

impl Replace {
    pub async fn run(self) -> anyhow::Result<()> {
        let (position, record) = (self.position, or_stdin(self.record)?);
        let replace = Mutation::Replace { log: self.log, position, record };
        edit(self.target, &self.options, replace, format!("replaced {position}")).await
    }
}

async fn edit(
    target: Target,
    options: &ClientOptions,
    edit: Mutation,
    done: String,
) -> anyhow::Result<()> {
    let written = target.write(options, Vec::new(), [edit]).await?;
    let marker = written.effects[0].version;
    print(
        options,
        &written,
        json!({ "position": marker }),
        format!("{done}, with a marker at {marker}"),
    )
}

impl Drop {
    /// A drop reads nothing, so it cannot say what it removed. The command looks just before, and says
    /// what is true afterwards either way.
    pub async fn run(self) -> anyhow::Result<()> {
        let partition = &self.target.partition;
        let (drop, what) = match (self.log.clone(), self.prefix) {
            (Some(log), _) => {
                (Mutation::DropLog { log: log.clone() }, format!("the log {}", escaped(&log)))
            }
            (_, Some(prefix)) => {
                let what = format!("the keys that start with '{}'", escaped(&prefix));
                (Mutation::DropKeys { prefix }, what)
            }
            (None, None) => {
                (Mutation::DropPartition, format!("the partition {}", escaped(partition)))
            }
        };
        let write = self.target.checked(Vec::new(), [drop.clone()])?;
        let client = self.options.connect().await?;
        let found = holds_any(&client, partition, drop).await.context("nothing was dropped")?;
        let written = send(&client, &self.target, write).await?;
        if let Some(log) = &self.log {
            note_if_a_key(&client, partition, log).await;
        }
        let text = if found {
            format!("dropped {what}")
        } else {
            format!("found nothing to drop in {what}")
        };
        print(
            &self.options,
            &written,
            json!({ "version": written.effects[0].version, "found": found }),
            text,
        )
    }
}

async fn holds_any(client: &Client, partition: &Bytes, drop: Mutation) -> Result<bool, Error> {
    let has_keys = async |prefix: Bytes| {
        let page = client.scan(partition.clone(), prefix.clone(), prefix_end(&prefix), 1).await?;
        Ok::<_, Error>(!page.items.is_empty())
    };
    match drop {
        Mutation::DropLog { log } => has_records(client, partition, &log).await,
        Mutation::DropKeys { prefix } => has_keys(prefix).await,
        _ if has_keys(Bytes::new()).await? => Ok(true),
        _ => {
            let mut page = client.list_logs(partition.clone(), None, 1).await?;
            while page.names.is_empty() && page.next.is_some() {
                page = client.list_logs(partition.clone(), page.next, 1).await?;
            }
            Ok(!page.names.is_empty())
        }
    }
}
