//! The `Backup` service: copies of shards on their way out, and the steps of a restore on their way in.

mod restore;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_multiraft::Operation;
use flotilla_multiraft::admission::{Budget, Load};
use flotilla_proto::status_from_error;
use flotilla_proto::v1::backup_server::Backup;
use flotilla_proto::v1::{
    CompletedReply, CompletedRequest, ExportReply, ExportRequest, ExportSinceRequest, ImportReply,
    ImportRequest,
};
use flotilla_shard::{EngineError, MAX_CHUNK_BYTES, RestoreProgress, SnapshotReader};
use flotilla_types::{Error, Limit, Query, ShardId, TokenRange, WallTime, limits};
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tonic::{Request, Response, Status};

use crate::api::{Context, Front};
use crate::driver::{Call, Hub};
use crate::lifecycle::failure;
use crate::server::limits::refusals::refuse;

const CHUNK_BYTES: usize = 256 << 10;
// A chunk's last entry holds at most a value and two names.
const _: () = assert!(CHUNK_BYTES + 2 * limits::VALUE_BYTES <= MAX_CHUNK_BYTES);
/// Beyond this many at once, exports are refused as overloaded.
const MAX_EXPORTS: usize = 8;
/// An export keeps the engine from reclaiming space, so one that nobody reads is given up. So is one
/// whose own read hangs, since its client waits while the shard is served.
const PATIENCE: Duration = Duration::from_secs(600);

type Replies = BoxStream<'static, Result<ExportReply, Status>>;

pub(in crate::api) struct BackupService {
    front: Arc<Front>,
    exports: Arc<Budget>,
}

impl BackupService {
    pub fn new(front: Arc<Front>) -> BackupService {
        BackupService { front, exports: Budget::new(Limit::Exports, Load::requests(MAX_EXPORTS)) }
    }

    fn context<T>(&self, request: &Request<T>, shard: ShardId) -> Result<Context, Error> {
        let (context, membership) = self.front.context(request)?;
        if shard.0 >= membership.map.shard_count() {
            return Err(Error::Invalid(format!("there is no shard {shard}")));
        }
        context.name.check_shard(shard)?;
        Ok(context)
    }

    /// Once a linearizable read has been answered here, this replica has applied every write that
    /// was acknowledged before it. That stays true even if it no longer leads.
    async fn snapshot<T>(
        &self,
        request: &Request<T>,
        shard: ShardId,
    ) -> Result<SnapshotReader, Error> {
        let context = self.context(request, shard)?;
        let partition = self.front.membership()?.map.range(shard).any_partition().to_vec().into();
        let operation = Operation::Read(Query::Get { partition, key: Bytes::new() });
        self.front.call_host(&context, Call { tag: 0, shard, operation }).await?;
        let host = &self.front.host;
        let take =
            move |worker: &mut _, hub: &Mutex<Hub>| hub.lock().supervisor.snapshot(worker, shard);
        let snapshot = host.ask(host.workers().owner(shard), take).await;
        snapshot.flatten().ok_or(Error::NotLeader { leader: None })
    }

    async fn copy<T>(
        &self,
        request: &Request<T>,
        shard: ShardId,
        since: Option<u64>,
    ) -> Result<Response<Replies>, Status> {
        let permit = self.exports.acquire(Load::requests(1));
        let permit = permit.map_err(|limit| status_from_error(refuse(limit)))?;
        let mut reader = self.snapshot(request, shard).await.map_err(status_from_error)?;
        let map = self.front.membership().map_err(status_from_error)?.map;
        let (sender, mut replies) = mpsc::channel(1);
        let host = self.front.host.clone();
        let TokenRange { first, last } = reader.tokens();
        let done = ExportReply {
            done: true,
            epoch: map.epoch().0.into(),
            first_token: first.0,
            last_token: last.0,
            partial: since.is_some_and(|counter| reader.since(counter)),
            ..ExportReply::default()
        };
        tokio::spawn(async move {
            if let Some(error) = send_chunks(reader, done, &sender).await {
                host.input(failure::survive_read(shard, error));
            }
            drop(permit);
        });
        let replies = stream::poll_fn(move |task| replies.poll_recv(task)).map(Ok);
        Ok(Response::new(replies.take_until(self.front.closing.clone().cancelled_owned()).boxed()))
    }
}

