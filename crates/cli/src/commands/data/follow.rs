//! `flotilla follow`.

use bytes::Bytes;
use flotilla_client::{Error, Event, Subscription, Target};
use flotilla_types::LogRange;

use super::raw;
use super::reads::{read_pages, room_left};
use super::show::{note_trim, print_record, record_json};
use crate::ClientOptions;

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
    /// Also show erased records, and the markers of erasures and replacements
    #[arg(long)]
    edits: bool,
    #[command(flatten)]
    options: ClientOptions,
}

impl Follow {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.options.connect_to_stay().await?;
        let mut from = self.from;
        if let Some(count) = self.latest {
            let limit = Some(count.max(1));
            let page = read_pages(
                &client,
                &self.partition,
                &self.log,
                LogRange::LATEST,
                limit,
                self.edits,
            )
            .await?;
            from = page.records.first().map_or(0, |oldest| oldest.position + u64::from(count == 0));
        }

        let (target, log) =
            (Target::Log { edits: self.edits }, Subscription::log(self.partition, self.log, from));
        let mut follower = client.subscribe(Subscription { target, ..log });
        let mut printed = 0;
        while room_left(self.limit, printed).is_some() {
            let event = match follower.next().await {
                Err(Error::ForeignPosition { resume_from }) => {
                    say!(
                        "note: the position is not from this shard's history, so forget any records from \
                         position {resume_from} on; the log is followed again from there"
                    );
                    continue;
                }
                event => event?,
            };
            match event {
                Event::TrimmedBefore(before) => note_trim(before),
                Event::Record(record) => {
                    printed += 1;
                    if self.options.json {
                        self.options.print(&record_json(&record, self.edits), "")?;
                    } else {
                        print_record(&record, self.edits)?;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }
}
