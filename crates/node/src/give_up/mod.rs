//! Has a node that is a cluster by itself give up the data that it cannot read. `shard/losses.rs` says what that
//! costs, and why the steps come in this order.

mod list;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_control::DIRECTORY_PARTITION;
use flotilla_disk::Disk;
use flotilla_multiraft::ShardReport;
use flotilla_proto::v1::{GiveUpDamageReply, GiveUpDamageRequest};
use flotilla_shard::{Engine, EngineError, LossStep, Losses, ShardLosses};
use flotilla_types::ShardId;
use tokio::time::{Instant, sleep};
use tonic::Status;

use self::list::List;
use crate::driver::HostHandle;

/// For the shards to stop, and for a checkpoint.
const PATIENCE: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// One listing, or one attempt to give up. It must not be dropped half-way, nor run beside another.
pub struct GiveUp {
    pub host: Arc<HostHandle>,
    pub engine: Arc<dyn Engine>,
    pub disk: Arc<dyn Disk>,
    /// All that the node has.
    pub replicas: Vec<(ShardId, ShardReport)>,
}

struct Found {
    losses: Losses,
    shards: Vec<(ShardId, Arc<ShardLosses>)>,
}

impl GiveUp {
    pub async fn run(self, request: GiveUpDamageRequest) -> Result<GiveUpDamageReply, Status> {
        let accepted = self.on_disk(List::accepted).await?;
        let found = self.with_all_names(self.find(accepted.holes.clone()).await?, false).await?;
        if found.losses.places().is_empty() {
            self.on_disk(List::forget_accepted).await?;
            return Ok(List::default().page(0));
        }
        let list = accepted.clone().with(&found.losses, &found.shards);
        if request.code.is_empty() {
            return Ok(list.page(request.skip));
        }
        check_code(&request.code, &list, &accepted)?;
        self.check_replayed(&found)?;
        self.engine.close_off(&found.losses);
        let outcome = self.stop_and_drop(found, &request.code, accepted).await;
        // Whatever has not been given up may yet be read.
        self.engine.close_off(&Losses::default());
        Ok(GiveUpDamageReply { given_up: true, ..outcome?.page(request.skip) })
    }

    async fn stop_and_drop(
        &self,
        found: Found,
        code: &str,
        accepted: List,
    ) -> Result<List, Status> {
        let Found { losses, shards } = self.with_all_names(found, true).await?;
        let list = accepted.clone().with(&losses, &shards);
        check_code(code, &list, &accepted).map_err(|refusal| {
            let why = refusal.message();
            Status::failed_precondition(format!(
                "{why}. The listed shards have been stopped, so that it will not change again"
            ))
        })?;
        let to_keep = list.clone();
        self.on_disk(move |disk| to_keep.accept(disk)).await?;
        for place in &list.places {
            tracing::warn!("on an operator's word, this is being given up: {place}");
        }
        let steps = shards.into_iter().map(|(shard, own)| (shard, LossStep::Take(own)));
        let finished = async {
            self.store(steps.collect()).await?;
            self.in_engine(move |engine| {
                engine.give_up(losses);
                Ok(())
            })
            .await?;
            self.on_disk(List::forget_accepted).await
        };
        finished.await.map(|()| list).map_err(|error| {
            let why = error.message();
            Status::aborted(format!(
                "{why}. Some of what was listed may have been dropped. Run this again"
            ))
        })
    }

    async fn find(&self, suspects: Vec<Range<Bytes>>) -> Result<Found, Status> {
        let mut losses = self.in_engine(move |engine| engine.find_losses(&suspects)).await?;
        let mut shards = Vec::new();
        for mut own in std::mem::take(&mut losses.shards) {
            let shard = sole_replica(&self.replicas, &own)?;
            if shard == ShardId::DIRECTORY {
                // Its history must have no gap. The node has the map, and the next change stores all of that.
                own.partitions.entry(DIRECTORY_PARTITION).or_default().everything = true;
            }
            shards.push((shard, Arc::new(own)));
        }
        Ok(Found { losses, shards })
    }