#[tonic::async_trait]
impl Backup for BackupService {
    type ExportStream = Replies;
    type ExportSinceStream = Replies;

    async fn export(&self, request: Request<ExportRequest>) -> Result<Response<Replies>, Status> {
        self.copy(&request, ShardId(request.get_ref().shard), None).await
    }

    async fn export_since(
        &self,
        request: Request<ExportSinceRequest>,
    ) -> Result<Response<Replies>, Status> {
        let &ExportSinceRequest { shard, counter } = request.get_ref();
        self.copy(&request, ShardId(shard), Some(counter)).await
    }

    async fn completed(
        &self,
        request: Request<CompletedRequest>,
    ) -> Result<Response<CompletedReply>, Status> {
        let (context, _) = self.front.context(&request).map_err(status_from_error)?;
        context.name.check_all_shards().map_err(status_from_error)?;
        let began = match request.get_ref().began_ms {
            0 => WallTime::now(),
            began => WallTime(began).min(WallTime::now()),
        };
        self.front.control.note_backup(began).await?;
        Ok(Response::new(CompletedReply {}))
    }

    async fn import(
        &self,
        request: Request<ImportRequest>,
    ) -> Result<Response<ImportReply>, Status> {
        let RestoreProgress { chunks, finished } =
            self.take_step(&request).await.map_err(status_from_error)?;
        Ok(Response::new(ImportReply { chunks, finished }))
    }
}

/// Reads only as fast as the client takes, which is how a backup is paced. Returns the error if a
/// read fails. The copy is then cut off, and the client asks the next leader.
async fn send_chunks(
    mut reader: SnapshotReader,
    done: ExportReply,
    replies: &mpsc::Sender<ExportReply>,
) -> Option<EngineError> {
    let done = loop {
        let chunk;
        let read = move || (reader.next_chunk(CHUNK_BYTES), reader);
        (chunk, reader) = timeout(PATIENCE, tokio::task::spawn_blocking(read)).await.ok()?.ok()?;
        let passed_bytes = reader.take_passed_bytes() as u64;
        let reply = match chunk {
            Ok(Some(chunk)) => ExportReply { chunk, passed_bytes, ..ExportReply::default() },
            Ok(None) => break ExportReply { passed_bytes, ..done },
            // The disk needed the room. The client copies the shard again, from a later moment.
            Err(EngineError::Withdrawn) => return None,
            Err(error) => return Some(error),
        };
        replies.send_timeout(reply, PATIENCE).await.ok()?;
    };
    let _ = replies.send_timeout(done, PATIENCE).await;
    None
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use flotilla_shard::{Direction, Shard, Slot, View, Visitor};
    use smallvec::SmallVec;

    use super::*;

    type Keys = Range<SmallVec<[u8; 64]>>;

    #[derive(Debug)]
    struct Withdrawn;

    impl View for Withdrawn {
        fn get(&self, _: &[u8]) -> Result<Option<Bytes>, EngineError> {
            Err(EngineError::Withdrawn)
        }

        fn scan(&self, _: &Keys, _: Direction, _: &mut Visitor) -> Result<(), EngineError> {
            Err(EngineError::Withdrawn)
        }

        fn approximate_bytes(&self, _: &Keys) -> u64 {
            0
        }
    }

    /// The client begins again after any copy that ends without `done`.
    #[tokio::test]
    async fn a_copy_that_the_disk_has_no_room_for_is_neither_done_nor_a_failure_of_the_node() {
        let reader = Shard::new(Slot(1)).snapshot(&(Arc::new(Withdrawn) as Arc<dyn View>));
        let (sender, mut replies) = mpsc::channel(8);
        let done = ExportReply { done: true, ..ExportReply::default() };
        assert!(send_chunks(reader, done, &sender).await.is_none());
        assert!(replies.try_recv().is_err());
    }
}
