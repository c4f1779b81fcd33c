//! The commands that read.
//!
//! As text, bytes are printed as they are. In JSON they are strings; one that is not UTF-8 is also
//! given exactly, in a field whose name ends in `_base64`.

use std::io::{self, Write};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use flotilla_client::{Client, Followed};
use flotilla_proto::v1::ScanRequest;
use flotilla_types::{Error, Item, LogPage, LogRange, Query, Record, limits};
use serde_json::{Value, json};

use super::raw;
use crate::ClientOptions;
use crate::exit::Failure;

#[derive(clap::Args)]
pub struct Get {
    #[arg(value_parser = raw())]
    partition: Bytes,
    #[arg(value_parser = raw())]
    key: Bytes,
    #[command(flatten)]
    options: ClientOptions,
}

#[derive(clap::Args)]
pub struct Scan {
    #[arg(value_parser = raw())]
    partition: Bytes,
    /// Only keys that start with this
    #[arg(long, value_parser = raw())]
    prefix: Option<Bytes>,
    /// The first key
    #[arg(long, alias = "from", value_name = "KEY", value_parser = raw())]
    start: Option<Bytes>,
    /// The key to stop before
    #[arg(long, alias = "to", value_name = "KEY", value_parser = raw())]
    end: Option<Bytes>,
    /// At most this many keys
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    #[command(flatten)]
    options: ClientOptions,
}

#[derive(clap::Args)]
pub struct Read {
    #[arg(value_parser = raw())]
    partition: Bytes,
    #[arg(value_parser = raw())]
    log: Bytes,
    /// The records from this position on [default: the whole log]
    #[arg(long, value_name = "P", conflicts_with_all = ["before", "latest"])]
    from: Option<u64>,
    /// The newest records before this position
    #[arg(long, value_name = "P")]
    before: Option<u64>,
    /// The newest N records
    #[arg(long, value_name = "N", conflicts_with = "limit")]
    latest: Option<usize>,
    /// At most this many records
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    #[command(flatten)]
    options: ClientOptions,
}

#[derive(clap::Args)]
pub struct Follow {
    #[arg(value_parser = raw())]
    partition: Bytes,
    #[arg(value_parser = raw())]
    log: Bytes,
    /// Start at this position
    #[arg(long, value_name = "P", default_value_t = 0, conflicts_with = "latest")]
    from: u64,
    /// Start with the newest N records; 0 for only those yet to come
    #[arg(long, value_name = "N")]
    latest: Option<usize>,
    /// Exit after this many records
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    #[command(flatten)]
    options: ClientOptions,
}

impl Get {
    pub async fn run(self) -> anyhow::Result<()> {
        let item = self.options.connect().await?.get(self.partition, self.key).await?;
        let item = item.ok_or_else(|| Failure::NotFound("no such key".into()))?;
        if self.options.json {
            return self.options.print(&item_json(&item), "");
        }
        print_line(&[&item.value])
    }
}

impl Scan {
    pub async fn run(self) -> anyhow::Result<()> {
        let (prefix, start) = (self.prefix.unwrap_or_default(), self.start.unwrap_or_default());
        let request =
            ScanRequest { partition: self.partition, prefix, start, end: self.end, limit: 0 };
        let Query::Scan { partition, start, end, .. } = request.try_into()? else {
            unreachable!("a scan request is a scan");
        };
        let client = self.options.connect().await?;
        let (mut items, mut next) = (Vec::new(), Some(start));
        while let Some(room) = room_left(self.limit, items.len())
            && let Some(start) = next.take()
        {
            let page = client.scan(partition.clone(), start, end.clone(), room).await?;
            items.extend(page.items);
            next = page.next;
        }

        if self.options.json {
            let mut object = json!({ "items": Value::from_iter(items.iter().map(item_json)) });
            if let Some(next) = &next {
                set_bytes(&mut object, "next", next);
            }
            return self.options.print(&object, "");
        }
        items.iter().try_for_each(|item| print_line(&[&item.key, &item.value]))
    }
}

