//! All that an import asks of a cluster.

use std::time::{Duration, Instant};

use bytes::Bytes;
use flotilla_client::Client;
use flotilla_types::{Error, Item, LogRange, Record, Write};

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
