//! Bounds the memory that connections and calls take merely by being open.
//!
//! Each is charged a fixed price for as long as it lasts. A credential may hold only a multiple of what
//! the node still has free, so it always leaves room for others. As it nears that, it is refused
//! followers first, then connections, and calls last, so the clients that it has can still work.
//! Provisional connections have whatever room is left, and give it up to anyone who needs it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use flotilla_multiraft::admission::{Budget, Load, Permit};
use flotilla_security::Pass;
use flotilla_types::Limit;
use parking_lot::Mutex;

use super::by_pass::ByPass;
use super::handshakes::Handshake;
use super::provisional::{Provisional, ProvisionalPool};
use crate::os::process;

/// It may be hostile, so it is charged the most that we could make HTTP/2 hold for one.
const PROVISIONAL_BYTES: usize = 1 << 20;
/// More than there is ever memory for. A budget counts them as requests.
const MOST_CONNECTIONS: usize = 1 << 23;
/// In the lobby. Beyond that, new connections wait in the kernel's queue.
const MOST_WAITING: usize = 8192;
/// A count of the open files stands this long for each of them, so that counting takes little of a thread.
const COUNT_STANDS_PER_FILE: Duration = Duration::from_micros(200);

/// Half of this holds one connection's window.
const LEAST_UNREAD_BYTES: usize = 8 << 20;

/// How much a leader may send for a subscriber of this node, before it is wanted.
pub const RELAY_WINDOW_BYTES: u32 = 64 << 10;

/// A kind of thing that stays open.
#[derive(Clone, Copy)]
pub struct Class {
    bytes: usize,
    /// It is refused to a credential that would then hold over so many times what is free.
    held_per_free: usize,
}

impl Class {
    /// Anyone at all may ask, and may keep asking for as long as they like.
    pub const HEALTH_CHECK: Class = Class { bytes: 16 << 10, held_per_free: 1 };
    pub const FOLLOWER: Class = Class { bytes: 10 << 10, held_per_free: 3 };
    /// The call to the leader, for a follower of a shard that is led elsewhere.
    pub const RELAY: Class = Class { bytes: 16 << 10, held_per_free: 3 };
    /// Likewise to each leader of a forwarded stream's subscriptions. It may be left unread for long.
    pub const LEADERS_STREAM: Class =
        Class { bytes: Class::RELAY.bytes + RELAY_WINDOW_BYTES as usize, ..Class::RELAY };
    /// With one call, so that a health check always has room.
    pub const CONNECTION: Class = Class { bytes: 48 << 10, held_per_free: 7 };
    pub const CALL: Class = Class { bytes: 16 << 10, held_per_free: 15 };

    /// One of the many that a stream may carry. It is refused as early as a follower is.
    pub fn subscription(bytes: usize) -> Class {
        Class { bytes, ..Class::FOLLOWER }
    }

    /// Its task queues several answers, where the limit on buffers cannot see them.
    pub fn for_reflection(self) -> Class {
        Class { bytes: 128 << 10, ..self }
    }

    /// Clients that a full leader refuses go through another node, so room is kept for that.
    pub fn for_forwarding(self) -> Class {
        Class { held_per_free: 31, ..self }
    }
}

/// A charge that may grow for as long as its credential could add a subscription.
pub struct Holding {
    permit: Permit,
    holder: Arc<Budget>,
    node: Arc<Budget>,
}

impl Holding {
    pub fn room_bytes(&self) -> usize {
        let times = Class::FOLLOWER.held_per_free;
        (times * self.node.room().bytes).saturating_sub(self.holder.used().bytes) / (times + 1)
    }

    /// To no more than there was room for.
    pub fn resize(&mut self, bytes: usize) {
        self.permit.resize(Load::bytes(bytes));
    }
}

pub struct ConnectionBudget {
    budget: Arc<Budget>,
    credentials: ByPass<Arc<Budget>>,
    capacity_bytes: usize,
    /// Apart from the rest, so that clients who read no replies keep nobody from connecting.
    unread: Arc<Budget>,
    unread_bytes: usize,
    provisional: Arc<ProvisionalPool>,
    /// How many connections are in the lobby.
    waiting: AtomicUsize,
    own_files: Mutex<Option<(Instant, usize)>>,
}

