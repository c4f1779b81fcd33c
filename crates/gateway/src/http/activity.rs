//! What one connection is doing, so that one which only holds things can be closed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// How long a connection may go before its first request that is let in, and then between two.
pub const FIRST_REQUEST: Duration = Duration::from_secs(10);
const NEXT_REQUEST: Duration = Duration::from_secs(75);
/// For a request's body to arrive, and for a piece of a reply to leave.
pub const TRANSFER: Duration = Duration::from_secs(60);

pub struct Activity(Mutex<Doing>);

struct Doing {
    requests: usize,
    idle_at: Instant,
    /// When each piece that has not been sent is due, by a rising number.
    unsent: BTreeMap<u64, Instant>,
    pieces: u64,
}

/// Stands for an open request.
pub struct Open(Arc<Activity>);
/// Stands for a piece of a reply, until it has been written to the socket.
pub struct Unsent(Arc<Activity>, u64);

impl Activity {
    pub fn new() -> Arc<Activity> {
        let idle_at = Instant::now() + FIRST_REQUEST;
        Arc::new(Activity(Mutex::new(Doing { requests: 0, idle_at, unsent: [].into(), pieces: 0 })))
    }

    pub fn open(self: Arc<Self>) -> Open {
        self.0.lock().requests += 1;
        Open(self)
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        let doing = self.0.lock();
        doing.requests == 0 && doing.idle_at <= now
    }

    pub fn is_stuck(&self, now: Instant) -> bool {
        self.0.lock().unsent.first_key_value().is_some_and(|(_, &due)| due <= now)
    }
}

impl Open {
    pub fn send(&self) -> Unsent {
        let mut doing = self.0.0.lock();
        doing.pieces += 1;
        let number = doing.pieces;
        doing.unsent.insert(number, Instant::now() + TRANSFER);
        Unsent(self.0.clone(), number)
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        let mut doing = self.0.0.lock();
        doing.requests -= 1;
        doing.idle_at = Instant::now() + NEXT_REQUEST;
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.0.0.lock().unsent.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_is_stuck_while_any_reply_is_overdue_and_idle_only_with_no_open_request() {
        let (activity, much_later) = (Activity::new(), Instant::now() + 10 * NEXT_REQUEST);
        assert!(activity.is_idle(much_later) && !activity.is_idle(Instant::now()));
        let open = activity.clone().open();
        let [first, second] = [open.send(), open.send()];
        drop(second);
        assert!(activity.is_stuck(much_later) && !activity.is_stuck(Instant::now()));
        drop(first);
        assert!(!activity.is_stuck(much_later) && !activity.is_idle(much_later));
        drop(open);
        assert!(activity.is_idle(much_later) && !activity.is_idle(Instant::now() + FIRST_REQUEST));
    }
}
