//! Runs another language's calls on the Rust client. Each binding only carries [their bytes](wire).
//!
//! The language hands over *jobs*, each with an id that no job under way or open source has, and every job ends in
//! exactly one outcome. Nothing here waits on the language's threads, or calls into it.

mod connect;
mod failure;
mod sources;
mod task;
mod wire;

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use flotilla_client::feed::Change;
use flotilla_client::{Answer, Client, Error, Event, FailedWrite, Group, Query, Written};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::failure::Failure;
use crate::sources::{FeedBatch, Source};
use crate::task::{Task, Word};

/// A batch of outcomes ends with the one that takes it past this, so that it holds no event loop for long.
const BATCH_BYTES: usize = 32 << 10;

/// All the clients of a process share it. Two threads outrun what calls them.
pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime
        .worker_threads(2)
        .thread_name("flotilla")
        .enable_all()
        .build()
        .expect("no thread can be started")
});

enum Outcome {
    Failed(Failure),
    /// The client has connected, or a source is open under the job's id.
    Opened,
    Written(Written),
    Answer(Answer),
    /// One for each part of the job, in order.
    Many(Vec<Outcome>),
    /// An [`Event::Ended`] among them is a [foreign position](Error::ForeignPosition), after which the follow goes on.
    Events(Vec<Event>),
    Changes(FeedBatch),
    /// A member's batch, with its number.
    Work(u32, Vec<Change>),
    Flag(bool),
    Groups(Vec<Group>),
}

/// It holds no more than one for each job under way, and ends once the runner is dropped and every job has ended.
pub struct Outcomes(mpsc::UnboundedReceiver<(u32, Outcome)>);

impl Outcomes {
    /// Waits for at least one.
    pub async fn next(&mut self) -> Option<Vec<u8>> {
        let (mut batch, mut next) = (Vec::new(), Some(self.0.recv().await?));
        while let Some((id, outcome)) = next {
            wire::outcomes::encode(&mut batch, id, outcome);
            next = (batch.len() < BATCH_BYTES).then(|| self.0.try_recv().ok()).flatten();
        }
        Some(batch)
    }

    /// The same, for a thread of the language's own.
    pub fn blocking_next(&mut self) -> Option<Vec<u8>> {
        futures::executor::block_on(self.next())
    }
}

/// One client. Dropping it closes that.
pub struct Runner(Arc<Shared>);

struct Shared {
    /// `None` until it has connected, and once it is closed.
    client: Mutex<Option<Client>>,
    /// By the id of the job that opened each.
    sources: Mutex<HashMap<u32, Arc<tokio::sync::Mutex<Source>>>>,
    /// By job, for those that may be aborted.
    aborts: Mutex<HashMap<u32, CancellationToken>>,
    closed: CancellationToken,
    ended: mpsc::UnboundedSender<(u32, Outcome)>,
}

impl Runner {
    pub fn new() -> (Runner, Outcomes) {
        let (ended, outcomes) = mpsc::unbounded_channel();
        let (client, sources, aborts, closed) = Default::default();
        (Runner(Arc::new(Shared { client, sources, aborts, closed, ended })), Outcomes(outcomes))
    }

    /// Each has its id, whether it may be aborted, and its bytes.
    pub fn submit(&self, jobs: impl IntoIterator<Item = (u32, bool, Bytes)>) {
        let Runner(shared) = self;
        let mut jobs = Vec::from_iter(jobs.into_iter().map(|(id, may_abort, job)| {
            let stop = if may_abort { shared.closed.child_token() } else { shared.closed.clone() };
            if may_abort {
                shared.aborts.lock().insert(id, stop.clone());
            }
            (id, may_abort, job, stop)
        }));
        let (Some(last), shared) = (jobs.pop(), shared.clone()) else { return };
        // The caller's thread starts only one task, since it may be an event loop.
        RUNTIME.spawn(async move {
            jobs.into_iter().for_each(|job| _ = tokio::spawn(shared.clone().finish(job)));
            shared.finish(last).await;
        });
    }

    /// The job ends soon, as aborted unless it had ended already.
    pub fn abort(&self, id: u32) {
        self.0.aborts.lock().get(&id).inspect(|it| it.cancel());
    }

    /// Ends the subscription or feed that the job `id` opened.
    pub fn release(&self, id: u32) {
        let _entered = RUNTIME.enter();
        self.0.sources.lock().remove(&id);
    }

    /// Every job ends soon, and so do later ones.
    pub fn close(&self) {
        let _entered = RUNTIME.enter();
        self.0.closed.cancel();
        self.0.sources.lock().clear();
        self.0.client.lock().take();
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        self.close();
    }
}

