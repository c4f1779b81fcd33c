//! One client of the cluster for each token, so that the nodes judge every call by its caller's rights.
//!
//! Only a token that the nodes accept gets a session. Each holds connections at the nodes, which have room for fewer
//! than a cluster may have users. So a session that no request or live reader uses soon ends, unless it is the last.

use std::collections::HashMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::http::StatusCode;
use flotilla_client::{Client, ConnectError, Dialer, Options, Routes, SeenEpoch, Token};
use flotilla_types::ClusterId;
use futures::future::{FutureExt, Shared};
use parking_lot::{Mutex, RwLock};
use rand::seq::IteratorRandom;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::Settings;
use crate::budget::Budget;
use crate::failure::Failure;
use crate::screen::Screen;
use crate::stream::Streams;

/// New tokens that are put to the nodes at once. Each failure keeps its place for `TRIAL_PAUSE`, so that
/// strangers cannot use up the handshakes that the nodes allow this address.
const TRIALS: usize = 4;
const TRIAL_PAUSE: Duration = Duration::from_millis(250);
/// A refusal is final only once every address has answered, so this is how long one takes while a node is down.
const TRIAL_TIME: Duration = Duration::from_secs(3);
/// Requests that wait for a trial, and trials that wait for a place. More are refused.
const STRANGERS: usize = 2048;
/// Of those trials, the ones whose token has failed the screen.
const SUSPECTS: usize = 64;
/// Between two checks that the nodes still accept a token.
const RECHECK: Duration = Duration::from_secs(2);
const IDLE_LIFETIME: Duration = Duration::from_secs(10);
/// With so many, a new one ends the one that has been idle for longest.
const MOST_SESSIONS: usize = 1024;
/// Between two choices of spare addresses.
const REFRESH: Duration = Duration::from_secs(10);
const SPARE_ADDRS: usize = 3;

pub struct Session {
    pub client: Client,
    pub budget: Arc<Budget>,
    pub streams: Streams,
    /// The gateway is stopping, the token has been revoked, or the session was idle.
    pub ended: CancellationToken,
    pub used_at: Mutex<Instant>,
}

/// `None` while it is in use. Only the lock on the open sessions keeps that from changing.
fn idle_for(session: &Arc<Session>) -> Option<Duration> {
    let mut used_at = session.used_at.lock();
    if Arc::strong_count(session) > 1 {
        *used_at = Instant::now();
        return None;
    }
    Some(used_at.elapsed())
}

type Verdict = Result<Arc<Session>, Failure>;

pub struct Sessions {
    addrs: Vec<String>,
    /// A few nodes of the latest routes, in case those of `addrs` have gone.
    spare_addrs: RwLock<Vec<String>>,
    next_refresh: Mutex<Instant>,
    cluster_ca: Option<PathBuf>,
    options: Options,
    /// The first that answered. Every token's client is held to it.
    cluster: OnceLock<ClusterId>,
    /// By any of them, so that no new one believes nodes which a recovery is known to have given up.
    seen: SeenEpoch,
    budget: Arc<Budget>,
    share_bytes: usize,
    stopping: CancellationToken,
    /// By token. That of a cluster which is not secured is under the empty one.
    open: RwLock<HashMap<String, Arc<Session>>>,
    /// By token, so that all who wait with one token take one place.
    on_trial: tokio::sync::Mutex<HashMap<String, Shared<oneshot::Receiver<Verdict>>>>,
    trials: Semaphore,
    strangers: Semaphore,
    suspects: Semaphore,
    screen: Screen,
}

