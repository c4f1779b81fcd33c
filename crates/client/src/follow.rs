//! One handle for each subscription, over the one set of [`Subscriptions`] that a client's handles share.
//!
//! One task sorts events into the handles' queues. A handle that is not read is paused once its
//! queue is full, so it holds up no other, and carries on when it has been emptied.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use flotilla_types::{Error, Event, Item, Record, Subscription};
use tokio::sync::mpsc;

use crate::{Client, Key, Subscriptions};

/// What a handle may leave unread. It is the first while all of a client's have less than the last, and otherwise the second.
const UNREAD_BYTES: usize = 4 << 20;
const LEAST_UNREAD_BYTES: usize = 256 << 10;
const ALL_UNREAD_BYTES: usize = 32 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Followed {
    Record(Record),
    /// Any records between the last one delivered and this position were trimmed unseen.
    Trimmed {
        before: u64,
    },
}

/// Made by [`Client::follow`].
pub struct Follower(pub(crate) Subscriber);

impl Follower {
    /// Waits for the next record, for as long as a node is serving the log.
    ///
    /// Fails if it is refused for good, or if no node has served it for the client's timeout, as when
    /// the shard has no leader or the leader has no room. Calling again carries on from the same
    /// place. Cancel safe.
    ///
    /// [`Error::ForeignPosition`] says that records which it has given may have been lost in a recovery. Forget
    /// those from the error's position on, and call again: it carries on from there.
    pub async fn next(&mut self) -> Result<Followed, Error> {
        loop {
            match self.0.next().await? {
                Event::Record(record) => return Ok(Followed::Record(record)),
                Event::TrimmedBefore(before) => return Ok(Followed::Trimmed { before }),
                _ => {}
            }
        }
    }
}

/// Made by [`Client::subscribe`]. It begins when it is first asked for an event.
pub struct Subscriber {
    hub: Hub,
    unbegun: Option<Box<Subscription>>,
    inbox: Inbox,
}

impl Subscriber {
    pub(crate) fn new(hub: Hub, wanted: Subscription) -> Subscriber {
        let unread = Unread { all_bytes: hub.unread_bytes.clone(), ..Unread::default() };
        Subscriber { hub, unbegun: Some(wanted.into()), inbox: Inbox(Mutex::new(unread).into()) }
    }

    /// Waits for the next event, which is never [`Event::Ended`]. It fails as [`Follower::next`] does.
    ///
    /// After a failover it may be told again that it has caught up, and a watch may get its whole
    /// state again. Cancel safe.
    pub async fn next(&mut self) -> Result<Event, Error> {
        poll_fn(|context| self.poll_next(context)).await
    }

    pub fn poll_next(&mut self, context: &mut Context) -> Poll<Result<Event, Error>> {
        let mut unread = self.inbox.lock();
        match unread.pop() {
            Some(Event::Ended(error)) => return Poll::Ready(Err(error)),
            Some(event) => return Poll::Ready(Ok(event)),
            None => unread.waker = Some(context.waker().clone()),
        }
        let command = match self.unbegun.take() {
            Some(wanted) => Command::Add(wanted, self.inbox.clone()),
            None if std::mem::take(&mut unread.is_paused) => Command::Resume(self.inbox.clone()),
            None if self.hub.commands.is_closed() => return Poll::Ready(Err(shut_down())),
            None => return Poll::Pending,
        };
        self.hub.commands.send(command).map_or(Poll::Ready(Err(shut_down())), |()| Poll::Pending)
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        if self.unbegun.is_none() {
            _ = self.hub.commands.send(Command::Remove(self.inbox.clone()));
        }
    }
}

fn shut_down() -> Error {
    Error::Invalid("the client's runtime has shut down".into())
}

#[derive(Clone)]
struct Inbox(Arc<Mutex<Unread>>);

#[derive(Default)]
struct Unread {
    events: VecDeque<Event>,
    bytes: usize,
    /// Those of all the client's handles.
    all_bytes: Arc<AtomicUsize>,
    waker: Option<Waker>,
    is_paused: bool,
    /// A prefix's state is taken whole, since after a pause it would begin again.
    takes_state: bool,
    key: Option<Key>,
}

impl Inbox {
    fn lock(&self) -> MutexGuard<'_, Unread> {
        self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    fn key(&self) -> Key {
        self.lock().key.expect("its add came first")
    }

