//! Restores a backup, in four passes over the shards: ask, claim, load and finish.
//!
//! The shards keep track of how far they have come, so a restore that is run again carries on. Until a
//! shard is finished a failure can take it back, and it is then sent those chunks again.
//!
//! A slice loads and finishes only the shards that it has verified. But it asks and claims them all, so that a shard
//! whose own slice never runs refuses calls, and does not pass for an empty one.

use std::collections::BTreeMap;

use bytes::Bytes;
use flotilla_proto::error_from_status;
use flotilla_proto::v1::import_request::Step;
use flotilla_proto::v1::{ImportReply, ImportRequest};
use flotilla_types::{Epoch, FormatVersion, ShardId, TokenMap};
use tokio::sync::Semaphore;
use tonic::Code;

use crate::leaders::{Leaders, Setback};
use crate::manifest::Manifest;
use crate::pace::Meter;
use crate::window::Window;
use crate::{Archive, Error, Report, Settings, Warning, for_each_shard};

/// Each has one chunk in flight.
const LOADS_AT_ONCE: usize = 32;
/// Of a shard that is found to have lost chunks when it is to be finished.
const MOST_RELOADS: usize = 10;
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
    window: Window,
}

/// Changes nothing unless every shard is blank, or holds part of this very backup. The report has the epoch
/// in which the shards begin, which is `least_epoch` or later, and says whether other slices have yet to end.
pub async fn restore(
    archive: &Archive,
    least_epoch: Epoch,
    settings: &Settings<'_>,
) -> Result<Report, Error> {
    let epoch = archive.chain.newest().epoch.plus(EPOCHS_SKIPPED).max(least_epoch);
    let leaders = Leaders::connect(settings).await?;
    let sources = sources(archive.chain.newest(), &leaders.tokens())?;
    let mut restore = Restore { archive, settings, leaders, sources, epoch, window: Window::new() };
    restore.check_format().await?;
    let found = restore.pass("checking", None).await?;
    let own =
        Vec::from_iter(restore.shards().filter(|it| archive.has(restore.sources[it.0 as usize])));
    if found.iter().all(|shard| shard.finished) {
        // With more slices than shards, the others may have ended before one that has none.
        let report = Report { epoch: restore.leaders.epoch(), ..archive.report() };
        return own.is_empty().then_some(report).ok_or(Error::AlreadyRestored);
    }
    restore.epoch = restore.begin().await?;
    let claimed = restore.pass("claiming", Some(Step::Claim(true))).await?;
    let meter = restore.meter("loading", own.len());
    let load = async |shard: ShardId| {
        restore
            .load(shard, claimed[shard.0 as usize].chunks, &meter)
            .await
            .map(|()| meter.finish_shard())
    };
    for_each_shard(own.clone(), LOADS_AT_ONCE, load).await?;
    let (meter, loads) = (restore.meter("opening", own.len()), Semaphore::new(LOADS_AT_ONCE));
    let finish = async |shard| restore.finish(shard, &loads, &meter).await;
    for_each_shard(own.clone(), SMALL_STEPS_AT_ONCE, finish).await?;
    let is_complete = own.len() == restore.sources.len()
        || restore.pass("checking", None).await?.iter().all(|shard| shard.finished);
    Ok(Report { epoch: restore.epoch, is_complete, ..archive.report() })
}

/// A shard is sent the whole of its source, and keeps what is in its range. It cannot take two, since
/// each has its own time.
fn sources(manifest: &Manifest, tokens: &TokenMap) -> Result<Vec<ShardId>, Error> {
    let by_first: BTreeMap<_, _> = manifest
        .copies
        .iter()
        .zip(0..)
        .map(|(copy, id)| (copy.tokens.first, (copy.tokens.last, ShardId(id))))
        .collect();
    let source = |shard| {
        let wanted = tokens.range(ShardId(shard));
        let (_, &(last, source)) = by_first.range(..=wanted.first).next_back()?;
        (wanted.last <= last).then_some(source)
    };
    let (backup, cluster) = (manifest.copies.len() as u32, tokens.shard_count());
    (0..cluster).map(source).collect::<Option<_>>().ok_or(Error::ShardCount { backup, cluster })
}

