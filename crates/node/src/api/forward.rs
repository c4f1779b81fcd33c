//! Finds a shard's leader on behalf of a client, and passes the call on by one hop.
//! A leader that is out of reach gets it by two, through a replica that names that leader.
//! If no other replica is in reach either, any other node is asked to try.
//!
//! It keeps trying until the deadline, so a transfer or an election costs the client only time.
//! Every attempt at a write carries the same request id. Once any attempt's outcome is unknown,
//! the client is told "not applied" only if the shard recorded that under the id.
//!
//! What one search learns outlasts its call, so calls that are too short to find a new leader by
//! themselves still lead there. Whether a node is silent is judged by [`Upstream`], apart from any call.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flotilla_control::Membership;
use flotilla_multiraft::admission::Permit;
use flotilla_placement::ClusterMap;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::{MAX_MESSAGE_BYTES, error_from_status, metadata};
use flotilla_security::{Channel, Dialer};
use flotilla_types::{ClusterId, Epoch, Error, HistoryName, Moment, NodeId, ShardId};
use futures::TryFutureExt;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};
use tonic::Status;
use tonic::metadata::MetadataValue;

use super::upstream::Upstream;
use super::{Context, Front};
use crate::os::clock;
use crate::server::limits::buffers::FREE_BYTES;
use crate::server::limits::refusals::refuse;

const LONGEST_PAUSE: Duration = Duration::from_millis(100);
const IDLE_LIFETIME: Duration = Duration::from_secs(30);

/// A connection to the node that is to be asked.
pub struct Hop {
    pub node: NodeId,
    pub client: StoreClient<Channel>,
    pub headers: Headers,
}

/// The shard whose leader a call needs.
pub struct Sought {
    pub shard: ShardId,
    /// What the call's request takes meanwhile. Each attempt charges that for itself.
    pub request_bytes: usize,
    pub is_read: bool,
}

pub struct Headers {
    cluster: ClusterId,
    node: NodeId,
    /// This node's own, since a hint may lead to one that a recovery has given up on.
    name: Option<HistoryName>,
    epoch: Epoch,
    deadline: Moment,
    user: metadata::OnBehalf,
    may_forward: bool,
}

impl Headers {
    pub fn on<T>(&self, message: T) -> tonic::Request<T> {
        let request = metadata::addressed(message, self.cluster, self.node);
        let mut request = metadata::named(request, self.name);
        if !self.may_forward {
            request.metadata_mut().insert(metadata::NO_FORWARD, MetadataValue::from_static("1"));
        }
        request.metadata_mut().insert(metadata::EPOCH, self.epoch.0.into());
        self.user.mark(request.metadata_mut());
        request.set_timeout(clock::until(self.deadline).min(Duration::from_secs(3600)));
        request
    }
}

impl Front {
    /// Runs `here` or `there`, as the leader turns out to be this node or another.
    pub async fn at_leader<T, Here, There>(
        &self,
        via: &Forwarder,
        context: &Context,
        Membership { node: us, map, .. }: &Membership,
        Sought { shard, request_bytes, is_read }: Sought,
        mut here: impl FnMut() -> Here,
        there: impl Fn(Hop) -> There,
    ) -> Result<T, Error>
    where
        Here: Future<Output = Result<T, Error>>,
        There: Future<Output = Result<T, Status>>,
    {
        context.name.check_shard(shard)?;
        let mut here = || {
            let attempt = here();
            self.check_leader_for_ceiling(context, shard).and_then(|()| attempt)
        };
        if !context.may_forward {
            return here().await;
        }
        let mut search =
            Search { is_read, ..Search::new(map.possible_voters(shard).collect(), *us) };
        // A replica here knows the leader better than any earlier search.
        let is_elsewhere = search.node != *us;
        if is_elsewhere {
            search.node = via.first_stop(shard, &search.replicas, context);
        }
        if let Some((asked, error)) = &context.earlier {
            search.node = *asked;
            search.next(error);
        }
        // Calls that are at no leader get the share that a silent leader would, under this node's name.
        let hold = || match request_bytes < FREE_BYTES {
            true => Ok(None),
            false => context.account.forward(*us, request_bytes).map(Some).map_err(refuse),
        };
        let mut is_detour = false;
        loop {
            let (there, is_bystander) =
                (&there, is_detour && !search.replicas.contains(&search.node));
            let there = move |mut hop: Hop| {
                hop.headers.may_forward = is_detour;
                // The replicas may just be down. It must say so in time, or the outcome would be unknown.
                if is_bystander {
                    hop.headers.deadline = clock::moment() + clock::until(hop.headers.deadline) / 2;
                }
                there(hop)
            };
            let attempt = match search.node {
                node if node == *us => here().await,
                // Boxed, so that a call which is served here does not carry it.
                node => Box::pin(self.forward(via, node, map, context, hold, &there)).await,
            };
            let error = match attempt {
                Ok(reply) => return Ok(reply),
                Err(Error::DeadlinePassed) if is_bystander => Error::NoQuorum,
                Err(error) => search.discount(error),
            };
            let asked = search.node;
            let pause = search.next(&error);
            is_detour = !context.is_relayed
                && !is_detour
                && asked != *us
                && search.replicas.contains(&asked)
                && matches!(error, Error::NotLeader { leader: Some(it) } if via.is_out_of_reach(it, context));
            if is_detour {
                search.node = asked;
            }
            if is_elsewhere {
                via.next_stops.lock().insert(shard, search.node);
            }
            if !(context.is_relayed || is_detour || is_bystander || search.unconfirmed.is_some())
                && let Some(bystander) = via.way_round(*us, &search.replicas, map, context)
            {
                (search.node, is_detour) = (bystander, true);
            }
            match pause {
                Some(pause) if pause >= clock::until(context.deadline) || self.is_removed() => {
                    return Err(search.verdict(error));
                }
                Some(Duration::ZERO) => {}
                Some(pause) => {
                    let _held = hold().map_err(|error| search.verdict(error))?;
                    sleep(pause).await
                }
                None => return Err(search.verdict(error)),
            }
        }
    }

