//! The reads beyond a get, a scan and a page of data.

use bytes::Bytes;
use flotilla_types::{Answer, Error, LogPage, LogRange, NamePage, Query, ScanPage, limits};
use futures::StreamExt;

use crate::client::mismatch;
use crate::{Client, ManyCalls};

impl Client {
    /// As [`scan`](Self::scan), from the last key to the first. The page's `next` is the next one's `end`.
    pub async fn reverse_scan(
        &self,
        partition: impl Into<Bytes>,
        start: impl Into<Bytes>,
        end: Option<Bytes>,
        limit: u32,
    ) -> Result<ScanPage, Error> {
        let (partition, start) = (partition.into(), start.into());
        match self.query(Query::ReverseScan { partition, start, end, limit }).await? {
            Answer::Scan(page) => Ok(page),
            _ => Err(mismatch()),
        }
    }

    /// As [`read`](Self::read), but the page always has the log's `end`. With `edits` it also has erased
    /// records and markers.
    pub async fn read_log(
        &self,
        partition: impl Into<Bytes>,
        log: impl Into<Bytes>,
        range: LogRange,
        limit: u32,
        edits: bool,
    ) -> Result<LogPage, Error> {
        let (partition, log) = (partition.into(), log.into());
        match self.query(Query::ReadLog { partition, log, range, limit, edits }).await? {
            Answer::Log(page) => Ok(page),
            _ => Err(mismatch()),
        }
    }

    /// The answers to reads of any partitions, in order. Each is linearizable, and fails, by itself.
    pub async fn read_many(
        &self,
        queries: impl IntoIterator<Item = Query>,
    ) -> Vec<Result<Answer, Error>> {
        let many = &ManyCalls::new(self);
        let read = |(index, query): (usize, Query)| async move {
            (index, many.read(query.token(), || self.answer(query.clone())).await)
        };
        let reads = futures::stream::iter(queries).enumerate().map(read);
        let mut answers: Vec<_> = reads.buffer_unordered(limits::MANY_READS).collect().await;
        answers.sort_unstable_by_key(|&(index, _)| index);
        answers.into_iter().map(|(_, answer)| answer).collect()
    }

    async fn answer(&self, query: Query) -> Result<Answer, Error> {
        match query {
            Query::Get { partition, key } => self.get(partition, key).await.map(Answer::Item),
            query => self.query(query).await,
        }
    }

    /// One page of the names of the logs that have a record. `cursor` is the `next` of the page before.
    /// Any page may be empty, and only the last has no `next`.
    pub async fn list_logs(
        &self,
        partition: impl Into<Bytes>,
        cursor: Option<Bytes>,
        limit: u32,
    ) -> Result<NamePage, Error> {
        self.list(Query::ListLogs { partition: partition.into(), after: cursor, limit }).await
    }

    /// The same for the partitions that start with `prefix`, lie within the caller's own prefixes, and
    /// hold anything.
    pub async fn list_partitions(
        &self,
        prefix: impl Into<Bytes>,
        cursor: Option<Bytes>,
        limit: u32,
    ) -> Result<NamePage, Error> {
        let (prefixes, cursor) = (vec![prefix.into()], cursor.unwrap_or_default());
        self.list(Query::ListPartitions { prefixes, cursor, limit }).await
    }

    async fn list(&self, query: Query) -> Result<NamePage, Error> {
        match self.query(query).await? {
            Answer::Names(page) => Ok(page),
            _ => Err(mismatch()),
        }
    }
}
