//! Following with one `Follow` call for each log, on a release that has no subscriptions.
//!
//! The client would poll such a cluster with reads, which is another workload. With this, one
//! generator can compare the two releases.

use std::time::Duration;

use flotilla_client::{Followed, Options, Routes};
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::subscriptions_client::SubscriptionsClient;
use flotilla_proto::v1::{FollowReply, FollowRequest, SubscribeRequest};
use flotilla_proto::{MAX_MESSAGE_BYTES, error_from_status};
use flotilla_security::Channel;
use flotilla_types::{Error, NodeId, ShardId};
use foldhash::HashMap;
use futures::stream::{self, FuturesUnordered, StreamExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status};

use crate::followers::Delivery;
use crate::value::{LOG, room_name};

/// A node sends a sign of life every second.
const SILENCE_LIMIT: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const NO_LEADER: Error = Error::NotLeader { leader: None };

pub struct PlainFollows<'a> {
    routes: &'a Routes,
    channels: HashMap<NodeId, Channel>,
    timeout: Duration,
}

impl<'a> PlainFollows<'a> {
    /// `None` unless a node says that it has no subscriptions.
    pub async fn if_needed(routes: &'a Routes, options: &Options) -> anyhow::Result<Option<Self>> {
        let mut channels = HashMap::default();
        for (node, addr) in routes.nodes() {
            channels.insert(node, options.dialer.connect_lazy(options.endpoint(addr)?));
        }
        let asked = routes.replicas(ShardId(0)).iter().filter_map(|node| channels.get(node));
        let mut answers: FuturesUnordered<_> = asked.cloned().map(lacks_subscriptions).collect();
        while let Some(answer) = answers.next().await {
            if let Some(is_needed) = answer {
                let timeout = options.timeout;
                return Ok(is_needed.then_some(PlainFollows { routes, channels, timeout }));
            }
        }
        Ok(None)
    }

    /// Begins at the preferred leader, and after each failure goes on to the next replica, which forwards.
    pub fn relay(
        &self,
        number: usize,
        room: u32,
        from: u64,
        deliveries: mpsc::Sender<Delivery>,
    ) -> impl Future<Output = ()> + use<> {
        let request = FollowRequest { partition: room_name(room), log: LOG, from };
        let replicas = self.routes.replicas(self.routes.shard_of(&request.partition));
        let channels =
            Vec::from_iter(replicas.iter().filter_map(|it| self.channels.get(it)).cloned());
        let (served, timeout) = (Instant::now(), self.timeout);
        let mut relay = Relay { number, request, served, deliveries };
        async move {
            for channel in channels.iter().cycle() {
                let Err(error) = relay.run(channel.clone()).await else { return };
                let is_final = !error.is_retryable();
                if is_final || relay.served.elapsed() >= timeout {
                    relay.served = Instant::now();
                    if relay.deliveries.send((number, Err(error))).await.is_err() || is_final {
                        return;
                    }
                }
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

/// `None` if the node does not say.
async fn lacks_subscriptions(channel: Channel) -> Option<bool> {
    let mut node = SubscriptionsClient::new(channel);
    match timeout(SILENCE_LIMIT, node.subscribe(stream::empty::<SubscribeRequest>())).await.ok()? {
        Ok(_) => Some(false),
        Err(status) => (status.code() == Code::Unimplemented).then_some(true),
    }
}

struct Relay {
    number: usize,
    /// `from` is one past everything that has been received.
    request: FollowRequest,
    served: Instant,
    deliveries: mpsc::Sender<Delivery>,
}

impl Relay {
    /// Until the call fails, or the run is over.
    async fn run(&mut self, channel: Channel) -> Result<(), Error> {
        let mut store = StoreClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let mut replies = unless_silent(store.follow(self.request.clone())).await?.into_inner();
        loop {
            let FollowReply { records, trimmed_before: before } =
                unless_silent(replies.message()).await?.ok_or(NO_LEADER)?;
            self.served = Instant::now();
            let from = &mut self.request.from;
            let trimmed = (before > *from).then_some(Followed::Trimmed { before });
            *from = records.last().map_or(0, |last| last.position + 1).max(before).max(*from);
            let records = records.into_iter().map(|record| Followed::Record(record.into()));
            for followed in trimmed.into_iter().chain(records) {
                if self.deliveries.send((self.number, Ok(followed))).await.is_err() {
                    return Ok(());
                }
            }
        }
    }
}

async fn unless_silent<T>(answer: impl Future<Output = Result<T, Status>>) -> Result<T, Error> {
    let answer = timeout(SILENCE_LIMIT, answer).await.or(Err(Error::DeadlinePassed))?;
    // A follow has no outcome that could be unknown.
    let definite = |status| error_from_status(&status).filter(|it| !it.is_outcome_unknown());
    answer.map_err(|status| definite(status).unwrap_or(NO_LEADER))
}
