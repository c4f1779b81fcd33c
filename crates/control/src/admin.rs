//! A client of the administration service.

use std::time::Duration;

use bytes::Bytes;
use flotilla_client::{Options, Sighting};
use flotilla_proto::v1::admin_client::AdminClient;
use flotilla_proto::v1::change_nodes_request::Action;
use flotilla_proto::v1::oversight_client::OversightClient;
use flotilla_proto::v1::users_client::UsersClient;
use flotilla_proto::{error_from_status, v1};
use flotilla_security::{Channel, Dialer, names};
use flotilla_types::{ClusterId, Error, MaxAgeRule, NodeId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tonic::{Code, Response, Status};

use crate::OneCluster;
use crate::attempts::Attempts;
use crate::dial::{is_refusal, with_answering_channel};
use crate::one_cluster::describe;
use crate::rule_changes::changed_meanwhile;
use crate::wire::control_client::ControlClient;
use crate::wire::{Empty, VouchRequest};

/// A node that has not answered by then may be paused, so the next is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A node may be a moment late with a name that has just been printed.
const NAME_SPREADS_WITHIN: Duration = Duration::from_secs(1);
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
        "an attempt got no answer and may have made the change, and a later one was refused: {0}"
    )]
    Unknown(String),
    #[error(
        "the setting is saved, and each shard will take it once it has a leader and is not being restored"
    )]
    Spreading(#[source] Box<AdminError>),
}

impl AdminError {
    /// Whether a change may take effect in spite of the error.
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, AdminError::Undecided(_) | AdminError::Unknown(_) | AdminError::Spreading(_))
    }
}

/// Each call is retried across the addresses until the timeout. All go to one cluster: that of the dialer's
/// name, or with none the one on which the addresses agree.
#[derive(Clone, Debug)]
pub struct Admin {
    addrs: Vec<String>,
    timeout: Duration,
    dialer: Dialer,
    cluster: OneCluster,
}

impl Admin {
    pub fn new(addrs: Vec<String>, timeout: Duration) -> Admin {
        Admin { addrs, timeout, dialer: Dialer::default(), cluster: OneCluster::default() }
    }

    /// For a secured cluster.
    pub fn with_dialer(self, dialer: Dialer) -> Admin {
        Admin { dialer, ..self }
    }

    /// For a command that has other clients.
    pub fn keeping_to(self, cluster: impl Into<OneCluster>) -> Admin {
        Admin { cluster: cluster.into(), ..self }
    }

    /// The reply names its cluster, so it need not wait behind clients that ask for routes.
    pub async fn status(&self) -> Result<v1::ClusterStatus, AdminError> {
        let status = |channel, addr| async {
            let reply = AdminClient::new(channel).status(v1::StatusRequest {}).await?;
            let v1::ClusterStatus { cluster, name, nodes, .. } = reply.get_ref();
            let id =
                u64::from_str_radix(cluster, 16).or(Err(Status::unknown("it names no cluster")))?;
            let nodes = nodes.iter().map(|node| node.addr.clone()).collect();
            self.admit(Sighting { addr, cluster: ClusterId(id), name: name.parse().ok(), nodes })
                .await?;
            Ok(reply)
        };
        self.ask_any_cluster(&Attempts::default(), status).await
    }

    pub async fn locate(&self, partition: Bytes) -> Result<v1::Location, AdminError> {
        let request = &v1::LocateRequest { partition };
        self.read(|mut node| async move { node.locate(request.clone()).await }).await
    }

    /// It takes a second or two, for which the nodes sample their requests.
    pub async fn top(&self, request: &v1::TopRequest) -> Result<v1::TopReply, AdminError> {
        self.read(|mut node| async move { node.top(request.clone()).await }).await
    }

    /// Begins a purge, or with the tickets of an earlier reply says how that one stands.
    pub async fn purge(&self, request: &v1::PurgeRequest) -> Result<v1::PurgeReply, AdminError> {
        self.change(|channel| async { AdminClient::new(channel).purge(request.clone()).await })
            .await
    }

    /// Lists what cannot be read, or with a code gives it up.
    pub async fn give_up_damage(
        &self,
        request: &v1::GiveUpDamageRequest,
    ) -> Result<v1::GiveUpDamageReply, AdminError> {
        let call =
            |channel| async { AdminClient::new(channel).give_up_damage(request.clone()).await };
        if request.code.is_empty() { self.read_with(call).await } else { self.change(call).await }
    }

    /// Starts a change, and returns a version of the map that has it.
    pub async fn change_nodes(&self, action: Action, nodes: &[NodeId]) -> Result<u64, AdminError> {
        let nodes = nodes.iter().map(|node| node.0).collect();
        let request =
            &v1::ChangeNodesRequest { action: action.into(), nodes, change_id: rand::random() };
        let change =
            |channel| async { AdminClient::new(channel).change_nodes(request.clone()).await };
        Ok(self.change(change).await?.map_version)
    }

