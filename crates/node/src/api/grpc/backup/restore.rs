//! The steps of a restore. A shard's leader logs each chunk's head, and hands the chunk itself to every replica.

use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use flotilla_multiraft::{Loading, Operation, held_by_majority};
use flotilla_proto::v1::backup_client::BackupClient;
use flotilla_proto::v1::import_request::{Awaited, Step};
use flotilla_proto::v1::{ImportReply, ImportRequest};
use flotilla_proto::{Response, metadata};
use flotilla_shard::{CheckedChunk, Command, RestoreProgress, RestoreStep};
use flotilla_types::{Epoch, Error, NodeId, ShardId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use tonic::Request;

use super::BackupService;
use crate::api::{Context, Front};
use crate::driver::{Call, Hub};

/// How long a replica is waited for. One that then lacks a chunk is left behind, unless it is needed.
const PATIENCE: Duration = Duration::from_millis(1500);
const LONGEST_PAUSE: Duration = Duration::from_millis(16);

struct Restore<'a> {
    front: &'a Front,
    context: Context,
    shard: ShardId,
    backup: u64,
}

impl BackupService {
    pub(super) async fn take_step(
        &self,
        request: &Request<ImportRequest>,
    ) -> Result<RestoreProgress, Error> {
        let ImportRequest { shard, backup, ref step, epoch } = *request.get_ref();
        let (shard, epoch) = (ShardId(shard), Epoch::try_from(epoch).map_err(invalid)?);
        let context = self.context(request, shard)?;
        let restore = Restore { front: &self.front, context, shard, backup };
        let own = match step.clone() {
            None | Some(Step::Claim(false)) => return restore.log(RestoreStep::Ask).await,
            Some(Step::Claim(true)) => return restore.claim(epoch).await,
            Some(Step::Chunk(chunk)) => return restore.spread(check(chunk).await?).await,
            Some(Step::Finish(chunks)) => return restore.finish(chunks).await,
            Some(Step::Load(chunk)) => Loading::Chunk(check(chunk).await?),
            Some(Step::Count(awaited)) => match Awaited::try_from(awaited).map_err(invalid)? {
                Awaited::Unspecified => Loading::Count,
                Awaited::Sync => Loading::AwaitSync,
                Awaited::Finish => Loading::AwaitFinish,
            },
        };
        restore.ask_own_replica(&own).await
    }
}

async fn check(chunk: Bytes) -> Result<CheckedChunk, Error> {
    let checked = tokio::task::spawn_blocking(|| CheckedChunk::new(chunk)).await;
    checked.or(Err(Error::NoQuorum))?.map_err(invalid)
}

fn invalid(why: impl ToString) -> Error {
    Error::Invalid(why.to_string())
}

