//! The `LedChanges` call: checks what a consumer adds, and puts deliveries on the wire.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{self, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use flotilla_multiraft::admission::{Load, Permit};
use flotilla_multiraft::feed::{Delivery, Session, Settings};
use flotilla_proto::{status_from_error, v1};
use flotilla_shard::feed::Position;
use flotilla_types::feed::GroupView;
use flotilla_types::limits::check_name;
use flotilla_types::{Error, PackedChanges, ShardId};
use futures::Stream;
use tokio::time::{Instant, Sleep, sleep};
use tonic::Status;

use super::driver::Driver;
use super::{PAGE_BYTES, admit, page_bytes};
use crate::api::grpc::framing::Messages;
use crate::api::{Context, Front};
use crate::server::limits::connections::Class;
use crate::server::limits::refusals::refuse;

/// A feed that has caught up sends no more often than this, so that many changes share a message.
const LINGER: Duration = Duration::from_millis(10);
/// A worker may have to wait while so many shards are added.
const ADDS_AT_ONCE: usize = 256;

pub struct Led {
    front: Arc<Front>,
    context: Context,
    /// `None` once the consumer has finished sending.
    requests: Option<Messages>,
    /// From the first request that adds anything.
    driver: Option<Driver>,
    /// For a page that is being read, and for its shards.
    permit: Permit,
    credits: u32,
    linger: Pin<Box<Sleep>>,
}

impl Front {
    pub(crate) fn led_changes(
        self: &Arc<Self>,
        context: Context,
        requests: Messages,
    ) -> Result<Led, Error> {
        context.name.check_all_shards()?;
        self.host.check_running()?;
        let permit =
            self.connections.acquire(Class::subscription(PAGE_BYTES), context.pass.as_ref());
        Ok(Led {
            front: self.clone(),
            context,
            requests: Some(requests),
            driver: None,
            permit: permit.map_err(refuse)?,
            credits: 0,
            linger: Box::pin(sleep(Duration::ZERO)),
        })
    }
}

impl Stream for Led {
    type Item = Result<(PackedChanges, v1::LedChangesReply), Status>;

    fn poll_next(
        mut self: Pin<&mut Self>,
        context: &mut task::Context,
    ) -> Poll<Option<Self::Item>> {
        while let Some(requests) = &mut self.requests
            && let Poll::Ready(message) = requests.poll_next(context)?
        {
            match message {
                Some(it) => {
                    self.on_request(flotilla_proto::decode(it)?).map_err(status_from_error)?
                }
                None => self.requests = None,
            }
        }
        ready!(self.linger.as_mut().poll(context));
        let driver = self.driver.as_ref().filter(|_| self.credits > 0);
        let Some(delivery) = driver.and_then(|it| it.take(context.waker())) else {
            return Poll::Pending;
        };
        let Delivery { changes, positions, ended, live_shards, is_last } = delivery;
        if is_last {
            self.linger.as_mut().reset(Instant::now() + LINGER);
        }
        self.credits -= 1;
        self.front.metrics.feeds.changes.inc_by(changes.len() as u64);
        let (routes_version, epoch) = self.front.routes_version_and_epoch();
        let rest = v1::LedChangesReply {
            changes: Vec::new(),
            shards: positions.into_iter().map(|(shard, position)| (shard.0, position)).collect(),
            ended: ended.into_iter().map(|(shard, error)| (shard.0, error.into())).collect(),
            shards_live: live_shards as u32,
            routes_version,
            epoch,
            drained: is_last,
        };
        Poll::Ready(Some(Ok((changes, rest))))
    }
}

impl Led {
    fn on_request(&mut self, request: v1::LedChangesRequest) -> Result<(), Error> {
        let v1::LedChangesRequest { add, awaits_expiry, credits, group } = request;
        self.credits = self.credits.saturating_add(credits);
        let Some(add) = add else { return Ok(()) };
        let (map, pass) = (self.front.membership()?.map, self.context.pass.as_ref());
        admit(pass.map(|it| &**it), &add, &add.prefix, &map)?;
        let log = group.as_ref().and_then(|it| it.log.as_deref());
        check_name("log", log.unwrap_or_default())?;
        let driver = self.driver.get_or_insert_with(|| {
            let prefix = Bytes::copy_from_slice(&add.prefix);
            let page_bytes = group.as_ref().map_or(PAGE_BYTES, |it| page_bytes(it.page_bytes));
            let group = group.is_some().then(|| GroupView { log: log.map(Bytes::copy_from_slice) });
            let settings = Settings { prefix, awaits_expiry, page_bytes, group };
            Driver::new(self.front.clone(), &self.context, settings)
        });
        let more = Class::subscription(add.shards.len() * Session::SHARD_BYTES);
        self.front.connections.check(more, self.context.pass.as_ref()).map_err(refuse)?;
        let mut shards = add.shards.into_iter();
        while shards.len() > 0 {
            let count = driver.with_session(|session| {
                for (shard, position) in shards.by_ref().take(ADDS_AT_ONCE) {
                    if shard >= map.shard_count() {
                        return Err(Error::Invalid(format!("there is no shard {shard}")));
                    }
                    session.add(ShardId(shard), Position::decode(ShardId(shard), &position)?);
                }
                Ok(session.shards().0)
            })?;
            let bytes = PAGE_BYTES + count * Session::SHARD_BYTES;
            self.permit.resize(Load::bytes(bytes.max(self.permit.load().bytes)));
        }
        Ok(())
    }
}
