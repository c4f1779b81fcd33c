//! Consumer groups. A node does all the work, so a member only keeps a call to one of them.

use std::future::poll_fn;

use bytes::Bytes;
use flotilla_proto::error_from_status;
use flotilla_proto::v1::consume_request::Kind;
use flotilla_proto::v1::groups_client::GroupsClient;
use flotilla_proto::v1::{self, ConsumeReply, ConsumeRequest, Group};
use flotilla_security::Channel;
use flotilla_types::feed::Change;
use flotilla_types::{Error, NodeId};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::{Request, Response, Status};

use super::call::{Call, SILENCE};
use super::{NO_LEADER, Refresh, TICK};
use crate::Client;

/// The first member makes the group. Later ones must give the same `prefix` and `log`.
#[derive(Clone, Debug, Default)]
pub struct GroupOptions {
    /// Only the partitions whose names begin with it.
    pub prefix: Bytes,
    /// Only the logs of this name, and no keys.
    pub log: Option<Bytes>,
    /// If this member makes the group, it leaves out what exists before the first batch.
    pub from_now: bool,
    /// About how large a batch may be, from 4 KiB to 512 KiB. 0 means 64 KiB.
    pub batch_bytes: u32,
    /// What [`Client::groups`] calls this member.
    pub member: String,
}

/// One worker's share of a group's changes. `docs/using/groups.md` says what it promises.
pub struct Member {
    client: Client,
    join: v1::JoinGroup,
    attempts: Attempts,
    joined: Option<Joined>,
    refresh: Refresh,
}

struct Joined {
    call: Call,
    requests: mpsc::UnboundedSender<ConsumeRequest>,
    /// The number of the batch that the worker holds, and whether that is empty.
    held: Option<(u64, bool)>,
    unconfirmed: u32,
    /// A batch that the worker has yet to be given, with its number.
    arrived: Option<(u64, Vec<Change>)>,
    /// The node began that batch's time no earlier than this.
    asked_at: Instant,
}

/// Goes round the nodes from a random one, so that members spread over them.
struct Attempts {
    turn: usize,
    failing_since: Option<Instant>,
    /// Since then. It says more than that some other node is down.
    wrong_name: Option<Error>,
    asked: NodeId,
    refresh: Refresh,
}

impl Attempts {
    fn new() -> Attempts {
        let turn = rand::random::<u16>().into();
        Attempts { turn, failing_since: None, wrong_name: None, asked: NodeId(0), refresh: None }
    }

    /// Every other one is a seed, since the rest may be out of the client's reach.
    fn next_node(&mut self, client: &Client) -> NodeId {
        let routes = client.routes();
        self.turn += 1;
        let mut nodes = Vec::from_iter(routes.seeds().filter(|_| self.turn.is_multiple_of(2)));
        if nodes.is_empty() {
            nodes.extend(routes.nodes().map(|it| it.0));
        }
        self.asked = nodes[self.turn / 2 % nodes.len()];
        self.asked
    }

    /// Fails unless another node is worth asking.
    async fn after(&mut self, error: Error, client: &Client) -> Result<(), Error> {
        self.wrong_name.take_if(|_| self.failing_since.is_none());
        let since = *self.failing_since.get_or_insert_with(Instant::now);
        let is_final = match error.is_about_the_name() {
            true => client.known.believes(&error, since),
            false => !error.is_retryable(),
        };
        if is_final || since.elapsed() >= client.timeout() {
            self.failing_since = None;
            return Err(self.wrong_name.take().filter(|_| !is_final).unwrap_or(error));
        }
        if error.is_about_the_name() {
            client.refresh_from(self.asked, &mut self.refresh);
            self.wrong_name = Some(error);
        }
        sleep(TICK).await;
        Ok(())
    }
}