impl Sessions {
    pub async fn start(
        settings: &Settings,
        stopping: CancellationToken,
    ) -> anyhow::Result<Arc<Sessions>> {
        let share_bytes = settings.memory_bytes / if settings.cluster_ca.is_some() { 2 } else { 1 };
        let sessions = Sessions {
            addrs: settings.address.nodes.clone(),
            spare_addrs: RwLock::default(),
            next_refresh: Mutex::new(Instant::now() + REFRESH),
            cluster_ca: settings.cluster_ca.clone(),
            options: Options {
                timeout: settings.timeout,
                dialer: Dialer::default().naming(settings.address.name),
                ..Options::default()
            },
            cluster: OnceLock::new(),
            seen: SeenEpoch::default(),
            budget: Budget::new(settings.memory_bytes),
            share_bytes,
            stopping,
            open: RwLock::default(),
            on_trial: Default::default(),
            trials: Semaphore::new(TRIALS),
            strangers: Semaphore::new(STRANGERS),
            suspects: Semaphore::new(SUSPECTS),
            screen: Screen::new(settings.address.name),
        };
        match &sessions.cluster_ca {
            Some(ca) => drop(Dialer::anonymous(ca)?),
            None => {
                let client = Client::connect(&sessions.addrs, sessions.options.clone()).await?;
                sessions.open.write().insert(String::new(), sessions.session_of(client));
            }
        }
        Ok(Arc::new(sessions))
    }

    pub async fn find(self: &Arc<Self>, token: Option<&str>) -> Result<Arc<Session>, Failure> {
        let Some(ca) = &self.cluster_ca else { return Ok(self.open.read()[""].clone()) };
        if let Some(session) = token.and_then(|token| self.open.read().get(token).cloned()) {
            *session.used_at.lock() = Instant::now();
            return Ok(session);
        }
        let token = token.and_then(Token::parse).ok_or_else(unauthorized)?;
        let _waiting = self.strangers.try_acquire().map_err(|_| crowded())?;
        let mut on_trial = self.on_trial.lock().await;
        let verdict = on_trial.entry(token.reveal().into()).or_insert_with(|| {
            let (sender, verdict) = oneshot::channel();
            // A task, so that a caller who hangs up does not free the place.
            tokio::spawn(self.clone().try_token(token, ca.clone(), sender));
            verdict.shared()
        });
        let verdict = verdict.clone();
        drop(on_trial);
        verdict.await.map_err(unavailable)?
    }

    async fn try_token(
        self: Arc<Self>,
        token: Token,
        ca: PathBuf,
        sender: oneshot::Sender<Verdict>,
    ) {
        let name = String::from(token.reveal());
        let place =
            timeout(self.options.timeout, self.await_turn(&token, &ca)).await.ok().flatten();
        let trial = async {
            place.as_ref().ok_or_else(crowded)?;
            let dialer = Dialer::with_token(&ca, &token).map_err(unavailable)?;
            match self.clone().admit(token, ca.clone(), dialer).await {
                Err(error) if error.is_unauthenticated() => Err(unauthorized()),
                verdict => verdict.map_err(unavailable),
            }
        };
        let verdict = trial.await;
        let pause = if verdict.is_ok() { Duration::ZERO } else { TRIAL_PAUSE };
        sender.send(verdict).ok();
        sleep(pause).await;
        self.on_trial.lock().await.remove(&name);
    }

