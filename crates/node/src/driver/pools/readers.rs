//! The pools that read from the engine for the host: short lookups, long ones, and fetches.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flotilla_disk::ReadMethod;
use flotilla_multiraft::{FetchFor, Input, Reply};
use flotilla_shard::{Batcher, EngineError, Fetch, Finished, Lookup, Task};
use flotilla_types::{Error, RawAnswer};

use super::pool::{Pool, Settings};
use crate::driver::callers::Reader;
use crate::driver::{HostHandle, Message};
use crate::lifecycle::failure;
use crate::os::clock;
use crate::os::slice::Slice;
use crate::telemetry::metrics::{Metrics, PoolMetrics};

/// With io_uring, one thread keeps a whole batch's reads in flight.
const BATCHED: Settings = Settings { name: "read", max_threads: 8, batch: 128, niceness: 0 };
/// Otherwise only threads do. Each still takes a few, since waking it costs as much as a lookup.
const THREADED: Settings = Settings { name: "read", max_threads: 32, batch: 4, niceness: 0 };
const SCANS: Settings = Settings { name: "scan", max_threads: 4, batch: 1, niceness: 5 };
const LONGEST_REST: Duration = Duration::from_millis(4);

pub struct Readers {
    pub lookups: Pool<(Reader, Lookup)>,
    pub scans: Pool<(Reader, Lookup)>,
    pub fetches: Pool<(FetchFor, Fetch)>,
}

impl Readers {
    pub fn new(method: ReadMethod, host: &Arc<HostHandle>, metrics: &Metrics) -> Readers {
        let settings = match method {
            ReadMethod::IoUring => BATCHED,
            ReadMethod::Plain => THREADED,
        };
        let fetches = Settings { name: "fetch", ..settings };
        let for_scans = host.clone();
        Readers {
            lookups: batching(settings, method, host, &metrics.lookups, drop_unwanted, answer),
            fetches: batching(fetches, method, host, &metrics.fetches, |_, _| {}, supply),
            scans: Pool::new(SCANS, move || {
                let host = for_scans.clone();
                let run = |(caller, mut lookup): (Reader, Lookup)| (caller, lookup.attempt(None));
                Box::new(move |mut scans| {
                    drop_unwanted(&host, &mut scans);
                    answer(&host, scans.into_iter().map(run).collect())
                })
            }),
        }
    }
}

/// Waking a thread and going to the disk cost far more than a lookup, so a node that batches its writes
/// lets a few turns' lookups share both. One with long periods gathers enough in each turn.
pub fn rest_between_lookups(batching_period: Duration) -> Duration {
    match batching_period < LONGEST_REST {
        true => (4 * batching_period).min(LONGEST_REST),
        false => Duration::ZERO,
    }
}

fn batching<L: Send + 'static, T: Task + Send + 'static>(
    settings: Settings,
    method: ReadMethod,
    host: &Arc<HostHandle>,
    metrics: &PoolMetrics,
    sift: fn(&HostHandle, &mut Vec<(L, T)>),
    deliver: fn(&HostHandle, Vec<Finished<L, T>>),
) -> Pool<(L, T)> {
    let (host, metrics) = (host.clone(), metrics.clone());
    Pool::new(settings, move || {
        Slice::Loop.give_to_this_thread();
        let (host, metrics, mut batcher) = (host.clone(), metrics.clone(), Batcher::new(method));
        Box::new(move |mut tasks| {
            sift(&host, &mut tasks);
            metrics.tasks.inc_by(tasks.len() as u64);
            let disk = batcher.run(tasks, |finished| deliver(&host, finished));
            metrics.disk_reads.inc_by(disk.reads);
            metrics.submissions.inc_by(disk.submissions);
        })
    })
}

fn drop_unwanted(host: &HostHandle, lookups: &mut Vec<(Reader, Lookup)>) {
    let (now, mut refusals) = (clock::moment(), Vec::new());
    lookups.retain(|(reader, _)| {
        let Err(error) = reader.check(now) else { return true };
        host.dropped.fetch_add((error == Error::DeadlinePassed).into(), Relaxed);
        refusals.push((reader.shard, reader.ticket, Reply::Failed(error), 0));
        false
    });
    host.send_answers(refusals);
}

/// Going by way of the worker lets the answers share a message with the turn's others.
fn answer(host: &HostHandle, finished: Vec<(Reader, Result<RawAnswer, EngineError>)>) {
    let replies = finished.into_iter().map(|(Reader { ticket, shard, .. }, outcome)| {
        let bytes = outcome.as_ref().map_or(0, Lookup::bytes_of);
        let reply = outcome.map(Reply::from).unwrap_or_else(|error| {
            if let EngineError::ForeignCursor = error {
                return Reply::Failed(Error::from_another_history());
            }
            host.input(failure::survive_read(shard, error));
            Reply::Failed(Error::NotLeader { leader: None })
        });
        (shard, ticket, reply, bytes)
    });
    host.send_answers(replies.collect());
}

fn supply(host: &HostHandle, finished: Vec<Finished<FetchFor, Fetch>>) {
    let done = finished.into_iter().map(|(replica, outcome)| {
        let done = replica.done(outcome).unwrap_or_else(|error| failure::stop(error));
        done.failure.iter().for_each(failure::log_failed_read);
        Message::Input(Input::Done(done))
    });
    host.send(Vec::from_iter(done));
}
