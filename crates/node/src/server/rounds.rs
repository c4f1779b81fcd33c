//! The one task that owns all the client connections of a thread.
//!
//! In each round it serves the connections that have replies, and then those that have something to read or have been
//! woken. It serves them in phases: it [receives](super::wire) from all their sockets, gives each its turn, submits all
//! the calls that they have [gathered](crate::api::rows), and sends to all their sockets.
//!
//! A quiet connection has left the cache by its next call, so each is fetched while the few before it are served.
//! The sockets are in a set of their own, which Tokio watches as one file. See journal/decisions/rounds-in-phases.md.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::AcqRel, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use flotilla_types::prefetch::Reach;
use mio::{Events, Token};
use parking_lot::Mutex;
use slab::Slab;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use tokio::task::coop::unconstrained;
use tokio_util::sync::WaitForCancellationFutureOwned;

use super::client::Client;
use super::lap::Lap;
use super::replies::Replies;
use super::wire::{Desk, Readiness, Received, Wire};
use crate::api::Front;
use crate::api::rows::{Round, Row};
use crate::driver::Address;

/// So many are served together, of those with replies and again of the others. The thread's other tasks then have a turn.
const CONNECTIONS_AT_ONCE: usize = 64;
const EVENTS_AT_ONCE: usize = 512;
/// A connection is fetched in so many steps, since each needs the addresses that the one before has brought.
const FETCH_STEPS: usize = 5;

pub type Http2 = flotilla_http2::Connection<Client, WaitForCancellationFutureOwned>;
type Ended = oneshot::Sender<io::Result<()>>;

pub struct Served {
    pub wire: Wire,
    pub http2: Http2,
}

/// Gives connections to a thread. No more wait in it than the node has room for.
pub struct Rounds {
    arrivals: UnboundedSender<(Box<Served>, Ended)>,
    is_late: Arc<AtomicBool>,
}

impl Rounds {
    pub fn start(front: Arc<Front>, thread: &Handle, sockets: mio::Poll) -> io::Result<Rounds> {
        let (_within, (sender, arrivals)) = (thread.enter(), unbounded_channel());
        let mut owner = Owner {
            arrivals,
            sockets: watch(sockets)?,
            events: Events::with_capacity(EVENTS_AT_ONCE),
            connections: Slab::new(),
            last_serial: 0,
            woken: Arc::default(),
            due: VecDeque::new(),
            lap: Lap::default(),
            replies: Replies::default(),
            visits: Vec::new(),
            desk: Desk::new(CONNECTIONS_AT_ONCE),
            round: Round::new(front),
        };
        let is_late = owner.lap.is_late.clone();
        // Tokio's budget is meant for one connection. Each bounds its own work, and so does a round.
        thread.spawn(unconstrained(std::future::poll_fn(move |context| owner.poll(context))));
        Ok(Rounds { arrivals: sender, is_late })
    }

    /// Whether its connections have waited long for their turns.
    pub fn is_late(&self) -> bool {
        self.is_late.load(Relaxed)
    }

    /// Returns when the connection has ended. Dropping the future ends it.
    pub async fn serve(&self, connection: Box<Served>) -> io::Result<()> {
        let (ended, outcome) = oneshot::channel();
        _ = self.arrivals.send((connection, ended));
        outcome.await.map_err(io::Error::other)?
    }
}

#[expect(unsafe_code, reason = "Tokio has no safe way to watch a file that is not a socket")]
pub(super) fn watch(sockets: mio::Poll) -> io::Result<AsyncFd<mio::Poll>> {
    // SAFETY: it owns its one file until it is dropped, and nothing here replaces it.
    Ok(unsafe { AsyncFd::register_with_interest(sockets, Interest::READABLE) }?)
}

