//! Takes a backup: finds the base or increment that is to be made, copies the shards that it lacks,
//! and [completes](crate::receipts) it if no other slice has any left.
//!
//! A shard whose copy is interrupted is copied again, from a later moment. So is one whose earlier files are
//! unsound: a run reads all that a restore of its shards would need.

use std::cell::Cell;
use std::time::Duration;

use flotilla_proto::v1::{
    CompletedRequest, ExportReply, ExportRequest, ExportSinceRequest, MaxAgesReply,
};
use flotilla_shard::ChunkHead;
use flotilla_types::{MaxAgeRules, ShardId, Slice, Token, TokenRange, WallTime};
use tokio::time::timeout;
use tonic::{Status, Streaming};

use crate::chain::Footing;
use crate::leaders::{Leaders, Setback};
use crate::manifest::{
    MANIFEST, Manifest, Receipt, ShardCopy, check_same_keys, file_of, is_work_of_a_run,
};
use crate::pace::Meter;
use crate::place::{Folder, Lock};
use crate::receipts::{self, Receipts};
use crate::shard_file::{FileReader, FileWriter, READ_BYTES};
use crate::watch::Watch;
use crate::{Chain, Digest, Error, Place, Report, Settings, Warning, for_each_shard};

const SHARDS_AT_ONCE: usize = 8;
/// A backup is most wanted when the cluster is ailing, so it does not wait long for the directory.
const DIRECTORY_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub struct Scope {
    /// Whether to add to a backup that is there.
    pub is_incremental: bool,
    pub slice: Slice,
    /// That which the backup that is there must have.
    pub digest: Option<Digest>,
}

/// This process's part in one base or increment.
struct Run<'a> {
    settings: &'a Settings<'a>,
    leaders: &'a Leaders,
    folder: Folder,
    /// Random, and never 0.
    number: u64,
    /// The backup so far, unless this is its base, or a manifest is damaged.
    chain: Option<Chain>,
    parent: u64,
}

/// Reports on the base or increment. Until that is complete, the bytes and shards are those so far.
/// After an error it can be called again, and keeps the shards that were copied.
pub async fn back_up(
    place: &Place,
    scope: Scope,
    settings: &Settings<'_>,
) -> Result<Report, Error> {
    let leaders = &Leaders::connect(settings).await?;
    let lock = place.lock(scope.slice != Slice::WHOLE)?;
    let increment = next_increment(place, scope.is_incremental).await?;
    let take = async |increment, digest: Option<Digest>| {
        let mut run = Run::new(place, increment, leaders, settings).await?;
        match (digest, &run.chain) {
            (Some(_), None) if increment == 0 => return Err(Error::Incomplete),
            (Some(digest), Some(chain)) => {
                if let Err(refusal) = chain.require(digest) {
                    let earlier = increment_with(digest, place, increment).await.ok_or(refusal)?;
                    (settings.warn)(Warning::EarlierDigest(earlier));
                    run.chain = None;
                }
            }
            // With no chain, it rests on nothing that is there.
            _ => {}
        }
        run.take(scope.slice, &lock).await
    };
    let (mut report, was_begun) = take(increment, scope.digest).await?;
    // The shards that an earlier run copied lack what has happened since.
    if was_begun && scope.slice == Slice::WHOLE {
        report.digest.inspect(|&it| (settings.warn)(Warning::Completed(increment, it)));
        (report, _) = take(increment + 1, report.digest).await?;
    } else if was_begun {
        (settings.warn)(Warning::Resumed);
    }
    let tell = leaders.call(ShardId(0), async |mut node, watch| {
        let request = watch.request(CompletedRequest { began_ms: report.began.0 });
        watch.over(node.completed(request)).await
    });
    if report.is_complete && !matches!(timeout(DIRECTORY_PATIENCE, tell).await, Ok(Ok(_))) {
        (settings.warn)(Warning::NotRecorded);
    }
    Ok(report)
}

/// The one before `end` that has this digest.
async fn increment_with(digest: Digest, place: &Place, end: u32) -> Option<u32> {
    for increment in (0..end).rev() {
        let manifest = Manifest::read(&place.folder(increment)).await.ok().flatten();
        if manifest.is_some_and(|it| it.digest == Some(digest)) {
            return Some(increment);
        }
    }
    None
}

/// The one that is unfinished, or else a new one.
async fn next_increment(place: &Place, is_incremental: bool) -> Result<u32, Error> {
    let (root, last) = (place.folder(0).list().await?, place.last_increment().await?);
    let is_ours = root.files.contains_key(MANIFEST)
        || last > 0
        || (root.folders.is_empty() && root.files.keys().all(|it| is_work_of_a_run(it)));
    match Manifest::read(&place.folder(last)).await? {
        None if is_ours => Ok(last),
        None => Err(Error::NotEmpty(place.to_string())),
        Some(_) if is_incremental => Ok(last + 1),
        Some(_) => Err(Error::HasBackup(place.to_string())),
    }
}