    async fn forward<T, There: Future<Output = Result<T, Status>>>(
        &self,
        via: &Forwarder,
        node: NodeId,
        map: &ClusterMap,
        context: &Context,
        hold: impl Fn() -> Result<Option<[Permit; 2]>, Error>,
        there: &impl Fn(Hop) -> There,
    ) -> Result<T, Error> {
        let (deadline, began) = (context.deadline, Instant::now());
        let upstream = via.upstream(node, map, context).ok_or(Error::NoQuorum)?;
        let held = if upstream.is_up() { None } else { hold()? };
        // Without a connection nothing was sent, so nothing was applied. Time is left to ask others.
        let channel = upstream.channel(clock::until(deadline) / 4).await.ok_or(Error::NoQuorum)?;
        drop(held);
        let client = StoreClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
        self.metrics.forwarded.inc();
        let user = context.user();
        let hop = Hop {
            node,
            client,
            headers: Headers {
                cluster: map.cluster(),
                node,
                name: map.name(),
                epoch: map.epoch(),
                deadline,
                user,
                may_forward: false,
            },
        };
        let outcome = match timeout(clock::until(deadline), there(hop)).await {
            Ok(reply) => reply.inspect_err(|it| upstream.note_refusal(it)).map_err(|it| {
                match error_from_status(&it) {
                    // That node has yet to hear of this one's name, or is of another history.
                    Some(Error::UnknownName { .. }) => Error::NoQuorum,
                    error => error.unwrap_or(Error::Interrupted),
                }
            }),
            Err(_) => Err(Error::Interrupted),
        };
        match &outcome {
            Ok(_) => upstream.note_served(),
            Err(error) if leads_nowhere(error) => upstream.note_failed(began),
            Err(_) => {}
        }
        outcome
    }
}

/// What to say of a write that has failed so, if an earlier attempt may have taken effect.
pub fn after_doubt(error: Error) -> Error {
    if error.is_recorded() || error.is_outcome_unknown() { error } else { Error::Interrupted }
}

/// Whether a search goes on after it.
pub fn may_lead_elsewhere(error: &Error) -> bool {
    matches!(error, Error::NotLeader { .. })
        || leads_nowhere(error) && *error != Error::DeadlinePassed
}

/// Whether a node neither answered for the shard nor said who could.
pub fn leads_nowhere(error: &Error) -> bool {
    use Error::*;
    matches!(
        error,
        NotLeader { leader: None } | NoQuorum | Unconfirmed { .. } | Interrupted | DeadlinePassed
    )
}

/// Whom to ask next, and what is known of the attempts so far.
struct Search {
    node: NodeId,
    replicas: Vec<NodeId>,
    attempts: u32,
    /// The place in `replicas` of the last guess.
    guess: usize,
    outcome_unknown: bool,
    is_read: bool,
    /// It says more than the absent node's silence, which may be what ends the search.
    unconfirmed: Option<Error>,
}

