//! Passes plain unary calls on to their leaders, on one stream to each. All that a round has for a node leaves together.
//!
//! Each call is one of gRPC's messages, and the answer's messages are `StreamReply`s. Integers are big-endian.
//!
//! ```text
//! | tag: 8 | timeout in µs: 8 | CRC-32 of the request: 4 | its field in `Call`: 1 | length of user: 4 | user | request |
//! ```
//!
//! From format 8, `user` is the [credential](flotilla_security::credential) and no longer the name, and the field's top
//! bit says so.
//!
//! The method is new in format 7. A stream is used only once the other node has accepted its headers, so a call that
//! finds none goes by [the search](crate::api::forward), as a call of its own. A call that has been sent keeps its room
//! here until that node answers it, even if its caller leaves.

use std::sync::Arc;
use std::task::{self, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use flotilla_control::Membership;
use flotilla_multiraft::admission::{Account, OVERHEAD_BYTES, Permit};
use flotilla_placement::ClusterMap;
use flotilla_proto::{metadata, next_reply};
use flotilla_types::{Epoch, Error, FormatVersion, HistoryName, Moment, NodeId, ShardId};
use foldhash::HashMap;
use futures::StreamExt;
use hyper::header::{CONTENT_TYPE, HeaderValue, TE};
use hyper::{HeaderMap, Request};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{sleep, timeout};
use tonic::Status;
use tonic::codegen::Service;
use tonic::metadata::GRPC_CONTENT_TYPE;

use crate::api::forward::leads_nowhere;
use crate::api::grpc::framing::{Messages, prefix_for};
use crate::api::grpc::methods::Kind;
use crate::api::{Context, Front, Shown, upstream};
use crate::driver::Address;
use crate::os::clock;
use crate::server::limits::refusals::refuse;

pub const RELAY: &str = "/flotilla.internal.v1.Relay/Calls";

const FIXED_BYTES: usize = 8 + 8 + 4 + 1 + 4;
const HAS_CREDENTIAL: u8 = 0x80;
/// How much of the answer may arrive before it is wanted.
const WINDOW_BYTES: u32 = 1 << 20;
/// A round begins with room for as much as the last one sent, up to this.
const MOST_EXPECTED_BYTES: usize = 16 << 10;
const OPENS_WITHIN: Duration = Duration::from_secs(5);
const REOPEN_AFTER: Duration = Duration::from_millis(500);
const IDLE_LIFETIME: Duration = Duration::from_secs(30);
/// A node that has been asked, and has said nothing useful for this long, is sent only what a replica says it leads.
const SILENT_AFTER: Duration = Duration::from_millis(200);
/// The host's opinion of its neighbours is published no more often.
const OPINION_STANDS_FOR: Duration = Duration::from_millis(100);

pub struct Outbound<'a> {
    pub kind: Kind,
    pub request: &'a [u8],
    pub checksum: u32,
    pub deadline: Moment,
}

/// A call as its leader reads it.
#[derive(Debug, PartialEq)]
pub struct Envelope<'a> {
    pub tag: u64,
    pub timeout: Duration,
    pub checksum: u32,
    pub field: u8,
    /// Empty if the node is not secured.
    pub user: Shown<'a>,
    pub request: &'a [u8],
}

impl<'a> Envelope<'a> {
    fn put(&self, out: &mut Vec<u8>) {
        let (flag, user) = match self.user {
            Shown::Name(name) => (0, name),
            Shown::Credential(credential) => (HAS_CREDENTIAL, credential),
        };
        out.put_slice(&prefix_for(FIXED_BYTES + user.len() + self.request.len()));
        out.put_u64(self.tag);
        out.put_u64(self.timeout.as_micros() as u64);
        out.put_u32(self.checksum);
        out.put_u8(self.field | flag);
        out.put_u32(user.len() as u32);
        out.put_slice(user);
        out.put_slice(self.request);
    }