impl<'a> Run<'a> {
    async fn new(
        place: &Place,
        increment: u32,
        leaders: &'a Leaders,
        settings: &'a Settings<'a>,
    ) -> Result<Run<'a>, Error> {
        let (folder, number) = (place.folder(increment), rand::random_range(1..=u64::MAX));
        let mut run = Run { settings, leaders, folder, number, chain: None, parent: 0 };
        if increment > 0 {
            let parent = Manifest::read(&place.folder(increment - 1)).await?;
            let missing = || {
                Error::Damaged(format!("{} is missing", place.folder(increment - 1).name(MANIFEST)))
            };
            let Manifest { id, cluster, .. } = parent.ok_or_else(missing)?;
            // Not even one that was restored from here. Nothing says which of the two is in service.
            if cluster != leaders.cluster() {
                return Err(Error::OtherCluster(cluster));
            }
            check_same_keys(&place.folder(increment - 1), MANIFEST).await?;
            run.parent = id;
            run.chain = match Chain::open(place, Some(increment - 1)).await {
                // The key has opened the last manifest, so it is right for the others.
                damaged @ Err(Error::Damaged(_) | Error::OtherKey(_)) => run.if_sound(damaged),
                opened => Some(opened?),
            };
        }
        Ok(run)
    }

    /// Also returns whether an earlier run had copied any of the slice.
    async fn take(&self, slice: Slice, lock: &Lock) -> Result<(Report, bool), Error> {
        let (cluster, count) = (self.leaders.cluster(), self.leaders.shard_count());
        let Settings { bytes_per_s, progress, warn, .. } = *self.settings;
        let earlier = receipts::read_all(&self.folder, cluster, self.parent, warn).await?;
        if lock.is_exclusive {
            receipts::remove_leftovers(&self.folder, &earlier).await?;
        }
        let shards = Vec::from_iter(slice.of(0..count).map(ShardId));
        let done = receipts::copies(&earlier);
        let was_begun = shards.iter().any(|shard| done.contains_key(shard));

        let (began, first_reply) = (WallTime::now(), self.latest_max_ages().await?);
        let at_start = rules_of(&first_reply);
        // Later than theirs whatever the clocks say, so that its copies count.
        let dated = earlier
            .iter()
            .map(|it| WallTime(it.began.0.saturating_add(1)))
            .fold(began, WallTime::max);
        let (parent, (max_ages, copies)) = (self.parent, Default::default());
        let blank = Receipt { cluster, began: dated, parent, max_ages, copies };
        let receipts = Receipts::new(&self.folder, self.number, blank);
        let meter = Meter::new("copying", shards.len() as u32, bytes_per_s, progress);
        let copying = for_each_shard(shards, SHARDS_AT_ONCE, async |shard| {
            let since = self.footing(shard).await;
            if !self.can_keep(shard, done.get(&shard), since).await {
                let (copy, head) = self.copy(shard, since, &meter).await?;
                let mut file = FileReader::open(&self.folder, shard, copy, READ_BYTES).await?;
                while file.next_chunk().await?.is_some() {}
                // A shard with an older list was about to take a new one.
                let is_newer = head.max_ages.version > at_start.version;
                receipts.add(shard, copy, if is_newer { &head.max_ages } else { &at_start });
            }
            meter.finish_shard();
            Ok(())
        });
        receipts.saved_during(copying).await?;

        // Each run saves its receipts before it reads the others', so the last one sees them all.
        let all = receipts::read_all(&self.folder, cluster, self.parent, &drop).await?;
        let last_reply = self.settings.admin(self.leaders.cluster()).max_ages().await?;
        let present = rules_of(&last_reply);
        let lists = receipts::max_ages(&all, &present);
        let mut draft = receipts::manifest(&all, &lists, self.parent, began);
        (draft.cluster, draft.epoch) = (cluster, draft.epoch.max(self.leaders.epoch()));
        let newest = std::cmp::max_by_key(first_reply, last_reply, |it| it.version);
        if lists.iter().all(|list| list.version <= newest.version) {
            draft.proposed_max_ages = newest.proposed.into_iter().map(Into::into).collect();
        }
        if draft.copies.len() == count as usize {
            receipts::complete(&self.folder, &draft, lock).await?;
            if lists.len() > 1 {
                warn(Warning::RulesChanged(self.folder.increment));
            }
        }
        let written = Manifest::read(&self.folder).await?;
        let Manifest { began, epoch, ref copies, digest, .. } = *written.as_ref().unwrap_or(&draft);
        if let Some(other) = written.as_ref().filter(|it| it.cluster != cluster) {
            return Err(Error::OtherCluster(other.cluster));
        }
        if written.is_none() && slice == Slice::WHOLE {
            return Err(Error::Damaged("a file was removed meanwhile. Run this again".into()));
        }
        let report = Report {
            cluster,
            shards: copies.len() as u32,
            bytes: copies.iter().map(|copy| copy.summary.bytes).sum(),
            began,
            epoch,
            increment: self.folder.increment,
            is_complete: written.is_some(),
            digest,
        };
        Ok((report, was_begun))
    }

    /// The shard's last copy, if an increment can rest on it.
    async fn footing(&self, shard: ShardId) -> Option<Footing> {
        self.if_sound(self.chain.as_ref()?.footing(shard).await)?
    }

    /// Whether an earlier run has left a copy that can be restored.
    async fn can_keep(
        &self,
        shard: ShardId,
        copy: Option<&ShardCopy>,
        since: Option<Footing>,
    ) -> bool {
        let Some(&copy) = copy.filter(|it| it.is_whole || since.is_some()) else { return false };
        let file = self.if_sound(FileReader::check_unchanged(&self.folder, shard, copy).await);
        file.is_some_and(|file| copy.digest == Some(digest_of(file, copy.is_whole, since)))
    }

    fn if_sound<T>(&self, read: Result<T, Error>) -> Option<T> {
        read.map_err(|why| (self.settings.warn)(Warning::Unsound(why))).ok()
    }

    /// Without the directory they may be old. But every shard has each change that was acknowledged.
    async fn latest_max_ages(&self) -> Result<MaxAgesReply, Error> {
        let admin = self.settings.admin(self.leaders.cluster());
        Ok(match timeout(DIRECTORY_PATIENCE, admin.latest_max_ages()).await {
            Ok(Ok(latest)) => latest,
            _ => admin.max_ages().await?,
        })
    }

    async fn copy(
        &self,
        shard: ShardId,
        since: Option<Footing>,
        meter: &Meter<'_>,
    ) -> Result<(ShardCopy, ChunkHead), Error> {
        let Run { leaders, folder, number: run, .. } = self;
        let footing = &Cell::new(since);
        let copy = leaders.call(shard, async |mut node, watch| {
            let (since, head, first, replies) = loop {
                let since = footing.get();
                let replies = match since {
                    Some(Footing { counter, .. }) => {
                        let request = ExportSinceRequest { shard: shard.0, counter };
                        watch.over(node.export_since(watch.request(request))).await?
                    }
                    None => {
                        let request = ExportRequest { shard: shard.0 };
                        watch.over(node.export(watch.request(request))).await?
                    }
                };
                let mut replies = replies.into_inner();
                let first = next_reply(&mut replies, &watch).await?;
                let head = head_of(shard, &first)?;
                if since.is_none_or(|it| head.had_reached(it.time, it.counter)) {
                    break (since, head, first, replies);
                }
                // Records that the last copy left out as expired may be back, so it takes a whole one.
                footing.set(None);
            };
            let mut file = FileWriter::new(folder, &file_of(shard, *run));
            match receive(first, replies, &watch, &mut file, meter).await {
                Ok(last) => {
                    let tokens =
                        TokenRange { first: Token(last.first_token), last: Token(last.last_token) };
                    let ((summary, digest), is_whole) = (file.finish().await?, !last.partial);
                    let (counter, digest) =
                        (head.counter, Some(digest_of(digest, is_whole, since)));
                    Ok((ShardCopy { tokens, summary, run: *run, counter, is_whole, digest }, head))
                }
                Err(setback) => {
                    file.discard().await;
                    Err(setback)
                }
            }
        });
        copy.await
    }
}

