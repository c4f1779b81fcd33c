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
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use flotilla_client::feed::Change;
use flotilla_client::{Answer, Client, Event, FailedWrite, Group, Query, Write, Written};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{consume_budget, unconstrained};

use crate::failure::Failure;
use crate::sources::{FeedBatch, Source};
use crate::task::{Task, Word};

/// A batch of outcomes ends with the one that takes it past this, so that it holds no event loop for long.
const BATCH_BYTES: usize = 32 << 10;
/// The most that are begun before the next outcomes are passed on.
const ORDERS_AT_ONCE: usize = 256;

/// Jobs are made on one thread and freed on another, for which the C library's allocator takes locks.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
    /// An [`Event::Ended`] among them is a [foreign position](flotilla_client::Error::ForeignPosition), after which the follow goes on.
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
pub struct Runner {
    shared: Arc<Shared>,
    /// It holds no more than the language's own record of its calls.
    orders: mpsc::UnboundedSender<Order>,
}

enum Order {
    Run(u32, Bytes),
    Abort(u32),
    AbortAll,
}

/// Ends when its job is to stop.
type Stop = oneshot::Receiver<()>;

#[derive(Default)]
struct Shared {
    /// `None` until it has connected, and once it is closed.
    client: Mutex<Option<Client>>,
    /// By the id of the job that opened each.
    sources: Mutex<HashMap<u32, Open>>,
    is_closed: AtomicBool,
}

struct Open {
    source: Arc<tokio::sync::Mutex<Source>>,
    /// Dropping it ends the jobs that wait for a batch, which would otherwise keep the source.
    kept: watch::Sender<()>,
}

impl Runner {
    pub fn new() -> (Runner, Outcomes) {
        let ((ended, outcomes), (orders, queue)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let shared = Arc::<Shared>::default();
        RUNTIME.spawn(shared.clone().serve(queue, ended));
        (Runner { shared, orders }, Outcomes(outcomes))
    }

    pub fn submit(&self, id: u32, job: Bytes) {
        _ = self.orders.send(Order::Run(id, job));
    }

    /// The job ends soon, as aborted unless it had ended already.
    pub fn abort(&self, id: u32) {
        _ = self.orders.send(Order::Abort(id));
    }

    /// Ends the subscription or feed that the job `id` opened.
    pub fn release(&self, id: u32) {
        let _entered = RUNTIME.enter();
        self.shared.sources.lock().remove(&id);
    }

    /// Every job ends soon, and so do later ones.
    pub fn close(&self) {
        let _entered = RUNTIME.enter();
        self.shared.is_closed.store(true, SeqCst);
        _ = self.orders.send(Order::AbortAll);
        self.shared.sources.lock().clear();
        self.shared.client.lock().take();
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        self.close();
    }
}

impl Shared {
    /// One task runs all of a client's jobs, since a task for each costs more than its call does.
    async fn serve(
        self: Arc<Self>,
        mut queue: mpsc::UnboundedReceiver<Order>,
        ended: mpsc::UnboundedSender<(u32, Outcome)>,
    ) {
        let (mut running, mut stops) = (FuturesUnordered::new(), HashMap::new());
        let mut orders = Vec::new();
        loop {
            tokio::select! {
                Some((id, outcome)) = running.next() => {
                    stops.remove(&id);
                    _ = ended.send((id, outcome));
                    consume_budget().await;
                }
                1.. = queue.recv_many(&mut orders, ORDERS_AT_ONCE) => {}
                else => return,
            }
            for order in orders.drain(..) {
                match order {
                    Order::Run(id, job) => {
                        let (stopper, stop) = oneshot::channel();
                        stops.insert(id, stopper);
                        // Out of budget, each job that is ready would be polled in vain, again and again.
                        running
                            .push(unconstrained(self.run(id, job, stop)).map(move |it| (id, it)));
                    }
                    Order::Abort(id) => _ = stops.remove(&id),
                    Order::AbortAll => stops.clear(),
                }
            }
        }
    }

    async fn run(&self, id: u32, job: Bytes, mut stop: Stop) -> Outcome {
        let mut task = match std::panic::catch_unwind(|| wire::jobs::decode(job)) {
            Ok(Ok(task)) => task,
            Ok(Err(error)) => return Outcome::Failed(error.into()),
            Err(_) => {
                return Outcome::Failed(Failure::local("INTERNAL", "the client has panicked"));
            }
        };
        if self.is_closed.load(SeqCst)
            || stop.try_recv() == Err(oneshot::error::TryRecvError::Closed)
        {
            return Outcome::Failed(self.why_stopped());
        }
        let failure = tokio::select! {
            biased;
            outcome = AssertUnwindSafe(self.perform(id, &mut task)).catch_unwind() => match outcome {
                Ok(Ok(outcome)) => return outcome,
                Ok(Err(failure)) => failure,
                Err(_) => Failure::local("INTERNAL", "the client has panicked").in_doubt(),
            },
            _ = stop => self.why_stopped().in_doubt(),
        };
        let failed = |(write, _): &(Write, _)| Outcome::Failed(failure.clone().of_write(write.id));
        match &task {
            Task::Write(write) => failed(write),
            Task::WriteMany(all) => Outcome::Many(all.iter().map(failed).collect()),
            task if task.only_reads() => Outcome::Failed(failure.of_read()),
            _ => Outcome::Failed(failure),
        }
    }

    fn why_stopped(&self) -> Failure {
        match self.is_closed.load(SeqCst) {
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
            let (source, kept) =
                (Arc::new(tokio::sync::Mutex::new(source)), watch::Sender::new(()));
            sources.extend((!self.is_closed.load(SeqCst)).then_some((id, Open { source, kept })));
            Outcome::Opened
        };
        let ended = || Failure::local("CLOSED", "the client or the member is closed");
        let source = |id: &u32| {
            let sources = self.sources.lock();
            sources.get(id).map(|it| (it.source.clone(), it.kept.subscribe()))
        };
        Ok(match task {
            Task::Connect(..) => Outcome::Opened,
            Task::Write((write, true)) => Outcome::Written(client.write_or_redate(write).await?),
            Task::Write((write, false)) => Outcome::Written(client.write(write.clone()).await?),
            Task::WriteMany(writes) => {
                let outcomes = Box::pin(client.write_many_or_redate(writes)).await.into_iter();
                let each = outcomes.zip(writes).map(|(outcome, (write, _))| match outcome {
                    Ok(written) => Outcome::Written(written),
                    Err(FailedWrite { error, step }) => {
                        Outcome::Failed(Failure { step, ..Failure::from(error).of_write(write.id) })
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
                let failed = |error| Outcome::Failed(Failure::from(error).of_read());
                Outcome::Many(answers.map(|it| it.map_or_else(failed, Outcome::Answer)).collect())
            }
            Task::Subscribe(wanted) => open(Source::events(client.subscribe(wanted.clone()))),
            Task::Feed(wanted) => open(Source::feed(client.changes(wanted.clone()))),
            Task::Next(id) => {
                let (source, mut kept) = source(id).ok_or_else(ended)?;
                tokio::select! {
                    biased;
                    batch = Box::pin(async { source.lock().await.next().await }) => batch?,
                    _ = kept.changed() => return Err(ended()),
                }
            }
            Task::Join(name, wanted) => open(Source::member(client.group(&*name, wanted.clone()))),
            Task::Tell(id, word) => Outcome::Flag(
                Box::pin(source(id).ok_or_else(ended)?.0.lock().await.tell(*word)).await,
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
