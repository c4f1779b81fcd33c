//! The Rust client, as an addon for Node. `../src/native.ts` declares the same interface, and is its only caller.
//!
//! JavaScript hands over *jobs* in batches, each with an id, and every job ends in exactly one outcome. Outcomes
//! go back in batches too. Nothing here waits on JavaScript's thread, or keeps its event loop alive.

mod jobs;
mod outcomes;
mod sources;

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use flotilla_client::{Client, Dialer, Error, Options, RequestId, Token, Write};
use futures::FutureExt;
use napi::Status;
use napi::threadsafe_function::{ThreadsafeFunction, ThreadsafeFunctionCallMode};
use napi_derive::napi;
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::jobs::Job;
use crate::outcomes::{Ended, Failure, Outcome};
use crate::sources::Source;

/// Two threads outrun the one on which JavaScript runs. All clients and worker threads share them.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime
        .worker_threads(2)
        .thread_name("flotilla")
        .enable_all()
        .build()
        .expect("no thread can be started")
});

/// So that one batch does not hold the event loop for long.
const OUTCOMES_AT_ONCE: usize = 1024;

/// It is weak, so it does not keep the event loop alive.
type Listener = ThreadsafeFunction<Vec<Ended>, (), Vec<Ended>, Status, false, true>;

#[napi(object, object_to_js = false)]
pub struct Settings {
    pub timeout_ms: f64,
    pub tls_ca: Option<String>,
    pub tls_cert: Option<String>,
    pub tls_key: Option<String>,
    pub token: Option<String>,
}

#[napi]
pub struct Binding(Arc<Shared>);

struct Shared {
    /// `None` until it has connected, and once it is closed.
    client: Mutex<Option<Client>>,
    /// By the id of the job that opened each.
    sources: Mutex<HashMap<u32, Arc<tokio::sync::Mutex<Source>>>>,
    /// By job, for those that may be aborted.
    aborts: Mutex<HashMap<u32, CancellationToken>>,
    closed: CancellationToken,
    /// It holds no more than one for each job under way.
    ended: mpsc::UnboundedSender<Ended>,
}

#[napi]
impl Binding {
    #[napi(constructor, catch_unwind)]
    pub fn new(listener: Listener) -> Binding {
        let (ended, mut queue) = mpsc::unbounded_channel();
        RUNTIME.spawn(async move {
            let mut batch = Vec::new();
            while queue.recv_many(&mut batch, OUTCOMES_AT_ONCE).await > 0 {
                listener.call(std::mem::take(&mut batch), ThreadsafeFunctionCallMode::NonBlocking);
            }
        });
        let (client, sources, aborts, closed) = Default::default();
        Binding(Arc::new(Shared { client, sources, aborts, closed, ended }))
    }

    /// If it throws, it has begun none of them.
    #[napi(catch_unwind)]
    pub fn submit(&self, jobs: Vec<Job>) {
        for Job { id, may_abort, work } in jobs {
            let shared = self.0.clone();
            let stop = if may_abort { shared.closed.child_token() } else { shared.closed.clone() };
            if may_abort {
                shared.aborts.lock().insert(id, stop.clone());
            }
            // On this thread, since it owns the buffers.
            let task = work.into_task();
            RUNTIME.spawn(async move {
                let outcome = shared.run(id, task, stop).await;
                if may_abort {
                    shared.aborts.lock().remove(&id);
                }
                _ = shared.ended.send(Ended { id, outcome });
            });
        }
    }

    /// The job ends soon, as aborted unless it had ended already.
    #[napi(catch_unwind)]
    pub fn abort(&self, id: u32) {
        self.0.aborts.lock().get(&id).inspect(|it| it.cancel());
    }

    /// Ends the subscription or feed that the job `id` opened.
    #[napi(catch_unwind)]
    pub fn release(&self, id: u32) {
        let _entered = RUNTIME.enter();
        self.0.sources.lock().remove(&id);
    }

    /// Every job ends soon, and so do later ones.
    #[napi(catch_unwind)]
    pub fn close(&self) {
        let _entered = RUNTIME.enter();
        self.0.closed.cancel();
        self.0.sources.lock().clear();
        self.0.client.lock().take();
    }
}

/// It has been collected, or its worker thread has ended.
impl Drop for Binding {
    fn drop(&mut self) {
        self.close();
    }
}

