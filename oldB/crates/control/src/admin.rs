//! A client of the administration service.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use flotilla_proto::v1;
use flotilla_proto::v1::admin_client::AdminClient;
use flotilla_proto::v1::change_nodes_request::Action;
use flotilla_security::{Channel, Dialer, names};
use flotilla_types::{MaxAgeRule, NodeId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};
use tonic::{Code, Response, Status};

use crate::dial::{is_refusal, with_channel};
use crate::wire::control_client::ControlClient;
use crate::wire::{Empty, VouchRequest};

/// A node that has not answered by then may be paused, so the next is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const ASK_AT_ONCE: usize = 4;

#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    #[error("refused: {0}")]
    Refused(String),
    #[error("timed out: {0}")]
    TimedOut(String),
    #[error("timed out, and the change may still be made: {0}")]
    Undecided(String),
    #[error(
        "the setting is saved, and each shard will take it once it has a leader and is not being restored"
    )]
    Spreading(#[source] Box<AdminError>),
}

impl AdminError {
    /// Whether a change may take effect in spite of the error.
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, AdminError::Undecided(_) | AdminError::Spreading(_))
    }

    fn of_change(self, was_sent: &AtomicBool) -> AdminError {
        match self {
            AdminError::TimedOut(problem) if was_sent.load(Relaxed) => {
                AdminError::Undecided(problem)
            }
            error => error,
        }
    }
}

/// Each call is retried across the addresses until the timeout.
#[derive(Clone, Debug)]
pub struct Admin {
    addrs: Vec<String>,
    timeout: Duration,
    dialer: Dialer,
}

impl Admin {
    pub fn new(addrs: Vec<String>, timeout: Duration) -> Admin {
        Admin { addrs, timeout, dialer: Dialer::default() }
    }

    /// For a secured cluster.
    pub fn with_dialer(self, dialer: Dialer) -> Admin {
        Admin { dialer, ..self }
    }

    pub async fn status(&self) -> Result<v1::ClusterStatus, AdminError> {
        self.ask(|mut node| async move { node.status(v1::StatusRequest {}).await }).await
    }

    pub async fn locate(&self, partition: Bytes) -> Result<v1::Location, AdminError> {
        let request = &v1::LocateRequest { partition };
        self.ask(|mut node| async move { node.locate(request.clone()).await }).await
    }

    /// Starts a change, and returns a version of the map that has it.
    pub async fn change_nodes(&self, action: Action, nodes: &[NodeId]) -> Result<u64, AdminError> {
        let nodes = nodes.iter().map(|node| node.0).collect();
        let request = &v1::ChangeNodesRequest { action: action.into(), nodes };
        let was_sent = &AtomicBool::new(false);
        let change = |mut node: AdminClient<Channel>| async move {
            was_sent.store(true, Relaxed);
            node.change_nodes(request.clone()).await
        };
        Ok(self.ask(change).await.map_err(|error| error.of_change(was_sent))?.map_version)
    }

    pub async fn max_ages(&self) -> Result<v1::MaxAgesReply, AdminError> {
        self.ask(|mut node| async move { node.max_ages(v1::MaxAgesRequest {}).await }).await
    }

    /// From a map that has every change made before this call. It needs the directory.
    pub async fn latest_max_ages(&self) -> Result<v1::MaxAgesReply, AdminError> {
        let read = |mut node: AdminClient<Channel>| async move {
            // It changes nothing, but the node answers only once it has the directory's map.
            let nothing = v1::ChangeNodesRequest { action: Action::Resume.into(), nodes: vec![] };
            node.change_nodes(nothing).await?;
            node.max_ages(v1::MaxAgesRequest {}).await
        };
        self.ask(read).await
    }

    /// Sets all of `rules` together, and waits until every shard goes by them. An age of zero removes
    /// a rule. After a timeout they may still be set.
    pub async fn set_max_ages(&self, rules: &[MaxAgeRule]) -> Result<(), AdminError> {
        let deadline = Instant::now() + self.timeout;
        self.await_max_ages(self.save_max_ages(rules).await?, deadline).await
    }

    /// Sets them without waiting for any shard, and returns a version of the map that has them.
    pub async fn save_max_ages(&self, rules: &[MaxAgeRule]) -> Result<u64, AdminError> {
        let rules: &Vec<v1::MaxAgeRule> = &rules.iter().cloned().map(Into::into).collect();
        let was_sent = &AtomicBool::new(false);
        let set = |mut node: AdminClient<Channel>| async move {
            let if_version = Some(node.max_ages(v1::MaxAgesRequest {}).await?.get_ref().version);
            was_sent.store(true, Relaxed);
            node.set_max_ages(v1::SetMaxAgesRequest { rules: rules.clone(), if_version }).await
        };
        Ok(self.ask(set).await.map_err(|error| error.of_change(was_sent))?.map_version)
    }