impl Restore<'_> {
    fn shards(&self) -> impl Iterator<Item = ShardId> {
        (0..self.sources.len() as u32).map(ShardId)
    }

    /// A node would refuse the chunks too, but by then no shard would serve.
    async fn check_format(&self) -> Result<(), Error> {
        let status = self.settings.admin(self.leaders.cluster()).status().await;
        let needed = self.archive.format.max(FormatVersion::V8);
        (status.map_err(Error::Status)?.format >= needed.0).then_some(()).ok_or(Error::NotFinalized)
    }

    /// Has the directory add the backup's rules and begin an epoch, which it does once for all slices and reruns.
    /// That comes before any record, since a longer age may be what spares it from a shorter one.
    async fn begin(&self) -> Result<Epoch, Error> {
        let Manifest { id, max_ages, proposed_max_ages, .. } = self.archive.chain.newest();
        let are_proposed = !proposed_max_ages.is_empty();
        let rules = if are_proposed { proposed_max_ages } else { &max_ages.rules };
        let admin = self.settings.admin(self.leaders.cluster());
        let epoch = admin.begin_restore(*id, rules, are_proposed, self.epoch).await?;
        if are_proposed && admin.max_ages().await?.unconfirmed {
            (self.settings.warn)(Warning::RulesProposed);
        }
        Ok(Epoch(epoch.try_into().unwrap_or(u16::MAX)))
    }

    async fn pass(
        &self,
        stage: &'static str,
        step: Option<Step>,
    ) -> Result<Vec<ImportReply>, Error> {
        let meter = self.meter(stage, self.sources.len());
        for_each_shard(self.shards(), SMALL_STEPS_AT_ONCE, async |shard| {
            let progress = self.step(shard, step.clone()).await?;
            meter.finish_shard();
            Ok(progress)
        })
        .await
    }

    fn chunks(&self, shard: ShardId) -> u32 {
        self.archive.chunks(self.sources[shard.0 as usize])
    }

    /// Sends the chunks after the first `taken`.
    async fn load(&self, shard: ShardId, mut taken: u32, meter: &Meter<'_>) -> Result<(), Error> {
        let source = self.sources[shard.0 as usize];
        let open = || self.archive.chain.read(source);
        let (mut file, mut number) = (open().await?, 0);
        while let Some(chunk) = file.next_chunk().await? {
            if number == taken {
                self.archive.check_unchanged(source, number, &chunk).await?;
                meter.pace(chunk.len()).await;
                taken = self.send(shard, chunk).await?.chunks;
            }
            number += 1;
            if taken < number {
                (file, number) = (open().await?, 0);
            }
        }
        Ok(())
    }

    async fn send(&self, shard: ShardId, chunk: Bytes) -> Result<ImportReply, Error> {
        loop {
            let turn = self.window.admit(chunk.len()).await;
            match self.step(shard, Some(Step::Chunk(chunk.clone()))).await {
                Err(Error::Overdue(_)) if !turn.was_alone() => {}
                reply => return reply,
            }
        }
    }

    async fn finish(
        &self,
        shard: ShardId,
        loads: &Semaphore,
        meter: &Meter<'_>,
    ) -> Result<(), Error> {
        let mut reloads = 0..MOST_RELOADS;
        while let Err(error) = self.step(shard, Some(Step::Finish(self.chunks(shard)))).await {
            if !matches!(error, Error::Refused(..)) || reloads.next().is_none() {
                return Err(error);
            }
            let _turn = loads.acquire().await;
            let taken = self.step(shard, Some(Step::Claim(true))).await?.chunks;
            self.load(shard, taken, meter).await?;
        }
        meter.finish_shard();
        Ok(())
    }

    async fn step(&self, shard: ShardId, step: Option<Step>) -> Result<ImportReply, Error> {
        let (backup, epoch) = (self.archive.id, self.epoch.0.into());
        let message = ImportRequest { shard: shard.0, backup, step: step.clone(), epoch };
        let attempt = self.leaders.call(shard, async |mut node, watch| {
            match watch.over(node.import(watch.request(message.clone()))).await {
                Err(Setback::Node(status))
                    if matches!(step, Some(Step::Chunk(_)))
                        && status.code() == Code::DeadlineExceeded
                        && error_from_status(&status).is_none() =>
                {
                    Err(Error::Overdue(shard).into())
                }
                reply => Ok(reply?.into_inner()),
            }
        });
        attempt.await
    }

    fn meter(&self, stage: &'static str, shards: usize) -> Meter<'_> {
        let Settings { bytes_per_s, progress, .. } = *self.settings;
        Meter::new(stage, shards as u32, bytes_per_s, progress)
    }
}
