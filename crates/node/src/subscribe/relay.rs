//! The replies that a leader sends for a follower of this node.
//!
//! What waits at the leader is charged to one connection's share, which other followers need too. So a
//! follower that has stopped reading must not keep its call to the leader. That call is ended, and the
//! follower takes up where it left off when it reads again. The same goes for one that reads so slowly that
//! replies wait in the call's window, since their records may have been erased meanwhile.

use std::sync::{Arc, Weak};
use std::task::Poll;

use flotilla_multiraft::subscribe::LONGEST_WAIT;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::time::Instant;

pub struct Relays<S>(Mutex<Vec<Weak<Mutex<Relay<S>>>>>);

struct Relay<S> {
    replies: Option<S>,
    /// Whatever the leader has sent since then may have waited. `None` while the follower is waiting for it.
    behind_since: Option<Instant>,
}

impl<S> Relay<S> {
    /// Ends them if they may have waited too long.
    fn fresh_replies(&mut self, now: Instant) -> Option<&mut S> {
        self.replies.take_if(|_| self.behind_since.is_some_and(|since| now > since + LONGEST_WAIT));
        self.replies.as_mut()
    }
}

impl<S> Default for Relays<S> {
    fn default() -> Self {
        Relays(Mutex::default())
    }
}

impl<S: Stream + Unpin> Relays<S> {
    /// The same replies, which end early if they are left unread.
    pub fn add(&self, replies: S) -> impl Stream<Item = S::Item> + use<S> {
        let relay = Relay { replies: Some(replies), behind_since: Some(Instant::now()) };
        let relay = Arc::new(Mutex::new(relay));
        self.0.lock().push(Arc::downgrade(&relay));
        futures::stream::poll_fn(move |context| {
            let (mut relay, now) = (relay.lock(), Instant::now());
            let Some(replies) = relay.fresh_replies(now) else { return Poll::Ready(None) };
            let reply = replies.poll_next_unpin(context);
            relay.behind_since = reply.is_ready().then(|| relay.behind_since.unwrap_or(now));
            reply
        })
    }

    pub fn end_unread(&self) {
        let now = Instant::now();
        let goes_on = |relay: Arc<Mutex<Relay<S>>>| relay.lock().fresh_replies(now).is_some();
        self.0.lock().retain(|relay| relay.upgrade().is_some_and(goes_on));
    }
}
