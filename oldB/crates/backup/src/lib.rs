//! Copies a running cluster into a directory, and fills a new cluster from one.
//!
//! Each shard is copied from one moment, which is after the backup began. Different shards are
//! copied at different moments. A restore reads the whole backup before it writes anything, and the
//! cluster serves no shard until every shard is loaded.

mod archive;
mod export;
mod import;
mod leaders;
mod pace;

use std::io;
use std::path::PathBuf;

pub use archive::{Archive, Manifest};
pub use export::back_up;
use flotilla_client::ConnectError;
use flotilla_control::{Admin, AdminError};
use flotilla_types::{ShardId, Token};
use futures::stream::{self, StreamExt, TryStreamExt};
pub use import::restore;

use crate::archive::{FORMAT, OLDEST_FORMAT};

pub struct Settings<'a> {
    /// Any nodes of the cluster.
    pub addrs: &'a [String],
    /// Its timeout is how long a shard may go without progress.
    pub client: flotilla_client::Options,
    /// Over all shards.
    pub bytes_per_s: u64,
    pub progress: &'a dyn Fn(Progress),
}

impl Settings<'_> {
    fn admin(&self) -> Admin {
        Admin::new(self.addrs.into(), self.client.timeout).with_dialer(self.client.dialer.clone())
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

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Connect(#[from] ConnectError),
    #[error("cannot copy the maximum ages")]
    MaxAges(#[from] AdminError),
    #[error("no node that answers has the cluster's latest map. It is safe to run this again")]
    StaleRoutes,
    #[error("shard {0}: {1}")]
    Shard(ShardId, String),
    #[error("{} is not empty. Give each backup a new directory", .0.display())]
    NotEmpty(PathBuf),
    #[error("another backup is writing to {}. Give each backup a new directory", .0.display())]
    InUse(PathBuf),
    #[error("the backup is incomplete: it has no manifest, which is written last")]
    Incomplete,
    #[error("the backup is damaged: {0}")]
    Damaged(String),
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
    #[error("this backup has already been restored into this cluster, whole. Nothing was changed")]
    AlreadyRestored,
    #[error("cannot use the backup's directory")]
    Io(#[from] io::Error),
}

/// Runs `work` for each shard, `at_once` at a time, until any fails. The results are in order.
async fn for_each_shard<T>(
    shards: u32,
    at_once: usize,
    work: impl AsyncFn(ShardId) -> Result<T, Error>,
) -> Result<Vec<T>, Error> {
    let numbered = async |shard| work(ShardId(shard)).await.map(|result| (shard, result));
    let mut results: Vec<_> =
        stream::iter(0..shards).map(numbered).buffer_unordered(at_once).try_collect().await?;
    results.sort_by_key(|&(shard, _)| shard);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}
