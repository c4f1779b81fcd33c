//! Drives one [`Session`] against this node's host.
//!
//! Workers tell it of changes, and the call takes its deliveries. A task does all else, so that a consumer
//! that has stopped reading cannot keep a view of the engine, or an unconfirmed shard.

use std::sync::{Arc, LazyLock};
use std::task::Waker;

use flotilla_multiraft::admission::{Account, Load, OVERHEAD_BYTES, Permit};
use flotilla_multiraft::feed::{Delivery, Reading, Session, Settings};
use flotilla_multiraft::subscribe::{Notice, StreamId, Wish};
use flotilla_shard::feed::Walk;
use flotilla_types::{Error, Moment};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::room_in;
use crate::api::{Context, Front};
use crate::driver::pools::pool::{self, Pool};
use crate::driver::{Listener, Wishes, new_stream_id};
use crate::lifecycle::failure;
use crate::os::clock;

/// All feeds' walks take turns here, and stand back from clients' calls.
static WALKS: LazyLock<Pool<Queued>> = LazyLock::new(|| {
    let settings = pool::Settings { name: "feed", max_threads: 4, batch: 1, niceness: 5 };
    let read = |(shared, reading, walk): Queued| shared.read(reading, *walk);
    Pool::new(settings, move || Box::new(move |walks| walks.into_iter().for_each(read)))
});

type Queued = (Arc<Shared>, Reading, Box<Walk>);

pub struct Driver {
    shared: Arc<Shared>,
    _task: AbortOnDropHandle<()>,
}

struct Shared {
    front: Arc<Front>,
    state: Mutex<State>,
    has_work: Notify,
}

struct State {
    session: Session,
    /// For the session's backlog.
    buffers: Permit,
    /// Only while its consumer could take a message.
    waker: Option<Waker>,
}

/// Only the task wishes, so nothing follows the close.
struct Task {
    shared: Arc<Shared>,
    account: Arc<Account>,
    stream: StreamId,
    /// As the node's gauge has it.
    shards_behind: usize,
}

impl Driver {
    pub fn new(front: Arc<Front>, context: &Context, settings: Settings) -> Driver {
        front.metrics.feeds.feeds.inc();
        let (session, buffers) =
            (Session::new(settings, clock::moment()), context.buffers.permit());
        let state = Mutex::new(State { session, buffers, waker: None });
        let shared = Arc::new(Shared { front, state, has_work: Notify::new() });
        let (account, stream) = (context.account.clone(), new_stream_id());
        let task = Task { shared: shared.clone(), account, stream, shards_behind: 0 };
        Driver { shared, _task: AbortOnDropHandle::new(tokio::spawn(task.run())) }
    }

    pub fn with_session<T>(&self, act: impl FnOnce(&mut Session) -> T) -> T {
        self.shared.change(clock::moment(), |state| act(&mut state.session))
    }

    /// Call it only when the consumer can take a message. If there is none, `waker` is woken when there may be.
    pub fn take(&self, waker: &Waker) -> Option<Delivery> {
        let now = clock::moment();
        self.shared.change(now, |state| {
            let delivery = state.session.take(now);
            state.waker = delivery.is_none().then(|| waker.clone());
            delivery
        })
    }
}

impl Shared {
    fn change<T>(&self, now: Moment, act: impl FnOnce(&mut State) -> T) -> T {
        let state = &mut *self.state.lock();
        let outcome = act(state);
        state.buffers.resize(Load::bytes(state.session.backlog_bytes()));
        if state.session.has_work(now) {
            self.has_work.notify_one();
        }
        outcome
    }

    fn read(&self, reading: Reading, walk: Walk) {
        let page = walk.run().map_err(|error| {
            self.front.host.input(failure::survive_read(reading.shard, error));
            Error::NotLeader { leader: None }
        });
        self.front
            .metrics
            .feeds
            .read_bytes
            .inc_by(page.as_ref().map_or(0, |it| it.read_bytes as u64));
        let now = clock::moment();
        let waker = self.change(now, |state| {
            state.session.on_page(reading, page, now);
            state.waker.take()
        });
        waker.into_iter().for_each(Waker::wake);
    }
}

impl Listener for Shared {
    fn hear(&self, notices: Vec<Notice>, now: Moment, _: &dyn Fn(Vec<Wish>)) -> Option<Waker> {
        self.change(now, |state| {
            for notice in notices {
                let Notice::Feed(notices) = notice else { unreachable!("it has no subscription") };
                state.session.on_notices(notices, room_in(&state.buffers), now);
            }
            state.waker.take()
        })
    }
}

impl Task {
    async fn run(mut self) {
        loop {
            let wake_at = self.start();
            _ = timeout(clock::until(wake_at), self.shared.has_work.notified()).await;
        }
    }

    /// Returns when it is next due.
    fn start(&mut self) -> Moment {
        let (now, mut wishes, mut walks) = (clock::moment(), Vec::new(), Vec::new());
        let takes_calls = self.account.check(Load::one(OVERHEAD_BYTES)).is_ok();
        let mut state = self.shared.state.lock();
        let State { session, buffers, waker } = &mut *state;
        let room_bytes = if takes_calls { room_in(buffers) } else { 0 };
        let is_tick = now >= session.wake_at();
        session.start(now, room_bytes, &mut wishes, &mut walks);
        buffers.resize(Load::bytes(session.backlog_bytes()));
        self.shared.front.metrics.feeds.fell_behind.inc_by(session.take_fell_behind());
        let ((shards, live), wake_at) = (session.shards(), session.wake_at());
        let waker = waker.take_if(|_| is_tick);
        drop(state);

        self.count_behind(shards - live);
        self.wish(wishes);
        WALKS.submit(walks.into_iter().map(|(reading, walk)| (self.shared.clone(), reading, walk)));
        waker.into_iter().for_each(Waker::wake);
        wake_at
    }

    fn wish(&self, wishes: Vec<Wish>) {
        let (stream, subscriber) = (self.stream, self.shared.clone());
        self.shared.front.host.wish(Wishes { stream, subscriber, wishes });
    }

    fn count_behind(&mut self, shards: usize) {
        let before = std::mem::replace(&mut self.shards_behind, shards);
        self.shared.front.metrics.feeds.shards_behind.inc_by(shards as i64 - before as i64);
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.shared.front.metrics.feeds.feeds.dec();
        self.count_behind(0);
        self.wish(vec![Wish::Close]);
    }
}
