//! Copies a running cluster into a directory or a bucket, and restores from there.
//!
//! A backup is a base and any number of increments. In each, a shard is copied from one moment, which is
//! after it began. Different shards are copied at different moments. A restore reads all that it needs
//! before it writes anything. A new cluster serves no shard until every shard has been loaded once.

mod chain;
mod digest;
mod export;
mod import;
mod key;
mod leaders;
mod manifest;
mod pace;
mod partition;
mod place;
mod receipts;
mod s3_client;
mod shard_file;
mod watch;
mod window;

use std::io;

pub use chain::{Archive, Chain};
pub use digest::Digest;
pub use export::{Scope, back_up};
use flotilla_client::ConnectError;
use flotilla_control::{Admin, AdminError};
use flotilla_types::{ClusterId, Epoch, ShardId, Token, WallTime};
use futures::stream::{self, StreamExt, TryStreamExt};
pub use import::restore;
pub use key::Key;
pub use partition::{Moved, Partition, Positions, RestoredPartition};
pub use place::Place;

use crate::manifest::{FORMAT, OLDEST_FORMAT};

pub struct Settings<'a> {
    /// Any nodes of the cluster.
    pub addrs: &'a [String],
    /// Its timeout is how long a shard may go without progress.
    pub client: flotilla_client::Options,
    /// Over all shards.
    pub bytes_per_s: u64,
    pub progress: &'a dyn Fn(Progress),
    pub warn: &'a dyn Fn(Warning),
}

impl Settings<'_> {
    fn admin(&self, cluster: ClusterId) -> Admin {
        Admin::new(self.addrs.into(), self.client.timeout)
            .with_dialer(self.client.dialer.clone())
            .keeping_to(cluster)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub stage: &'static str,
    pub shards_done: u32,
    pub shards: u32,
    /// Sent or received, attempts that failed included.
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Report {
    pub cluster: ClusterId,
    pub shards: u32,
    /// Compressed.
    pub bytes: u64,
    /// The backup holds every write that was acknowledged before this.
    pub began: WallTime,
    /// The latest that the cluster or any of its shards was in.
    pub epoch: Epoch,
    /// The base is 0.
    pub increment: u32,
    /// Otherwise other slices have yet to finish.
    pub is_complete: bool,
    /// `None` until it is complete, or if release 0.3 or an earlier one wrote any of this base or increment.
    pub digest: Option<Digest>,
}

/// What the user should know of a backup or restore that goes on.
#[derive(Debug, thiserror::Error)]
pub enum Warning {
    #[error("{}", Error::HalfRestored)]
    HalfRestored,
    #[error("{0}. This backup does without that file")]
    Unsound(Error),
    #[error(
        "an earlier run had begun this slice, and what it copied lacks later writes. Once the backup is \
         complete, run all the slices again with --incremental"
    )]
    Resumed,
    #[error(
        "the backup's rules for maximum ages awaited confirmation, so none is in force. Check them with \
         `flotilla max-age --prefix ''`, and then run `flotilla max-age --confirm`, or `--discard`"
    )]
    RulesProposed,
    #[error(
        "rules for maximum ages were changed while increment {0} was taken, so it gives each log the \
         longest of its ages"
    )]
    RulesChanged(u32),
    #[error(
        "the backup is complete, but the cluster could not record that, so its metrics will not show it"
    )]
    NotRecorded,
    #[error(
        "increment {0}, which an earlier run had begun, is complete with digest {1}. Another follows"
    )]
    Completed(u32, Digest),
    #[error(
        "the digest is that of increment {0}, and does not cover the later ones, which a run may have completed \
         just before it was stopped. So this increment copies everything"
    )]
    EarlierDigest(u32),
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Connect(#[from] ConnectError),
    #[error("cannot learn the cluster's format")]
    Status(#[source] AdminError),
    #[error("cannot copy the maximum ages")]
    MaxAges(#[from] AdminError),
    #[error("shard {0}: {1}")]
    Shard(ShardId, String),
    #[error(
        "shard {0}: one chunk took over a minute to reach its node. Run this nearer to the nodes"
    )]
    Overdue(ShardId),
    /// Waiting would not have helped.
    #[error("shard {0}: {1}")]
    Refused(ShardId, String),
    #[error("cannot use {}, which must hold keys as `flotilla cert backup-key` or age-keygen prints them: {}", .0.display(), .1)]
    KeyFile(std::path::PathBuf, std::io::Error),
    #[error("the backup's {0} is encrypted. Name its key with --key-file")]
    NeedsKey(String),
    #[error("the backup's {0} was encrypted with another key, or its first bytes are damaged")]
    OtherKey(String),
    #[error(
        "the backup's {0} was encrypted with more or fewer keys than this file has, so some key would not open \
         all of the backup. Give every run the same keys, or begin a new place"
    )]
    OtherKeys(String),
    #[error(
        "the backup's {0} is not encrypted. Leave --key-file out if it never was, and give an encrypted \
         backup a place of its own"
    )]
    NotEncrypted(String),
    #[error("{0} is not empty. Give each backup a place of its own")]
    NotEmpty(String),
    #[error(
        "{0} is not empty: it holds a backup. Add to that with --incremental, or give a new place"
    )]
    HasBackup(String),
    #[error("the backup there is of another cluster, {0}. Give each cluster a place of its own")]
    OtherCluster(ClusterId),
    #[error("another backup is writing to {0}")]
    InUse(String),
    #[error("the backup is incomplete: it has no manifest, which is written last")]
    Incomplete,
    #[error(
        "the backup is incomplete: increment {0} has no manifest, which is written last. To restore what \
         came before it, add --increment {before}", before = .0 - 1
    )]
    IncompleteIncrement(u32),
    #[error("the backup's last increment is {last}")]
    NoSuchIncrement { last: u32 },
    #[error("the backup is damaged: {0}")]
    Damaged(String),
    #[error(
        "the backup has another digest as of increment {increment}. Nothing was changed. Either it has been \
         altered, or the digest is that of another backup or --increment"
    )]
    OtherDigest { increment: u32 },
    #[error(
        "the backup has no digest: either it has been altered, or an earlier release wrote it. Nothing was changed"
    )]
    NoDigest,
    #[error(
        "the backup has format {0}, and this version reads only formats {OLDEST_FORMAT} to {FORMAT}. \
         Nothing was changed: restore it with the version of Flotilla that wrote it"
    )]
    Format(u8),
    #[error(
        "the backup has {backup} shards and the cluster {cluster}. Found one with {backup}, or with a \
         multiple of that"
    )]
    ShardCount { backup: u32, cluster: u32 },
    #[error("the backup does not hold token {0} exactly once. Take another")]
    Untiled(Token),
    #[error("this backup has already been restored into this cluster, whole")]
    AlreadyRestored,
    #[error(
        "the backup has no key or record of that partition. If it was dropped, try an earlier --increment"
    )]
    NoSuchPartition,
    #[error(
        "the partition was only half restored when it was backed up; an earlier --increment or backup has it whole"
    )]
    HalfRestored,
    #[error("the partition is not empty. Nothing was changed: drop it, or restore it --as another")]
    PartitionNotEmpty,
    #[error(
        "the partition holds an unfinished restore of something else. Nothing was changed: finish that \
         one, with its --increment and --new-positions if it had those, or drop the partition"
    )]
    OtherRestore,
    #[error(
        "release 0.4 began this restore, and took it further than this release can carry on from. Nothing was \
         changed: finish it with that release's command, or drop the partition and restore it again"
    )]
    RestoreOfEarlierRelease,
    #[error(
        "something else has written to the partition while it was being restored, or the servers' clocks \
         are behind its records. The restore has been given up, and the partition keeps the part \
         that was written. Restore it --as another"
    )]
    WrittenMeanwhile,
    #[error(
        "the partition was dropped while it was being restored, and stays empty. Run this again to restore it anew"
    )]
    DroppedMeanwhile,
    #[error(
        "the records cannot keep their positions, since {0}. Nothing was restored. To give them new ones, \
         which changes every message's id, add --new-positions FILE"
    )]
    CannotKeepPositions(Obstacle),
    #[error(
        "the partition is restored, but its records have been changed since, so their new positions cannot be \
         listed. Restore it --as another"
    )]
    Unmapped,
    #[error(
        "a restore needs a cluster that has this release's format in force. Nothing was changed: upgrade every node, run \
         `flotilla upgrade --finalize`, and restore again"
    )]
    NotFinalized,
    #[error("the partition's restore stopped, and a rerun would add nothing twice")]
    Call(#[from] flotilla_types::Error),
    #[error("{0}:// is not supported. Give a directory, or s3://BUCKET/PREFIX")]
    Scheme(String),
    #[error(
        "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Credentials are looked for nowhere else"
    )]
    NoCredentials,
    #[error("AWS_ENDPOINT_URL must begin with https:// or http://")]
    Endpoint,
    #[error("s3:// must be followed by a bucket's name, of letters, digits, dots and hyphens")]
    Bucket,
    #[error("cannot use the backup's storage: {0}")]
    Storage(String),
    #[error("cannot use the backup's storage")]
    Io(#[from] io::Error),
}

