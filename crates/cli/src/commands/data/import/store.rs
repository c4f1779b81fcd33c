//! All that an import asks of a cluster.

use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_client::Client;
use flotilla_types::{
    Error, IMPORT_PREFIX, Item, LogRange, Mutation, Record, RequestId, WallTime, Write,
};

const PAUSE: Duration = Duration::from_millis(100);

pub trait Store {
    /// Returns the version of the last mutation.
    async fn write(&self, write: impl Fn() -> Write) -> Result<u64, Error>;

    async fn get(&self, partition: &Bytes, key: &Bytes) -> Result<Option<Item>, Error>;

    /// A page of a log's last records.
    async fn latest(&self, partition: &Bytes, log: &Bytes) -> Result<Vec<Record>, Error>;
}

pub struct Cluster {
    pub client: Client,
    pub timeout: Duration,
}

impl Store for Cluster {
    async fn write(&self, write: impl Fn() -> Write) -> Result<u64, Error> {
        // An overload is reported only if no attempt can take effect.
        let send = || async { self.client.write_or_redate(&mut write()).await };
        let written = self.insist(send).await?;
        Ok(written.effects.last().map_or(0, |effect| effect.version))
    }

    async fn get(&self, partition: &Bytes, key: &Bytes) -> Result<Option<Item>, Error> {
        self.insist(|| self.client.get(partition.clone(), key.clone())).await
    }

    async fn latest(&self, partition: &Bytes, log: &Bytes) -> Result<Vec<Record>, Error> {
        let read = || self.client.read(partition.clone(), log.clone(), LogRange::LATEST, 0);
        Ok(self.insist(read).await?.records)
    }
}

impl Cluster {
    /// Whether the partition's shard takes a record of that time. The batch never applies, since its erasure must fail.
    pub async fn has_come(&self, partition: &Bytes, time: WallTime) -> Result<bool, Error> {
        let (id, log) = (RequestId::generate(), Bytes::from(format!("{IMPORT_PREFIX}clock")));
        let dated = Mutation::AppendAt { log: log.clone(), record: Bytes::new(), time };
        let mutations = [dated, Mutation::Erase { log, position: 1 }].into_iter().collect();
        let probe = Write { id, partition: partition.clone(), guards: Vec::new(), mutations };
        match self.write(|| probe.clone()).await {
            Ok(_) | Err(Error::NoSuchRecord) => Ok(true),
            Err(Error::TimeOutOfOrder) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// The client gives up on an overload at once when its retries are spent. An import can wait.
    async fn insist<T, F: Future<Output = Result<T, Error>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<T, Error> {
        let began = Instant::now();
        loop {
            match call().await {
                Err(Error::Overloaded(_)) if began.elapsed() < self.timeout => {
                    tokio::time::sleep(PAUSE).await
                }
                result => return result,
            }
        }
    }
}