impl Search {
    fn new(replicas: Vec<NodeId>, us: NodeId) -> Search {
        let node = if replicas.contains(&us) { us } else { replicas[0] };
        Search {
            node,
            replicas,
            attempts: 0,
            guess: 0,
            outcome_unknown: false,
            is_read: false,
            unconfirmed: None,
        }
    }

    /// An earlier attempt that may take effect rules out a new id.
    fn discount(&self, error: Error) -> Error {
        if self.outcome_unknown { error.undated() } else { error }
    }

    /// Moves on after a failure. Returns how long to pause first, or `None` to give up.
    fn next(&mut self, error: &Error) -> Option<Duration> {
        self.outcome_unknown |= error.is_outcome_unknown();
        if matches!(error, Error::Unconfirmed { .. }) {
            self.unconfirmed = Some(error.clone());
        }
        self.node = match *error {
            Error::NotLeader { leader: Some(leader) } => leader,
            _ if leads_nowhere(error) => {
                let count = self.replicas.len();
                let ahead = || (1..=count).map(|step| (self.guess + step) % count);
                let is_worth_asking = |it: NodeId| it != self.node && !self.is_awaited(it);
                let guess = ahead().find(|&it| is_worth_asking(self.replicas[it]));
                self.guess = guess.unwrap_or((self.guess + 1) % count);
                self.replicas[self.guess]
            }
            _ => return None,
        };
        if *error == Error::DeadlinePassed {
            return None;
        }
        self.attempts += 1;
        Some(match self.attempts {
            ..=2 => Duration::ZERO,
            later => LONGEST_PAUSE.min(Duration::from_millis(1 << (later - 3).min(10))),
        })
    }

    /// A call to it would only hide why the shard waits. If it leads, a hint will say so.
    fn is_awaited(&self, node: NodeId) -> bool {
        matches!(self.unconfirmed, Some(Error::Unconfirmed { peer, .. }) if peer.node() == node)
    }

    /// What to tell the client, when `last` ended the last attempt.
    fn verdict(&self, last: Error) -> Error {
        // The deadline may cut a read's last attempt short, which casts no doubt on the earlier answers.
        if let Some(waits) =
            self.unconfirmed.as_ref().filter(|_| self.is_read && leads_nowhere(&last))
        {
            waits.clone()
        } else if self.outcome_unknown {
            after_doubt(last)
        } else if leads_nowhere(&last) {
            self.unconfirmed.clone().unwrap_or(last)
        } else {
            last
        }
    }
}

/// A node, and the address in memory of a pass, or 0.
type Key = (NodeId, usize);

/// Whose calls go on one connection. The leader gives each connection only a share of its buffers.
pub enum Sharing {
    ByAll,
    ByCredential,
}

/// gRPC connections to other nodes, made when they are first needed.
pub struct Forwarder {
    dialer: Dialer,
    /// How much of each call's answer may arrive before it is wanted.
    window_bytes: u32,
    sharing: Sharing,
    /// Each with the time of its last use.
    upstreams: Mutex<HashMap<Key, (Arc<Upstream>, Instant)>>,
    /// Where the last search got to, for shards that have no replica here.
    next_stops: Mutex<HashMap<ShardId, NodeId>>,
}

impl Forwarder {
    pub fn new(dialer: Dialer, window_bytes: u32, sharing: Sharing) -> Forwarder {
        Forwarder {
            dialer,
            window_bytes,
            sharing,
            upstreams: Mutex::default(),
            next_stops: Mutex::default(),
        }
    }

    pub fn close_idle(&self) {
        self.upstreams.lock().retain(|_, (_, used)| used.elapsed() < IDLE_LIFETIME);
    }

    fn key(&self, node: NodeId, context: &Context) -> Key {
        match (&self.sharing, &context.pass) {
            (Sharing::ByCredential, Some(pass)) => (node, Arc::as_ptr(pass).addr()),
            _ => (node, 0),
        }
    }

    fn is_out_of_reach(&self, node: NodeId, context: &Context) -> bool {
        self.upstreams
            .lock()
            .get(&self.key(node, context))
            .is_some_and(|(it, _)| it.is_out_of_reach())
    }

    /// A node that holds no replica and may reach those, if this one reaches none but its own.
    fn way_round(
        &self,
        us: NodeId,
        replicas: &[NodeId],
        map: &ClusterMap,
        context: &Context,
    ) -> Option<NodeId> {
        let mut others = replicas.iter().filter(|&&it| it != us).peekable();
        if others.peek().is_none() || !others.all(|&it| self.is_out_of_reach(it, context)) {
            return None;
        }
        let nodes = map.nodes().iter().filter(|it| it.state.holds_replicas()).map(|it| it.id);
        let bystanders = nodes.filter(|it| *it != us && !replicas.contains(it));
        bystanders.filter(|&it| !self.is_out_of_reach(it, context)).choose(&mut rand::rng())
    }

