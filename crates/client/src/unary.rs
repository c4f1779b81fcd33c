//! Calls that do not go on the stream. A node forwards these to the leader.
//!
//! A small one is a listing of partitions, or is for a leader that its group can reach and we cannot. A large
//! one has a connection apart, where it holds up neither pings nor small calls however slow the link is.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use flotilla_proto::v1::store_client::StoreClient;
use flotilla_proto::v1::{self, reply};
use flotilla_proto::{MAX_MESSAGE_BYTES, Request, call_unary, error_from_status};
use flotilla_security::Channel;
use flotilla_types::Error;
use prost::Message;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use crate::calls::{Call, PATIENCE, Place, Tag};
use crate::connection::{Connection, Event, NO_ANSWER};
use crate::history::History;
use crate::http2::{BeginBy, Line, StoreChannel};

/// How often a call that is overdue, or large, is looked at.
pub const RECHECK: Duration = Duration::from_millis(500);
/// Large calls beyond this wait their turn. Together they would all be late.
const BULK_BYTES: usize = 8 << 20;
/// Their connection is pinged after one step without a byte, and given up after so many.
const BULK_STEP: Duration = Duration::from_secs(1);
const BULK_SILENT_STEPS: u32 = 3;
/// It counts as flowing through a pause this long.
const BULK_PAUSE: Duration = Duration::from_millis(900);
/// Its first byte takes up to three round trips, and the stream puts up with 2 s for one.
const BULK_HANDSHAKE_STEPS: u32 = 6;
/// At a shared address it is not pinged, since a balancer or another node would answer.
const SHARED_BULK_STEP: Duration = Duration::from_millis(250);
const SHARED_BULK_SILENT_STEPS: u32 = 6;
const SHARED_BULK_HANDSHAKE_STEPS: u32 = 8;

/// The connection for large calls.
#[derive(Clone)]
pub struct Bulk {
    channel: Channel,
    is_shared: bool,
    room: Arc<Semaphore>,
    /// Bytes.
    received: Arc<AtomicU64>,
    /// How many had been received at the last ping, so that one serves every call.
    pinged_at: Arc<AtomicU64>,
    /// The count that `is_flowing` last saw, and since when.
    seen: Option<(u64, Instant)>,
    /// The `pinged_at` that it last saw.
    seen_ping: Option<u64>,
    /// Those that found more bytes, less those spent in waiting.
    spare_looks: u32,
}

impl Bulk {
    pub fn new(connection: &Connection) -> Bulk {
        let (received, pinged_at) = (Arc::default(), Arc::new(AtomicU64::new(u64::MAX)));
        let dialer = connection.dialer.clone().counting(Arc::clone(&received));
        let channel = dialer.connect_lazy(connection.endpoint.clone());
        Bulk {
            channel,
            is_shared: connection.is_shared,
            room: Arc::new(Semaphore::new(BULK_BYTES)),
            received,
            pinged_at,
            seen: None,
            seen_ping: None,
            spare_looks: 0,
        }
    }

    /// Whether the node is taking in a call, as it shows by signs of life.
    pub fn is_flowing(&mut self, now: Instant) -> bool {
        let received = self.received.load(Relaxed);
        self.spare_looks += u32::from(self.seen.take_if(|it| it.0 != received).is_some());
        let since = self.seen.get_or_insert((received, now)).1;
        // A ping shows a longer pause, which its answer could hide between two looks.
        let pinged_at = self.pinged_at.load(Relaxed);
        let has_paused = self.seen_ping.replace(pinged_at).is_some_and(|seen| seen != pinged_at);
        received > 0 && !has_paused && now < since + BULK_PAUSE
    }

    /// Whether to keep what has been sent. That is worth as long a wait as it took.
    pub fn wait_out_pause(&mut self) -> bool {
        let has_spare = self.spare_looks > 0;
        self.spare_looks -= u32::from(has_spare);
        has_spare
    }