    /// Puts moves off for at least `length`.
    pub async fn hold(&self, length: Duration) -> Result<v1::HoldReply, AdminError> {
        let request =
            v1::HoldRequest { duration_ms: length.as_millis() as u64, change_id: rand::random() };
        self.change(|channel| async move { AdminClient::new(channel).hold(request).await }).await
    }

    /// With a `ticket` it is refused if anything has moved since. Without one it ends any hold.
    pub async fn release(&self, ticket: Option<u64>) -> Result<(), AdminError> {
        let request = v1::ReleaseRequest {
            ticket: ticket.unwrap_or_default(),
            abandon: ticket.is_none(),
            change_id: rand::random(),
        };
        let release = |channel| async move { AdminClient::new(channel).release(request).await };
        self.change(release).await.map(drop)
    }

    /// Returns the whole plan. Unless it is a `dry_run`, the first round of it has begun.
    pub async fn rebalance(&self, dry_run: bool) -> Result<v1::RebalanceReply, AdminError> {
        let request = v1::RebalanceRequest { dry_run };
        let call = |channel| async move { AdminClient::new(channel).rebalance(request).await };
        if dry_run { self.read_with(call).await } else { self.change(call).await }
    }

    /// Returns a version of the map that has the change.
    pub async fn set_racks(&self, request: v1::SetRacksRequest) -> Result<u64, AdminError> {
        let request = &v1::SetRacksRequest { change_id: rand::random(), ..request };
        let set = |channel| async { AdminClient::new(channel).set_racks(request.clone()).await };
        Ok(self.change(set).await?.map_version)
    }

    /// See `ChangeUsers` in users.proto.
    pub async fn change_users(
        &self,
        changes: Vec<v1::UserChange>,
        is_import: bool,
    ) -> Result<v1::ChangeUsersReply, AdminError> {
        let request = &v1::ChangeUsersRequest { changes, is_import, change_id: rand::random() };
        self.change(|channel| async {
            UsersClient::new(channel).change_users(request.clone()).await
        })
        .await
    }

    pub async fn list_users(&self) -> Result<v1::ListUsersReply, AdminError> {
        let list =
            |channel| async { UsersClient::new(channel).list_users(v1::ListUsersRequest {}).await };
        self.read_with(list).await
    }

    /// From a map that has every change made before this call. It needs the directory.
    pub async fn latest_users(&self) -> Result<v1::ListUsersReply, AdminError> {
        let list = |channel: Channel| async {
            catch_up(&mut AdminClient::new(channel.clone())).await?;
            UsersClient::new(channel).list_users(v1::ListUsersRequest {}).await
        };
        self.ask_with(&Attempts::default(), list).await
    }

    pub async fn audit(&self, wanted: &v1::AuditRequest) -> Result<v1::AuditReply, AdminError> {
        let audit = |channel| async { OversightClient::new(channel).audit(wanted.clone()).await };
        self.read_with(audit).await
    }

    pub async fn slow(
        &self,
        wanted: &v1::ListSlowRequest,
    ) -> Result<v1::ListSlowReply, AdminError> {
        let list =
            |channel| async { OversightClient::new(channel).list_slow(wanted.clone()).await };
        self.read_with(list).await
    }

    /// Puts the newest format of the nodes in force, and returns it.
    pub async fn finalize_upgrade(&self) -> Result<u32, AdminError> {
        let request = v1::FinalizeUpgradeRequest {};
        let finalize =
            |channel| async move { AdminClient::new(channel).finalize_upgrade(request).await };
        Ok(self.change(finalize).await?.format)
    }

    pub async fn max_ages(&self) -> Result<v1::MaxAgesReply, AdminError> {
        self.read(|mut node| async move { node.max_ages(v1::MaxAgesRequest {}).await }).await
    }

    /// From a map that has every change made before this call. It needs the directory.
    pub async fn latest_max_ages(&self) -> Result<v1::MaxAgesReply, AdminError> {
        let read = |mut node: AdminClient<Channel>| async move {
            catch_up(&mut node).await?;
            node.max_ages(v1::MaxAgesRequest {}).await
        };
        self.read(read).await
    }

    /// Sets all of `rules` together, and waits until every shard goes by them. An age of zero removes
    /// a rule. After a timeout they may still be set.
    pub async fn set_max_ages(&self, rules: &[MaxAgeRule]) -> Result<(), AdminError> {
        let deadline = Instant::now() + self.timeout;
        self.await_max_ages(self.save_max_ages(rules).await?, deadline).await
    }

