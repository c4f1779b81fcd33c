//! Takes a backup. A shard whose copy is interrupted is copied again, from a later moment.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::path::Path;
use std::sync::Arc;

use flotilla_control::longer_ages;
use flotilla_disk::{Disk, RealDisk};
use flotilla_proto::v1::{ExportRequest, MaxAgesReply};
use flotilla_shard::max_ages_of_chunk;
use flotilla_types::{Epoch, MaxAgeRules, ShardId, Token, TokenRange, WallTime};
use tonic::Status;

use crate::archive::{Manifest, ShardWriter, Summary};
use crate::leaders::{Leaders, Setback, promptly};
use crate::pace::Meter;
use crate::{Archive, Error, Settings, for_each_shard};

const SHARDS_AT_ONCE: usize = 8;

struct Copied {
    /// As the shard had them at the moment of its copy, whatever the routes say.
    tokens: TokenRange,
    summary: Summary,
    epoch: Epoch,
    /// Those that the shard went by at that moment.
    max_ages: Arc<MaxAgeRules>,
}

/// `directory` must be empty or absent. After an error it holds nothing that can be restored.
pub async fn back_up(directory: &Path, settings: &Settings<'_>) -> Result<Manifest, Error> {
    let leaders = Leaders::connect(settings).await?;
    let disk = RealDisk::new(directory)?;
    let _lock = lock(directory)?;
    if !disk.list("")?.is_empty() {
        return Err(Error::NotEmpty(directory.into()));
    }
    let (began, count) = (WallTime::now(), leaders.shard_count());
    let first_ages = max_ages(settings).await?;
    let meter = Meter::new("copying", count, settings.bytes_per_s, settings.progress);
    let copy = async |shard| copy_shard(&leaders, shard, directory, &meter).await;
    let copies = for_each_shard(count, SHARDS_AT_ONCE, copy).await?;
    let epoch = copies.iter().map(|copy| copy.epoch).max().unwrap_or_default();
    let mut lists =
        BTreeMap::from_iter(copies.iter().map(|it| (it.max_ages.version, &*it.max_ages)));
    lists.insert(first_ages.version, &first_ages);
    // A shard with an older list was about to take a new one.
    let lists = lists.range(first_ages.version..).rev();
    let max_ages = lists.fold(max_ages(settings).await?, |held, (_, it)| longer_ages(it, &held));
    let shards = copies.into_iter().map(|copy| (copy.tokens, copy.summary)).collect();
    let id = rand::random_range(1..=u64::MAX);
    let manifest = Manifest { id, cluster: leaders.cluster(), began, epoch, max_ages, shards };
    let manifest = Archive::verify_against(manifest, directory, settings.progress).await?.manifest;
    manifest.write(&disk)?;
    Ok(manifest)
}

async fn max_ages(settings: &Settings<'_>) -> Result<MaxAgeRules, Error> {
    let MaxAgesReply { version, rules, .. } = settings.admin().max_ages().await?;
    Ok(MaxAgeRules { version, rules: rules.into_iter().map(Into::into).collect() })
}

/// Two backups that both found the directory empty would overwrite each other's files.
fn lock(directory: &Path) -> Result<File, Error> {
    let file = File::open(directory)?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => Err(Error::InUse(directory.into())),
        // Some network file systems cannot lock a directory, and are still good places for a backup.
        Ok(()) | Err(TryLockError::Error(_)) => Ok(file),
    }
}

async fn copy_shard(
    leaders: &Leaders,
    shard: ShardId,
    directory: &Path,
    meter: &Meter<'_>,
) -> Result<Copied, Error> {
    let copy = leaders.call(shard, async |mut node| {
        let request = leaders.request(ExportRequest { shard: shard.0 });
        let mut replies = promptly(node.export(request)).await?.into_inner();
        let mut file = ShardWriter::create(directory, shard).await?;
        let mut max_ages = None;
        loop {
            let reply = promptly(replies.message()).await.map_err(Setback::Midway)?;
            let reply = reply
                .ok_or_else(|| Setback::Midway(Status::unavailable("its copy was cut off")))?;
            if reply.done {
                let epoch = Epoch::try_from(reply.epoch);
                let epoch = epoch.map_err(|error| Error::Shard(shard, error.to_string()))?;
                let tokens =
                    TokenRange { first: Token(reply.first_token), last: Token(reply.last_token) };
                let max_ages = max_ages.unwrap_or_default();
                return Ok(Copied { tokens, summary: file.finish().await?, epoch, max_ages });
            }
            file.push(&reply.chunk).await?;
            max_ages = max_ages.or_else(|| max_ages_of_chunk(&reply.chunk));
            meter.pace(reply.chunk.len()).await;
        }
    });
    let copy = copy.await?;
    meter.finish_shard();
    Ok(copy)
}