impl Restore<'_> {
    async fn claim(&self, epoch: Epoch) -> Result<RestoreProgress, Error> {
        // The map goes first, so that a later recovery begins above this shard.
        let start = self.front.control.raise_epoch(epoch).await.or(Err(Error::NoQuorum))?;
        // The host may have yet to hear of that map, and the claim alone names only the epoch's base.
        self.write(Command::start_epoch(start)).await?;
        match self.log(RestoreStep::Claim(epoch)).await? {
            logged if logged.chunks == 0 || logged.finished => Ok(logged),
            logged => Ok(RestoreProgress { chunks: self.ask_all(Loading::Count).await?, ..logged }),
        }
    }

    async fn spread(&self, chunk: CheckedChunk) -> Result<RestoreProgress, Error> {
        if chunk.format > self.front.membership()?.map.format() {
            return Err(invalid(
                "the backup is of a later format; run `flotilla upgrade --finalize`, and restore again",
            ));
        }
        let logged = self.log(RestoreStep::Head(&chunk.head)).await?;
        if chunk.number == 0 {
            self.announce_commit().await?;
        }
        Ok(RestoreProgress { chunks: self.ask_all(Loading::Chunk(chunk)).await?, ..logged })
    }

    async fn finish(&self, chunks: u32) -> Result<RestoreProgress, Error> {
        let mut logged = self.log(RestoreStep::Ask).await?;
        if !logged.finished {
            // If every replica stopped at the finish, none could refill the others.
            if self.ask_all(Loading::AwaitSync).await? != chunks {
                return Err(invalid("the shard lacks some chunks; run the restore again"));
            }
            logged = self.log(RestoreStep::Finish { chunks }).await?;
            self.announce_commit().await?;
        }
        // Until a replica has passed the finish, a snapshot from before it could take its chunks away.
        self.ask_all(Loading::AwaitFinish).await?;
        Ok(logged)
    }

    /// Followers learn of a commit with the next entry, or else only at the next heartbeat.
    async fn announce_commit(&self) -> Result<(), Error> {
        self.log(RestoreStep::Ask).await.map(drop)
    }

    async fn log(&self, step: RestoreStep<'_>) -> Result<RestoreProgress, Error> {
        match self.write(Command::restore(self.backup, step)).await? {
            Response::Written(written) => Ok(RestoreProgress::of(&written.effects)),
            Response::Answer(_) => unreachable!("a write got a read's answer"),
        }
    }

    async fn write(&self, command: Command) -> Result<Response, Error> {
        let call = Call { tag: 0, shard: self.shard, operation: Operation::Write(command) };
        self.front.call_host(&self.context, call).await
    }

    /// Returns how many chunks this replica and a majority hold.
    async fn ask_all(&self, step: Loading) -> Result<u32, Error> {
        let (host, shard, us) = (&self.front.host, self.shard, self.front.membership()?.node);
        let report = move |worker: &mut _, hub: &Mutex<Hub>| {
            hub.lock().supervisor.shard_report(worker, shard)
        };
        let report = host.ask(host.workers().owner(shard), report).await.flatten();
        let report = report.ok_or(Error::NotLeader { leader: None })?;
        // A standby that is out of reach would add its silence to every chunk. It is sent a snapshot later.
        let (map, peers) = (self.front.membership()?.map, host.status().unwrap_or_default().peers);
        let is_out_of_reach = |&node: &NodeId| {
            map.role(node).is_far && !peers.iter().any(|it| it.node == node && it.up)
        };
        let learners = report.learners.into_iter().filter(|node| !is_out_of_reach(node));
        let (nodes, step) = (report.voters.into_iter().chain(learners), &step);
        let mut asked = FuturesUnordered::new();
        for node in nodes {
            asked.push(async move {
                let held = match node == us {
                    true => self.ask_own_replica(step).await,
                    false => self.ask_peer(node, step).await.ok_or(Error::NoQuorum),
                };
                held.map(|held| (node, held))
            });
        }
        let (deadline, mut answers, mut count) = (Instant::now() + PATIENCE, Vec::new(), None);
        while let Ok(Some(answer)) = timeout_at(deadline, asked.next()).await {
            if let Err(refusal @ Error::Invalid(_)) = answer {
                return Err(refusal);
            }
            answers.extend(answer);
            count = held_by_majority(&report.membership, us, &answers);
            if count.is_some() && matches!(step, Loading::AwaitFinish) {
                break;
            }
        }
        count.ok_or(Error::NoQuorum)
    }

    async fn ask_peer(&self, node: NodeId, step: &Loading) -> Option<RestoreProgress> {
        let step = Some(match step {
            Loading::Chunk(chunk) => Step::Load(chunk.bytes().clone()),
            Loading::Count => Step::Count(Awaited::Unspecified.into()),
            Loading::AwaitSync => Step::Count(Awaited::Sync.into()),
            Loading::AwaitFinish => Step::Count(Awaited::Finish.into()),
        });
        let map = self.front.membership().ok()?.map;
        let upstream = self.front.forwarder.upstream(node, &map, &self.context)?;
        let mut peer = BackupClient::new(upstream.channel(PATIENCE).await?);
        let request = ImportRequest { shard: self.shard.0, backup: self.backup, step, epoch: 0 };
        let request = metadata::addressed(request, map.cluster(), node);
        let reply = peer.import(metadata::named(request, map.name())).await;
        let reply = reply.inspect_err(|it| upstream.note_refusal(it));
        let ImportReply { chunks, finished } = reply.ok()?.into_inner();
        Some(RestoreProgress { chunks, finished })
    }

    async fn ask_own_replica(&self, step: &Loading) -> Result<RestoreProgress, Error> {
        let (Restore { shard, backup, .. }, host) = (self, &self.front.host);
        let (deadline, mut pause) = (Instant::now() + PATIENCE, Duration::from_millis(1));
        while Instant::now() < deadline {
            let (shard, backup, step) = (*shard, *backup, step.clone());
            let load = move |worker: &mut _, hub: &Mutex<Hub>| {
                hub.lock().supervisor.load(worker, shard, backup, &step)
            };
            let answer = host.ask(host.workers().owner(shard), load).await;
            if let Poll::Ready(held) = answer.ok_or(Error::NoQuorum)? {
                return held;
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
        Err(Error::NoQuorum)
    }
}
