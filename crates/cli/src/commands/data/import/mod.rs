//! `flotilla import`. The file is first [surveyed](survey) whole, and [placed](placing) in the ledger of each
//! [target], so that a file which is refused has changed nothing. Then one thread reads the next window of [lines]
//! while the targets of the last are written, many at a time.

mod ledger;
mod lines;
mod old_ledger;
mod placing;
mod store;
mod streams;
mod survey;
mod target;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, ensure};
use flotilla_types::WallTime;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use self::ledger::Ledger;
use self::lines::{Lines, TargetId, WINDOW_BYTES, Window};
use self::store::{Cluster, Store};
use self::survey::{File, Survey};
use self::target::{BATCH_ENTRIES, CALLS_AT_ONCE, Importer, Target};
use super::input::{Rereadable, open_to_reread};
use crate::ClientOptions;

/// Between the lines of progress, where there is no terminal for a bar.
const LOG_INTERVAL: Duration = Duration::from_secs(5);
const CHANGED: &str = "the file changed while it was being read";
const NOTHING: &str = "nothing was imported";

#[derive(clap::Args)]
#[command(
    after_help = r#"Each line is a record or a key, and each log's records are in the order of their times:
  {"partition": "room/1", "log": "messages", "time": "2024-05-01T09:30:00Z", "value": "hello"}
  {"partition": "room/1", "key": "topic", "value": "Boats"}

If it stops, run it again: it adds nothing twice."#
)]
pub struct Import {
    /// JSON lines. `-` reads them from stdin
    file: PathBuf,
    /// Which part of the history the file is: a number, which gives the parts their order, or a name.
    /// A file without one is the first
    #[arg(long, value_name = "NUMBER|NAME")]
    part: Option<String>,
    /// Says that the file comes after this part, where neither their numbers nor their times show it.
    /// `earlier-releases` says that every import by release 0.2 or 0.3 has ended, and comes before this file
    #[arg(long, value_name = "PART", requires = "part")]
    after: Vec<String>,
    #[command(flatten)]
    options: ClientOptions,
}

/// Of entries.
#[derive(Default)]
struct Counts {
    imported: Cell<u64>,
    /// An earlier run imported these.
    skipped: Cell<u64>,
}

/// A file that none of its targets has refused.
struct Plan {
    file: File,
    targets: HashMap<TargetId, Target>,
}

impl Import {
    pub async fn run(self) -> anyhow::Result<()> {
        let store = Cluster {
            client: self.options.connect_to_stay().await?,
            timeout: self.options.timeout,
        };
        // A bad line then leaves nothing half done.
        let first_pass = tokio::task::spawn_blocking(move || {
            let mut file = open_to_reread(&self.file)?;
            anyhow::Ok((Survey::of(Lines::new(file.text()?), self.part, self.after)?, file))
        });
        let (mut survey, file) = first_pass.await?.context(NOTHING)?;
        if survey.ignored > 0 {
            let what = "in which an import or a restore kept its progress";
            say!("note: leaving out {} keys {what}", survey.ignored);
        }
        if let Some((time_ms, partition, line)) = &survey.latest {
            let has_come = store.has_come(partition, WallTime(*time_ms)).await.context(NOTHING)?;
            ensure!(
                has_come,
                "{NOTHING}: line {line}: its time is in the future, by the servers' clocks"
            );
        }
        let streams = std::mem::take(&mut survey.streams);
        let total = survey.shares.values().map(|share| share.all.entries).sum();
        let (importer, file) = (Importer::new(store, BATCH_ENTRIES), Arc::new(Mutex::new(file)));
        let read = || {
            let mut windows = read_ahead(file.clone());
            async move || windows.recv().await.context("the reader has failed")?
        };
        let plan = Plan::make(&importer.store, survey, read).await.context(NOTHING)?;
        let result = tokio::select! {
            result = plan.carry_out(&importer, read()) => result,
            never = show_progress(&importer.counts, total) => never,
        };
        let (imported, skipped) = (importer.counts.imported.get(), importer.counts.skipped.get());
        let partitions = result.with_context(|| match imported {
            // A batch that was on its way may have been applied.
            0 => "stopped before any line was confirmed as imported".into(),
            _ => format!(
                "stopped with at least {imported} more lines imported, which a rerun will pass over"
            ),
        })?;
        let started = streams::start_lifetimes(&importer.store, streams).await;
        started.context("every line is in, but some streams would never expire. Run this again")?;
        self.options.print_done(
            &json!({ "imported": imported, "skipped": skipped, "partitions": partitions }),
            format!("imported {imported} lines into {partitions} partitions, and passed over {skipped} that were in already"),
        )
    }
}

