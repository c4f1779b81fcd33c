//! Restores one partition into a live cluster.
//!
//! It first sets a progress key, and only then relies on the partition being empty. Each batch moves that key
//! on under a guard, and the last deletes it. So a rerun carries on, and two runs at once add nothing twice.

mod compare;
mod dates;
mod guards;
mod plan;
mod target;

use bytes::Bytes;
use flotilla_client::Client;
use flotilla_shard::{Contents, ContentsReader};
use flotilla_types::{
    self as types, Condition, Epoch, Mutation, RESTORE_KEY, Restoring, Token, WallTime,
};

pub use self::compare::Moved;
use self::compare::{Found, compare, data};
use self::plan::Plan;
use self::target::{Progress, Target};
use crate::pace::Meter;
use crate::{Chain, Error, Obstacle, Settings, Warning};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Positions {
    /// Each log reads as it did in the backup: see `shard/apply/restored_log.rs`.
    Kept,
    /// The records are appended by ordinary writes, without the erased ones and the markers.
    New,
}

#[derive(Clone, Debug, Default)]
pub struct RestoredPartition {
    pub keys: usize,
    pub records: usize,
    /// Records that were given a neighbour's time, since a wrong clock had left their own out of order.
    pub redated: usize,
    /// The partition held just this already.
    pub was_there: bool,
    /// With [`Positions::New`], in the order of each log.
    pub moves: Vec<Moved>,
}

/// What a backup holds of one partition.
pub struct Partition(Contents);

/// One run of the command.
struct Run<'a> {
    /// With the times that its records are given.
    contents: Contents,
    positions: Positions,
    plan: Plan,
    target: Target<'a>,
    meter: Meter<'a>,
}

impl Partition {
    /// Reads and checks all of its shard's files, and no other's.
    pub async fn read(
        chain: &Chain,
        name: &[u8],
        settings: &Settings<'_>,
    ) -> Result<Partition, Error> {
        let mut shards = chain.shards().zip(&chain.newest().copies);
        let (shard, _) =
            shards.find(|(_, it)| it.tokens.contains(Token::of(name))).expect("they tile");
        let (mut reader, meter) =
            (chain.read(shard).await?, Meter::new("reading", 1, u64::MAX, settings.progress));
        let mut contents = ContentsReader::new(Bytes::copy_from_slice(name));
        while let Some(chunk) = reader.next_chunk().await? {
            contents.take(&chunk).expect("it has been checked");
            meter.pace(chunk.len()).await;
        }

        let mut contents = contents.finish();
        let progress = contents.keys.extract_if(.., |it| it.name == RESTORE_KEY).next();
        let last_write =
            contents.keys.iter().map(|it| it.version).fold(contents.last_append, u64::max);
        match progress {
            Some(progress) if progress.version > last_write => return Err(Error::HalfRestored),
            // No other backup has what was written to it afterwards.
            Some(_) => (settings.warn)(Warning::HalfRestored),
            None => {}
        }
        let partition = Partition(contents);
        match partition.counts() {
            RestoredPartition { keys: 0, records: 0, .. } => Err(Error::NoSuchPartition),
            _ => Ok(partition),
        }
    }

    pub fn counts(&self) -> RestoredPartition {
        self.dated(WallTime::now()).1
    }

    /// With times that its logs take at `now`.
    fn dated(&self, now: WallTime) -> (Contents, RestoredPartition) {
        let mut contents = self.0.clone();
        let mut counts = RestoredPartition { keys: contents.keys.len(), ..Default::default() };
        for log in contents.logs.values_mut() {
            counts.records += data(&log.records).count();
            counts.redated += dates::redate(&mut log.records, now);
        }
        (contents, counts)
    }

    /// Changes nothing unless the partition `name` is empty, or holds an unfinished restore of this.
    pub async fn restore(
        self,
        name: Bytes,
        positions: Positions,
        settings: &Settings<'_>,
    ) -> Result<RestoredPartition, Error> {
        let client = Client::connect(settings.addrs, settings.client.clone()).await?;
        let (target, mut now) = (Target { client, name, settings }, WallTime::now());
        // It may be this machine's clock that is wrong.
        if self.0.logs.values().flat_map(|log| &log.records).any(|it| it.time > now) {
            now = now.max(target.present().await?);
        }
        let (contents, mut restored) = self.dated(now);
        drop(self);
        let meter = Meter::new("writing", 1, settings.bytes_per_s, settings.progress);
        let run = Run { plan: Plan::new(&contents, positions), contents, positions, target, meter };
        restored.was_there = !run.fill().await?;
        if positions == Positions::New {
            restored.moves = compare::moves(&run.contents, &run.target).await?;
        }
        Ok(restored)
    }
}