/// Of a new copy whose file has that digest.
fn digest_of(file: Digest, is_whole: bool, since: Option<Footing>) -> Digest {
    file.of_copy(since.filter(|_| !is_whole).map(|it| it.digest), true)
}

/// Begins with `reply`, and returns the last.
async fn receive(
    mut reply: ExportReply,
    mut replies: Streaming<ExportReply>,
    watch: &Watch,
    file: &mut FileWriter,
    meter: &Meter<'_>,
) -> Result<ExportReply, Setback> {
    while !reply.done {
        let bytes = reply.chunk.len() + reply.passed_bytes as usize;
        file.push(reply.chunk).await?;
        meter.pace(bytes).await;
        reply = next_reply(&mut replies, watch).await?;
    }
    meter.pace(reply.passed_bytes as usize).await;
    Ok(reply)
}

async fn next_reply(
    replies: &mut Streaming<ExportReply>,
    watch: &Watch,
) -> Result<ExportReply, Setback> {
    let reply = watch.over(replies.message()).await.map_err(|setback| match setback {
        Setback::Node(status) => Setback::Midway(status),
        setback => setback,
    })?;
    reply.ok_or_else(|| Setback::Midway(Status::unavailable("its copy was cut off")))
}

fn rules_of(MaxAgesReply { version, rules, .. }: &MaxAgesReply) -> MaxAgeRules {
    MaxAgeRules { version: *version, rules: rules.iter().cloned().map(Into::into).collect() }
}

fn head_of(shard: ShardId, first: &ExportReply) -> Result<ChunkHead, Error> {
    ChunkHead::of(&first.chunk).map_err(|malformed| Error::Shard(shard, malformed.to_string()))
}
