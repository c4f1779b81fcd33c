//! `flotilla backup` and `flotilla restore`.

use std::cell::Cell;
use std::ffi::OsString;
use std::fs::File;
use std::io::{BufWriter, IsTerminal, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use bytesize::ByteSize;
use flotilla_backup::{
    Chain, Digest, Error, Moved, Partition, Place, Positions, Progress, Report, RestoredPartition,
    Scope, Settings,
};
use flotilla_types::{Epoch, Slice, WallTime};
use indicatif::{ProgressBar, ProgressStyle};
use rustix::fs::Mode;
use serde_json::json;

use super::data::show::set_bytes;
use crate::ClientOptions;
use crate::exit::Failure;
use crate::options::{parse_path, parse_rate};
use crate::terminal::escaped;

/// Between lines of progress, when they go to a file.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Common {
    /// The backup's directory, or s3://BUCKET/PREFIX. That takes AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY,
    /// and AWS_REGION or AWS_ENDPOINT_URL from the environment
    #[arg(value_name = "DIR|URL", value_parser = parse_path)]
    place: PathBuf,

    /// The backup is encrypted with the key in this file, which `flotilla cert backup-key` makes
    #[arg(long, value_name = "FILE", value_parser = parse_path)]
    key_file: Option<PathBuf>,

    /// The most that this process copies in a second, before compression
    #[arg(long, default_value = "64MiB", value_name = "SIZE", value_parser = parse_rate)]
    rate: ByteSize,

    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Args)]
pub struct Args {
    /// Add what has changed to the backup that is there. If there is none, take a whole one
    #[arg(long)]
    incremental: bool,

    /// Copy only this share of the shards, from 1/N to N/N, while other machines copy the rest to the same place
    #[arg(long, value_name = "I/N")]
    slice: Option<Slice>,

    /// Add to the backup only if it has this digest, which the last run printed
    #[arg(long, value_name = "SHA256", requires = "incremental")]
    digest: Option<Digest>,

    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// Only check that the backup is whole; needs no cluster
    #[arg(long)]
    verify_only: bool,

    /// Restore the data as of this increment, and not the last. The base is 0. What was erased since comes back
    #[arg(long, value_name = "N")]
    increment: Option<u32>,

    /// Refuse the backup unless it has this digest, which `flotilla backup` printed
    #[arg(long, value_name = "SHA256")]
    digest: Option<Digest>,

    /// Read only this share of the shards, from 1/N to N/N, while other machines read the rest
    #[arg(long, value_name = "I/N", conflicts_with = "partition")]
    slice: Option<Slice>,

    /// Restore only this partition. The cluster may be in use, if the partition is empty there
    #[arg(long, value_name = "P", conflicts_with = "epoch")]
    partition: Option<OsString>,

    /// Give the partition this name
    #[arg(long = "as", value_name = "Q", requires = "partition", conflicts_with = "verify_only")]
    new_name: Option<OsString>,

    /// Give the partition's records new positions, which changes every message's id. This file gets a line of JSON
    /// for each, with its log, its old position and its new one
    #[arg(long, value_name = "FILE", value_parser = parse_path, requires = "partition", conflicts_with = "verify_only")]
    new_positions: Option<PathBuf>,

    /// Begin in this epoch or a later one. If a backup of the same cluster has been restored before,
    /// name one above any that the result reached, so that its positions are not used again
    #[arg(long, default_value_t = 0, hide_default_value = true, conflicts_with = "verify_only")]
    epoch: u16,

    #[command(flatten)]
    common: Common,
}

pub async fn backup(Args { incremental, slice, digest, common }: Args) -> anyhow::Result<()> {
    // Only their owner may read a backup's files.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    let (place, progress) = (common.place()?, show_progress());
    let scope = Scope { is_incremental: incremental, slice: slice.unwrap_or(Slice::WHOLE), digest };
    let report = flotilla_backup::back_up(&place, scope, &common.settings(&progress)).await?;
    drop(progress);
    common.print("backed up", report, None)
}

pub async fn restore(args: RestoreArgs) -> anyhow::Result<()> {
    let RestoreArgs { verify_only, increment, epoch, ref common, .. } = args;
    let chain = Chain::open(&common.place()?, increment).await?;
    args.digest.map_or(Ok(()), |digest| chain.require(digest))?;
    if let Some(name) = &args.partition {
        return restore_partition(&chain, name.as_bytes(), &args).await;
    }
    let progress = show_progress();
    let slice = args.slice.unwrap_or(Slice::WHOLE);
    let archive = chain.verify(slice, crate::BUILD, &progress).await?;
    let report = match verify_only {
        true => Report { is_complete: slice == Slice::WHOLE, ..archive.report() },
        false => {
            let settings = common.settings(&progress);
            let restored = flotilla_backup::restore(&archive, Epoch(epoch), &settings).await;
            // The run that restored it may have been stopped before these last steps.
            if let Err(Error::AlreadyRestored) = restored {
                let status = common.client.admin().status().await;
                status.iter().for_each(|it| say!("give clients this address: {}", it.address));
                let done = "this backup has already been restored";
                super::settle_streams::after(done, &common.client).await?;
            }
            restored?
        }
    };
    drop(progress);
    let is_restored = !verify_only && report.is_complete;
    // The restore has succeeded, whatever becomes of this question.
    let status = if is_restored { common.client.admin().status().await.ok() } else { None };
    let done = if verify_only { "verified" } else { "restored" };
    let done = if report.is_complete { done.into() } else { format!("{done} slice {slice} of") };
    common.print(&done, report, status.map(|it| it.address))?;
    if is_restored {
        super::settle_streams::after("the cluster is restored", &common.client).await?;
    }
    Ok(())
}