    pub fn parse(message: &'a [u8]) -> Option<Envelope<'a>> {
        let (mut fixed, rest) = message.split_at_checked(FIXED_BYTES)?;
        let (tag, timeout) = (fixed.get_u64(), Duration::from_micros(fixed.get_u64()));
        let (checksum, field) = (fixed.get_u32(), fixed.get_u8());
        let (user, request) = rest.split_at_checked(fixed.get_u32() as usize)?;
        let user =
            if field & HAS_CREDENTIAL == 0 { Shown::Name(user) } else { Shown::Credential(user) };
        Some(Envelope { tag, timeout, checksum, field: field & !HAS_CREDENTIAL, user, request })
    }
}

/// One thread's.
pub struct Relays {
    front: Arc<Front>,
    /// Each stays until its task has said that it has ended.
    by_node: HashMap<NodeId, Relay>,
    /// Those with calls to flush.
    busy: Vec<NodeId>,
    /// By shard, where the last call that followed a hint was served.
    leaders: Vec<Option<NodeId>>,
    /// A bit for each shard, which is set once the newest map is known to give it to this node. Unlike the map, it fits in the cache.
    own_shards: Vec<u64>,
    last_tag: u64,
    names_credentials: bool,
    reporter: UnboundedSender<(NodeId, Event)>,
    events: UnboundedReceiver<(NodeId, Event)>,
}

struct Relay {
    /// `None` once it takes no more calls. The other node then answers those that it has, and ends it.
    sender: Option<UnboundedSender<Bytes>>,
    is_accepted: bool,
    /// What its headers say. Calls on it are judged by those.
    history: (Option<HistoryName>, Epoch),
    unsent: Vec<u8>,
    /// By tag. Their permits bound all that is queued for the stream.
    waiting: HashMap<u64, Sent>,
    /// The first call that was sent since the node last served one, or gave a hint.
    asked_at: Option<Moment>,
    /// Whether the host suspects the node, and until when that stands.
    opinion: (bool, Moment),
}

struct Sent {
    from: Address,
    _room: [Permit; 2],
    /// For a write: its caller, how many were ahead of it, and when that was.
    pace: Option<(Arc<Account>, usize, Moment)>,
}

enum Event {
    Accepted,
    Replies(Bytes),
    Idle,
    Broken,
    /// Another may be opened.
    Ended,
}

impl Relays {
    pub fn new(front: Arc<Front>) -> Relays {
        let ((reporter, events), (by_node, busy, leaders, own_shards)) =
            (unbounded_channel(), Default::default());
        let names_credentials =
            front.membership().is_ok_and(|it| it.map.format() >= FormatVersion::V8);
        Relays {
            front,
            by_node,
            busy,
            leaders,
            own_shards,
            last_tag: 0,
            names_credentials,
            reporter,
            events,
        }
    }

    pub fn follow(&mut self, map: &ClusterMap) {
        self.own_shards.clear();
        self.names_credentials = map.format() >= FormatVersion::V8;
        for relay in self.by_node.values_mut() {
            relay.sender.take_if(|_| relay.history != (map.name(), map.epoch()));
        }
    }

    pub fn note_leader(&mut self, shard: ShardId, leader: Option<NodeId>) {
        let place = shard.0 as usize;
        self.leaders.resize(self.leaders.len().max(place + 1), None);
        self.leaders[place] = leader;
    }

    /// The shard's last leader while that is sound, or else a replica, which knows better. `None` if none can be asked.
    pub fn first_stop(
        &mut self,
        shard: ShardId,
        Membership { node: us, map }: &Membership,
    ) -> Option<NodeId> {
        let last = self.leaders.get(shard.0 as usize).copied().flatten();
        if let Some(node) = last.filter(|&node| node == *us || self.is_sound(node, map)) {
            return Some(node);
        }
        let (word, bit) = (shard.0 as usize / 64, 1 << (shard.0 % 64));
        self.own_shards.resize(self.own_shards.len().max(word + 1), 0);
        if self.own_shards[word] & bit != 0 || map.possible_voters(shard).any(|node| node == *us) {
            self.own_shards[word] |= bit;
            return Some(*us);
        }
        map.possible_voters(shard).find(|&node| self.is_sound(node, map))
    }

    fn is_sound(&mut self, node: NodeId, map: &ClusterMap) -> bool {
        let now = clock::moment();
        self.is_open(node, map) && {
            let relay = self.by_node.get_mut(&node).expect("it is open");
            if relay.opinion.1 <= now {
                relay.opinion = (self.front.host.suspects(node), now + OPINION_STANDS_FOR);
            }
            !relay.opinion.0 && relay.asked_at.is_none_or(|at| now < at + SILENT_AFTER)
        }
    }