/// Why a partition's records cannot keep their positions.
#[derive(Debug, thiserror::Error)]
pub enum Obstacle {
    #[error("that needs the admin role")]
    Role,
    #[error(
        "the cluster's upgrade is unfinished: upgrade every node, and run `flotilla upgrade --finalize`"
    )]
    Format,
    #[error(
        "they are of a later epoch than the cluster. `flotilla recover --epoch {0} --accept-data-loss` would \
         begin one above them, which loses nothing while every shard has a leader, but resets each change feed"
    )]
    Epoch(Epoch),
}

/// Its own message repeats its nearer causes, but lacks the first: a refused connection, or a bad certificate.
impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Error {
        let causes = std::iter::successors(std::error::Error::source(&error), |it| it.source());
        let (message, cause) = (error.to_string(), causes.last().map(ToString::to_string));
        Error::Storage(match cause.filter(|cause| !message.contains(cause)) {
            Some(cause) => format!("{message}: {cause}"),
            None => message,
        })
    }
}

/// Runs `work` for each shard, `at_once` at a time, until any fails. The results are in order.
async fn for_each_shard<T>(
    shards: impl IntoIterator<Item = ShardId>,
    at_once: usize,
    work: impl AsyncFn(ShardId) -> Result<T, Error>,
) -> Result<Vec<T>, Error> {
    let numbered = async |shard| work(shard).await.map(|result| (shard, result));
    let mut results: Vec<_> =
        stream::iter(shards).map(numbered).buffer_unordered(at_once).try_collect().await?;
    results.sort_by_key(|&(shard, _)| shard);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}

/// Runs `work` on another thread, so that the shards in hand use a core each.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("the work does not panic")
}
