//! The `Subscribe` call: checks what a client adds, and puts deliveries on the wire.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{self, Poll, ready};
use std::time::Duration;

use flotilla_control::Membership;
use flotilla_multiraft::admission::{Load, Permit};
use flotilla_multiraft::subscribe::{Delivery, Session};
use flotilla_placement::ClusterMap;
use flotilla_proto::{status_from_error, v1};
use flotilla_security::{Pass, Role};
use flotilla_types::{ClusterId, Cursor, Error, Event, Start, Subscription, Target};
use futures::Stream;
use tonic::Status;

use super::direct::Direct;
use super::forwarding::Forwarding;
use super::ids::Ids;
use crate::api::grpc::framing::Messages;
use crate::api::{CallerName, Context, Front};
use crate::os::clock;
use crate::server::limits::buffers::grow;
use crate::server::limits::connections::Class;
use crate::server::limits::refusals::refuse;

/// Their refusals must fit in memory too.
const WISHES_PER_MESSAGE: usize = 100_000;
/// What a refused add takes until the client has been told.
const REFUSAL_BYTES: usize = 192;

pub struct Subscribing {
    front: Arc<Front>,
    pass: Option<Arc<Pass>>,
    name: CallerName,
    /// `None` once the client has finished sending.
    requests: Option<Messages>,
    ids: Ids,
    /// For the subscriptions' memory.
    permit: Permit,
    /// For the refusals that the client has yet to take.
    refusals: Permit,
    server: Server,
    /// That of the map when the stream began.
    epoch_start: u64,
    has_replied: bool,
    shares_events: bool,
}

enum Server {
    Direct(Direct),
    Forwarding(Box<(Forwarding, Permit)>),
}

impl Front {
    pub(crate) async fn subscribe(
        self: &Arc<Self>,
        context: &Context,
        membership: &Membership,
        requests: Messages,
    ) -> Result<Subscribing, Error> {
        let acquire =
            |class| self.connections.acquire(class, context.pass.as_ref()).map_err(refuse);
        let server = if context.may_forward {
            let permit = acquire(Class::RELAY)?;
            Server::Forwarding((Forwarding::new(self, context, membership).await?, permit).into())
        } else {
            Server::Direct(Direct::new(self.clone(), context)?.with_small_replies(context))
        };
        Ok(Subscribing {
            front: self.clone(),
            pass: context.pass.clone(),
            name: context.name.clone(),
            requests: Some(requests),
            ids: Ids::default(),
            permit: self.connections.empty_permit(context.pass.as_ref()),
            refusals: context.buffers.permit(),
            server,
            epoch_start: membership.map.epoch_start().0,
            has_replied: false,
            shares_events: false,
        })
    }
}

impl Stream for Subscribing {
    type Item = Result<v1::SubscribeReply, Status>;

    fn poll_next(
        mut self: Pin<&mut Self>,
        context: &mut task::Context,
    ) -> Poll<Option<Self::Item>> {
        let mut delivery = ready!(self.poll_delivery(context))?;
        let map = self.front.membership().map_err(status_from_error)?.map;
        // A recovery may have undone what a watch has shown. Its cursor must keep the old epoch, so that it is reset.
        if map.epoch_start().0 != self.epoch_start {
            return Poll::Ready(Some(Err(status_from_error(Error::NotLeader { leader: None }))));
        }
        let events = match self.shares_events {
            true => v1::Event::shared(delivery.events),
            false => delivery.unshared().map(|(id, event)| v1::Event::new(id, event)).collect(),
        };
        let progress = delivery.progress.into_iter();
        Poll::Ready(Some(Ok(v1::SubscribeReply {
            events,
            progress: progress
                .map(|(shard, through)| v1::Progress { shard: shard.0, through })
                .collect(),
            cluster_id: map.cluster().0,
            epoch_start: map.epoch_start().0,
        })))
    }
}

impl Subscribing {
    fn poll_delivery(&mut self, context: &mut task::Context) -> Poll<Result<Delivery, Status>> {
        if !std::mem::replace(&mut self.has_replied, true) {
            return Poll::Ready(Ok(Delivery::default()));
        }
        loop {
            let was_busy = self.server.is_busy();
            let has_read = !was_busy && self.poll_request(context)?.is_ready();
            let delivery = self.server.poll_next(context).map_err(status_from_error)?;
            self.permit.resize(Load::bytes(self.server.held_bytes()));
            if let Poll::Ready(delivery) = delivery {
                self.front.metrics.subscriptions.count_refusals(&delivery);
                let mut told = 0;
                for (ids, _) in delivery.events.iter().filter(|it| matches!(it.1, Event::Ended(_)))
                {
                    ids.iter().for_each(|&id| _ = self.ids.remove(id));
                    told += REFUSAL_BYTES * ids.len();
                }
                self.refusals.resize(Load::bytes(self.refusals.load().bytes.saturating_sub(told)));
                return Poll::Ready(Ok(delivery));
            }
            if !has_read && (!was_busy || self.server.is_busy()) {
                return Poll::Pending;
            }
        }
    }