impl Run<'_> {
    /// Returns false if the partition held just this already.
    async fn fill(&self) -> Result<bool, Error> {
        let (target, hash, mut has_taken_part) = (&self.target, self.plan.hash(), false);
        // Another run at once makes a guard on the progress key fail.
        loop {
            let result = match target.progress().await? {
                Some((progress, version))
                    if progress.hash == hash && progress.steps < self.plan.len() =>
                {
                    has_taken_part = true;
                    self.write_from(progress, version).await
                }
                Some((Progress { hash: its_hash, steps, .. }, version))
                    if its_hash == self.plan.earlier.hash && steps < self.plan.len() =>
                {
                    if steps > self.plan.earlier.common_steps {
                        return Err(Error::RestoreOfEarlierRelease);
                    }
                    has_taken_part = true;
                    self.write_from(Progress { hash, steps, batches: Vec::new() }, version).await
                }
                Some(_) => return Err(Error::OtherRestore),
                None if target.is_empty().await? => {
                    if has_taken_part {
                        return Err(Error::DroppedMeanwhile);
                    }
                    let claimed =
                        self.claim(Progress { hash, steps: 0, batches: Vec::new() }).await;
                    has_taken_part = claimed.is_ok();
                    claimed.map(|()| false)
                }
                None if target.progress().await?.is_some() => Ok(false),
                None => {
                    match (compare(&self.contents, self.positions, target).await?, has_taken_part) {
                        (Found::Copy, false) => return Ok(false),
                        // Another run has ended it, and it may be in use by now.
                        (Found::Copy | Found::OriginalOrMore, true) => Ok(true),
                        _ => return Err(Error::PartitionNotEmpty),
                    }
                }
            };
            match result {
                Ok(true) => return Ok(true),
                Ok(false) | Err(Error::Call(types::Error::GuardFailed { guard: 0, .. })) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// To keep positions it also takes the shard past them. So a cluster that refuses that is left as it was.
    async fn claim(&self, progress: Progress) -> Result<(), Error> {
        let pass =
            Restoring::PassCounter { counter: self.contents.counter, random: rand::random() };
        let pass =
            (self.positions == Positions::Kept).then(|| (Vec::new(), Mutation::restore("", pass)));
        let claim = self.target.write(Condition::Absent, progress.put(), Vec::from_iter(pass));
        match (claim.await, self.positions) {
            (Err(Error::Call(types::Error::Denied)), Positions::Kept) => {
                Err(Error::CannotKeepPositions(Obstacle::Role))
            }
            // So says a node of release 0.3 too, which does not know the step.
            (Err(Error::Call(types::Error::Invalid(_))), Positions::Kept) => {
                Err(Error::CannotKeepPositions(Obstacle::Format))
            }
            (claimed, _) => claimed.map(drop),
        }
    }

    /// Returns false if it must look again at how things stand.
    async fn write_from(&self, mut progress: Progress, mut version: u64) -> Result<bool, Error> {
        let Run { plan, meter, .. } = self;
        if progress.steps == 0 {
            version = self.check_claim(&progress, version).await?;
        }
        while progress.steps < plan.len() {
            progress.note_batch(plan.expiring_puts(), version);
            let (steps, bytes) = plan.batch(progress.steps..plan.len());
            let next = Progress { steps: progress.steps + steps.len(), ..progress.clone() };
            let note = if next.steps == plan.len() { Progress::REMOVAL } else { next.put() };
            let write = self.write_steps((&progress, version), (progress.steps, steps), note);
            (progress, version) = match write.await {
                Ok(Some(version)) => (next, version),
                Ok(None) => return Ok(false),
                Err(Error::Call(
                    types::Error::GuardFailed { guard: 1.., .. } | types::Error::TimeOutOfOrder,
                )) => return self.give_up(&progress, version).await,
                Err(error) => return Err(error),
            };
            meter.pace(bytes).await;
        }
        Ok(true)
    }

    /// Takes the claim back unless the restore can go on. Returns the progress key's version.
    async fn check_claim(&self, progress: &Progress, mut version: u64) -> Result<u64, Error> {
        let (target, counter) = (&self.target, self.contents.counter);
        let is_behind = |version| self.positions == Positions::Kept && version <= counter;
        // The shard went past the backup's counter, if it could, only after it had given the claim its version.
        if is_behind(version) {
            version = target.write(Condition::Version(version), progress.put(), Vec::new()).await?;
        }
        let refusal = match target.is_empty().await? {
            false => Error::PartitionNotEmpty,
            true if is_behind(version) => {
                Error::CannotKeepPositions(Obstacle::Epoch(Epoch::of(counter).plus(1)))
            }
            true => return Ok(version),
        };
        target.write(Condition::Version(version), Progress::REMOVAL, Vec::new()).await?;
        Err(refusal)
    }

    /// Leaves an ordinary partition to whoever is using it, and fails. Returns false if it must look again.
    async fn give_up(&self, progress: &Progress, mut version: u64) -> Result<bool, Error> {
        let mut owed = self.plan.ttls_owed(progress.steps);
        while !owed.is_empty() {
            let (steps, _) = self.plan.batch(owed.clone());
            let write = self.write_steps((progress, version), (owed.start, steps), progress.put());
            let Some(next) = write.await? else { return Ok(false) };
            (owed.start, version) = (owed.start + steps.len(), next);
        }
        self.target.write(Condition::Version(version), Progress::REMOVAL, Vec::new()).await?;
        Err(Error::WrittenMeanwhile)
    }
}