impl ConnectionBudget {
    pub fn new(capacity_bytes: usize) -> ConnectionBudget {
        let budget = Budget::new(
            Limit::Connections,
            Load { requests: MOST_CONNECTIONS, bytes: capacity_bytes },
        );
        let unread_bytes = (capacity_bytes / 6).max(LEAST_UNREAD_BYTES);
        ConnectionBudget {
            budget,
            credentials: ByPass::default(),
            capacity_bytes,
            unread: Budget::new(Limit::Buffers, Load::bytes(unread_bytes)),
            unread_bytes,
            provisional: Arc::default(),
            waiting: AtomicUsize::new(0),
            own_files: Mutex::default(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.budget.used().bytes
    }

    /// One connection's share of the room for what HTTP/2 holds until one end reads or finishes it.
    pub fn share_for_unread(&self) -> Permit {
        self.unread.share(1).permit()
    }

    /// A connection is charged after a read or a write, so many at once could overshoot without end.
    pub fn is_unread_overdrawn(&self) -> bool {
        self.unread.used().bytes > self.unread_bytes + self.unread_bytes / 2
    }

    /// More calls than this never fit.
    pub fn most_calls(&self) -> usize {
        self.capacity_bytes / Class::FOLLOWER.bytes.min(Class::CALL.bytes)
    }

    /// Without a pass, all that the node holds counts as the caller's.
    pub fn acquire(&self, class: Class, pass: Option<&Arc<Pass>>) -> Result<Permit, Limit> {
        self.acquire_with(0, class, pass)
    }

    /// Whether [`Self::acquire`] would succeed, for a caller that grows an [empty permit](Self::empty_permit).
    pub fn check(&self, class: Class, pass: Option<&Arc<Pass>>) -> Result<(), Limit> {
        self.acquire(class, pass).map(drop)
    }

    pub fn empty_permit(&self, pass: Option<&Arc<Pass>>) -> Permit {
        self.holder(pass).permit()
    }

    /// For what subscriptions come to hold while they run.
    pub fn holding(&self, pass: Option<&Arc<Pass>>) -> Holding {
        let holder = self.holder(pass);
        Holding { permit: holder.permit(), holder, node: self.budget.clone() }
    }

    /// A connection takes a file too, and files are shared out as memory is. All must leave some, or the
    /// node would hang up on its peers. So a lone credential gets 3/8 of the limit, and without one half.
    pub fn acquire_connection(
        &self,
        class: Class,
        pass: Option<&Arc<Pass>>,
    ) -> Result<Permit, Limit> {
        let files = process::file_limit() / 7 * if pass.is_some() { 3 } else { 4 };
        let kept = self.own_files() + ProvisionalPool::least_files();
        // In a flood, sockets that are about to be closed count as the node's own.
        let files = process::spare_file_limit().saturating_sub(kept).clamp(files / 4, files);
        let free = files.saturating_sub(self.budget.used().requests);
        if self.holder(pass).used().requests / class.held_per_free >= free {
            return Err(Limit::Connections);
        }
        self.acquire_with(1, class, pass)
    }

    /// All but those of clients' connections.
    fn own_files(&self) -> usize {
        let mut counted = self.own_files.lock();
        counted.take_if(|(until, _)| *until <= Instant::now());
        let count = || {
            let of_clients = self.files_in_use() + self.waiting.load(Relaxed);
            let open = process::open_files().unwrap_or(0);
            (Instant::now() + COUNT_STANDS_PER_FILE * open as u32, open.saturating_sub(of_clients))
        };
        counted.get_or_insert_with(count).1
    }

    fn files_in_use(&self) -> usize {
        self.budget.used().requests + self.provisional.count()
    }

    /// How many connections may be in the lobby. With those that are in use, they take under half of the files.
    pub fn most_waiting(&self) -> usize {
        ((process::file_limit() / 2).saturating_sub(self.files_in_use()) / 2).clamp(1, MOST_WAITING)
    }

    pub fn note_waiting(&self, count: usize) {
        self.waiting.store(count, Relaxed);
    }

    fn holder(&self, pass: Option<&Arc<Pass>>) -> Arc<Budget> {
        let share = || self.budget.share(Class::CALL.held_per_free);
        pass.map_or_else(|| self.budget.clone(), |pass| self.credentials.get_or_make(pass, share))
    }

    fn acquire_with(
        &self,
        connections: usize,
        Class { bytes, held_per_free }: Class,
        pass: Option<&Arc<Pass>>,
    ) -> Result<Permit, Limit> {
        let holder = self.holder(pass);
        self.budget.check(Load::bytes(bytes + (holder.used().bytes + bytes) / held_per_free))?;
        let permit = holder.acquire(Load { requests: connections, bytes })?;
        self.provisional.shrink_to(self.provisional_room());
        Ok(permit)
    }

    pub fn accept(&self, handshake: &Handshake) -> Provisional {
        self.provisional.add(self.room_to_accept(), handshake.source, handshake.has_right_of_way)
    }

    /// So many new connections push out none of each other, although the room shrinks as they are given their own.
    pub fn most_newcomers(&self) -> usize {
        self.provisional.most(self.room_to_accept()) / 4 * 3
    }

    /// Clients that have been refused stay provisional, so with the rest they could take the last files.
    fn room_to_accept(&self) -> usize {
        let files = (process::file_limit() / 5 * 3).saturating_sub(self.budget.used().requests);
        self.provisional_room().min(files)
    }

    /// For when files run short, as they can: the shares above leave out the node's own.
    pub fn shed_provisional(&self) -> bool {
        self.provisional.shed()
    }

    fn provisional_room(&self) -> usize {
        self.budget.room().bytes / PROVISIONAL_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn followers_leave_room_for_connections_and_connections_for_calls() {
        let node = ConnectionBudget::new(8 << 20);
        let fill = |class| Vec::from_iter(std::iter::from_fn(|| node.acquire(class, None).ok()));
        let permits = [Class::FOLLOWER, Class::CONNECTION, Class::CALL].map(fill);
        assert!(permits.iter().all(|permits| permits.len() > 20) && node.bytes() <= 8 << 20);
        drop(permits);
        assert_eq!(node.bytes(), 0);
    }
}
