//! `flotilla settle-streams`, which finalizing an upgrade and a restore run too.

use std::cell::Cell;
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::time::Duration;

use anyhow::{Context, ensure};
use flotilla_gateway::{Settling, Verdict};
use serde_json::json;
use tokio::time::Instant;

use super::data::show::set_bytes;
use crate::ClientOptions;
use crate::terminal::escaped;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// By a command whose own result is something else.
const MOST_NAMED: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// Go through this partition only
    partition: Option<OsString>,

    /// And only through the stream in this log
    log: Option<OsString>,

    /// Let each doubtful stream go on for good, with all its records
    #[arg(long)]
    keep: bool,

    /// Delete each doubtful stream, and every record of its log
    #[arg(long, conflicts_with = "keep")]
    expire: bool,

    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(Args { partition, log, keep, expire, client }: Args) -> anyhow::Result<()> {
    let (verdict, state) = match (keep, expire) {
        (true, _) => (Some(Verdict::Keep), "kept"),
        (_, true) => (Some(Verdict::Expire), "expired"),
        _ => (None, "doubtful"),
    };
    let count = Cell::new(0);
    let on_doubtful = &|partition: &[u8], log: &[u8]| {
        count.set(count.get() + 1);
        let mut value = json!({ "stream": state });
        set_bytes(&mut value, "partition", partition);
        set_bytes(&mut value, "log", log);
        let (partition, log) = (escaped(partition), escaped(log));
        _ = client.print_done(&value, format_args!("{partition}\t{log}\t{state}"));
    };
    let [partition, log] = [partition, log].map(|name| name.map(|it| it.into_vec().into()));
    let settling = Settling { verdict, partition, log, on_doubtful, on_progress: &progress() };
    settling.run(client.connect_to_stay().await?).await?;
    if verdict.is_some() { Ok(()) } else { check_none_doubtful(count.get()) }
}

/// For a command that may have brought streams of format 5. `done` says what it has finished.
pub async fn after(done: &str, client: &ClientOptions) -> anyhow::Result<()> {
    let count = Cell::new(0);
    let on_doubtful = &|partition: &[u8], log: &[u8]| {
        if count.replace(count.get() + 1) < MOST_NAMED {
            let (partition, log) = (escaped(partition), escaped(log));
            say!("doubtful: the stream in log \"{log}\" of partition \"{partition}\"");
        }
    };
    let on_progress = &progress();
    let settling = Settling { verdict: None, partition: None, log: None, on_doubtful, on_progress };
    let settle = async { settling.run(client.connect_to_stay().await?).await };
    settle.await.with_context(|| {
        format!("{done}, but its streams were not all checked. Run `flotilla settle-streams`")
    })?;
    check_none_doubtful(count.get()).with_context(|| format!("{done}, but one step is left"))
}

fn check_none_doubtful(count: usize) -> anyhow::Result<()> {
    ensure!(
        count == 0,
        "{count} of the gateway's streams have ended, with records in their logs that may have come \
         later. Nothing of theirs was changed. Run `flotilla settle-streams` with --keep or --expire"
    );
    Ok(())
}

fn progress() -> impl Fn(usize) {
    let told_at = Cell::new(Instant::now());
    move |partitions| {
        if told_at.get().elapsed() >= PROGRESS_INTERVAL {
            told_at.set(Instant::now());
            say!("looked for the gateway's streams in {partitions} partitions");
        }
    }
}