    /// Sets them without waiting for any shard, and returns a version of the map that has them.
    ///
    /// All attempts that may take effect have one guard. So at most one does, and it undoes no later change.
    pub async fn save_max_ages(&self, rules: &[MaxAgeRule]) -> Result<u64, AdminError> {
        let rules: &Vec<v1::MaxAgeRule> = &rules.iter().cloned().map(Into::into).collect();
        // The version that guards the attempts, and whether it has failed one.
        let (attempts, guard) = (&Attempts::default(), &Mutex::new((0, false)));
        let set = |mut node: AdminClient<Channel>| async move {
            if guard.lock().1 && attempts.may_take_effect() {
                return find_saved(node, rules, attempts).await;
            }
            let read = node.max_ages(v1::MaxAgesRequest {}).await?.get_ref().version;
            if !attempts.may_take_effect() {
                *guard.lock() = (read, false);
            }
            let (rules, if_version) = (rules.clone(), Some(guard.lock().0));
            let request = v1::SetMaxAgesRequest { rules, if_version, guard_named_rules: true };
            let answer = attempts.send(node.set_max_ages(request)).await;
            guard.lock().1 |= answer.as_ref().is_err_and(|it| it.code() == Code::Aborted);
            answer
        };
        Ok(self.change_in_steps(attempts, set).await?.map_version)
    }

    /// Adds a backup's `rules` and begins an epoch, unless that has been done for this `backup`. Returns the epoch
    /// in which its shards are to begin, which is `least` or later.
    pub async fn begin_restore(
        &self,
        backup: u64,
        rules: &[MaxAgeRule],
        are_proposed: bool,
        least: flotilla_types::Epoch,
    ) -> Result<u32, AdminError> {
        let rules = rules.iter().cloned().map(Into::into).collect();
        let restore = &crate::wire::Restore { backup, rules, are_proposed, epoch: least.0.into() };
        let begin = |channel| async move {
            ControlClient::new(channel).begin_restore(restore.clone()).await
        };
        Ok(self.change(begin).await?.epoch)
    }

    /// Puts `rules` in force in place of the proposal that was read at `version`, and waits until every shard
    /// goes by them. If that proposal has been settled otherwise meanwhile, it is refused.
    pub async fn confirm_max_ages(
        &self,
        rules: &[v1::MaxAgeRule],
        version: u64,
    ) -> Result<(), AdminError> {
        let (deadline, attempts) = (Instant::now() + self.timeout, &Attempts::default());
        let confirm = |mut node: AdminClient<Channel>| async move {
            let now = node.max_ages(v1::MaxAgesRequest {}).await?.into_inner();
            if now.version > version {
                let is_done = !now.unconfirmed && now.rules == rules;
                let reply = Response::new(v1::SetMaxAgesReply { map_version: now.map_version });
                let refusal = || Status::failed_precondition("the rules have changed meanwhile");
                return is_done.then_some(reply).ok_or_else(refusal);
            }
            let (rules, if_version) = (rules.into(), Some(version));
            let request = v1::SetMaxAgesRequest { rules, if_version, guard_named_rules: false };
            attempts.send(node.confirm_max_ages(request)).await
        };
        let reply = self.change_in_steps(attempts, confirm).await?;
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
        rest.read(has_spread).await.map(drop).map_err(|error| AdminError::Spreading(error.into()))
    }

    /// Waits until the node at `addr` says that every one of its shards can do without it.
    pub async fn await_stoppable(&self, addr: &str) -> Result<(), AdminError> {
        let node = Admin { addrs: vec![addr.into()], ..self.clone() };
        let check = |channel| async { ControlClient::new(channel).check_stoppable(Empty {}).await };
        node.read_with(check).await.map(drop)
    }

    /// Tells `node`, at `addr`, that its disk was not rolled back. It needs no directory.
    pub async fn vouch(&self, node: u32, addr: &str) -> Result<(), AdminError> {
        let there = Admin { addrs: vec![addr.into()], ..self.clone() };
        let vouch =
            |channel| async { ControlClient::new(channel).vouch(VouchRequest { node }).await };
        there.change(vouch).await.map(drop)
    }