struct Owner {
    arrivals: UnboundedReceiver<(Box<Served>, Ended)>,
    /// A socket's token is its connection's place.
    sockets: AsyncFd<mio::Poll>,
    events: Events,
    connections: Slab<Owned>,
    last_serial: u64,
    woken: Arc<Woken>,
    /// The places of the connections to poll. Some may have ended, or had their turn with their replies.
    due: VecDeque<usize>,
    lap: Lap,
    replies: Replies,
    /// To the connections that are being served, each once.
    visits: Vec<Visit>,
    desk: Desk,
    round: Round,
}

struct Owned {
    serial: u64,
    served: Box<Served>,
    readiness: Readiness,
    is_due: bool,
    bell: Arc<Bell>,
    waker: Waker,
    ended: Ended,
}

struct Visit {
    place: usize,
    /// Their numbers.
    replies: Range<usize>,
    will_read: bool,
    received: Option<Received>,
    output: Range<usize>,
    outcome: Poll<io::Result<()>>,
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
        while let Poll::Ready(Some((served, ended))) = self.arrivals.poll_recv(context) {
            self.add(served, ended);
        }
        self.collect_woken(context.waker());
        // After the timers, so that a connection which has been woken by one knows how its socket stands.
        self.collect_events(context);

        let has_looked_for_replies = self.replies.is_empty();
        if has_looked_for_replies {
            self.replies.collect(&mut self.round, context);
        }
        while self.visits.len() < CONNECTIONS_AT_ONCE
            && let Some((place, replies)) = self.replies.next()
        {
            self.plan_visit(place, replies);
        }
        self.serve();
        if self.replies.is_empty() {
            self.replies.clear();
        }

        let were_due = self.due.len();
        while self.visits.len() < CONNECTIONS_AT_ONCE
            && let Some(place) = self.due.pop_front()
        {
            if self.connections.get(place).is_some_and(|it| it.is_due) {
                self.plan_visit(place, 0..0);
            }
        }
        self.lap.on_round(were_due - self.due.len(), self.due.len(), Instant::now);
        self.serve();

