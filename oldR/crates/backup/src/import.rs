//! Restores a backup, in four passes over the shards: ask, claim, load and finish.
//!
//! The shards keep track of how far they have come, so a restore that is run again carries on.

use std::collections::BTreeMap;

use flotilla_proto::v1::import_request::Step;
use flotilla_proto::v1::{ImportReply, ImportRequest};
use flotilla_types::{Epoch, MaxAgeRule, ShardId, TokenMap};

use crate::leaders::{Leaders, promptly};
use crate::pace::Meter;
use crate::{Archive, Error, Manifest, Settings, for_each_shard};

/// Each has one chunk in flight.
const LOADS_AT_ONCE: usize = 16;
const SMALL_STEPS_AT_ONCE: usize = 128;
/// The cluster that was backed up may have been recovered since, but fewer times than this.
const EPOCHS_SKIPPED: u16 = 32;

struct Restore<'a> {
    archive: &'a Archive,
    settings: &'a Settings<'a>,
    leaders: Leaders,
    /// For each shard of the cluster, the one in the backup that had its tokens.
    sources: Vec<ShardId>,
    epoch: Epoch,
}

/// Changes nothing unless every shard is blank, or holds part of this very backup. Returns the epoch
/// in which the shards begin, which is `least_epoch` or later.
pub async fn restore(
    archive: &Archive,
    least_epoch: Epoch,
    settings: &Settings<'_>,
) -> Result<Epoch, Error> {
    let epoch = archive.manifest.epoch.plus(EPOCHS_SKIPPED).max(least_epoch);
    let leaders = Leaders::connect(settings).await?;
    let sources = sources(&archive.manifest, &leaders.tokens())?;
    let mut restore = Restore { archive, settings, leaders, sources, epoch };
    let found = restore.pass("checking", |_| None).await?;
    if found.iter().all(|shard| shard.finished) {
        return Err(Error::AlreadyRestored);
    }
    let with_rules = restore.add_max_ages().await?;
    // Leaders tell by the epoch whether their map has the rules, so it must rise above that of one that has.
    // It has if an earlier run got past the claims.
    restore.leaders.learn_routes(settings.addrs, with_rules).await?;
    let has_risen = found.iter().any(|shard| shard.chunks > 0);
    restore.epoch = epoch.max(restore.leaders.epoch().plus(u16::from(!has_risen)));
    let claimed = restore.pass("claiming", |_| Some(Step::Claim(true))).await?;
    let meter = restore.meter("loading");
    let load = async |shard: ShardId| restore.load(shard, claimed[shard.0 as usize], &meter).await;
    for_each_shard(restore.shard_count(), LOADS_AT_ONCE, load).await?;
    let chunks = |source: ShardId| archive.manifest.shards[source.0 as usize].1.chunks;
    let finish = |shard: usize| Some(Step::Finish(chunks(restore.sources[shard])));
    restore.pass("opening", finish).await?;
    Ok(restore.epoch)
}

/// A shard is sent the whole of its source, and keeps what is in its range. It cannot take two, since
/// each has its own time.
fn sources(manifest: &Manifest, tokens: &TokenMap) -> Result<Vec<ShardId>, Error> {
    let by_first: BTreeMap<_, _> = manifest
        .ranges()
        .zip(0..)
        .map(|(range, id)| (range.first, (range.last, ShardId(id))))
        .collect();
    let source = |shard| {
        let wanted = tokens.range(ShardId(shard));
        let (_, &(last, source)) = by_first.range(..=wanted.first).next_back()?;
        (wanted.last <= last).then_some(source)
    };
    let (backup, cluster) = (manifest.shard_count(), tokens.shard_count());
    (0..cluster).map(source).collect::<Option<_>>().ok_or(Error::ShardCount { backup, cluster })
}

impl Restore<'_> {
    fn shard_count(&self) -> u32 {
        self.sources.len() as u32
    }

    /// Before any record comes, since a longer age may be what spares it from a shorter one. A rule
    /// that the new cluster has for the very same logs stands. Returns a version of the map that has them all.
    async fn add_max_ages(&self) -> Result<u64, Error> {
        let admin = self.settings.admin();
        let before = admin.latest_max_ages().await?;
        let own: Vec<_> = before.rules.into_iter().map(MaxAgeRule::from).collect();
        let mut rules = self.archive.manifest.max_ages.rules.clone();
        rules.retain(|rule| !own.iter().any(|own| own.has_scope_of(rule)));
        if rules.is_empty() {
            return Ok(before.map_version);
        }
        admin.set_max_ages(&rules).await?;
        Ok(admin.latest_max_ages().await?.map_version)
    }

    async fn pass(
        &self,
        stage: &'static str,
        step: impl Fn(usize) -> Option<Step>,
    ) -> Result<Vec<ImportReply>, Error> {
        let meter = self.meter(stage);
        for_each_shard(self.shard_count(), SMALL_STEPS_AT_ONCE, async |shard| {
            let progress = self.step(shard, step(shard.0 as usize)).await?;
            meter.finish_shard();
            Ok(progress)
        })
        .await
    }

    async fn load(&self, shard: ShardId, had: ImportReply, meter: &Meter<'_>) -> Result<(), Error> {
        let (mut file, mut number) = (self.archive.open(self.sources[shard.0 as usize]).await?, 0);
        while let Some(chunk) = file.next_chunk().await? {
            if number >= had.chunks {
                meter.pace(chunk.len()).await;
                self.step(shard, Some(Step::Chunk(chunk))).await?;
            }
            number += 1;
        }
        meter.finish_shard();
        Ok(())
    }

    async fn step(&self, shard: ShardId, step: Option<Step>) -> Result<ImportReply, Error> {
        let (backup, epoch) = (self.archive.manifest.id, self.epoch.0.into());
        let message = ImportRequest { shard: shard.0, backup, step, epoch };
        let attempt = self.leaders.call(shard, async |mut node| {
            Ok(promptly(node.import(self.leaders.request(message.clone()))).await?.into_inner())
        });
        attempt.await
    }

    fn meter(&self, stage: &'static str) -> Meter<'_> {
        let Settings { bytes_per_s, progress, .. } = *self.settings;
        Meter::new(stage, self.shard_count(), bytes_per_s, progress)
    }
}
