//! `flotilla changes`.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use flotilla_client::feed::{Change, Kind};
use flotilla_client::{ChangeBatch, Changes, FeedCursor, FeedOptions, GroupOptions};
use flotilla_types::{Slice, TokenRange};
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};

use super::raw;
use super::show::{line_of, set_bytes};
use crate::options::parse_path;
use crate::{ClientOptions, terminal};

const SAVE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Go on from the cursor in this file, if it exists, and keep it up to date
    #[arg(long, value_name = "FILE", value_parser = parse_path)]
    cursor: Option<PathBuf>,
    /// Only the partitions whose names start with this
    #[arg(long, value_name = "P", value_parser = raw())]
    prefix: Option<Bytes>,
    /// Only this share of the shards, from 1/N to N/N, so that N commands can share the work
    #[arg(long, value_name = "I/N")]
    slice: Option<Slice>,
    /// Exit once all that was changed, or had expired, before the start has been printed
    #[arg(long)]
    once: bool,
    /// Share the changes with the other members of this consumer group, whose cursors the cluster keeps
    #[arg(long, value_name = "NAME", conflicts_with_all = ["cursor", "slice", "once"])]
    group: Option<String>,
    /// Only the logs of this name, and no keys
    #[arg(long, value_name = "LOG", value_parser = raw(), requires = "group")]
    log: Option<Bytes>,
    /// If the group is new, leave out what exists already
    #[arg(long, requires = "group")]
    from_now: bool,
    #[command(flatten)]
    options: ClientOptions,
}

impl Args {
    pub async fn run(self) -> anyhow::Result<()> {
        if let Some(group) = &self.group {
            return self.serve_as_member(group).await;
        }
        let cursor = self.cursor.as_deref().map(load).transpose()?.flatten();
        let (prefix, slice) =
            (self.prefix.clone().unwrap_or_default(), self.slice.unwrap_or(Slice::WHOLE));
        let client = self.options.connect_to_stay().await?;
        let mut feed =
            client.changes(FeedOptions { cursor, prefix, slice, awaits_expiry: self.once });
        let mut printed = Printed { cursor: feed.cursor().clone(), is_saved: true };
        if printed.cursor.shards.is_empty() {
            // After a crash from here on, the reader may have anything, so each shard must begin with a reset.
            let cursor = printed.cursor.with_shards([(0, Bytes::from_static(&[0]))].into());
            self.save(&mut Printed { cursor, is_saved: false })?;
        }
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let stopped = || {
            anyhow::ensure!(!self.once, "stopped before it had caught up");
            Ok(())
        };
        let outcome = tokio::select! {
            outcome = self.print_all(&mut feed, &mut printed) => outcome,
            _ = interrupt.recv() => stopped(),
            _ = terminate.recv() => stopped(),
        };
        // A reader that has gone may not have read all that was printed.
        if outcome.as_ref().err().is_none_or(|it| !it.is::<io::Error>()) {
            self.save(&mut printed)?;
        } else if self.once {
            // A closed pipe would otherwise count as success.
            return outcome.map_err(|it| anyhow::anyhow!("stopped before it had caught up: {it}"));
        }
        outcome
    }

    /// A reader that stops taking lines makes it lose its slices to the other members.
    async fn serve_as_member(&self, group: &str) -> anyhow::Result<()> {
        let options = GroupOptions {
            prefix: self.prefix.clone().unwrap_or_default(),
            log: self.log.clone(),
            from_now: self.from_now,
            member: format!("command-{}", std::process::id()),
            ..GroupOptions::default()
        };
        let mut member = self.options.connect_to_stay().await?.group(group, options);
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let print_all = async {
            loop {
                let changes = member.next().await?;
                if !changes.is_empty() {
                    print_elsewhere(changes, self.options.json).await?;
                    sync_output()?;
                    member.acknowledge().await;
                }
            }
        };
        let outcome = tokio::select! {
            outcome = print_all => outcome,
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        };
        member.leave().await;
        outcome
    }

    async fn print_all(&self, feed: &mut Changes, printed: &mut Printed) -> anyhow::Result<()> {
        let (mut saved_at, mut unserved_for) = (None::<Instant>, Duration::ZERO);
        loop {
            let asked_at = Instant::now();
            let batch = feed.next().await?;
            unserved_for += asked_at.elapsed();
            // Other shards' changes go on beside one that has no leader.
            if printed.is_served_by(&batch) && !feed.lacks_a_leader() {
                unserved_for = Duration::ZERO;
            } else if unserved_for > self.options.timeout {
                let complaint = format!(
                    "{} of the shards have sent nothing in time, for want of a leader or because a disk is slow",
                    batch.shards_behind
                );
                anyhow::ensure!(
                    !self.once,
                    "{complaint}; see `flotilla status`, or raise --timeout"
                );
                say!("note: {complaint}");
                unserved_for = Duration::ZERO;
            }
            print_elsewhere(batch.changes, self.options.json).await?;
            printed.is_saved &= batch.moved.is_empty();
            let moved =
                batch.moved.keys().map(|&shard| (shard, feed.cursor().shards[&shard].clone()));
            printed.cursor.shards.extend(moved);
            if self.once && batch.shards_behind == 0 {
                return Ok(());
            } else if !printed.is_saved && saved_at.is_none_or(|it| it.elapsed() >= SAVE_INTERVAL) {
                self.save(printed)?;
                saved_at = Some(Instant::now());
            }
        }
    }