    /// If not, it may be for a later call.
    pub fn is_open(&mut self, node: NodeId, map: &ClusterMap) -> bool {
        if let Some(relay) = self.by_node.get(&node) {
            return relay.is_accepted && relay.sender.is_some();
        }
        if let Some(target) = map.node(node).filter(|_| map.format() >= FormatVersion::V7) {
            let (sender, calls) = unbounded_channel();
            let reporter = Reporter { node, events: self.reporter.clone() };
            let (front, address) = (self.front.clone(), target.addr.to_string());
            tokio::spawn(reporter.run(front, address, headers_for(node, map), calls));
            let relay = Relay {
                sender: Some(sender),
                is_accepted: false,
                history: (map.name(), map.epoch()),
                unsent: Vec::new(),
                waiting: HashMap::default(),
                asked_at: None,
                opinion: Default::default(),
            };
            self.by_node.insert(node, relay);
        }
        false
    }

    /// The stream to `node` must be open. The call's outcome comes from [`Self::poll_outcomes`].
    pub fn send(
        &mut self,
        node: NodeId,
        call: Outbound,
        context: &Context,
        from: Address,
    ) -> Result<(), Error> {
        let (Outbound { kind, request, checksum, deadline }, account) = (call, &context.account);
        let _room = account.forward(node, OVERHEAD_BYTES + 2 * request.len()).map_err(refuse)?;
        let (relay, now) = (self.by_node.get_mut(&node).expect("it is open"), clock::moment());
        self.busy.extend(relay.unsent.is_empty().then_some(node));
        self.last_tag += 1;
        let user = match context.pass.as_deref().filter(|pass| !pass.is_of_a_node()) {
            Some(pass) if self.names_credentials => Shown::Credential(pass.credential.as_bytes()),
            pass => Shown::Name(pass.map_or(&[], |pass| pass.user.as_bytes())),
        };
        let (tag, timeout, field) = (self.last_tag, deadline - now, kind.field());
        Envelope { tag, timeout, checksum, field, user, request }.put(&mut relay.unsent);
        let pace = kind.is_write().then(|| (account.clone(), account.queue_length(), now));
        relay.waiting.insert(tag, Sent { from, _room, pace });
        relay.asked_at.get_or_insert(now);
        self.front.metrics.forwarded.inc();
        self.front.metrics.forwarded_on_streams.inc();
        Ok(())
    }

    pub fn flush(&mut self) {
        for node in self.busy.drain(..) {
            if let Some(Relay { sender: Some(sender), unsent, .. }) = self.by_node.get_mut(&node) {
                let room = unsent.len().min(MOST_EXPECTED_BYTES);
                _ = sender.send(std::mem::replace(unsent, Vec::with_capacity(room)).into());
            }
        }
    }

    pub fn poll_outcomes(
        &mut self,
        context: &mut task::Context,
    ) -> Poll<Vec<(Address, Result<Bytes, Error>)>> {
        let (node, event) = ready!(self.events.poll_recv(context)).expect("it has a sender");
        let relay = self.by_node.get_mut(&node).expect("its last event removes it");
        match event {
            Event::Accepted => relay.is_accepted = true,
            Event::Replies(message) => return Poll::Ready(relay.take_replies(&message)),
            Event::Idle => _ = relay.sender.take_if(|_| relay.waiting.is_empty()),
            Event::Broken => {
                (relay.sender, relay.unsent) = (None, Vec::new());
                let waiting = std::mem::take(&mut relay.waiting).into_values();
                return Poll::Ready(
                    waiting.map(|sent| (sent.from, Err(Error::Interrupted))).collect(),
                );
            }
            Event::Ended => _ = self.by_node.remove(&node),
        }
        Poll::Ready(Vec::new())
    }
}

impl Relay {
    fn take_replies(&mut self, message: &Bytes) -> Vec<(Address, Result<Bytes, Error>)> {
        let (mut rest, mut outcomes, now) = (&message[..], Vec::new(), clock::moment());
        while let Some((tag, outcome)) = next_reply(&mut rest) {
            let Some(Sent { from, pace, .. }) = self.waiting.remove(&tag) else { continue };
            self.asked_at.take_if(|_| !outcome.as_ref().is_err_and(leads_nowhere));
            if let Some((account, ahead, sent_at)) = pace.filter(|_| outcome.is_ok()) {
                account.record_forwarded_wait(ahead, now - sent_at);
            }
            outcomes.push((from, outcome.map(|reply| message.slice_ref(reply))));
        }
        outcomes
    }
}

/// A node that a recovery has given up on refuses them, and so does any other that has taken `node`'s address.
fn headers_for(node: NodeId, map: &ClusterMap) -> HeaderMap {
    let request = metadata::named(metadata::addressed((), map.cluster(), node), map.name());
    let mut headers = request.into_parts().0.into_headers();
    headers.insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
    headers.insert(TE, HeaderValue::from_static("trailers"));
    headers.insert(metadata::EPOCH, map.epoch().0.into());
    headers.insert(metadata::NO_FORWARD, HeaderValue::from_static("1"));
    headers.insert(metadata::RELAYED_FOR, HeaderValue::from_static(""));
    headers
}

/// The task of one stream, which has a connection to itself. That is pinged, and ends if the node falls silent.
struct Reporter {
    node: NodeId,
    events: UnboundedSender<(NodeId, Event)>,
}

impl Reporter {
    async fn run(
        self,
        front: Arc<Front>,
        address: String,
        headers: HeaderMap,
        calls: UnboundedReceiver<Bytes>,
    ) {
        if let Err(error) = self.carry(&front, &address, headers, calls).await {
            tracing::debug!(node = %self.node, %error, "a stream of forwarded calls ended");
        }
        self.report(Event::Broken);
        sleep(REOPEN_AFTER).await;
        self.report(Event::Ended);
    }