    fn poll_request(&mut self, context: &mut task::Context) -> Poll<Result<(), Status>> {
        let Some(requests) = &mut self.requests else { return Poll::Pending };
        match ready!(requests.poll_next(context))? {
            Some(message) => {
                self.on_request(flotilla_proto::decode(message)?).map_err(status_from_error)?
            }
            None => self.requests = None,
        }
        Poll::Ready(Ok(()))
    }

    fn on_request(
        &mut self,
        v1::SubscribeRequest { add, cancel, shares_events }: v1::SubscribeRequest,
    ) -> Result<(), Error> {
        if add.len() + cancel.len() > WISHES_PER_MESSAGE {
            return Err(Error::Invalid(format!(
                "a message adds and cancels over {WISHES_PER_MESSAGE} subscriptions"
            )));
        }
        self.shares_events |= shares_events;
        let map = self.front.membership()?.map;
        let waited = self.front.pauses.unread_for(clock::moment());
        for wanted in add {
            let id = wanted.id;
            self.ids.add(id)?;
            let admitted = self.admit(wanted, &map);
            if admitted.is_err() {
                grow(&mut self.refusals, REFUSAL_BYTES)?;
            }
            match (admitted, &mut self.server) {
                (Ok(wanted), Server::Direct(it)) => {
                    it.add(id, map.tokens().shard_of(&wanted.partition), wanted)
                }
                (Ok(wanted), Server::Forwarding(it)) => it.0.add(id, wanted),
                (Err(error), Server::Direct(it)) => it.with_session(|it| it.refuse(id, error)),
                (Err(error), Server::Forwarding(it)) => it.0.refuse(id, error),
            }
            if let Some(waited) = waited {
                self.server.note_wait(id, waited);
            }
        }
        // A cancel goes to every worker, so there must be no more than there were adds.
        for id in cancel.into_iter().filter(|&id| self.ids.remove(id)) {
            match &mut self.server {
                Server::Direct(it) => it.with_session(|it| it.cancel(id)),
                Server::Forwarding(it) => it.0.cancel(id),
            }
        }
        Ok(())
    }

    /// Before any forwarding, since the leader then sees only this node's certificate.
    fn admit(&mut self, wanted: v1::Subscription, map: &ClusterMap) -> Result<Subscription, Error> {
        let mut wanted = Subscription::try_from(wanted)?;
        self.pass.as_ref().map_or(Ok(()), |pass| pass.check(Role::Read, &wanted.partition))?;
        self.name.check_shard(map.tokens().shard_of(&wanted.partition))?;
        if let Start::After(Cursor { cluster, epoch_start, .. }) = wanted.start {
            if ![ClusterId(0), map.cluster()].contains(&cluster) {
                return Err(Error::Invalid(format!(
                    "the cursor is of cluster {cluster}, and this is {}",
                    map.cluster()
                )));
            }
            map.check_history(epoch_start)?;
            // A recovery may have undone changes that the watch has seen.
            if !matches!(wanted.target, Target::Log { .. }) && epoch_start != map.epoch_start() {
                wanted.start = Start::Beginning;
            }
        }
        let bytes = wanted.partition.len()
            + wanted.name.len()
            + match self.server {
                Server::Direct(_) => Session::SUBSCRIPTION_BYTES,
                Server::Forwarding(_) => Forwarding::SUBSCRIPTION_BYTES,
            };
        let connections = &self.front.connections;
        connections.check(Class::subscription(bytes), self.pass.as_ref()).map_err(refuse)?;
        self.permit.resize(self.permit.load() + Load::bytes(bytes));
        Ok(wanted)
    }
}

impl Server {
    fn is_busy(&self) -> bool {
        matches!(self, Server::Direct(it) if it.with_session(|it| it.is_busy()))
    }

    fn note_wait(&mut self, id: u64, waited: Duration) {
        match self {
            Server::Direct(it) => it.with_session(|it| it.note_wait(id, waited, clock::moment())),
            Server::Forwarding(it) => it.0.note_wait(id, waited),
        }
    }

    fn held_bytes(&self) -> usize {
        match self {
            Server::Direct(it) => it.with_session(|it| it.held_bytes()),
            Server::Forwarding(it) => it.0.held_bytes,
        }
    }

    fn poll_next(&mut self, context: &mut task::Context) -> Poll<Result<Delivery, Error>> {
        match self {
            Server::Direct(it) => it.poll_next(context),
            Server::Forwarding(it) => it.0.poll_next(context).map(Ok),
        }
    }
}