    /// Where the last search got to, unless that node is failing and a replica is not.
    fn first_stop(&self, shard: ShardId, replicas: &[NodeId], context: &Context) -> NodeId {
        let likely = self.next_stops.lock().get(&shard).copied().unwrap_or(replicas[0]);
        let upstreams = self.upstreams.lock();
        let is_sound =
            |node| upstreams.get(&self.key(node, context)).is_none_or(|(it, _)| !it.is_failing());
        [likely].iter().chain(replicas).copied().find(|&node| is_sound(node)).unwrap_or(likely)
    }

    pub fn upstream(
        &self,
        node: NodeId,
        map: &ClusterMap,
        context: &Context,
    ) -> Option<Arc<Upstream>> {
        let (address, now) = (&map.node(node)?.addr, Instant::now());
        let mut upstreams = self.upstreams.lock();
        let (upstream, used) = upstreams.entry(self.key(node, context)).or_insert_with(|| {
            (
                Upstream::dial(
                    self.dialer.clone().as_node(context.node),
                    address,
                    self.window_bytes,
                )
                .into(),
                now,
            )
        });
        *used = now;
        Some(upstream.clone())
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::{AwaitedPeer, Limit};

    use super::*;

    fn search() -> Search {
        Search::new(vec![NodeId(1), NodeId(2), NodeId(3)], NodeId(9))
    }

    #[test]
    fn a_hint_is_followed_and_without_one_every_replica_is_asked() {
        let mut search = search();
        search.next(&Error::NotLeader { leader: Some(NodeId(7)) });
        assert_eq!(search.node, NodeId(7));
        let asked = [(); 3].map(|()| search.next(&Error::NoQuorum).map(|_| search.node.0));
        assert_eq!(asked, [Some(2), Some(3), Some(1)]);
        assert_eq!(search.next(&Error::Overloaded(Limit::Requests)), None);
        assert_eq!(
            search.verdict(Error::Overloaded(Limit::Requests)),
            Error::Overloaded(Limit::Requests)
        );
    }

    #[test]
    fn a_search_that_runs_out_of_time_at_a_node_leaves_off_at_another() {
        for first in [1, 2, 3].map(NodeId) {
            let mut search = Search { node: first, ..search() };
            assert_eq!(search.next(&Error::DeadlinePassed), None);
            assert_ne!(search.node, first);
        }
    }

    #[test]
    fn a_node_that_a_shard_waits_for_is_asked_only_on_a_hint_and_is_named_in_the_end() {
        let (mut search, waits) = (
            search(),
            Error::Unconfirmed { node: NodeId(1), peer: AwaitedPeer::Absent(NodeId(2)) },
        );
        let asked = [(); 4].map(|()| search.next(&waits).map(|_| search.node.0));
        assert_eq!(asked, [3, 1, 3, 1].map(Some));
        search.next(&Error::NotLeader { leader: Some(NodeId(2)) });
        assert_eq!(search.node, NodeId(2));
        assert_eq!(search.verdict(Error::NoQuorum), waits);

        search.next(&Error::Interrupted);
        assert_eq!(search.verdict(Error::Interrupted), Error::Interrupted);
        assert_eq!(Search { is_read: true, ..search }.verdict(Error::Interrupted), waits);
    }

    #[test]
    fn no_date_for_a_new_id_is_passed_on_after_an_unknown_outcome() {
        let refusal = Error::Misdated { is_expired: true, usable: flotilla_types::WallTime(7) };
        let mut search = search();
        search.next(&Error::NoQuorum);
        assert_eq!(search.discount(refusal.clone()), refusal);
        search.next(&Error::Interrupted);
        assert_eq!(search.discount(refusal), Error::ExpiredRequestId);
    }

    #[test]
    fn a_later_refusal_does_not_hide_an_unknown_outcome() {
        let mut search = search();
        search.next(&Error::Interrupted);
        for refusal in [
            Error::NoQuorum,
            Error::Overloaded(Limit::Requests),
            Error::DiskFull,
            Error::DeadlinePassed,
        ] {
            assert_eq!(search.verdict(refusal), Error::Interrupted);
        }
        assert_eq!(search.verdict(Error::NotACounter), Error::NotACounter);
    }
}