    async fn carry(
        &self,
        front: &Front,
        address: &str,
        headers: HeaderMap,
        mut calls: UnboundedReceiver<Bytes>,
    ) -> Result<(), axum::BoxError> {
        let dialer = front.dialer.clone().as_node(front.membership()?.node);
        let (mut channel, _) = upstream::connect(&dialer, address, WINDOW_BYTES).await?;
        let calls = futures::stream::poll_fn(move |context| calls.poll_recv(context));
        let body = axum::body::Body::from_stream(calls.map(Ok::<_, Status>));
        let mut request = Request::post(RELAY).body(tonic::body::Body::new(body))?;
        *request.headers_mut() = headers;
        std::future::poll_fn(|context| channel.poll_ready(context)).await?;
        let (head, body) = timeout(OPENS_WITHIN, channel.call(request)).await??.into_parts();
        if let Some(refusal) = Status::from_header_map(&head.headers) {
            return Err(refusal.into());
        }
        self.report(Event::Accepted);
        let mut replies = Messages::new(axum::body::Body::new(body));
        loop {
            match timeout(IDLE_LIFETIME, replies.next()).await {
                Ok(Ok(Some(message))) => self.report(Event::Replies(message)),
                Ok(end) => return Ok(end.map(drop)?),
                Err(_) => self.report(Event::Idle),
            }
        }
    }

    fn report(&self, event: Event) {
        _ = self.events.send((self.node, event));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relayed_call_has_the_bytes_that_are_drawn_and_one_that_is_cut_short_is_refused() {
        let (timeout, user, request) =
            (Duration::from_micros(258), Shown::Name(b"ann"), &b"\x0a\x01r"[..]);
        let envelope = Envelope { tag: 7, timeout, checksum: 9, field: 2, user, request };
        let mut bytes = Vec::new();
        envelope.put(&mut bytes);
        let drawn = b"\0\0\0\0\x1f\0\0\0\0\0\0\0\x07\0\0\0\0\0\0\x01\x02\0\0\0\x09\x02\0\0\0\x03ann\x0a\x01r";
        assert_eq!(bytes, drawn);
        assert_eq!(Envelope::parse(&bytes[5..]), Some(envelope));
        assert!((5..5 + FIXED_BYTES + 3).all(|end| Envelope::parse(&bytes[5..end]).is_none()));

        let (envelope, mut bytes) = (
            Envelope {
                tag: 7,
                timeout,
                checksum: 9,
                field: 2,
                user: Shown::Credential(b"61."),
                request,
            },
            Vec::new(),
        );
        envelope.put(&mut bytes);
        assert_eq!(bytes[25..33], *b"\x82\0\0\0\x0361.");
        assert_eq!(Envelope::parse(&bytes[5..]), Some(envelope));
    }
}