impl Shared {
    async fn finish(
        self: Arc<Self>,
        (id, may_abort, job, stop): (u32, bool, Bytes, CancellationToken),
    ) {
        let outcome = self.run(id, wire::jobs::decode(job), stop).await;
        if may_abort {
            self.aborts.lock().remove(&id);
        }
        _ = self.ended.send((id, outcome));
    }

    async fn run(&self, id: u32, task: Result<Task, Error>, stop: CancellationToken) -> Outcome {
        let mut task = match task {
            Ok(task) => task,
            Err(error) => return Outcome::Failed(error.into()),
        };
        if stop.is_cancelled() {
            return Outcome::Failed(self.why_stopped());
        }
        let failure = tokio::select! {
            biased;
            outcome = AssertUnwindSafe(self.perform(id, &mut task)).catch_unwind() => match outcome {
                Ok(Ok(outcome)) => return outcome,
                Ok(Err(failure)) => failure,
                Err(_) => Failure::local("INTERNAL", "the client has panicked").in_doubt(),
            },
            () = stop.cancelled() => self.why_stopped().in_doubt(),
        };
        let failed = |id| Outcome::Failed(failure.clone().of(id));
        match task {
            Task::Write((write, _)) => failed(Some(write.id)),
            Task::WriteMany(all) => {
                Outcome::Many(all.iter().map(|it| failed(Some(it.0.id))).collect())
            }
            _ => failed(None),
        }
    }

    fn why_stopped(&self) -> Failure {
        match self.closed.is_cancelled() {
            true => Failure::local("CLOSED", "the client is closed"),
            false => Failure::local("ABORTED", "the call was aborted"),
        }
    }

    async fn perform(&self, id: u32, task: &mut Task) -> Result<Outcome, Failure> {
        if let Task::Connect(addrs, settings) = task {
            // Every other job would be as large as this future.
            let connected = Box::pin(connect::connect(addrs, settings)).await?;
            *self.client.lock() = Some(connected);
        }
        let client = self.client.lock().clone().ok_or_else(|| self.why_stopped())?;
        let open = |source| {
            let mut sources = self.sources.lock();
            sources.extend(
                (!self.closed.is_cancelled())
                    .then(|| (id, Arc::new(tokio::sync::Mutex::new(source)))),
            );
            Outcome::Opened
        };
        let source = |id: &u32| self.sources.lock().get(id).cloned();
        let ended = || Failure::local("CLOSED", "the client or the member is closed");
        Ok(match task {
            Task::Connect(..) => Outcome::Opened,
            Task::Write((write, true)) => Outcome::Written(client.write_or_redate(write).await?),
            Task::Write((write, false)) => Outcome::Written(client.write(write.clone()).await?),
            Task::WriteMany(writes) => {
                let outcomes = Box::pin(client.write_many_or_redate(writes)).await.into_iter();
                let each = outcomes.zip(writes).map(|(outcome, (write, _))| match outcome {
                    Ok(written) => Outcome::Written(written),
                    Err(FailedWrite { error, step }) => {
                        Outcome::Failed(Failure { step, ..Failure::from(error).of(Some(write.id)) })
                    }
                });
                Outcome::Many(each.collect())
            }
            Task::Read(Query::Get { partition, key }) => {
                Outcome::Answer(Answer::Item(client.get(partition.clone(), key.clone()).await?))
            }
            Task::Read(query) => Outcome::Answer(client.query(query.clone()).await?),
            Task::ReadMany(queries) => {
                let answers = Box::pin(client.read_many(std::mem::take(queries))).await.into_iter();
                let failed = |error| Outcome::Failed(Failure::from(error).of(None));
                Outcome::Many(answers.map(|it| it.map_or_else(failed, Outcome::Answer)).collect())
            }
            Task::Subscribe(wanted) => open(Source::events(client.subscribe(wanted.clone()))),
            Task::Feed(wanted) => open(Source::feed(client.changes(wanted.clone()))),
            Task::Next(id) => Box::pin(source(id).ok_or_else(ended)?.lock().await.next()).await?,
            Task::Join(name, wanted) => open(Source::member(client.group(&*name, wanted.clone()))),
            Task::Tell(id, word) => Outcome::Flag(
                Box::pin(source(id).ok_or_else(ended)?.lock().await.tell(*word)).await,
            ),
            Task::Groups => Outcome::Groups(Box::pin(client.groups()).await?),
            Task::ResetGroup(name, from_now) => {
                Box::pin(client.reset_group(&*name, *from_now)).await?;
                Outcome::Flag(true)
            }
            Task::DeleteGroup(name) => Outcome::Flag(Box::pin(client.delete_group(&*name)).await?),
        })
    }
}