    /// Every call goes this way unless it is known to change nothing. Once it has been sent, it fails as not
    /// made only if each attempt was refused.
    async fn change<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        call: impl Fn(Channel) -> F,
    ) -> Result<T, AdminError> {
        let attempts = &Attempts::default();
        self.ask_with(attempts, |channel| attempts.send(call(channel))).await
    }

    /// `call` must change nothing.
    async fn read<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        call: impl Fn(AdminClient<Channel>) -> F,
    ) -> Result<T, AdminError> {
        self.read_with(|channel| call(AdminClient::new(channel))).await
    }

    /// Likewise, for any service.
    async fn read_with<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        call: impl Fn(Channel) -> F,
    ) -> Result<T, AdminError> {
        self.ask_with(&Attempts::default(), call).await
    }

    /// For a `call` that reads first. It must send whatever changes anything by way of `attempts`.
    async fn change_in_steps<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        attempts: &Attempts,
        call: impl Fn(AdminClient<Channel>) -> F,
    ) -> Result<T, AdminError> {
        self.ask_with(attempts, |channel| call(AdminClient::new(channel))).await
    }

    async fn ask_with<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        attempts: &Attempts,
        call: impl Fn(Channel) -> F,
    ) -> Result<T, AdminError> {
        let call = &call;
        let checked = |channel: Channel, addr: String| async move {
            self.admit(Sighting::of(&addr, &describe(channel.clone()).await?)).await?;
            call(channel).await
        };
        self.ask_any_cluster(attempts, checked).await.map_err(|error| attempts.judge(error))
    }

    async fn admit(&self, found: Sighting) -> Result<(), Status> {
        let options =
            Options { timeout: self.timeout, dialer: self.dialer.clone(), ..Options::default() };
        self.cluster.admit(found, &self.addrs, options).await
    }

    /// After a refusal it asks no more, but waits for the `attempts` that are under way.
    async fn ask_any_cluster<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        attempts: &Attempts,
        call: impl Fn(Channel, String) -> F,
    ) -> Result<T, AdminError> {
        let (began, mut strangers) = (Instant::now(), std::collections::HashSet::new());
        let deadline = began + self.timeout;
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
        let mut refusal = None;
        loop {
            if let Some(refusal) = refusal.take_if(|_| !attempts.is_any_under_way()) {
                return Err(refusal);
            }
            let may_ask = refusal.is_none() && !idle.is_empty() && asked.len() < ASK_AT_ONCE;
            tokio::select! {
                biased;
                () = sleep_until(deadline) => {
                    let timed_out = || AdminError::TimedOut(problem.unwrap_or_else(silence));
                    return Err(refusal.unwrap_or_else(timed_out));
                }
                Some((answer, addr)) = asked.next() => match answer {
                    Ok(reply) => return Ok(reply),
                    // Another address may lead to a node that has our name.
                    Err(status) if matches!(error_from_status(&status), Some(Error::UnknownName { .. })) => {
                        let why = format!("{addr}: {}", status.message());
                        strangers.insert(addr);
                        if self.addrs.iter().all(|it| strangers.contains(it)) && Instant::now() > began + NAME_SPREADS_WITHIN {
                            refusal = Some(AdminError::Refused(why.clone()));
                        }
                        (problem, was_put_off) = (Some(why), true);
                        idle.push_back(addr);
                        next_ask = Instant::now() + RETRY_PAUSE;
                    }
                    Err(status) if is_refusal(&status) => {
                        refusal = Some(AdminError::Refused(Status::message(&status).into()));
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
                () = sleep_until(next_ask), if may_ask => {
                    let addr = idle.pop_front().expect("an address is idle");
                    let answer = with_answering_channel(&self.dialer, addr, self.timeout, |it| call(it, addr.clone()));
                    asked.push(async move { (answer.await, addr) });
                    next_ask = Instant::now() + HEDGE_AFTER;
                }
            }
        }
    }
}

/// It changes nothing, but the node answers only once it has the directory's map.
async fn catch_up(node: &mut AdminClient<Channel>) -> Result<(), Status> {
    let nothing = v1::ChangeNodesRequest { action: Action::Resume.into(), ..Default::default() };
    node.change_nodes(nothing).await.map(drop)
}

/// Succeeds if the directory has `rules` now, whichever call gave them.
async fn find_saved(
    mut node: AdminClient<Channel>,
    rules: &[v1::MaxAgeRule],
    attempts: &Attempts,
) -> Result<Response<v1::SetMaxAgesReply>, Status> {
    // It alters no rule, but the node answers only once it has the directory's map. Any writer may call it.
    node.set_max_ages(v1::SetMaxAgesRequest::default()).await?;
    let now = node.max_ages(v1::MaxAgesRequest {}).await?.into_inner();
    let is_saved = |rule: &v1::MaxAgeRule| {
        let found = now.rules.iter().find(|it| (&it.prefix, &it.log) == (&rule.prefix, &rule.log));
        found.map_or(0, |it| it.max_age_ms) == rule.max_age_ms
    };
    let changed = changed_meanwhile();
    match rules.iter().all(is_saved) {
        true => Ok(Response::new(v1::SetMaxAgesReply { map_version: now.map_version })),
        false if attempts.is_any_lost() => Err(Status::failed_precondition(changed.message())),
        false => Err(changed),
    }
}