    /// The only sign of a partition that lay in the damage may be a write that no checkpoint has taken yet.
    async fn with_all_names(&self, found: Found, stops: bool) -> Result<Found, Status> {
        let save =
            |it: &ShardLosses| LossStep::Save { replica: it.replica, stops, at: Arc::default() };
        let steps = Vec::from_iter(found.shards.iter().map(|(shard, own)| (*shard, save(own))));
        self.store(steps.clone()).await?;
        let mut each = steps.iter().zip(&found.shards);
        match each.all(|((_, step), (_, own))| step.made_at() == Some(own.found_at)) {
            true => Ok(found),
            false => self.find(found.losses.keys().collect()).await,
        }
    }

    fn check_replayed(&self, found: &Found) -> Result<(), Status> {
        let replays = |(id, it): &&(ShardId, ShardReport)| {
            it.has_yet_to_replay && found.shards.iter().any(|(shard, _)| shard == id)
        };
        let Some((shard, _)) = self.replicas.iter().find(replays) else { return Ok(()) };
        Err(Status::failed_precondition(format!(
            "shard {shard} has not replayed the writes from before the node started, which may have been \
             acknowledged. Without the damaged data they could have other outcomes, in any partition. Nothing \
             was given up. If the shard stays stopped, mend the disk or restore a backup"
        )))
    }

    /// Returns once each shard has made its step, and a checkpoint has that.
    async fn store(&self, mut steps: Vec<(ShardId, LossStep)>) -> Result<(), Status> {
        let (host, deadline) = (&self.host, Instant::now() + PATIENCE);
        while let Some(&(first, _)) = steps.first() {
            if Instant::now() > deadline {
                return Err(Status::failed_precondition(format!(
                    "no checkpoint has taken shard {first}, so the damage is still there. Check the disk"
                )));
            }
            for (shard, step) in steps.iter().cloned() {
                host.ask(host.workers().owner(shard), move |worker, _| worker.give_up(shard, step))
                    .await;
            }
            sleep(POLL_INTERVAL).await;
            let unsaved = move |engine: &dyn Engine| {
                let (view, mut left) = (engine.view(), Vec::new());
                for (shard, step) in steps {
                    left.extend((!step.is_stored(&*view)?).then_some((shard, step)));
                }
                Ok(left)
            };
            steps = self.in_engine(unsaved).await?;
        }
        Ok(())
    }

    async fn in_engine<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Engine) -> Result<T, EngineError> + Send + 'static,
    ) -> Result<T, Status> {
        let engine = self.engine.clone();
        blocking(move || work(&*engine)).await
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Disk) -> std::io::Result<T> + Send + 'static,
    ) -> Result<T, Status> {
        let disk = self.disk.clone();
        blocking(move || {
            work(&*disk).map_err(|it| format!("cannot use the file `giving-up`: {it}"))
        })
        .await
    }
}

fn check_code(code: &str, list: &List, accepted: &List) -> Result<(), Status> {
    if code == list.code() {
        return Ok(());
    }
    let so_far = match accepted.places.is_empty() {
        true => "Nothing was given up",
        false => "An earlier run was cut short, and may have dropped what it had listed",
    };
    Err(Status::failed_precondition(format!(
        "that is not the code of what would be lost now. {so_far}: list it again"
    )))
}

fn sole_replica(
    replicas: &[(ShardId, ShardReport)],
    losses: &ShardLosses,
) -> Result<ShardId, Status> {
    let is_alone =
        |it: &ShardReport| it.voters.len() + it.learners.len() == 1 && it.log_only.is_none();
    match replicas.iter().find(|(_, it)| it.slot == losses.replica.slot) {
        Some((shard, report)) if is_alone(report) => Ok(*shard),
        _ => Err(Status::failed_precondition(
            "the damage reaches a shard that has, or has just had, another replica. Nothing was given up",
        )),
    }
}

async fn blocking<T: Send + 'static, E: ToString + Send + 'static>(
    work: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> Result<T, Status> {
    let done = tokio::task::spawn_blocking(work).await;
    done.map_err(|it| Status::internal(it.to_string()))?
        .map_err(|it| Status::failed_precondition(it.to_string()))
}
