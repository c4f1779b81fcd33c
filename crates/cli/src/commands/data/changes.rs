//! `flotilla changes`.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use flotilla_client::feed::{Change, Kind};
use flotilla_client::{ChangeBatch, Changes, FeedCursor, FeedOptions, GroupOptions, Member};
use flotilla_types::{Slice, TokenRange};
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

use super::raw;
use super::show::{line_of, set_bytes};
use crate::options::parse_path;
use crate::{ClientOptions, output, terminal};

const SAVE_INTERVAL: Duration = Duration::from_secs(1);
const RENEW_INTERVAL: Duration = Duration::from_secs(1);
/// What one renewal gives a member.
const RENEWAL: Duration = Duration::from_secs(6);
/// With the last renewal, a reader that stops for good keeps its slices for under 10 s.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);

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
        output::stop();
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
            let mut patience = LEAST_PATIENCE;
            loop {
                let changes = member.next().await?;
                if !changes.is_empty() {
                    let longest_pause = self.print_renewing(changes, &mut member, patience).await?;
                    patience = next_patience(patience, longest_pause, member.acknowledge().await);
                }
            }
        };
        let outcome = tokio::select! {
            outcome = print_all => outcome,
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        };
        output::stop();
        member.leave().await;
        outcome
    }

    /// Renews the member's lease until its reader has paused for longer than `patience`. Returns the longest pause.
    async fn print_renewing(
        &self,
        changes: Vec<Change>,
        member: &mut Member,
        patience: Duration,
    ) -> anyhow::Result<Duration> {
        let is_json = self.options.json;
        let mut printing =
            pin!(elsewhere(move || print(&changes, is_json).and_then(|()| output::sync())));
        let mut longest_pause = Duration::ZERO;
        loop {
            if let Ok(printed) = timeout(RENEW_INTERVAL, &mut printing).await {
                return printed.map(|()| longest_pause);
            }
            let pause = output::blocked_for();
            longest_pause = longest_pause.max(pause);
            if pause <= patience {
                member.renew().await;
            }
        }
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
            let (changes, is_json) = (batch.changes, self.options.json);
            elsewhere(move || print(&changes, is_json)).await?;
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
        output::sync()?;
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

/// A reader that takes a whole buffer of lines and then works on them looks like one that has stopped. So it is
/// allowed twice its longest recent pause, or it could lose every batch, and get each again for ever.
fn next_patience(last: Duration, longest_pause: Duration, was_acknowledged: bool) -> Duration {
    let remembered = if was_acknowledged { last / 2 } else { last };
    (2 * longest_pause).saturating_sub(RENEWAL).max(remembered).max(LEAST_PATIENCE)
}

/// On another thread, so that a reader that has stopped keeps no signal waiting.
async fn elsewhere(write: impl FnOnce() -> io::Result<()> + Send + 'static) -> anyhow::Result<()> {
    let (done, written) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || done.send(write()));
    Ok(written.await??)
}

fn print(changes: &[Change], is_json: bool) -> io::Result<()> {
    let lines = if is_json {
        let lines = changes.iter().map(|it| to_json(it).to_string() + "\n").collect();
        terminal::disarmed(lines, &io::stdout()).into_bytes()
    } else {
        Vec::from_iter(changes.iter().map(to_text)).concat()
    };
    // For each batch, since another member may write to the same file.
    if !lines.is_empty() {
        output::end_cut_line()?;
    }
    output::print(&lines)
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
    fn a_reader_that_pauses_for_long_loses_one_batch_and_is_soon_forgotten_once_it_is_quick() {
        for pause in [8, 9, 30, 3600].map(Duration::from_secs) {
            // Both a pause and the patience are looked at only once in an interval.
            let keeps_lease = |patience| pause < patience - RENEW_INTERVAL + RENEWAL;
            assert!(!keeps_lease(LEAST_PATIENCE));
            let mut patience = next_patience(LEAST_PATIENCE, pause - RENEW_INTERVAL, false);
            assert!(keeps_lease(patience));
            assert!(keeps_lease(next_patience(patience, pause - RENEW_INTERVAL, true)));
            (0..12).for_each(|_| patience = next_patience(patience, Duration::ZERO, true));
            assert_eq!(patience, LEAST_PATIENCE);
        }
    }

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
