//! The one task that owns all the client connections of a thread.
//!
//! In each round it hands out the replies that have come, polls the connections that have something to read or to
//! write, and submits all the calls that they have [gathered](crate::api::rows).

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::AcqRel};
use std::task::{Context, Poll, Wake, Waker};

use flotilla_http2::Turn;
use flotilla_types::prefetch::{Reach, prefetch};
use parking_lot::Mutex;
use slab::Slab;
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use tokio::task::coop::unconstrained;
use tokio_util::sync::WaitForCancellationFutureOwned;

use crate::api::Front;
use crate::api::rows::{Round, Row};
use crate::driver::Address;
use crate::server::client::Client;
use crate::server::limits::read_limit::ReadLimited;

/// After so many connections, their calls are submitted, new replies go first, and the thread's other tasks have a turn.
const CONNECTIONS_PER_ROUND: usize = 64;

pub type Http2 = flotilla_http2::Connection<ReadLimited, Client, WaitForCancellationFutureOwned>;
type Ended = oneshot::Sender<io::Result<()>>;

/// Gives connections to a thread. No more wait in it than the node has room for.
pub struct Rounds(UnboundedSender<(Box<Http2>, Ended)>);

impl Rounds {
    pub fn start(front: Arc<Front>, thread: &Handle) -> Rounds {
        let (sender, arrivals) = unbounded_channel();
        let mut owner = Owner {
            arrivals,
            connections: Slab::new(),
            last_serial: 0,
            woken: Arc::default(),
            due: VecDeque::new(),
            round: Round::new(front),
        };
        // Tokio's budget is meant for one connection. Each bounds its own work, and so does a round.
        thread.spawn(unconstrained(std::future::poll_fn(move |context| owner.poll(context))));
        Rounds(sender)
    }

    /// Returns when the connection has ended. Dropping the future ends it.
    pub async fn serve(&self, connection: Box<Http2>) -> io::Result<()> {
        let (ended, outcome) = oneshot::channel();
        _ = self.0.send((connection, ended));
        outcome.await.map_err(io::Error::other)?
    }
}

struct Owner {
    arrivals: UnboundedReceiver<(Box<Http2>, Ended)>,
    connections: Slab<Owned>,
    last_serial: u64,
    woken: Arc<Woken>,
    /// The places of the connections to poll. Some may have ended.
    due: VecDeque<usize>,
    round: Round,
}

struct Owned {
    serial: u64,
    http2: Box<Http2>,
    bell: Arc<Bell>,
    waker: Waker,
    is_due: bool,
    ended: Ended,
}

/// The places of the connections whose bells have rung, and the task's waker.
#[derive(Default)]
struct Woken(Mutex<(Vec<usize>, Option<Waker>)>);

/// A connection's waker.
struct Bell {
    place: usize,
    has_rung: AtomicBool,
    woken: Arc<Woken>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.has_rung.swap(true, AcqRel) {
            let mut woken = self.woken.0.lock();
            woken.0.push(self.place);
            let task = woken.1.take();
            drop(woken);
            task.into_iter().for_each(Waker::wake);
        }
    }
}

impl Owner {
    fn poll(&mut self, context: &mut Context) -> Poll<()> {
        while let Poll::Ready(Some((http2, ended))) = self.arrivals.poll_recv(context) {
            self.add(http2, ended);
        }
        self.hand_out_replies(context);
        self.collect_woken(context.waker());
        for _ in 0..CONNECTIONS_PER_ROUND {
            let Some(place) = self.due.pop_front() else { break };
            self.prefetch_next();
            self.poll_connection(place);
        }
        self.round.submit();
        if !self.due.is_empty() {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn add(&mut self, http2: Box<Http2>, mut ended: Ended) {
        let (place, woken) = (self.connections.vacant_key(), self.woken.clone());
        let bell = Arc::new(Bell { place, has_rung: false.into(), woken });
        let waker = Waker::from(bell.clone());
        _ = ended.poll_closed(&mut Context::from_waker(&waker));
        waker.wake_by_ref();
        self.last_serial += 1;
        self.connections.insert(Owned {
            serial: self.last_serial,
            http2,
            bell,
            waker,
            is_due: false,
            ended,
        });
    }

    fn collect_woken(&mut self, task: &Waker) {
        let (places, waker) = &mut *self.woken.0.lock();
        waker.get_or_insert_with(|| task.clone());
        for place in places.drain(..) {
            let is_due =
                self.connections.get_mut(place).map(|it| std::mem::replace(&mut it.is_due, true));
            self.due.extend((is_due == Some(false)).then_some(place));
        }
    }

    fn hand_out_replies(&mut self, context: &mut Context) {
        for bundle in self.round.tray.take(context.waker()) {
            for (address, parcel) in bundle.parcels() {
                self.visit(address, |row, round, turn| row.on_parcel(parcel, round, turn));
            }
        }
        while let Poll::Ready(outcomes) = self.round.poll_relayed(context) {
            for (address, outcome) in outcomes {
                let outcome = outcome.as_deref().map_err(Clone::clone);
                self.visit(address, |row, round, turn| row.on_relayed(outcome, round, turn));
            }
        }
    }

    /// Does nothing if the call has ended.
    fn visit(
        &mut self,
        address: Address,
        visit: impl FnOnce(&mut Row, &mut Round, &mut Turn<Client>),
    ) {
        let place = address.place as usize;
        let Some(owned) = self.connections.get_mut(place).filter(|it| it.serial == address.serial)
        else {
            return;
        };
        self.round.borrower = address;
        owned.http2.visit_row(address.stream, |_, row, turn| visit(row, &mut self.round, turn));
        if !std::mem::replace(&mut owned.is_due, true) {
            self.due.push_front(place);
        }
    }

    /// A quiet connection has left the cache by its next call. Each step needs what the one before has fetched.
    fn prefetch_next(&self) {
        let ahead = |places| self.connections.get(*self.due.get(places)?);
        if let Some(owned) = ahead(2) {
            prefetch(&*owned.http2);
            prefetch(&*owned.bell);
        }
        for (owned, reach) in [(ahead(1), Reach::Near), (ahead(0), Reach::Far)] {
            if let Some((socket, client)) = owned.map(|it| it.http2.prefetch()) {
                socket.prefetch();
                client.prefetch(reach);
            }
        }
    }

    fn poll_connection(&mut self, place: usize) {
        let Some(owned) = self.connections.get_mut(place) else { return };
        owned.is_due = false;
        self.round.borrower = Address { serial: owned.serial, place: place as u32, stream: 0 };
        let context = &mut Context::from_waker(&owned.waker);
        let outcome = match owned.bell.has_rung.swap(false, AcqRel) {
            true if owned.ended.is_closed() => Poll::Ready(Ok(())),
            true => owned.http2.poll(context, &mut self.round),
            false => owned.http2.poll_unwoken(context, &mut self.round),
        };
        if let Poll::Ready(outcome) = outcome {
            let Owned { http2, ended, .. } = self.connections.remove(place);
            drop(http2);
            _ = ended.send(outcome);
        }
    }
}