/// A job's work, in the client's own types.
enum Task {
    Connect(Vec<String>, Settings),
    /// With whether its id was made here, and so may be replaced.
    Write(Write, bool),
    Read(flotilla_client::Query),
    ReadMany(Vec<flotilla_client::Query>),
    Subscribe(flotilla_client::Subscription),
    Feed(flotilla_client::FeedOptions),
    Next(u32),
}

impl Shared {
    async fn run(&self, id: u32, task: Result<Task, Error>, stop: CancellationToken) -> Outcome {
        let mut task = match task {
            Ok(task) => task,
            Err(error) => return Failure::from(error).into(),
        };
        if stop.is_cancelled() {
            return self.why_stopped().into();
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
        let id: Option<RequestId> =
            if let Task::Write(write, _) = task { Some(write.id) } else { None };
        failure.of(id).into()
    }

    fn why_stopped(&self) -> Failure {
        match self.closed.is_cancelled() {
            true => Failure::local("CLOSED", "the client is closed"),
            false => Failure::local("ABORTED", "the call was aborted"),
        }
    }

    async fn perform(&self, id: u32, task: &mut Task) -> Result<Outcome, Failure> {
        if let Task::Connect(addrs, settings) = task {
            let connected = connect(addrs, settings).await?;
            *self.client.lock() = Some(connected);
        }
        let client = self.client.lock().clone().ok_or_else(|| self.why_stopped())?;
        let open = |source| {
            let mut sources = self.sources.lock();
            sources.extend(
                (!self.closed.is_cancelled())
                    .then(|| (id, Arc::new(tokio::sync::Mutex::new(source)))),
            );
            Outcome::Opened { source: id }
        };
        Ok(match task {
            Task::Connect(..) => Outcome::Opened { source: id },
            Task::Write(write, true) => client.write_or_redate(write).await?.into(),
            Task::Write(write, false) => client.write(write.clone()).await?.into(),
            Task::Read(query) => client.query(query.clone()).await?.into(),
            Task::ReadMany(queries) => {
                let answers = client.read_many(std::mem::take(queries)).await.into_iter();
                let each = |it: Result<_, Error>| {
                    it.map_or_else(|error| Failure::from(error).of(None).into(), Outcome::from)
                };
                Outcome::Many { outcomes: answers.map(each).collect() }
            }
            Task::Subscribe(wanted) => open(Source::Events(client.subscribe(wanted.clone()), None)),
            Task::Feed(wanted) => open(Source::Feed(client.changes(wanted.clone()).into(), true)),
            Task::Next(source) => {
                let source =
                    self.sources.lock().get(source).cloned().ok_or_else(|| self.why_stopped())?;
                source.lock().await.next().await?
            }
        })
    }
}

async fn connect(addrs: &[String], settings: &Settings) -> Result<Client, Failure> {
    let invalid = |why: String| Failure::local("INVALID", &why);
    flotilla_client::parse_address(addrs).map_err(invalid)?;
    let timeout =
        Duration::try_from_secs_f64(settings.timeout_ms / 1000.0).unwrap_or(Duration::MAX);
    let options =
        Options { timeout, dialer: dialer(settings).map_err(invalid)?, ..Options::default() };
    Client::connect(addrs, options).await.map_err(|error| {
        let reason = if error.is_unauthenticated() { "UNAUTHENTICATED" } else { "CANNOT_CONNECT" };
        Failure::local(reason, &error.to_string())
    })
}

fn dialer(Settings { tls_ca, tls_cert, tls_key, token, .. }: &Settings) -> Result<Dialer, String> {
    let garbled = "the token is empty or garbled: it cannot have a space or an accent in it";
    let token = token.as_deref().map(|text| Token::parse(text).ok_or(garbled)).transpose()?;
    let [ca, cert, key] = [tls_ca, tls_cert, tls_key].map(|path| path.as_deref().map(Path::new));
    let dialer = match (ca, token, cert, key) {
        (None, None, None, None) => Ok(Dialer::default()),
        (None, ..) => return Err("a token or certificate needs tlsCa".into()),
        (Some(ca), Some(token), ..) => Dialer::with_token(ca, &token),
        (Some(ca), None, Some(cert), Some(key)) => Dialer::with_certificate(ca, cert, key),
        (Some(ca), None, None, None) => Dialer::anonymous(ca),
        _ => return Err("tlsCert and tlsKey go together".into()),
    };
    dialer.map_err(|error| error.to_string())
}
