//! Takes a backup: finds the base or increment that is to be made, copies the shards that it lacks,
//! and [completes](crate::receipts) it if no other slice has any left.
//!
//! A shard whose copy is interrupted is copied again, from a later moment.

use std::collections::HashSet;
use std::time::Duration;

use flotilla_proto::v1::{
    CompletedRequest, ExportReply, ExportRequest, ExportSinceRequest, MaxAgesReply,
};
use flotilla_shard::ChunkHead;
use flotilla_types::{MaxAgeRules, ShardId, Slice, Token, TokenRange, WallTime};
use tonic::{Status, Streaming};

use crate::leaders::{Leaders, Setback, promptly};
use crate::manifest::{MANIFEST, Manifest, Receipt, ShardCopy, file_of, is_work_of_a_run};
use crate::pace::Meter;
use crate::place::{Folder, Lock};
use crate::receipts::{self, Receipts};
use crate::shard_file::{FileReader, FileWriter, READ_BYTES};
use crate::{Chain, Error, Place, Report, Settings, for_each_shard};

const SHARDS_AT_ONCE: usize = 8;
/// A backup is most wanted when the cluster is ailing, so it does not wait long for the directory.
const TELLING_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub struct Scope {
    /// Whether to add to a backup that is there.
    pub is_incremental: bool,
    pub slice: Slice,
}

pub struct Taken {
    /// Of the base or increment. Until it is complete, the bytes and shards are those so far.
    pub report: Report,
    /// False if the backup is complete, but the cluster's metric does not show it.
    pub cluster_knows: bool,
}

/// This process's part in one base or increment.
struct Run<'a> {
    settings: &'a Settings<'a>,
    leaders: &'a Leaders,
    folder: Folder,
    /// Random, and never 0.
    number: u64,
    /// By shard: that of its last copy, if an increment can rest on it.
    counters: Vec<Option<u64>>,
    parent: u64,
}

/// After an error it can be called again, and keeps the shards that were copied.
pub async fn back_up(place: &Place, scope: Scope, settings: &Settings<'_>) -> Result<Taken, Error> {
    let leaders = &Leaders::connect(settings).await?;
    let lock = place.lock(scope.slice != Slice::WHOLE)?;
    let increment = next_increment(place, scope.is_incremental).await?;
    let take = async |increment| {
        Run::new(place, increment, leaders, settings).await?.take(scope.slice, &lock).await
    };
    let (mut report, was_begun) = take(increment).await?;
    // The shards that an earlier run copied lack what has happened since.
    if was_begun && scope.slice == Slice::WHOLE {
        (report, _) = take(increment + 1).await?;
    }
    let tell = leaders.call(ShardId(0), async |mut node| {
        Ok(promptly(node.completed(leaders.request(CompletedRequest {}))).await?)
    });
    let cluster_knows =
        !report.is_complete || matches!(tokio::time::timeout(TELLING_TIME, tell).await, Ok(Ok(_)));
    Ok(Taken { report, cluster_knows })
}