async fn restore_partition(chain: &Chain, name: &[u8], args: &RestoreArgs) -> anyhow::Result<()> {
    let progress = show_progress();
    let settings = args.common.settings(&progress);
    let partition = match Partition::read(chain, name, &settings).await {
        Err(absent @ Error::NoSuchPartition) => Err(Failure::NotFound(absent.to_string()))?,
        partition => partition?,
    };
    let name = args.new_name.as_ref().map_or(name, |it| it.as_bytes());
    // A file that cannot be written is found before the cluster is changed.
    let map = args.new_positions.as_deref().map(MapFile::open).transpose()?;
    let positions = if map.is_some() { Positions::New } else { Positions::Kept };
    let (done, RestoredPartition { keys, records, redated, was_there, moves }) = match args
        .verify_only
    {
        true => ("verified", partition.counts()),
        false => ("restored", partition.restore(name.to_vec().into(), positions, &settings).await?),
    };
    map.map_or(Ok(()), |map| map.write(&moves))?;
    drop(progress);
    if redated > 0 {
        say!(
            "warning: {redated} records were dated out of order, and take the time of a neighbour"
        );
    }
    let (began, done) =
        (date(chain.report().began), if was_there { "had already restored" } else { done });
    let moved = if positions == Positions::New { ", at new positions" } else { "" };
    args.common.client.print_done(
        &json!({
            "keys": keys, "records": records, "redated": redated, "already_restored": was_there, "began": began,
            "new_positions": positions == Positions::New,
        }),
        format_args!("{done} {}, as of {began}: {keys} keys and {records} records{moved}", escaped(name)),
    )
}

/// Where a restore lists the records' new positions. A restore that fails leaves what was in it.
struct MapFile<'a>(File, &'a Path);

impl MapFile<'_> {
    fn open(path: &Path) -> anyhow::Result<MapFile<'_>> {
        let file = File::options().append(true).create(true).open(path);
        Ok(MapFile(file.with_context(|| format!("cannot write {}", path.display()))?, path))
    }

    fn write(self, moves: &[Moved]) -> anyhow::Result<()> {
        let MapFile(file, path) = self;
        let write = || {
            // It may be a pipe.
            let is_file = file.metadata()?.is_file();
            is_file.then(|| file.set_len(0)).transpose()?;
            let mut out = BufWriter::new(&file);
            for Moved { log, old, new } in moves {
                let mut line = json!({ "old": old, "new": new });
                set_bytes(&mut line, "log", log);
                writeln!(out, "{line}")?;
            }
            out.flush()?;
            if is_file { file.sync_all() } else { Ok(()) }
        };
        write().with_context(|| {
            format!(
                "the partition is restored, but {} cannot be written. Run this again",
                path.display()
            )
        })
    }
}

impl Common {
    fn place(&self) -> Result<Place, Error> {
        let key = self.key_file.as_deref().map(flotilla_backup::Key::load).transpose()?;
        Ok(Place::new(&self.place)?.with_key(key))
    }

    fn settings<'a>(&'a self, progress: &'a dyn Fn(Progress)) -> Settings<'a> {
        let client = self.client.client_options();
        let (bytes_per_s, warn) = (self.rate.as_u64(), &|it| say!("warning: {it}"));
        Settings { addrs: &self.client.addr, client, bytes_per_s, progress, warn }
    }

    /// `address` is that of a cluster which has been restored.
    fn print(&self, done: &str, report: Report, address: Option<String>) -> anyhow::Result<()> {
        let Report { shards, bytes, epoch, increment, is_complete, .. } = report;
        let (cluster, began, size) =
            (report.cluster.to_string(), date(report.began), ByteSize(bytes));
        let which =
            if increment > 0 { format!(", at increment {increment}") } else { String::new() };
        let digest = report.digest.map(|it| it.to_string());
        let mut rest = digest.as_ref().map(|it| format!(", with digest {it}")).unwrap_or_default();
        if !is_complete {
            rest += ". It is not complete until the other slices have ended";
        }
        let address = address.filter(|it| !it.is_empty());
        let advice = address.as_ref().map(|it| format!("\ngive clients this address: {it}"));
        let rest = rest + &advice.unwrap_or_default();
        self.client.print_done(
            &json!({
                "cluster": cluster, "shards": shards, "bytes": bytes, "began": began, "epoch": epoch,
                "increment": increment, "complete": is_complete, "digest": digest, "address": address,
            }),
            format_args!("{done} {shards} shards of cluster {cluster}, as of {began}: {size}, in epoch {epoch}{which}{rest}"),
        )
    }
}

fn date(time: WallTime) -> String {
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(time.0))
        .to_string()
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
            say!("{line}");
        }
    }
}