    /// Puts `rules` in force in place of the proposal that was read at `version`, and waits until every shard
    /// goes by them. If that proposal has been settled otherwise meanwhile, it is refused.
    pub async fn confirm_max_ages(
        &self,
        rules: &[v1::MaxAgeRule],
        version: u64,
    ) -> Result<(), AdminError> {
        let (deadline, was_sent) = (Instant::now() + self.timeout, &AtomicBool::new(false));
        let confirm = |mut node: AdminClient<Channel>| async move {
            let now = node.max_ages(v1::MaxAgesRequest {}).await?.into_inner();
            if now.version > version {
                let is_done = !now.unconfirmed && now.rules == rules;
                let reply = Response::new(v1::SetMaxAgesReply { map_version: now.map_version });
                let refusal = || Status::failed_precondition("the rules have changed meanwhile");
                return is_done.then_some(reply).ok_or_else(refusal);
            }
            was_sent.store(true, Relaxed);
            let request = v1::SetMaxAgesRequest { rules: rules.into(), if_version: Some(version) };
            node.confirm_max_ages(request).await
        };
        let reply = self.ask(confirm).await.map_err(|error| error.of_change(was_sent))?;
        self.await_max_ages(reply.map_version, deadline).await
    }

    async fn await_max_ages(&self, version: u64, deadline: Instant) -> Result<(), AdminError> {
        let has_spread = |mut node: AdminClient<Channel>| async move {
            let reply = node.max_ages(v1::MaxAgesRequest {}).await?;
            match reply.get_ref() {
                it if it.map_version < version => {
                    Err(Status::unavailable("nodes have yet to learn of it"))
                }
                it if it.shards_behind > 0 => Err(Status::unavailable(format!(
                    "{} shards have yet to take it",
                    it.shards_behind
                ))),
                _ => Ok(reply),
            }
        };
        let rest = Admin { timeout: deadline - Instant::now(), ..self.clone() };
        rest.ask(has_spread).await.map(drop).map_err(|error| AdminError::Spreading(error.into()))
    }

    /// Waits until the node at `addr` says that every one of its shards can do without it.
    pub async fn await_stoppable(&self, addr: &str) -> Result<(), AdminError> {
        let node = Admin { addrs: vec![addr.into()], ..self.clone() };
        let check = |channel| async { ControlClient::new(channel).check_stoppable(Empty {}).await };
        node.ask_with(check).await.map(drop)
    }

    /// Tells `node`, at `addr`, that its disk was not rolled back. It needs no directory.
    pub async fn vouch(&self, node: u32, addr: &str) -> Result<(), AdminError> {
        let there = Admin { addrs: vec![addr.into()], ..self.clone() };
        let vouch =
            |channel| async { ControlClient::new(channel).vouch(VouchRequest { node }).await };
        there.ask_with(vouch).await.map(drop)
    }

    async fn ask<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        call: impl Fn(AdminClient<Channel>) -> F,
    ) -> Result<T, AdminError> {
        self.ask_with(|channel| call(AdminClient::new(channel))).await
    }

    async fn ask_with<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        call: impl Fn(Channel) -> F,
    ) -> Result<T, AdminError> {
        let deadline = Instant::now() + self.timeout;
        let call = &call;
        let mut idle: std::collections::VecDeque<_> = self.addrs.iter().collect();
        let mut asked = FuturesUnordered::new();
        let mut next_ask = Instant::now();
        let mut problem = None;
        let silence = || {
            let lookup = self.addrs.iter().find_map(|addr| names::why_unresolved(addr));
            lookup.unwrap_or_else(|| format!("no answer from {}", self.addrs.join(", ")))
        };
        let mut was_put_off = false;
        loop {
            tokio::select! {
                biased;
                () = sleep_until(deadline) => {
                    return Err(AdminError::TimedOut(problem.unwrap_or_else(silence)));
                }
                Some((answer, addr)) = asked.next() => match answer {
                    Ok(reply) => return Ok(reply),
                    Err(status) if is_refusal(&status) => {
                        return Err(AdminError::Refused(Status::message(&status).into()));
                    }
                    Err(status) => {
                        // The directory's reason says more than that some node is down.
                        let is_put_off = status.code() == Code::Aborted;
                        if is_put_off || !was_put_off {
                            problem = Some(Status::message(&status).into());
                            was_put_off = is_put_off;
                        }
                        idle.push_back(addr);
                        next_ask = Instant::now() + RETRY_PAUSE;
                    }
                },
                () = sleep_until(next_ask), if !idle.is_empty() && asked.len() < ASK_AT_ONCE => {
                    let addr = idle.pop_front().expect("an address is idle");
                    let answer = with_channel(&self.dialer, addr, self.timeout, call);
                    asked.push(async move { (answer.await, addr) });
                    next_ask = Instant::now() + HEDGE_AFTER;
                }
            }
        }
    }
}