/// The one that is unfinished, or else a new one.
async fn next_increment(place: &Place, is_incremental: bool) -> Result<u32, Error> {
    let root = place.folder(0).list().await?;
    let last = root.last_increment();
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
        let mut run = Run { settings, leaders, folder, number, counters: Vec::new(), parent: 0 };
        if increment > 0 {
            let chain = Chain::open(place, Some(increment - 1)).await?;
            let &Manifest { id, cluster, .. } = chain.newest();
            run.parent = id;
            if cluster == leaders.cluster() {
                run.counters = chain.counters().await?;
            } else if run.restored_from().await? >> 32 != id >> 32 {
                return Err(Error::OtherCluster(cluster));
            }
        }
        Ok(run)
    }

    /// Also returns whether an earlier run had copied any of the slice.
    async fn take(&self, slice: Slice, lock: &Lock) -> Result<(Report, bool), Error> {
        let (cluster, count) = (self.leaders.cluster(), self.leaders.shard_count());
        let read_receipts = || receipts::read_all(&self.folder, cluster, self.parent);
        let earlier = read_receipts().await?;
        let done: HashSet<_> = earlier.iter().flat_map(|it| &it.copies).map(|it| it.0).collect();
        let (done, left): (Vec<_>, Vec<_>) =
            slice.of(0..count).map(ShardId).partition(|it| done.contains(it));

        let (began, max_ages) = (WallTime::now(), vec![self.max_ages().await?]);
        let blank = Receipt { cluster, began, parent: self.parent, max_ages, copies: Vec::new() };
        let receipts = Receipts::new(&self.folder, self.number, blank);
        let Settings { bytes_per_s, progress, .. } = *self.settings;
        let meter = Meter::new("copying", (done.len() + left.len()) as u32, bytes_per_s, progress);
        done.iter().for_each(|_| meter.finish_shard());
        let copying = for_each_shard(left, SHARDS_AT_ONCE, async |shard| {
            let (copy, head) = self.copy(shard, &meter).await?;
            let mut file = FileReader::open(&self.folder, shard, copy, READ_BYTES).await?;
            while file.next_chunk().await?.is_some() {}
            receipts.add(shard, copy, &head.max_ages);
            meter.finish_shard();
            Ok(())
        });
        receipts.saved_during(copying).await?;

        // Each run saves its receipts before it reads the others', so the last one sees them all.
        let all = read_receipts().await?;
        let mut draft = receipts::manifest(&all, self.max_ages().await?, self.parent, began);
        (draft.cluster, draft.epoch) = (cluster, draft.epoch.max(self.leaders.epoch()));
        if draft.copies.len() == count as usize {
            receipts::complete(&self.folder, &draft, lock).await?;
        }
        let written = Manifest::read(&self.folder).await?;
        let Manifest { began, epoch, ref copies, .. } = *written.as_ref().unwrap_or(&draft);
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
        };
        Ok((report, !done.is_empty()))
    }

    async fn max_ages(&self) -> Result<MaxAgeRules, Error> {
        let MaxAgesReply { version, rules, .. } = self.settings.admin().max_ages().await?;
        Ok(MaxAgeRules { version, rules: rules.into_iter().map(Into::into).collect() })
    }

    /// The id of the backup that the cluster was restored from, or 0.
    async fn restored_from(&self) -> Result<u64, Error> {
        let ask = self.leaders.call(ShardId(0), async |mut node| {
            let request = self.leaders.request(ExportRequest { shard: 0 });
            let first = next_reply(&mut promptly(node.export(request)).await?.into_inner()).await?;
            Ok(head_of(ShardId(0), &first)?.restored_from)
        });
        ask.await
    }

    async fn copy(
        &self,
        shard: ShardId,
        meter: &Meter<'_>,
    ) -> Result<(ShardCopy, ChunkHead), Error> {
        let Run { leaders, folder, number: run, .. } = self;
        let copy = leaders.call(shard, async |mut node| {
            let replies = match self.counters.get(shard.0 as usize).copied().flatten() {
                Some(counter) => {
                    let request = ExportSinceRequest { shard: shard.0, counter };
                    promptly(node.export_since(leaders.request(request))).await?
                }
                None => {
                    promptly(node.export(leaders.request(ExportRequest { shard: shard.0 }))).await?
                }
            };
            let mut file = FileWriter::new(folder, &file_of(shard, *run));
            match receive(shard, replies.into_inner(), &mut file, meter).await {
                Ok((head, last)) => {
                    let tokens =
                        TokenRange { first: Token(last.first_token), last: Token(last.last_token) };
                    let (summary, is_whole) = (file.finish().await?, !last.partial);
                    Ok((
                        ShardCopy { tokens, summary, run: *run, counter: head.counter, is_whole },
                        head,
                    ))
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

/// Returns what the first chunk says, and the last reply.
async fn receive(
    shard: ShardId,
    mut replies: Streaming<ExportReply>,
    file: &mut FileWriter,
    meter: &Meter<'_>,
) -> Result<(ChunkHead, ExportReply), Setback> {
    let mut reply = next_reply(&mut replies).await?;
    let head = head_of(shard, &reply)?;
    while !reply.done {
        let bytes = reply.chunk.len() + reply.passed_bytes as usize;
        file.push(reply.chunk).await?;
        meter.pace(bytes).await;
        reply = next_reply(&mut replies).await?;
    }
    meter.pace(reply.passed_bytes as usize).await;
    Ok((head, reply))
}

async fn next_reply(replies: &mut Streaming<ExportReply>) -> Result<ExportReply, Setback> {
    let reply = promptly(replies.message()).await.map_err(Setback::Midway)?;
    reply.ok_or_else(|| Setback::Midway(Status::unavailable("its copy was cut off")))
}

fn head_of(shard: ShardId, first: &ExportReply) -> Result<ChunkHead, Error> {
    ChunkHead::of(&first.chunk).map_err(|malformed| Error::Shard(shard, malformed.to_string()))
}
