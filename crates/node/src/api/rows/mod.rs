//! The calls that carry data, as [rows](flotilla_http2::Turn) of their connections.
//!
//! ```text
//! unary ───────────────┬─► admission ─► gathering ─► a submission for each worker ─► the tray ─► the row
//! stream ─► batched ───┤
//! stream ─► relayed ───┘
//! unary ─► relays ─► the leader's `relayed`, or else the search for a leader, which is a future
//! ```
//!
//! A thread has one [`Round`], which it lends to each connection in turn. So the calls of all its connections reach a
//! worker together, each with its own pass, room and deadline. Dropping a row tells the loops that its caller has left.

pub mod admission;
mod batched;
mod gathering;
mod paced_refusals;
mod reassembly;
mod relayed;
mod relays;
mod shedding;
mod stream;
mod unary;

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::task::{self, Poll};

use bytes::Bytes;
use flotilla_control::Membership;
use flotilla_http2::Block;
use flotilla_multiraft::admission::{Admitted, Permit};
use flotilla_proto::PlainMessage;
use flotilla_security::Pass;
use flotilla_types::prefetch::{Reach, prefetch};
use flotilla_types::{Error, Moment, TokenMap};
use hyper::header::CONTENT_TYPE;
use hyper::{HeaderMap, StatusCode};
use tokio::sync::watch;
use tonic::Status;
use tonic::metadata::GRPC_CONTENT_TYPE;

use self::batched::Batched;
use self::gathering::Gathering;
use self::relayed::Relayed;
pub use self::relays::RELAY;
use self::relays::Relays;
use self::stream::Stream;
pub use self::unary::{Opening, Unary};
use crate::api::grpc::encoded_replies::EncodedReplies;
use crate::api::grpc::framing::trailers_of;
use crate::api::{Context, Front};
use crate::driver::{Address, Mailbox, Parcel, Tray};
use crate::server::client::Client;
use crate::server::connection::Connection;
use crate::server::limits::buffers::FREE_BYTES;
use crate::server::limits::refusals::refuse;

type Turn<'a> = flotilla_http2::Turn<'a, Client>;

/// So many mailboxes, and as many buffers, are kept from calls that have ended.
const MOST_SPARE: usize = 1024;
/// A larger buffer is not kept.
const SPARE_BYTES: usize = 512;

static HEADERS: LazyLock<Block> = LazyLock::new(|| {
    Block::new(Some(StatusCode::OK), &HeaderMap::from_iter([(CONTENT_TYPE, GRPC_CONTENT_TYPE)]))
});
static SUCCESS: LazyLock<Block> = LazyLock::new(|| Block::new(None, &trailers_of(&Status::ok(""))));

/// What a call's credentials and other headers were found to allow. Calls with the same ones share it.
pub struct Terms {
    /// Its deadline and fingerprint mean nothing, since each call has its own.
    pub context: Context,
    /// Another node has spent work on it already.
    pub is_forwarded: bool,
    /// So many more of its reads are taken to have answers that are too long to be relayed.
    long_reads: AtomicU8,
}

impl Terms {
    pub fn new(context: Context, is_forwarded: bool) -> Terms {
        Terms { context, is_forwarded, long_reads: AtomicU8::new(0) }
    }

    pub fn is_revoked(&self) -> bool {
        self.context.pass.as_deref().is_some_and(Pass::is_revoked)
    }
}

pub enum Row {
    Unary(Unary),
    Batched(Box<Stream<Batched>>),
    Relayed(Box<Stream<Relayed>>),
}

impl Row {
    /// `permit` is the call's own room.
    pub fn batched(terms: Terms, permit: Permit, round: &Round, stream: u32) -> Row {
        let calls = Batched::new(&terms, round, stream);
        Row::Batched(Box::new(Stream::new(terms, permit, calls)))
    }

    pub fn relayed(terms: Terms, permit: Permit, connection: Arc<Connection>) -> Row {
        Row::Relayed(Box::new(Stream::new(terms, permit, Relayed::new(connection))))
    }

    /// Starts to load what its next turn needs.
    #[inline]
    pub fn prefetch(&self, reach: Reach, will_read: bool) {
        match (self, reach) {
            (Row::Unary(call), _) => call.prefetch(reach),
            (Row::Batched(stream), Reach::Near) => prefetch(&**stream),
            (Row::Batched(stream), Reach::Far) => {
                stream.calls.prefetch();
                if will_read {
                    stream.terms.context.account.prefetch(Reach::Near);
                }
            }
            (Row::Relayed(_), _) => {}
        }
    }

    /// The step after those, for a turn that will take calls.
    #[inline]
    pub fn prefetch_room(&self) {
        if let Row::Batched(stream) = self {
            stream.terms.context.account.prefetch(Reach::Far);
        }
    }

    pub fn run(&mut self, round: &mut Round, turn: &mut Turn) {
        match self {
            Row::Unary(call) => call.run(round, turn),
            Row::Batched(stream) => stream.run(round, turn),
            Row::Relayed(stream) => stream.run(round, turn),
        }
    }

    pub fn on_parcel(&mut self, parcel: Parcel, round: &mut Round, turn: &mut Turn) {
        match self {
            Row::Unary(call) => return call.on_parcel(parcel, round, turn),
            Row::Batched(stream) => stream.calls.on_parcel(parcel, round),
            Row::Relayed(stream) => stream.calls.on_parcel(parcel, round),
        }
        // By then it has every parcel that came with this one.
        turn.run_again();
    }

