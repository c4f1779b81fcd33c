//! Finds a shard's leader on behalf of a client, and passes the call on by one hop.
//!
//! It keeps trying until the deadline, so a transfer or an election costs the client only time.
//! Every attempt at a write carries the same request id. Once any attempt's outcome is unknown,
//! the client is told "not applied" only if the shard recorded that under the id.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flotilla_control::Membership;
use flotilla_placement::ClusterMap;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::{MAX_MESSAGE_BYTES, error_from_status, metadata};
use flotilla_security::{Channel, Dialer};
use flotilla_types::{ClusterId, Epoch, Error, Moment, NodeId, ShardId};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};
use tonic::Status;
use tonic::metadata::{AsciiMetadataValue, MetadataValue};
use tonic::transport::Endpoint;

use super::{Context, Front};
use crate::clock;
use crate::security::RELAYED_FOR;

const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// A node that takes this long to accept a connection or answer a ping is passed over.
const PATIENCE: Duration = Duration::from_secs(1);
const IDLE_LIFETIME: Duration = Duration::from_secs(30);

/// A connection to the node that is to be asked.
pub struct Hop {
    pub node: NodeId,
    pub client: StoreClient<Channel>,
    pub headers: Headers,
}

pub struct Headers {
    cluster: ClusterId,
    /// A hint may lead to a node that a recovery has given up on.
    epoch: Epoch,
    deadline: Moment,
    user: AsciiMetadataValue,
}

impl Headers {
    pub fn on<T>(&self, message: T) -> tonic::Request<T> {
        let mut request = metadata::pinned(message, self.cluster);
        request.metadata_mut().insert(metadata::NO_FORWARD, MetadataValue::from_static("1"));
        request.metadata_mut().insert(metadata::EPOCH, self.epoch.0.into());
        request.metadata_mut().insert(RELAYED_FOR, self.user.clone());
        request.set_timeout(clock::until(self.deadline).min(Duration::from_secs(3600)));
        request
    }
}

