//! Has a node that is a cluster by itself give up the data that it cannot read. `shard/losses.rs` says what that
//! costs, and why the steps come in this order.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use flotilla_control::DIRECTORY_PARTITION;
use flotilla_multiraft::ShardReport;
use flotilla_proto::v1::{DamageLoss, GiveUpDamageReply, GiveUpDamageRequest, damage_loss::Kind};
use flotilla_shard::{Engine, EngineError, Losses, ShardLosses};
use flotilla_types::ShardId;
use prost::Message;
use tokio::time::{Instant, sleep};
use tonic::Status;

use crate::driver::HostHandle;

/// For the shards to stop, and for a checkpoint.
const PATIENCE: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Of the losses in one reply, which generated stubs must be able to take.
const PAGE_BYTES: usize = 1 << 20;
const MOST_PLACES: usize = 1000;

/// `replicas` are all that the node has.
pub async fn run(
    host: &HostHandle,
    engine: &Arc<dyn Engine>,
    replicas: &[(ShardId, ShardReport)],
    request: GiveUpDamageRequest,
) -> Result<GiveUpDamageReply, Status> {
    let mut losses = read(engine, |engine| engine.find_losses()).await?;
    let mut shards = Vec::new();
    for mut own in std::mem::take(&mut losses.shards) {
        let shard = sole_replica(replicas, &own)?;
        if shard == ShardId::DIRECTORY {
            // Its history must have no gap. The node has the map, and the next change stores all of that.
            own.partitions.entry(DIRECTORY_PARTITION).or_default().everything = true;
        }
        shards.push((shard, Arc::new(own)));
    }
    let reply = describe(&losses, &shards, request.skip);
    if request.code.is_empty() || reply.places.is_empty() {
        return Ok(reply);
    } else if request.code != reply.code {
        return Err(Status::failed_precondition(
            "that is not the code of what would be lost now. Nothing was given up: list it again",
        ));
    }
    let replays = |(id, it): &&(ShardId, ShardReport)| {
        it.has_yet_to_replay && shards.iter().any(|(shard, _)| shard == id)
    };
    if let Some((shard, _)) = replicas.iter().find(replays) {
        return Err(Status::failed_precondition(format!(
            "shard {shard} has not replayed the writes from before the node started, which may have been \
             acknowledged. Without the damaged data they could have other outcomes, in any partition. Nothing \
             was given up. If the shard stays stopped, mend the disk or restore a backup"
        )));
    }
    for place in &reply.places {
        tracing::warn!("on an operator's word, this is being given up: {place}");
    }
    store(host, engine, shards).await?;
    let give_up = move |engine: &dyn Engine| {
        engine.give_up(losses);
        Ok(())
    };
    read(engine, give_up).await?;
    Ok(GiveUpDamageReply { given_up: true, ..reply })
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

/// Returns once a checkpoint has what each shard has dropped.
async fn store(
    host: &HostHandle,
    engine: &Arc<dyn Engine>,
    mut shards: Vec<(ShardId, Arc<ShardLosses>)>,
) -> Result<(), Status> {
    let deadline = Instant::now() + PATIENCE;
    while let Some(&(first, _)) = shards.first() {
        if Instant::now() > deadline {
            return Err(Status::failed_precondition(format!(
                "shard {first} has not saved its losses, so the damage is still there. Some of what was \
                 listed may have been dropped. Check the disk, and run this again"
            )));
        }
        for (shard, losses) in shards.iter().cloned() {
            host.ask(host.workers().owner(shard), move |worker, _| worker.give_up(shard, losses))
                .await;
        }
        sleep(POLL_INTERVAL).await;
        let unsaved = move |engine: &dyn Engine| {
            let (view, mut left) = (engine.view(), Vec::new());
            for (shard, losses) in shards {
                left.extend((!losses.are_stored(&*view)?).then_some((shard, losses)));
            }
            Ok(left)
        };
        shards = read(engine, unsaved).await?;
    }
    Ok(())
}

/// The code stands for the places and for all that would be dropped, whichever page this is. It leaves out the logs,
/// which lose only what is in the damage, so that live writes seldom change it.
fn describe(
    losses: &Losses,
    shards: &[(ShardId, Arc<ShardLosses>)],
    skip: u64,
) -> GiveUpDamageReply {
    let (mut reply, mut code, mut bytes) = (GiveUpDamageReply::default(), DefaultHasher::new(), 0);
    losses.places().hash(&mut code);
    reply.places = losses.places().into_iter().take(MOST_PLACES).map(String::from).collect();
    for loss in shards
        .iter()
        .filter(|it| it.0 != ShardId::DIRECTORY)
        .flat_map(|(shard, it)| list(*shard, it))
    {
        if !matches!(loss.kind(), Kind::Records | Kind::UnnamedLogs) {
            loss.encode_to_vec().hash(&mut code);
        }
        reply.total += 1;
        if reply.total > skip && bytes < PAGE_BYTES {
            bytes += loss.encoded_len();
            reply.losses.push(loss);
        }
    }
    GiveUpDamageReply { code: format!("{:016x}", code.finish()), ..reply }
}

fn list(shard: ShardId, losses: &ShardLosses) -> impl Iterator<Item = DamageLoss> {
    let of =
        move |kind: Kind| DamageLoss { kind: kind.into(), shard: shard.0, ..Default::default() };
    let named = losses.partitions.iter().flat_map(move |(partition, loss)| {
        let of = move |kind| DamageLoss { partition: partition.clone(), ..of(kind) };
        let is_partial = !loss.everything;
        let kinds = [
            (Kind::Partition, loss.everything),
            (Kind::Keys, is_partial && loss.keys),
            (Kind::UnnamedLogs, is_partial && loss.unnamed_logs),
        ];
        let logs = loss.logs.iter().filter(move |_| is_partial);
        let logs = logs.map(move |log| DamageLoss { log: log.clone(), ..of(Kind::Records) });
        kinds.into_iter().filter(|it| it.1).map(move |it| of(it.0)).chain(logs)
    });
    named.chain(losses.request_ids.then(|| of(Kind::RequestIds))).chain([of(Kind::Unnamed)])
}

/// For work that may wait for the disk.
async fn read<T: Send + 'static>(
    engine: &Arc<dyn Engine>,
    work: impl FnOnce(&dyn Engine) -> Result<T, EngineError> + Send + 'static,
) -> Result<T, Status> {
    let engine = engine.clone();
    let done = tokio::task::spawn_blocking(move || work(&*engine)).await;
    done.map_err(|it| Status::internal(it.to_string()))?
        .map_err(|it| Status::failed_precondition(it.to_string()))
}