    /// Returns once the connection seems to have died without a word.
    async fn silence(&self, history: &History) {
        let (step, steps, handshake_steps) = match self.is_shared {
            true => (SHARED_BULK_STEP, SHARED_BULK_SILENT_STEPS, SHARED_BULK_HANDSHAKE_STEPS),
            false => (BULK_STEP, BULK_SILENT_STEPS, BULK_HANDSHAKE_STEPS),
        };
        let mut silent_steps = 0;
        let is_new = || self.received.load(Relaxed) == 0;
        while silent_steps < if is_new() { handshake_steps } else { steps } {
            let counted = self.received.load(Relaxed);
            sleep(step).await;
            let is_silent = self.received.load(Relaxed) == counted;
            silent_steps = if is_silent { silent_steps + 1 } else { 0 };
            if is_silent && !self.is_shared && self.pinged_at.swap(counted, Relaxed) != counted {
                self.ping(history);
            }
        }
    }

    /// Opens an empty stream, which a node ends at once.
    fn ping(&self, history: &History) {
        let mut store = StoreClient::new(self.channel.clone());
        let request = history.request(futures::stream::empty());
        let ping = async move { _ = store.stream(request).await };
        tokio::spawn(timeout(BULK_STEP * BULK_SILENT_STEPS, ping));
    }
}

impl Connection {
    pub fn forward<T>(&self, channel: Line, tag: Tag, call: &mut Call<T>, now: Instant) {
        // A write should hear "not applied" before we stop waiting. A read's reply may be long.
        let until = if call.is_write { call.deadline.min(now + PATIENCE) } else { call.deadline };
        call.place = Place::Sent(self.node, call.due_at(now));
        // A channel limits only the wait for a reply to begin. That grows, in case the read is slow.
        let patience = PATIENCE.max(self.timeout.saturating_sub(call.deadline - now) / 2);
        let begin_by = if self.is_shared { until.min(now + patience) } else { until };
        let attempt = unary(channel, self.history.clone(), begin_by, call.encoded.clone());
        call.unary = Some(self.spawn(tag, until, attempt));
    }

    pub fn send_large<T>(&self, bulk: Bulk, tag: Tag, call: &mut Call<T>, now: Instant) {
        let (history, until, encoded) = (self.history.clone(), call.deadline, call.encoded.clone());
        call.place = Place::Sent(self.node, now + RECHECK);
        call.bulk = Some(bulk.clone().into());
        call.unary = Some(self.spawn(tag, until, async move {
            let attempt = async {
                let _turn = bulk.room.acquire_many(encoded.len().min(BULK_BYTES) as u32).await;
                unary(bulk.channel.clone(), history.clone(), until, encoded).await
            };
            tokio::select! {
                answer = attempt => answer,
                () = bulk.silence(&history) => Err(Status::unavailable(NO_ANSWER)),
            }
        }));
    }

    fn spawn(
        &self,
        tag: Tag,
        until: Instant,
        attempt: impl Future<Output = Result<reply::Result, Status>> + Send + 'static,
    ) -> AbortOnDropHandle<()> {
        let (node, events) = (self.node, self.events.clone());
        AbortOnDropHandle::new(tokio::spawn(async move {
            // Without an answer, the call is taken back like any that a node sits on.
            let Ok(result) = timeout_at(until, attempt).await else { return };
            let result = result.unwrap_or_else(|status| match error_from_status(&status) {
                // The node has followed the hints itself.
                Some(Error::NotLeader { .. }) => Error::NoQuorum.into(),
                error => error.unwrap_or(Error::Interrupted).into(),
            });
            let _ = events.send(Event::Unary(node, v1::Reply::new(tag.0, result).into())).await;
        }))
    }
}

async fn unary(
    channel: impl StoreChannel,
    history: History,
    until: Instant,
    encoded: Bytes,
) -> Result<reply::Result, Status> {
    let mut store = StoreClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let call = v1::Call::decode(encoded).expect("we encoded it");
    let call = Request::try_from(call).expect("it was valid when it was submitted");
    let mut request = history.request(call);
    request.set_timeout(until - Instant::now());
    request.extensions_mut().insert(BeginBy(until));
    call_unary(&mut store, request).await
}
