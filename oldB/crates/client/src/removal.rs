//! The calls that edit a record, or drop many things at once.

use bytes::Bytes;
use flotilla_types::{Error, Mutation};

use crate::Client;

impl Client {
    /// No read returns the record's bytes again. Returns the position of the marker that says so.
    /// Fails with [`Error::NoSuchRecord`] unless the log has data at just that position.
    pub async fn erase(
        &self,
        partition: impl Into<Bytes>,
        log: impl Into<Bytes>,
        position: u64,
    ) -> Result<u64, Error> {
        let erase = Mutation::Erase { log: log.into(), position };
        Ok(self.mutate(partition.into(), None, erase).await?.version)
    }

    /// The record keeps its position and time. Returns and fails as [`erase`](Self::erase) does.
    pub async fn replace(
        &self,
        partition: impl Into<Bytes>,
        log: impl Into<Bytes>,
        position: u64,
        record: impl Into<Bytes>,
    ) -> Result<u64, Error> {
        let replace = Mutation::Replace { log: log.into(), position, record: record.into() };
        Ok(self.mutate(partition.into(), None, replace).await?.version)
    }

    /// Trims all of the log's records, and forgets its own maximum age.
    pub async fn drop_log(
        &self,
        partition: impl Into<Bytes>,
        log: impl Into<Bytes>,
    ) -> Result<(), Error> {
        self.mutate(partition.into(), None, Mutation::DropLog { log: log.into() }).await.map(drop)
    }

    /// Deletes every key that starts with `prefix`.
    pub async fn drop_keys(
        &self,
        partition: impl Into<Bytes>,
        prefix: impl Into<Bytes>,
    ) -> Result<(), Error> {
        self.mutate(partition.into(), None, Mutation::DropKeys { prefix: prefix.into() })
            .await
            .map(drop)
    }

    /// Drops every key and every log.
    pub async fn drop_partition(&self, partition: impl Into<Bytes>) -> Result<(), Error> {
        self.mutate(partition.into(), None, Mutation::DropPartition).await.map(drop)
    }
}