impl Front {
    /// Runs `here` or `there`, as the leader turns out to be this node or another.
    pub(super) async fn at_leader<T, Here, There>(
        &self,
        via: &Forwarder,
        context: &Context,
        Membership { node: us, map, .. }: &Membership,
        shard: ShardId,
        here: impl Fn() -> Here,
        there: impl Fn(Hop) -> There,
    ) -> Result<T, Error>
    where
        Here: Future<Output = Result<T, Error>>,
        There: Future<Output = Result<T, Status>>,
    {
        if !context.may_forward {
            return here().await;
        }
        let mut search = Search::new(map.possible_holders(shard).collect(), *us);
        let first_guess = search.node;
        if first_guess != *us {
            search.node = via.detours.lock().get(&shard).copied().unwrap_or(first_guess);
        }
        loop {
            let attempt = match search.node {
                node if node == *us => here().await,
                node => self.forward(via, node, map, context, &there).await,
            };
            let error = match attempt {
                Ok(reply) => {
                    if search.attempts > 0 && first_guess != *us {
                        via.detours.lock().insert(shard, search.node);
                    }
                    return Ok(reply);
                }
                Err(error) => error,
            };
            match search.next(&error) {
                Some(pause) if pause >= clock::until(context.deadline) => {
                    return Err(search.verdict(error));
                }
                Some(Duration::ZERO) => {}
                Some(pause) => sleep(pause).await,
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
        there: &impl Fn(Hop) -> There,
    ) -> Result<T, Error> {
        let (deadline, key) = (context.deadline, via.key(node, context));
        let connecting = timeout(clock::until(deadline).min(PATIENCE), via.connect(key, map));
        // Without a connection nothing was sent, so nothing was applied.
        let client = connecting.await.ok().flatten().ok_or(Error::NoQuorum)?;
        self.metrics.forwarded.inc();
        let user = context.pass.as_ref().and_then(|pass| pass.user.parse().ok());
        let user = user.unwrap_or(MetadataValue::from_static(""));
        let hop = Hop {
            node,
            client,
            headers: Headers { cluster: map.cluster(), epoch: map.epoch(), deadline, user },
        };
        let reply =
            timeout(clock::until(deadline), there(hop)).await.or(Err(Error::Interrupted))?;
        reply.map_err(|status| {
            error_from_status(&status).unwrap_or_else(|| {
                via.channels.lock().remove(&key);
                Error::Interrupted
            })
        })
    }
}

/// Whom to ask next, and what is known of the attempts so far.
struct Search {
    node: NodeId,
    replicas: Vec<NodeId>,
    attempts: u32,
    guesses: usize,
    outcome_unknown: bool,
}

impl Search {
    fn new(replicas: Vec<NodeId>, us: NodeId) -> Search {
        let node = if replicas.contains(&us) { us } else { replicas[0] };
        Search { node, replicas, attempts: 0, guesses: 0, outcome_unknown: false }
    }

    /// Moves on after a failure. Returns how long to pause first, or `None` to give up.
    fn next(&mut self, error: &Error) -> Option<Duration> {
        self.outcome_unknown |= error.is_outcome_unknown();
        self.node = match *error {
            Error::NotLeader { leader: Some(leader) } => leader,
            Error::NotLeader { leader: None } | Error::NoQuorum | Error::Interrupted => {
                self.guesses += 1;
                self.replicas[self.guesses % self.replicas.len()]
            }
            _ => return None,
        };
        self.attempts += 1;
        Some(match self.attempts {
            ..=2 => Duration::ZERO,
            later => LONGEST_PAUSE.min(Duration::from_millis(1 << (later - 3).min(10))),
        })
    }

    /// What to tell the client, when `last` ended the last attempt.
    fn verdict(&self, last: Error) -> Error {
        use Error::*;
        let recorded = matches!(last, GuardFailed { .. } | NotACounter | CounterOverflow);
        if self.outcome_unknown && !recorded && !last.is_outcome_unknown() {
            Interrupted
        } else {
            last
        }
    }
}

/// Calls that need it at the same time share one attempt to connect.
type SharedChannel = Arc<OnceCell<Channel>>;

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
    channels: Mutex<HashMap<Key, (SharedChannel, Instant)>>,
    /// Where a search last ended, for shards that have no replica here. Otherwise every call would
    /// wait for a preferred leader that has fallen silent.
    detours: Mutex<HashMap<ShardId, NodeId>>,
}

impl Forwarder {
    pub fn new(dialer: Dialer, window_bytes: u32, sharing: Sharing) -> Forwarder {
        Forwarder {
            dialer,
            window_bytes,
            sharing,
            channels: Mutex::default(),
            detours: Mutex::default(),
        }
    }

    pub fn close_idle(&self) {
        self.channels.lock().retain(|_, (_, used)| used.elapsed() < IDLE_LIFETIME);
    }

    fn key(&self, node: NodeId, context: &Context) -> Key {
        match (&self.sharing, &context.pass) {
            (Sharing::ByCredential, Some(pass)) => (node, Arc::as_ptr(pass).addr()),
            _ => (node, 0),
        }
    }

    async fn connect(&self, key: Key, map: &ClusterMap) -> Option<StoreClient<Channel>> {
        let address = &map.node(key.0)?.addr;
        let cell = {
            let mut channels = self.channels.lock();
            let (cell, used) =
                channels.entry(key).or_insert_with(|| (Arc::default(), Instant::now()));
            *used = Instant::now();
            cell.clone()
        };
        let dial = || async {
            let endpoint = Endpoint::from_shared(format!("http://{address}"))?
                .connect_timeout(PATIENCE)
                // Room for every stream's window, so that a follower that stops reading holds up no other.
                .initial_stream_window_size(self.window_bytes)
                .initial_connection_window_size(i32::MAX as u32)
                .http2_keep_alive_interval(PATIENCE / 4)
                .keep_alive_timeout(PATIENCE);
            self.dialer.connect(endpoint).await
        };
        let channel = cell.get_or_try_init(dial).await.ok()?.clone();
        Some(StoreClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES))
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::Limit;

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