impl Member {
    /// A batch, if only an empty one, comes about every second. If the last had changes and was not acknowledged,
    /// the member first leaves and joins again, so that they come again.
    ///
    /// It fails if it is refused, or no node has served it for the client's timeout. Call it again to carry on.
    /// Dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<Vec<Change>, Error> {
        match self.joined.as_ref().and_then(|it| it.held) {
            Some((_, true)) => _ = self.acknowledge().await,
            Some((_, false)) => self.leave().await,
            None => {}
        }
        loop {
            if let Some(changes) = self.hand_over().await {
                self.attempts.failing_since = None;
                return Ok(changes);
            }
            match self.receive().await {
                Ok((changes, ConsumeReply { batch: batch @ 1.., .. })) => {
                    self.joined.as_mut().expect("it has a call").arrived = Some((batch, changes));
                }
                Ok(_) => {}
                Err(error) => self.attempts.after(error, &self.client).await?,
            }
        }
    }

    /// Says that the last batch's work is done. False if the member has lost its lease, or its node, so that the
    /// batch may come again, here or elsewhere. Go on with [`Member::next`] in either case.
    pub async fn acknowledge(&mut self) -> bool {
        let held = self.joined.as_mut().and_then(|it| it.held.take());
        self.confirm(held.map(|it| Kind::Acknowledge(it.0))).await
    }

    /// A batch that is kept for 6 s is taken away. This gives it 6 s more, unless that has happened.
    pub async fn renew(&mut self) -> bool {
        let held = self.joined.as_ref().and_then(|it| it.held);
        self.confirm(held.map(|it| Kind::Renew(it.0))).await
    }

    /// Waits until its slices have been handed on. Dropping the member hands them on too, but does not wait.
    pub async fn leave(&mut self) {
        if let Some(Joined { mut call, requests, .. }) = self.joined.take() {
            drop(requests);
            let ended = async { while receive(&mut call).await.is_ok() {} };
            _ = timeout(self.client.timeout(), ended).await;
        }
    }

    /// A batch that may have waited is renewed first, so that the worker has all of its time.
    async fn hand_over(&mut self) -> Option<Vec<Change>> {
        let joined = self.joined.as_ref()?;
        let batch = joined.arrived.as_ref()?.0;
        if joined.asked_at.elapsed() > TICK {
            self.confirm(Some(Kind::Renew(batch))).await;
        }
        let joined = self.joined.as_mut()?;
        let changes = joined.arrived.take()?.1;
        joined.held = Some((batch, changes.is_empty()));
        Some(changes)
    }

    async fn confirm(&mut self, request: Option<Kind>) -> bool {
        let (Some(joined), Some(_)) = (&mut self.joined, &request) else { return false };
        _ = joined.requests.send(ConsumeRequest { kind: request });
        (joined.unconfirmed, joined.asked_at) = (joined.unconfirmed + 1, Instant::now());
        while self.joined.as_ref().is_some_and(|it| it.unconfirmed > 0) {
            _ = self.receive().await;
        }
        self.joined.is_some()
    }

    /// Joins first if it must. After an error it has left.
    async fn receive(&mut self) -> Result<(Vec<Change>, ConsumeReply), Error> {
        let Member { client, join, attempts, refresh, .. } = self;
        let joined = self.joined.get_or_insert_with(|| {
            let ((requests, queue), node) = (mpsc::unbounded_channel(), attempts.next_node(client));
            _ = requests.send(ConsumeRequest { kind: Some(Kind::Join(join.clone())) });
            let queue = UnboundedReceiverStream::new(queue);
            let call = Call::open(client, None, node, "/flotilla.v1.Groups/Consume", queue);
            Joined {
                call,
                requests,
                held: None,
                unconfirmed: 0,
                arrived: None,
                asked_at: Instant::now(),
            }
        });
        let reply = receive(&mut joined.call).await.and_then(|it| {
            client.hear(joined.call.node, it.1.routes_version, it.1.epoch, refresh)?;
            joined.unconfirmed = joined.unconfirmed.saturating_sub(it.1.confirmed.into());
            Ok(it)
        });
        self.joined.take_if(|_| reply.is_err());
        reply
    }
}

async fn receive(call: &mut Call) -> Result<(Vec<Change>, ConsumeReply), Error> {
    loop {
        match timeout(TICK, poll_fn(|task| call.poll(task))).await {
            Ok(reply) => return reply,
            Err(_) => call.tick(),
        }
    }
}

impl Client {
    /// A member of the group `name`. It joins when it is first asked for a batch.
    pub fn group(&self, name: impl Into<String>, options: GroupOptions) -> Member {
        let GroupOptions { prefix, log, from_now, batch_bytes, member } = options;
        let join = v1::JoinGroup { group: name.into(), prefix, log, from_now, batch_bytes, member };
        Member {
            client: self.clone(),
            join,
            attempts: Attempts::new(),
            joined: None,
            refresh: None,
        }
    }