    fn save(&self, printed: &mut Printed) -> anyhow::Result<()> {
        let Some(path) = self.cursor.as_ref().filter(|_| !printed.is_saved) else { return Ok(()) };
        sync_output()?;
        let write = || -> io::Result<File> {
            let folder = path.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
            let mut file = tempfile::NamedTempFile::new_in(folder)?;
            file.write_all(&printed.cursor.to_bytes())?;
            file.as_file().sync_data()?;
            Ok(file.persist(path)?)
        };
        write().with_context(|| format!("cannot save the cursor in {}", path.display()))?;
        printed.is_saved = true;
        Ok(())
    }
}

/// The feed's own cursor is ahead of this while a batch is being printed.
struct Printed {
    cursor: FeedCursor,
    is_saved: bool,
}

impl Printed {
    /// Each new call names its shards again, and in format 5 a position does not show how far a sweep has got.
    fn is_served_by(&self, batch: &ChangeBatch) -> bool {
        let is_new = |(shard, position)| self.cursor.shards.get(shard) != Some(position);
        !batch.changes.is_empty() || batch.shards_behind == 0 || batch.moved.iter().any(is_new)
    }
}

fn load(path: &Path) -> anyhow::Result<Option<FeedCursor>> {
    let cursor = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        Err(error) => Err(error.into()),
        Ok(bytes) => FeedCursor::from_bytes(bytes).map_err(anyhow::Error::from),
    };
    cursor.map(Some).with_context(|| format!("cannot read a cursor from {}", path.display()))
}

/// On another thread, so that a reader that has stopped keeps no signal waiting.
async fn print_elsewhere(changes: Vec<Change>, is_json: bool) -> anyhow::Result<()> {
    let (done, written) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || done.send(print(&changes, is_json)));
    Ok(written.await??)
}

/// If the output is a file, it must outlast a power loss that the cursor does. Nothing else can be synced.
fn sync_output() -> anyhow::Result<()> {
    if rustix::fs::FileType::from_raw_mode(rustix::fs::fstat(io::stdout())?.st_mode).is_file() {
        rustix::fs::fdatasync(io::stdout()).map_err(io::Error::from)?;
    }
    Ok(())
}

fn print(changes: &[Change], is_json: bool) -> io::Result<()> {
    let mut stdout = io::stdout().lock();
    let lines = if is_json {
        let lines = changes.iter().map(|it| to_json(it).to_string() + "\n").collect();
        terminal::disarmed(lines, &stdout).into_bytes()
    } else {
        Vec::from_iter(changes.iter().map(to_text)).concat()
    };
    stdout.write_all(&lines).and_then(|()| stdout.flush())
}

/// Its name, what its number is called, whether it has a value, and its tokens.
fn describe(kind: &Kind) -> (&'static str, &'static str, bool, Option<TokenRange>) {
    match kind {
        Kind::Put => ("put", "version", true, None),
        Kind::Deleted => ("deleted", "version", false, None),
        Kind::KeysDropped => ("keys_dropped", "version", false, None),
        Kind::KeysKept(kept) => ("keys_kept", "version", false, Some(kept.tokens)),
        Kind::Record(_) => ("record", "position", true, None),
        Kind::Replaced => ("replaced", "position", true, None),
        Kind::Erased => ("erased", "position", false, None),
        Kind::Trimmed => ("trimmed", "position", false, None),
        Kind::PartitionDropped => ("partition_dropped", "version", false, None),
        Kind::Missed => ("missed", "position", false, None),
        Kind::Reset(tokens) => ("reset", "version", false, Some(*tokens)),
    }
}

fn to_json(change: &Change) -> Value {
    let (kind, number, has_value, tokens) = describe(&change.kind);
    let mut object = json!({ "kind": kind, "token": change.token.0, number: change.version });
    set_bytes(&mut object, "partition", &change.partition);
    set_bytes(&mut object, "name", &change.name);
    if has_value {
        set_bytes(&mut object, "value", &change.value);
    }
    if let Some(TokenRange { first, last }) = tokens {
        (object["first_token"], object["last_token"]) = (first.0.into(), last.0.into());
    }
    match &change.kind {
        Kind::Record(time) => object["time_ms"] = time.0.into(),
        Kind::KeysKept(kept) => {
            set_bytes(&mut object, "start_key", &kept.start);
            set_bytes(&mut object, "end_key", kept.end.as_deref().unwrap_or_default());
            object["versions"] = kept.versions[..].into();
        }
        _ => {}
    }
    object
}

fn to_text(Change { kind, partition, name, version, value, .. }: &Change) -> Vec<u8> {
    let (word, _, has_value, tokens) = describe(kind);
    let (word, number) = (word.as_bytes(), tokens.map_or(version.to_string(), |it| it.to_string()));
    match kind {
        Kind::Reset(_) => line_of(&[word, number.as_bytes()]),
        Kind::KeysKept(kept) => {
            let versions = Vec::from_iter(kept.versions.iter().map(u64::to_string)).join(",");
            let end = kept.end.as_deref().unwrap_or_default();
            line_of(&[word, number.as_bytes(), &kept.start, end, versions.as_bytes()])
        }
        _ if has_value => line_of(&[word, partition, name, number.as_bytes(), value]),
        _ => line_of(&[word, partition, name, number.as_bytes()]),
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::Token;

    use super::*;

    #[test]
    fn a_sweep_is_served_though_no_position_moves() {
        let printed = Printed { cursor: FeedCursor::default(), is_saved: true };
        let mut batch = ChangeBatch { shards_behind: 1, ..ChangeBatch::default() };
        assert!(!printed.is_served_by(&batch));
        let (partition, name, value) = ("room".into(), "log".into(), Bytes::new());
        let (kind, token) = (Kind::Trimmed, Token(1));
        batch.changes.push(Change { kind, partition, token, name, version: 2, value });
        assert!(printed.is_served_by(&batch));
    }
}