/// The last window is empty, or an error.
fn read_ahead(file: Arc<Mutex<Rereadable>>) -> mpsc::Receiver<anyhow::Result<Window>> {
    let (sender, windows) = mpsc::channel(1);
    std::thread::spawn(move || {
        let read = || {
            let mut file = file.lock().ok().context("the reader has failed")?;
            let mut lines = Lines::new(file.text()?);
            loop {
                let window = lines.next_window(WINDOW_BYTES)?;
                let is_last = window.is_empty();
                if sender.blocking_send(Ok(window)).is_err() || is_last {
                    return Ok(());
                }
            }
        };
        read().or_else(|error| sender.blocking_send(Err(error))).ok()
    });
    windows
}

impl Plan {
    /// It writes nothing. `read` begins a pass over the file, which is needed if a part has been made longer.
    async fn make<W: AsyncFnMut() -> anyhow::Result<Window>>(
        store: &impl Store,
        Survey { mut file, shares, .. }: Survey,
        read: impl FnOnce() -> W,
    ) -> anyhow::Result<Plan> {
        let reads = shares.into_iter().map(async |(id, share)| {
            let ledger = Ledger::read(store, &file, &share).await;
            anyhow::Ok((id, ledger.with_context(|| share.at(share.first_line))?, share))
        });
        let mut found: Vec<_> =
            stream::iter(reads).buffer_unordered(CALLS_AT_ONCE).try_collect().await?;
        let mut old = found.iter().filter_map(|(_, ledger, _)| ledger.old.as_ref());
        file.was_run_by_0_2 = old.any(|it| it.shows_a_run_by_0_2(&file));
        found.sort_unstable_by_key(|(.., share)| share.first_line);
        let place = |(id, ledger, share)| anyhow::Ok((id, Target::new(&file, share, ledger)?));
        let mut targets = found.into_iter().map(place).collect::<Result<HashMap<_, _>, _>>()?;
        if targets.values().any(|it| it.needs_comparing(&file)) {
            let mut next_window = read();
            while let Some(window) = Some(next_window().await?).filter(|it| !it.is_empty()) {
                for (id, entries) in window {
                    targets.get_mut(&id).context(CHANGED)?.pass_over(&entries)?;
                }
            }
            targets.values_mut().for_each(Target::rewind);
        }
        Ok(Plan { file, targets })
    }

    /// Returns the number of partitions.
    async fn carry_out(
        self,
        importer: &Importer<impl Store>,
        mut next_window: impl AsyncFnMut() -> anyhow::Result<Window>,
    ) -> anyhow::Result<usize> {
        let Plan { file, mut targets } = self;
        while let Some(window) = Some(next_window().await?).filter(|it| !it.is_empty()) {
            let mut imports = Vec::new();
            for (id, entries) in window {
                imports.push((id, targets.remove(&id).context(CHANGED)?, entries));
            }
            // A log's batches go one after another, so the busiest begin first.
            imports.sort_unstable_by_key(|(.., entries)| Reverse(entries.len()));
            let imports = imports.into_iter().map(async |(id, mut target, entries)| {
                target.import(importer, &file, &entries).await.map(|()| (id, target))
            });
            let done: Vec<_> =
                stream::iter(imports).buffer_unordered(CALLS_AT_ONCE).try_collect().await?;
            targets.extend(done);
        }
        ensure!(targets.values().all(Target::is_finished), CHANGED);
        Ok(targets.values().map(|it| &it.share.partition).collect::<HashSet<_>>().len())
    }
}

/// A bar on a terminal, and otherwise a line now and then.
async fn show_progress(counts: &Counts, total: u64) -> ! {
    let style = ProgressStyle::with_template("{wide_bar} {msg}").expect("the template is valid");
    let bar = ProgressBar::new(total).with_style(style);
    let began = Instant::now();
    loop {
        sleep(if bar.is_hidden() { LOG_INTERVAL } else { Duration::from_millis(200) }).await;
        let done = counts.imported.get() + counts.skipped.get();
        let line = format!(
            "{done} of {total} lines, {:.0} a second",
            done as f64 / began.elapsed().as_secs_f64()
        );
        if bar.is_hidden() {
            say!("{line}");
        }
        bar.set_position(done);
        bar.set_message(line);
    }
}