    /// With their members and lags, in order of name. One whose shard cannot be read has no definition.
    pub async fn groups(&self) -> Result<Vec<Group>, Error> {
        self.list_groups(None).await
    }

    /// With a name, it needs only that group's shard. A node of release 0.4 lists them all.
    #[doc(hidden)]
    pub async fn list_groups(&self, group: Option<String>) -> Result<Vec<Group>, Error> {
        let list = |mut node: Groups, request| async move { node.list_groups(request).await };
        Ok(self.at_any_node(v1::ListGroupsRequest { group }, Access::OnlyReads, list).await?.groups)
    }

    /// Has the group start again, from the beginning or from now. Its members join again by themselves.
    pub async fn reset_group(&self, name: impl Into<String>, from_now: bool) -> Result<(), Error> {
        let reset = |mut node: Groups, request| async move { node.reset_group(request).await };
        let request =
            v1::ResetGroupRequest { group: name.into(), from_now, change_id: rand::random() };
        self.at_any_node(request, Access::Changes, reset).await.map(drop)
    }

    /// Returns whether it existed. It fails as [`Error::Invalid`] while the group has members.
    pub async fn delete_group(&self, name: impl Into<String>) -> Result<bool, Error> {
        let delete = |mut node: Groups, request| async move { node.delete_group(request).await };
        let request = v1::DeleteGroupRequest { group: name.into(), change_id: rand::random() };
        Ok(self.at_any_node(request, Access::Changes, delete).await?.existed)
    }

    /// It owns the doubt of every call that is no write.
    async fn at_any_node<T: Clone, Reply, F: Future<Output = Result<Response<Reply>, Status>>>(
        &self,
        message: T,
        access: Access,
        call: impl Fn(Groups, Request<T>) -> F,
    ) -> Result<Reply, Error> {
        let began = Instant::now();
        let mut attempts = Attempts { failing_since: Some(began), ..Attempts::new() };
        let (mut is_in_doubt, mut silent) = (false, Vec::new());
        loop {
            let routes = self.routes();
            let round = 2 * (routes.nodes().len() + routes.seeds().count());
            let untried =
                (0..round).map(|_| attempts.next_node(self)).find(|it| !silent.contains(it));
            // Each has a part of the time to speak in, until all have had that in vain.
            let patience =
                if untried.is_some() { SILENCE.min(self.timeout() / 4) } else { SILENCE };
            let node = untried.unwrap_or_else(|| attempts.next_node(self));
            let mut request = self.known.history.at(node, &routes).request(message.clone());
            let (left, was_in_doubt) =
                (self.timeout().saturating_sub(began.elapsed()), is_in_doubt);
            request.set_timeout(left);
            let attempt = async {
                let endpoint = routes.addr(node).and_then(|addr| self.options.endpoint(addr).ok());
                let pinged = endpoint.ok_or(NO_LEADER)?.http2_keep_alive_interval(SILENCE / 5);
                // Nothing is sent to a node that has not spoken, so a silent one leaves no doubt.
                let dial = self.options.dialer.connect_watched(pinged.keep_alive_timeout(SILENCE));
                let Ok(Ok((channel, _))) = timeout(patience, dial).await else {
                    silent.extend(untried);
                    return Err(NO_LEADER);
                };
                is_in_doubt = access != Access::OnlyReads;
                let reply = call(GroupsClient::new(channel), request).await;
                let error = match reply {
                    Ok(reply) => return Ok(reply.into_inner()),
                    Err(status) => error_from_status(&status).unwrap_or(Error::Interrupted),
                };
                if !error.is_outcome_unknown() {
                    is_in_doubt = was_in_doubt;
                }
                Err(error)
            };
            let error = match timeout(left, attempt).await {
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(error)) if !error.is_outcome_unknown() => error,
                _ => Error::DeadlinePassed,
            };
            attempts.after(error, self).await.map_err(|error| match error {
                // The group keeps an `Invalid`, which so holds for every attempt.
                Error::Invalid(_) => error,
                _ if is_in_doubt => Error::Unreachable { tried: UNANSWERED.into(), in_doubt: true },
                _ => error,
            })?
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Access {
    Changes,
    OnlyReads,
}

const UNANSWERED: &str =
    "a node that says whether the group was changed; list the groups, or make the change again";

type Groups = GroupsClient<Channel>;