    /// Returns whether it had room.
    fn push(&self, event: Event) -> bool {
        let (mut unread, has_ended) = (self.lock(), matches!(event, Event::Ended(_)));
        let has_room = unread.bytes < LEAST_UNREAD_BYTES
            || unread.takes_state
            || unread.bytes < UNREAD_BYTES && unread.all_bytes.load(Relaxed) < ALL_UNREAD_BYTES;
        match event {
            Event::Reset => unread.takes_state = has_room,
            Event::CaughtUp { .. } | Event::Ended(_) => unread.takes_state = false,
            _ => {}
        }
        unread.is_paused = has_ended || !has_room;
        if has_room || has_ended {
            unread.bytes += weight(&event);
            unread.all_bytes.fetch_add(weight(&event), Relaxed);
            if unread.events.is_empty() {
                unread.events.reserve_exact(1);
            }
            unread.events.push_back(owned(event));
        }
        let waker = unread.waker.take();
        drop(unread);
        waker.into_iter().for_each(Waker::wake);
        has_room
    }
}

impl Unread {
    fn pop(&mut self) -> Option<Event> {
        let event = self.events.pop_front()?;
        self.bytes -= weight(&event);
        self.all_bytes.fetch_sub(weight(&event), Relaxed);
        if self.events.is_empty() {
            self.events = VecDeque::new();
        }
        Some(event)
    }
}

fn weight(event: &Event) -> usize {
    size_of::<Event>() + event.bytes()
}

/// An event that is left unread would otherwise pin the whole message that it came in.
fn owned(event: Event) -> Event {
    let copy = |bytes: Bytes| Bytes::copy_from_slice(&bytes);
    match event {
        Event::Record(it) => Event::Record(Record { value: copy(it.value), ..it }),
        Event::Item(it) => Event::Item(Item { key: copy(it.key), value: copy(it.value), ..it }),
        Event::Absent(key) => Event::Absent(copy(key)),
        Event::AbsentPrefix(prefix) => Event::AbsentPrefix(copy(prefix)),
        other => other,
    }
}

/// Each handle has at most three under way.
enum Command {
    Add(Box<Subscription>, Inbox),
    Resume(Inbox),
    Remove(Inbox),
}

/// The way to the task, which runs until the last is dropped.
#[derive(Clone, Debug)]
pub(crate) struct Hub {
    commands: mpsc::UnboundedSender<Command>,
    unread_bytes: Arc<AtomicUsize>,
}

impl Hub {
    /// `client` must not hold the hub.
    pub fn start(client: Client, runtime: &tokio::runtime::Handle) -> Hub {
        let (commands, queue) = mpsc::unbounded_channel();
        runtime.spawn(async move { serve(client.subscriptions(), queue).await });
        Hub { commands, unread_bytes: Arc::default() }
    }
}

async fn serve(mut all: Subscriptions<Inbox>, mut queue: mpsc::UnboundedReceiver<Command>) {
    let mut commands = Vec::new();
    loop {
        tokio::select! {
            () = poll_fn(|context| all.poll(context, |_, inbox, event| inbox.push(event))) => {}
            count = queue.recv_many(&mut commands, 1024) => if count == 0 { return },
        }
        for command in commands.drain(..) {
            match command {
                Command::Add(wanted, inbox) => {
                    inbox.lock().key = Some(all.add(*wanted, inbox.clone()))
                }
                Command::Resume(inbox) => all.resume(inbox.key()),
                Command::Remove(inbox) => {
                    all.remove(inbox.key());
                    let unread = inbox.lock();
                    unread.all_bytes.fetch_sub(unread.bytes, Relaxed);
                }
            }
        }
        tokio::task::consume_budget().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handles_that_are_not_read_share_one_budget() {
        let hub = Hub { commands: mpsc::unbounded_channel().0, unread_bytes: Arc::default() };
        let event = || Event::Absent(vec![0; 16 << 10].into());
        let mut handles = Vec::new();
        for _ in 0..100 {
            let handle = Subscriber::new(hub.clone(), Subscription::key("room", "key"));
            while handle.inbox.push(event()) {}
            assert!(handle.inbox.lock().bytes >= LEAST_UNREAD_BYTES);
            handles.push(handle);
        }
        let held: usize = handles.iter().map(|it| it.inbox.lock().bytes).sum();
        assert!(held < ALL_UNREAD_BYTES + 100 * (LEAST_UNREAD_BYTES + weight(&event())), "{held}");
        handles.iter().for_each(|it| while it.inbox.lock().pop().is_some() {});
        assert_eq!(hub.unread_bytes.load(Relaxed), 0);
    }
}