    /// `None` if too many wait. A token that passes the screen needs no place, since there are few such.
    async fn await_turn(&self, token: &Token, ca: &Path) -> Option<Option<SemaphorePermit<'_>>> {
        if let Ok(place) = self.trials.try_acquire() {
            return Some(Some(place));
        }
        let _waiting = self.strangers.try_acquire().ok()?;
        let _suspect = match self.screen.passes(token, ca, &self.all_addrs()).await {
            Some(true) => return Some(None),
            Some(false) => Some(self.suspects.try_acquire().ok()?),
            None => None,
        };
        self.trials.acquire().await.ok().map(Some)
    }

    fn all_addrs(&self) -> Vec<String> {
        [&self.addrs[..], &self.spare_addrs.read()].concat()
    }

    async fn admit(
        self: Arc<Self>,
        token: Token,
        ca: PathBuf,
        dialer: Dialer,
    ) -> Result<Arc<Session>, ConnectError> {
        let options =
            Options { dialer: dialer.naming(self.options.dialer.name()), ..self.options.clone() };
        let routes = self.ask(&options).await?;
        let client = Client::having_seen(routes, options.clone(), self.seen.clone());
        let mut open = self.open.write();
        if let Some(session) = open.get(token.reveal()) {
            return Ok(session.clone());
        }
        if open.len() >= MOST_SESSIONS {
            let idle = open.iter().filter_map(|(token, it)| Some((idle_for(it)?, token)));
            let idlest = idle.max().map(|(_, token)| token.clone());
            idlest.and_then(|it| open.remove(&it)).inspect(|session| session.ended.cancel());
        }
        let session = self.session_of(client);
        open.insert(token.reveal().into(), session.clone());
        tokio::spawn(self.clone().tend(token, ca, options, session.ended.clone()));
        Ok(session)
    }

    /// Ends the session once it is idle, or its token has been revoked. The nodes then stop serving it by themselves,
    /// but to its client they only seem to be out of reach.
    async fn tend(
        self: Arc<Self>,
        token: Token,
        ca: PathBuf,
        options: Options,
        ended: CancellationToken,
    ) {
        while ended.run_until_cancelled(sleep(RECHECK)).await.is_some() {
            if self.is_refresh_due() {
                self.ask(&options).await.ok();
            }
            // The screen spares the nodes a handshake.
            let is_revoked = self.screen.passes(&token, &ca, &self.all_addrs()).await != Some(true)
                && self.ask(&options).await.is_err_and(|error| error.is_unauthenticated());
            let mut open = self.open.write();
            // If it has ended, the token may have another by now.
            let Some(session) = open.get(token.reveal()).filter(|_| !ended.is_cancelled()) else {
                return;
            };
            // The last stays, since without a token the gateway could not learn of new nodes.
            if is_revoked || idle_for(session) >= Some(IDLE_LIFETIME) && open.len() > 1 {
                open.remove(token.reveal());
                ended.cancel();
            }
        }
    }

    /// It is so for only one caller.
    fn is_refresh_due(&self) -> bool {
        let (mut next, now) = (self.next_refresh.lock(), Instant::now());
        (*next <= now).then(|| *next = now + REFRESH).is_some()
    }

    async fn ask(&self, options: &Options) -> Result<Routes, ConnectError> {
        loop {
            let cluster = self.cluster.get().copied();
            let options = Options { timeout: TRIAL_TIME, cluster, ..options.clone() };
            let routes = Routes::discover(&self.all_addrs(), &options).await?;
            // Another token's first call may have met another cluster meanwhile.
            if *self.cluster.get_or_init(|| routes.cluster()) == routes.cluster() {
                let addrs = routes.nodes().map(|(_, addr)| String::from(addr));
                let others = addrs.filter(|addr| !self.addrs.contains(addr));
                *self.spare_addrs.write() = others.sample(&mut rand::rng(), SPARE_ADDRS);
                return Ok(routes);
            }
        }
    }

    fn session_of(&self, client: Client) -> Arc<Session> {
        let (budget, ended) = (self.budget.share(self.share_bytes), self.stopping.child_token());
        Arc::new(Session {
            client,
            streams: Streams::new(&budget, self.share_bytes),
            budget,
            ended,
            used_at: Instant::now().into(),
        })
    }
}

fn crowded() -> Failure {
    Failure::busy("too many new tokens are being checked")
}

fn unauthorized() -> Failure {
    let why = "send a token that the cluster knows, as `Authorization: Bearer TOKEN`";
    Failure::new(StatusCode::UNAUTHORIZED, why)
}

/// The cause names addresses or files, which are not for strangers.
fn unavailable(cause: impl std::fmt::Display) -> Failure {
    writeln!(std::io::stderr(), "cannot check a token: {cause}").ok();
    Failure::new(StatusCode::SERVICE_UNAVAILABLE, "the gateway cannot reach the cluster")
}
