//! `flotilla backup` and `flotilla restore`.

use std::cell::Cell;
use std::io::IsTerminal;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use bytesize::ByteSize;
use flotilla_backup::{Archive, Manifest, Progress, Settings};
use flotilla_types::Epoch;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;

use crate::ClientOptions;

/// Between lines of progress, when they go to a file.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// The backup's directory
    directory: PathBuf,

    /// The most to copy in a second, over the whole cluster
    #[arg(long, default_value = "64MiB", value_name = "SIZE")]
    rate: ByteSize,

    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// Only check that the backup is whole; needs no cluster
    #[arg(long)]
    verify_only: bool,

    /// Begin in this epoch or a later one. If a backup of the same cluster has been restored before,
    /// name one above any that the result reached, so that its positions are not used again
    #[arg(long, default_value_t = 0, hide_default_value = true, conflicts_with = "verify_only")]
    epoch: u16,

    #[command(flatten)]
    args: Args,
}

pub async fn backup(args: Args) -> anyhow::Result<()> {
    let progress = show_progress();
    let manifest = flotilla_backup::back_up(&args.directory, &args.settings(&progress)).await?;
    drop(progress);
    args.print("backed up", &manifest, manifest.epoch)
}

pub async fn restore(RestoreArgs { verify_only, epoch, args }: RestoreArgs) -> anyhow::Result<()> {
    let progress = show_progress();
    let archive = Archive::verify(&args.directory, &progress).await?;
    let (done, epoch) = if verify_only {
        ("verified", archive.manifest.epoch)
    } else {
        let settings = args.settings(&progress);
        ("restored", flotilla_backup::restore(&archive, Epoch(epoch), &settings).await?)
    };
    drop(progress);
    args.print(done, &archive.manifest, epoch)
}

impl Args {
    fn settings<'a>(&'a self, progress: &'a dyn Fn(Progress)) -> Settings<'a> {
        let client = self.client.client_options();
        Settings { addrs: &self.client.addr, client, bytes_per_s: self.rate.as_u64(), progress }
    }

    fn print(&self, done: &str, manifest: &Manifest, epoch: Epoch) -> anyhow::Result<()> {
        let cluster = manifest.cluster.to_string();
        let shards = manifest.shard_count();
        let bytes = manifest.bytes();
        let began = SystemTime::UNIX_EPOCH + Duration::from_millis(manifest.began.0);
        let began = humantime::format_rfc3339_seconds(began).to_string();
        let size = ByteSize(bytes);
        self.client.print(
            &json!({ "cluster": cluster, "shards": shards, "bytes": bytes, "began": began, "epoch": epoch }),
            format_args!("{done} {shards} shards of cluster {cluster}, as of {began}: {size}, in epoch {epoch}"),
        )
    }
}

/// A bar on a terminal, and otherwise a line now and then.
fn show_progress() -> impl Fn(Progress) {
    let style = ProgressStyle::with_template("{wide_bar} {msg}").expect("the template is valid");
    let bar = ProgressBar::new(0).with_style(style);
    let (is_terminal, logged_at) = (std::io::stderr().is_terminal(), Cell::new(Instant::now()));
    move |Progress { stage, shards_done, shards, bytes }| {
        let line = format!("{stage}: {shards_done} of {shards} shards, {}", ByteSize(bytes));
        if is_terminal {
            bar.set_length(shards.into());
            bar.set_position(shards_done.into());
            bar.set_message(line);
        } else if logged_at.get().elapsed() >= LOG_INTERVAL {
            logged_at.set(Instant::now());
            eprintln!("{line}");
        }
    }
}
