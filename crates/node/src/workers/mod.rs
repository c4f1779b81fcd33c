//! The threads that wait for the disk, so that the host thread never does.
//!
//! Each kind of work has its own threads, so a slow kind cannot hold up a quick one. Results go
//! back through the host's inbox, and any error but a shard's unreadable state stops the node.

mod crew;
mod log;
mod pool;

use std::sync::Arc;

use flotilla_disk::{IoClass, IoScheduler};
use flotilla_multiraft::{Input, Job, JobKind, Reply, Ticket};
use flotilla_shard::{Engine, Lookup};
use flotilla_types::{Error, ShardId};

pub use self::crew::Crew;
pub use self::log::{Log, LogThread};
use self::pool::{Pool, Settings};
use crate::failure;
use crate::host::{HostHandle, Message};

/// More threads than most nodes have cores, since cold reads leave them waiting.
const READS: Settings = Settings { name: "read", max_threads: 8, niceness: 0 };
const FETCHES: Settings = Settings { name: "fetch", max_threads: 4, niceness: 0 };
const SCANS: Settings = Settings { name: "scan", max_threads: 2, niceness: 5 };
const CHECKPOINTS: Settings = Settings { name: "checkpoint", max_threads: 1, niceness: 5 };
const BACKGROUND: Settings = Settings { name: "background", max_threads: 4, niceness: 5 };

pub struct Workers {
    pub log: Log,
    pub scheduler: Arc<IoScheduler>,
    reads: Pool<(Ticket, ShardId, Lookup)>,
    scans: Pool<(Ticket, ShardId, Lookup)>,
    jobs: [(JobKind, Pool<Job>); 3],
}

impl Workers {
    pub fn new(
        log: Log,
        reader: flotilla_wal::Reader,
        engine: Arc<dyn Engine>,
        scheduler: Arc<IoScheduler>,
        host: Arc<HostHandle>,
    ) -> Workers {
        let lookups = |settings| {
            let host = host.clone();
            Pool::new(settings, move |(ticket, shard, lookup): (Ticket, ShardId, Lookup)| {
                let reply = lookup.run().map(Reply::Answer).unwrap_or_else(|error| {
                    host.input(failure::survive_read(shard, error));
                    Reply::Failed(Error::NotLeader { leader: None })
                });
                // Going by way of the host lets the answer share a message with the turn's others.
                host.send(Message::LookedUp(ticket, reply));
            })
        };
        let jobs = |settings| {
            let (host, engine, reader) = (host.clone(), engine.clone(), reader.clone());
            let scheduler = scheduler.clone();
            Pool::new(settings, move |job: Job| {
                job.snapshot_bytes().inspect(|&bytes| scheduler.admit(IoClass::Snapshot, bytes));
                match job.run(&*engine, &reader) {
                    Ok(done) => {
                        done.failure.iter().for_each(failure::log_failed_read);
                        host.input(Input::Done(done));
                    }
                    Err(error) => failure::stop(error),
                }
            })
        };
        Workers {
            log,
            reads: lookups(READS),
            scans: lookups(SCANS),
            jobs: [
                (JobKind::Fetch, jobs(FETCHES)),
                (JobKind::Checkpoint, jobs(CHECKPOINTS)),
                (JobKind::Background, jobs(BACKGROUND)),
            ],
            scheduler,
        }
    }

    pub fn look_up(&self, lookups: impl Iterator<Item = (Ticket, ShardId, Lookup)>) {
        self.reads.submit(lookups);
    }

    pub fn scan(&self, lookups: impl Iterator<Item = (Ticket, ShardId, Lookup)>) {
        self.scans.submit(lookups);
    }

    /// Takes all of `jobs`.
    pub fn run(&self, jobs: &mut Vec<Job>) {
        for (kind, pool) in &self.jobs {
            pool.submit(jobs.extract_if(.., |job| job.kind() == *kind));
        }
    }
}
