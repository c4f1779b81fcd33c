//! One client of the cluster for each token, so that the nodes judge every call by its caller's rights.
//!
//! Only a token that the nodes accept gets a session, so there are no more than `access.toml` has listed.

use std::collections::HashMap;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use flotilla_client::{Client, ConnectError, Dialer, Error, Options, Routes, Token};
use parking_lot::RwLock;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::Settings;
use crate::budget::Budget;
use crate::failure::Failure;
use crate::stream::Streams;

/// New tokens that are put to the nodes at once. Each failure keeps its place for `TRIAL_PAUSE`, so that
/// strangers cannot use up the handshakes that the nodes allow this address.
const TRIALS: usize = 4;
const TRIAL_PAUSE: Duration = Duration::from_millis(250);
/// A refusal is final only once every address has answered, so this is how long one takes while a node is down.
const TRIAL_TIME: Duration = Duration::from_secs(3);
/// Requests that wait for a trial. More are refused.
const STRANGERS: usize = 1024;
/// Between two checks that the nodes still accept a token.
const RECHECK: Duration = Duration::from_secs(2);

pub struct Session {
    pub client: Client,
    pub budget: Arc<Budget>,
    pub streams: Streams,
    /// The gateway is stopping, or the token has been revoked.
    pub ended: CancellationToken,
}

pub struct Sessions {
    addrs: Vec<String>,
    cluster_ca: Option<PathBuf>,
    options: Options,
    budget: Arc<Budget>,
    share_bytes: usize,
    stopping: CancellationToken,
    /// By token. That of a cluster which is not secured is under the empty one.
    open: RwLock<HashMap<String, Arc<Session>>>,
    trials: Arc<Semaphore>,
    strangers: Semaphore,
}

impl Sessions {
    pub async fn start(
        settings: &Settings,
        stopping: CancellationToken,
    ) -> anyhow::Result<Arc<Sessions>> {
        let share_bytes = settings.memory_bytes / if settings.cluster_ca.is_some() { 2 } else { 1 };
        let sessions = Sessions {
            addrs: settings.addrs.clone(),
            cluster_ca: settings.cluster_ca.clone(),
            options: Options { timeout: settings.timeout, ..Options::default() },
            budget: Budget::new(settings.memory_bytes),
            share_bytes,
            stopping,
            open: RwLock::default(),
            trials: Arc::new(Semaphore::new(TRIALS)),
            strangers: Semaphore::new(STRANGERS),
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
        let known = || self.open.read().get(token?).cloned();
        if let Some(session) = known() {
            return Ok(session);
        }
        let token = token.and_then(Token::parse).ok_or_else(unauthorized)?;
        let crowded = || Failure::busy("too many new tokens are being checked");
        let _waiting = self.strangers.try_acquire().map_err(|_| crowded())?;
        let place = timeout(self.options.timeout, self.trials.clone().acquire_owned()).await;
        let place = place.map_err(|_| crowded())?;
        if let Some(session) = known() {
            return Ok(session);
        }
        let dialer = Dialer::with_token(ca, &token).map_err(unavailable)?;
        let (sessions, (sender, verdict)) = (self.clone(), tokio::sync::oneshot::channel());
        // A task, so that a caller who hangs up does not free the place.
        tokio::spawn(async move {
            let verdict = sessions.admit(token, dialer).await;
            let pause = if verdict.is_ok() { Duration::ZERO } else { TRIAL_PAUSE };
            sender.send(verdict).ok();
            sleep(pause).await;
            drop(place);
        });
        match verdict.await.map_err(unavailable)? {
            Err(error) if error.is_unauthenticated() => Err(unauthorized()),
            verdict => verdict.map_err(unavailable),
        }
    }

    async fn admit(
        self: Arc<Self>,
        token: Token,
        dialer: Dialer,
    ) -> Result<Arc<Session>, ConnectError> {
        let options = Options { dialer, ..self.options.clone() };
        let client = Client::new(self.ask(&options).await?, options.clone());
        let mut open = self.open.write();
        let session = open.entry(token.reveal().into()).or_insert_with(|| {
            tokio::spawn(self.clone().end_once_revoked(token, client.clone(), options));
            self.session_of(client)
        });
        Ok(session.clone())
    }

    /// The nodes stop serving it by themselves, but to its client they only seem to be out of reach.
    async fn end_once_revoked(self: Arc<Self>, token: Token, client: Client, options: Options) {
        loop {
            sleep(RECHECK).await;
            // A read spares the nodes a handshake.
            let answer = timeout(TRIAL_TIME, client.get("", "")).await;
            if !matches!(answer, Ok(Ok(_) | Err(Error::Denied)))
                && self.ask(&options).await.is_err_and(|error| error.is_unauthenticated())
            {
                break;
            }
        }
        self.open.write().remove(token.reveal()).inspect(|session| session.ended.cancel());
    }

    async fn ask(&self, options: &Options) -> Result<Routes, ConnectError> {
        Routes::discover(&self.addrs, &Options { timeout: TRIAL_TIME, ..options.clone() }).await
    }

    fn session_of(&self, client: Client) -> Arc<Session> {
        let (budget, ended) = (self.budget.share(self.share_bytes), self.stopping.child_token());
        Arc::new(Session {
            client,
            streams: Streams::new(&budget, self.share_bytes),
            budget,
            ended,
        })
    }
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