    /// How a call has ended at the node to which it was relayed.
    pub fn on_relayed(
        &mut self,
        outcome: Result<&[u8], Error>,
        round: &mut Round,
        turn: &mut Turn,
    ) {
        let Row::Unary(call) = self else { unreachable!("no other is relayed") };
        call.on_outcome(outcome, round, turn);
    }
}

/// What the rows of one thread share.
pub struct Round {
    front: Arc<Front>,
    pub tray: Arc<Tray>,
    /// Of the connection that it is lent to. Its stream means nothing.
    pub borrower: Address,
    newest_membership: watch::Receiver<Option<Membership>>,
    membership: Option<Membership>,
    /// How often that has changed.
    maps_seen: u64,
    host_runs: bool,
    gathering: Gathering,
    relays: Relays,
    spare_mailboxes: Vec<Arc<Mailbox>>,
    spare_buffers: Vec<Vec<u8>>,
    /// The buffer of the last message that a stream sent at once. It is still in the cache for the next stream.
    spare_message: Vec<u8>,
}

impl Round {
    pub fn new(front: Arc<Front>) -> Round {
        let mut newest_membership = front.membership.clone();
        let membership = newest_membership.borrow_and_update().clone();
        Round {
            tray: Arc::default(),
            borrower: Address::default(),
            newest_membership,
            membership,
            maps_seen: 0,
            host_runs: false,
            gathering: Gathering::new(front.host.workers()),
            relays: Relays::new(front.clone()),
            spare_mailboxes: Vec::new(),
            spare_buffers: Vec::new(),
            spare_message: Vec::new(),
            front,
        }
    }

    /// Takes the node's newest map. Returns a number that changes whenever that does.
    pub fn follow_map(&mut self) -> u64 {
        if self.newest_membership.has_changed().unwrap_or(false) {
            // They were sorted by the old one.
            self.submit();
            self.membership = self.newest_membership.borrow_and_update().clone();
            self.maps_seen += 1;
            self.membership.iter().for_each(|it| self.relays.follow(&it.map));
        }
        self.maps_seen
    }

    /// Passes on all that the rows have gathered, to the workers and to other nodes.
    pub fn submit(&mut self) {
        self.front.host.submit_sorted(self.gathering.take());
        self.relays.flush();
    }

    /// The next of the relayed calls that have ended.
    pub fn poll_relayed(
        &mut self,
        context: &mut task::Context,
    ) -> Poll<Vec<(Address, Result<Bytes, Error>)>> {
        self.relays.poll_outcomes(context)
    }

    /// Makes messages of them for a stream.
    fn finish(&self, replies: EncodedReplies) -> Vec<u8> {
        let map = self.membership.as_ref().map(|it| &it.map);
        let (version, epoch) = map.map_or((0, 0), |map| (map.version(), map.epoch().0.into()));
        replies.finish(version, epoch, self.front.host.gather_micros.load(Relaxed))
    }

    fn address_of(&self, stream: u32) -> Address {
        Address { stream, ..self.borrower }
    }

    /// Until the node has joined a cluster and recovered, it leads nothing.
    fn check_running(&mut self) -> Result<(), Error> {
        if !self.host_runs {
            self.front.host.check_running()?;
            self.host_runs = true;
        }
        Ok(())
    }

    fn membership(&self) -> Result<&Membership, Error> {
        self.membership.as_ref().ok_or(Error::NotLeader { leader: None })
    }

    /// Admits the one call in `message`. Its reply comes to `stream`, for as long as the mailbox is kept.
    fn ask_host(
        &mut self,
        message: &PlainMessage<&[u8]>,
        context: &Context,
        deadline: Moment,
        stream: u32,
    ) -> Result<Arc<Mailbox>, Error> {
        self.check_running()?;
        let tokens = self.membership()?.map.tokens().clone();
        let admitted = admission::admit_one(message, &context.account, deadline).map_err(refuse)?;
        let new =
            Mailbox::for_call(&context.buffers).with_tray(&self.tray, self.address_of(stream));
        let mut spare = self.spare_mailboxes.pop();
        let mailbox = match spare.as_mut().and_then(Arc::get_mut) {
            Some(old) => {
                *old = new;
                spare.expect("it was just used")
            }
            None => Arc::new(new),
        };
        let caller = gathering::Caller { pass: &context.pass, deadline, mailbox: &mailbox };
        self.gather(message, admitted, caller, &tokens);
        Ok(mailbox)
    }

    fn gather(
        &mut self,
        message: &PlainMessage<&[u8]>,
        admitted: Admitted,
        caller: gathering::Caller,
        tokens: &TokenMap,
    ) {
        self.gathering.add(message, admitted, caller, tokens);
        if self.gathering.is_full() {
            self.front.host.submit_sorted(self.gathering.take());
        }
    }

    /// Its call must have been answered.
    fn keep_mailbox(&mut self, mailbox: Arc<Mailbox>) {
        self.spare_mailboxes.extend((self.spare_mailboxes.len() < MOST_SPARE).then_some(mailbox));
    }

    /// A stream may hold it while it cannot send, so it is no larger than what each call has paid for.
    fn keep_message(&mut self, mut message: Vec<u8>) {
        if message.capacity() <= FREE_BYTES {
            message.clear();
            self.spare_message = message;
        }
    }

    fn keep_buffer(&mut self, mut buffer: Vec<u8>) {
        if self.spare_buffers.len() < MOST_SPARE && buffer.capacity() <= SPARE_BYTES {
            buffer.clear();
            self.spare_buffers.push(buffer);
        }
    }
}
