//! Restores a backup, in four passes over the shards: ask, claim, load and finish.
//!
//! The shards keep track of how far they have come, so a restore that is run again carries on.

use flotilla_proto::v1::import_request::Step;
use flotilla_proto::v1::{ImportReply, ImportRequest};
use flotilla_types::{Epoch, MaxAgeRule, ShardId};

use crate::leaders::{Leaders, promptly};
use crate::pace::Meter;
use crate::{Archive, Error, Settings, for_each_shard};

/// Each has one chunk in flight.
const LOADS_AT_ONCE: usize = 16;
const SMALL_STEPS_AT_ONCE: usize = 128;
/// The cluster that was backed up may have been recovered since, but fewer times than this.
const EPOCHS_SKIPPED: u16 = 32;

struct Restore<'a> {
    archive: &'a Archive,
    settings: &'a Settings<'a>,
    leaders: Leaders,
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
    let restore = Restore { archive, settings, leaders: Leaders::connect(settings).await?, epoch };
    let (backup, cluster) = (archive.manifest.shard_count(), restore.leaders.shard_count());
    if backup != cluster {
        return Err(Error::ShardCount { backup, cluster });
    }
    let tokens = restore.leaders.tokens();
    if !archive.manifest.ranges().eq((0..cluster).map(|shard| tokens.range(ShardId(shard)))) {
        return Err(Error::Ranges);
    }
    if restore.pass("checking", |_| None).await?.iter().all(|shard| shard.finished) {
        return Err(Error::AlreadyRestored);
    }
    restore.add_max_ages().await?;
    let claimed = restore.pass("claiming", |_| Some(Step::Claim(true))).await?;
    let meter = restore.meter("loading");
    let load = async |shard: ShardId| restore.load(shard, claimed[shard.0 as usize], &meter).await;
    for_each_shard(backup, LOADS_AT_ONCE, load).await?;
    let finish = |shard: usize| Some(Step::Finish(archive.manifest.shards[shard].1.chunks));
    restore.pass("opening", finish).await?;
    Ok(epoch)
}

impl Restore<'_> {
    /// Before any record comes, since a longer age may be what spares it from a shorter one. A rule
    /// that the new cluster has for the very same logs stands.
    async fn add_max_ages(&self) -> Result<(), Error> {
        let admin = self.settings.admin();
        let own: Vec<_> = admin.max_ages().await?.rules.into_iter().map(MaxAgeRule::from).collect();
        let mut rules = self.archive.manifest.max_ages.rules.clone();
        rules.retain(|rule| !own.iter().any(|own| own.has_scope_of(rule)));
        if !rules.is_empty() {
            admin.set_max_ages(&rules).await?;
        }
        Ok(())
    }

    async fn pass(
        &self,
        stage: &'static str,
        step: impl Fn(usize) -> Option<Step>,
    ) -> Result<Vec<ImportReply>, Error> {
        let meter = self.meter(stage);
        for_each_shard(self.leaders.shard_count(), SMALL_STEPS_AT_ONCE, async |shard| {
            let progress = self.step(shard, step(shard.0 as usize)).await?;
            meter.finish_shard();
            Ok(progress)
        })
        .await
    }

    async fn load(&self, shard: ShardId, had: ImportReply, meter: &Meter<'_>) -> Result<(), Error> {
        let (mut file, mut number) = (self.archive.open(shard).await?, 0);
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
        Meter::new(stage, self.leaders.shard_count(), bytes_per_s, progress)
    }
}