        if !(has_looked_for_replies && self.replies.is_empty() && self.due.is_empty()) {
            // A task that woke itself would run again before Tokio had looked at its timers and its own sockets.
            _ = pin!(tokio::task::yield_now()).poll(context);
        }
        Poll::Pending
    }

    fn add(&mut self, mut served: Box<Served>, mut ended: Ended) {
        let (place, woken) = (self.connections.vacant_key(), self.woken.clone());
        if let Err(error) = served.wire.register(self.sockets.get_ref().registry(), Token(place)) {
            _ = ended.send(Err(error));
            return;
        }
        let bell = Arc::new(Bell { place, has_rung: false.into(), woken });
        let waker = Waker::from(bell.clone());
        _ = ended.poll_closed(&mut Context::from_waker(&waker));
        waker.wake_by_ref();
        self.last_serial += 1;
        let (serial, readiness) = (self.last_serial, Readiness::UNKNOWN);
        self.connections.insert(Owned {
            serial,
            served,
            readiness,
            is_due: false,
            bell,
            waker,
            ended,
        });
    }

    fn collect_woken(&mut self, task: &Waker) {
        let places = {
            let (places, waker) = &mut *self.woken.0.lock();
            waker.get_or_insert_with(|| task.clone());
            std::mem::take(places)
        };
        for place in places {
            let Some(owned) = self.connections.get_mut(place) else { continue };
            owned.bell.has_rung.swap(false, AcqRel);
            if owned.ended.is_closed() {
                self.connections.remove(place);
            } else if !std::mem::replace(&mut owned.is_due, true) {
                self.due.push_back(place);
            }
        }
    }

    fn collect_events(&mut self, context: &mut Context) {
        // Before it asks, so that any later event wakes the task.
        while let Poll::Ready(Ok(mut guard)) = self.sockets.poll_read_ready(context) {
            guard.clear_ready();
        }
        // An event that comes again meanwhile is left for the next round.
        for _ in 0..=self.connections.len() / EVENTS_AT_ONCE {
            while let Err(error) =
                self.sockets.get_mut().poll(&mut self.events, Some(Duration::ZERO))
            {
                assert!(error.kind() == ErrorKind::Interrupted, "cannot poll the sockets: {error}");
            }
            for event in &self.events {
                let Token(place) = event.token();
                let Some(owned) = self.connections.get_mut(place) else { continue };
                owned.readiness.note(event);
                self.due.extend((!std::mem::replace(&mut owned.is_due, true)).then_some(place));
            }
            if self.events.iter().count() < EVENTS_AT_ONCE {
                return;
            }
        }
        context.waker().wake_by_ref();
    }

    fn plan_visit(&mut self, place: usize, replies: Range<usize>) {
        let Some(owned) = self.connections.get_mut(place) else { return };
        owned.is_due = false;
        let (will_read, outcome) = (owned.readiness.to_read(), Poll::Pending);
        self.visits.push(Visit {
            place,
            replies,
            will_read,
            received: None,
            output: 0..0,
            outcome,
        });
    }

    fn serve(&mut self) {
        if self.visits.is_empty() {
            return;
        }
        self.visits.iter().for_each(|it| self.connections[it.place].served.wire.prefetch());
        for visit in self.visits.iter_mut().filter(|it| it.will_read) {
            let Owned { served, readiness, .. } = &mut self.connections[visit.place];
            visit.received = served.wire.receive(readiness, &mut self.desk);
        }
        for next in 0..self.visits.len() + FETCH_STEPS {
            (0..FETCH_STEPS).for_each(|step| self.fetch(next.wrapping_sub(step), step));
            if let Some(number) = next.checked_sub(FETCH_STEPS) {
                self.give_turn(number);
            }
        }
        self.round.submit();
        for Visit { place, output, outcome, .. } in self.visits.drain(..) {
            let Owned { served, readiness, .. } = &mut self.connections[place];
            let outcome = match (outcome, served.wire.send(output, readiness, &self.desk)) {
                (Poll::Pending, Ok(())) => continue,
                (Poll::Ready(outcome), _) | (_, outcome) => outcome,
            };
            let Owned { served, ended, .. } = self.connections.remove(place);
            drop(served);
            _ = ended.send(outcome);
        }
        self.desk.clear();
    }

    #[inline]
    fn fetch(&self, number: usize, step: usize) {
        let Some(&Visit { place, will_read, ref replies, .. }) = self.visits.get(number) else {
            return;
        };
        let Served { wire, http2 } = &*self.connections[place].served;
        match step {
            0 => {
                http2.prefetch_own();
                wire.prefetch_keys(will_read, !replies.is_empty());
            }
            1 => {
                http2.prefetch_calls(will_read);
                replies.clone().take(4).for_each(|number| self.replies.prefetch(number));
            }
            4 if will_read => http2.first_rows().for_each(Row::prefetch_room),
            4 => {}
            _ => {
                let reach = if step == 2 { Reach::Near } else { Reach::Far };
                http2.first_rows().for_each(|row| row.prefetch(reach, will_read));
                if will_read {
                    http2.service().prefetch(reach);
                }
            }
        }
    }

    fn give_turn(&mut self, number: usize) {
        let Visit { place, replies, received, output, outcome, .. } = &mut self.visits[number];
        let Owned { serial, served, readiness, waker, .. } = &mut self.connections[*place];
        let (Served { wire, http2 }, round) = (&mut **served, &mut self.round);
        round.borrower = Address { serial: *serial, place: *place as u32, stream: 0 };
        for number in replies.clone() {
            let address = self.replies.address(number);
            // Otherwise its connection has ended, and this one has come in its place.
            if address.serial == *serial {
                http2.visit_row(address.stream, |_, row, turn| {
                    self.replies.give(number, row, round, turn)
                });
            }
        }
        let mut socket = wire.lend(readiness, &mut self.desk, received.take());
        *outcome = http2.poll(&mut Context::from_waker(waker), &mut socket, round);
        *output = socket.give_back();
    }
}