impl Read {
    pub async fn run(self) -> anyhow::Result<()> {
        let range = match (self.before, self.latest) {
            (Some(position), _) => LogRange::Before(position),
            (None, Some(_)) => LogRange::LATEST,
            (None, None) => LogRange::From(self.from.unwrap_or(0)),
        };
        let client = self.options.connect().await?;
        let limit = self.latest.or(self.limit);
        let LogPage { records, trimmed_before, more } =
            read_pages(&client, &self.partition, &self.log, range, limit).await?;

        if self.options.json {
            let records = Value::from_iter(records.iter().map(record_json));
            let object =
                json!({ "records": records, "trimmed_before": trimmed_before, "more": more });
            return self.options.print(&object, "");
        }
        if let Some(mark) = trimmed_before {
            note_trim(mark);
        }
        records.iter().try_for_each(print_record)
    }
}

impl Follow {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.options.connect().await?;
        let mut from = self.from;
        if let Some(count) = self.latest {
            let limit = Some(count.max(1));
            let page =
                read_pages(&client, &self.partition, &self.log, LogRange::LATEST, limit).await?;
            from = page.records.first().map_or(0, |oldest| oldest.position + u64::from(count == 0));
        }

        let mut follower = client.follow(self.partition, self.log, from);
        let mut printed = 0;
        while room_left(self.limit, printed).is_some() {
            match follower.next().await? {
                Followed::Trimmed { before } => note_trim(before),
                Followed::Record(record) => {
                    printed += 1;
                    if self.options.json {
                        self.options.print(&record_json(&record), "")?;
                    } else {
                        print_record(&record)?;
                    }
                }
            }
        }
        Ok(())
    }
}

/// Reads page after page, to the end of the range or the limit, and joins them.
async fn read_pages(
    client: &Client,
    partition: &Bytes,
    log: &Bytes,
    mut range: LogRange,
    limit: Option<usize>,
) -> Result<LogPage, Error> {
    let mut all = LogPage { more: true, ..LogPage::default() };
    while all.more
        && let Some(room) = room_left(limit, all.records.len())
    {
        let page = client.read(partition.clone(), log.clone(), range, room).await?;
        all.trimmed_before = all.trimmed_before.max(page.trimmed_before);
        all.more = page.more;
        let (Some(first), Some(last)) = (page.records.first(), page.records.last()) else { break };
        range = match range {
            LogRange::From(_) | LogRange::Since(_) => LogRange::From(last.position + 1),
            LogRange::Before(_) => LogRange::Before(first.position),
        };
        all.records.extend(page.records);
    }
    all.records.sort_by_key(|record| record.position);
    Ok(all)
}

/// How many to ask for next, unless the limit is reached.
fn room_left(limit: Option<usize>, have: usize) -> Option<u32> {
    let room = limit.unwrap_or(usize::MAX).saturating_sub(have);
    (room > 0).then_some(room.min(limits::PAGE_ITEMS as usize) as u32)
}

fn item_json(item: &Item) -> Value {
    let mut object = json!({ "version": item.version });
    set_bytes(&mut object, "key", &item.key);
    set_bytes(&mut object, "value", &item.value);
    object
}

fn record_json(record: &Record) -> Value {
    let mut object = json!({ "position": record.position });
    set_bytes(&mut object, "value", &record.value);
    object
}

fn set_bytes(object: &mut Value, field: &str, bytes: &[u8]) {
    object[field] = String::from_utf8_lossy(bytes).into();
    if str::from_utf8(bytes).is_err() {
        object[format!("{field}_base64")] = BASE64_STANDARD.encode(bytes).into();
    }
}

fn print_record(record: &Record) -> anyhow::Result<()> {
    print_line(&[record.position.to_string().as_bytes(), &record.value])
}

fn print_line(columns: &[&[u8]]) -> anyhow::Result<()> {
    let mut line = columns.join(&b'\t');
    line.push(b'\n');
    Ok(io::stdout().write_all(&line)?)
}

fn note_trim(mark: u64) {
    eprintln!("note: the records before position {mark} were trimmed");
}
