//! Decides which requests a node takes on. Each is charged to the [`Budget`] of what it waits for,
//! so a full budget refuses only the requests that would wait for the same thing.
//!
//! ```text
//!            requests ──── its copyset is slow ────► that copyset's
//! arrives ─► (the node's)                               │
//!                └──────── a read needs the disk ───────┴─► cold_reads, or large_reads
//!
//! is passed on to its leader ─► forwards, of which each leader has a share, and each connection a share of that
//! ```
//!
//! A write or a read must also be likely to [finish in time](wait_limit).
//!
//! On a secured node a connection's share is of [its user's](users), and while several users call, each one's
//! requests queue apart at a [`Turnstile`].
//!
//! The front end admits whole messages through a connection's [`Account`], on any thread. Each worker's
//! driver then follows its requests in a [`Ledger`]. Nothing here reads a clock, so the simulator
//! runs it too.

mod budget;
mod copysets;
mod ledger;
mod node_limits;
mod queue_limit;
mod taken_ids;
mod turnstile;
mod users;
mod wait_limit;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use flotilla_types::prefetch::{Reach, prefetch_shared};
use flotilla_types::{Error, Limit, NodeId, RequestId, Share};

pub use self::budget::{Budget, Load, Permit};
pub use self::ledger::{Charge, Ledger};
use self::node_limits::NodeLimits;
use self::queue_limit::QueueLimit;
use self::taken_ids::TakenIds;
use self::turnstile::Stub;
pub use self::turnstile::{Batch, Outlook, Turnstile};
use self::users::{User, Users};
use self::wait_limit::{Kind, WaitLimit};
use crate::{Operation, Reply};

/// About what a request, reply, item or record takes beyond its own bytes.
pub const OVERHEAD_BYTES: usize = 128;
/// A read that is expected to return this much is large. A scan always is.
pub const LARGE_READ_BYTES: usize = 64 << 10;
/// Lets an idle node take a sudden load.
pub const LEAST_REQUEST_LIMIT: usize = 4096;
/// A user or a connection alone gets four fifths of what it has a share of.
const HELD_PER_FREE: usize = 4;
/// Of the limit on requests' bytes. It lets a node forward about half the calls that it has room for.
const BYTES_PER_FORWARD: usize = 6 << 10;
/// The share of its time in turns from which a loop counts as busy, for a turnstile.
const BUSY_LOOP: f64 = 0.45;
/// See [`Admission::with_shared_wait`].
pub const USUAL_SHARED_WAIT: Duration = Duration::from_millis(25);
/// A timeout is near the wait limit if waits this many times longer would turn that on for it.
const NEAR_WAIT_LIMIT: u32 = 32;

impl Operation {
    /// What it holds in memory while it waits.
    #[inline]
    pub fn cost(&self) -> Load {
        match self {
            Operation::Write(command) => Load::one(OVERHEAD_BYTES + command.footprint()),
            Operation::Read(query) => Load::one(OVERHEAD_BYTES.max(query.byte_count())),
        }
    }
}

impl Reply {
    /// Whether it is what a write gets after waiting in the log.
    #[inline]
    pub fn ends_a_proposal(&self) -> bool {
        matches!(
            self,
            Reply::Written(_) | Reply::Failed(Error::GuardFailed { .. } | Error::Interrupted)
        )
    }
}

/// For the count of forwarded calls, and for their bytes.
type SharesByLeader = Mutex<BTreeMap<NodeId, [Arc<Budget>; 2]>>;

/// The budgets that a node's connections share.
pub struct Admission {
    requests: Arc<Budget>,
    /// Cold, then large.
    reads: [Arc<Budget>; 2],
    /// Its limit is fixed: one that fell below what waits for a slow leader would refuse all the others.
    forwards: Arc<Budget>,
    /// Each leader's shares of `forwards`, and of the bytes of `requests`.
    by_leader: SharesByLeader,
    /// Only counts unary writes, from their headers until their answer, wherever they are served.
    unary_writes: Arc<Budget>,
    /// Only counts those of `requests` that are reads.
    queued_reads: Arc<Budget>,
    /// Those of `requests` that only wait for their first attempt, and so delay nobody.
    joined_retries: AtomicUsize,
    /// The slow copysets' part of the bytes of `requests`.
    slow_bytes: Arc<Budget>,
    limits: Mutex<NodeLimits>,
    /// By [`Kind`].
    wait_limits: [WaitLimit; 2],
    /// See [`Account::front_share`].
    front_percent: AtomicUsize,
    taken_ids: TakenIds,
    users: Mutex<Users>,
    /// Several users have lately made calls.
    is_shared: AtomicBool,
    is_backlogged: AtomicBool,
    shared_wait: Duration,
    /// How each limit on requests begins.
    first_limit: QueueLimit,
    least_requests: usize,
}

impl Admission {
    /// Takes the least limit on the requests in flight, and the limit on their bytes.
    pub fn new(Load { requests: least_requests, bytes }: Load) -> Admission {
        // On its way through, a request is queued in several places, and copied for each follower.
        let first_limit = QueueLimit::new(least_requests, bytes / (4 * OVERHEAD_BYTES));
        let requests = first_limit.get();
        let forwards = least_requests.max(bytes / BYTES_PER_FORWARD);
        let for_reads = |limit| Budget::new(limit, Load::requests(requests));
        let whole = Budget::new(Limit::Requests, Load { requests, bytes });
        Admission {
            slow_bytes: whole.share(1),
            limits: Mutex::new(NodeLimits::new(first_limit)),
            requests: whole,
            reads: [Limit::ColdReads, Limit::LargeReads].map(for_reads),
            forwards: Budget::new(Limit::Copyset, Load::requests(forwards)),
            by_leader: Mutex::default(),
            unary_writes: Budget::new(Limit::Requests, Load::default()),
            queued_reads: Budget::new(Limit::Requests, Load::default()),
            joined_retries: AtomicUsize::new(0),
            wait_limits: Default::default(),
            front_percent: AtomicUsize::new(0),
            taken_ids: TakenIds::default(),
            users: Mutex::default(),
            is_shared: AtomicBool::new(false),
            is_backlogged: AtomicBool::new(false),
            shared_wait: USUAL_SHARED_WAIT,
            first_limit,
            least_requests,
        }
    }

    /// While several users call, their requests are let into the host only as fast as they leave it within this.
    pub fn with_shared_wait(self, shared_wait: Duration) -> Admission {
        Admission { shared_wait, ..self }
    }

    /// What is charged to the node itself.
    pub fn in_flight(&self) -> Load {
        self.requests.used()
    }

    /// Writes with a shorter timeout than this are taken only as fast as they can be answered in time.
    pub fn limits_waits_below(&self) -> Duration {
        self.wait_limit(Kind::Write).on_below()
    }

    #[inline]
    fn wait_limit(&self, kind: Kind) -> &WaitLimit {
        &self.wait_limits[kind as usize]
    }

    pub fn set_front_share(&self, share: f64) {
        self.front_percent.store((100.0 * share) as usize, Relaxed);
    }

    fn front_share(&self) -> f64 {
        self.front_percent.load(Relaxed) as f64 / 100.0
    }

    /// The requests that a new one would queue behind, by [`Kind`].
    fn queue_lengths(&self) -> [usize; 2] {
        self.queues_in(&self.requests, &self.queued_reads, &self.unary_writes)
    }

    /// A unary write may be in two of the counts.
    #[inline]
    fn queues_in(&self, requests: &Budget, reads: &Budget, unary_writes: &Budget) -> [usize; 2] {
        let [writes, reads] = by_kind(requests, reads);
        let writes = writes.max(unary_writes.used().requests);
        [writes.saturating_sub(self.joined_retries.load(Relaxed)), reads]
    }

    /// Call it about ten times a second. While the node `is_backlogged`, its storage makes writers queue.
    pub fn tend_users(&self, elapsed: Duration, is_backlogged: bool) {
        let present = self.users.lock().expect("nothing panics under it").tend(elapsed);
        self.is_shared.store(present > 1, Relaxed);
        self.is_backlogged.store(is_backlogged, Relaxed);
    }

    /// Gives each user that has an account its present weight and ceiling.
    pub fn revise_users(&self, share_of: impl Fn(&str) -> Share) {
        self.users.lock().expect("nothing panics under it").revise(share_of);
    }

    #[inline]
    fn is_shared(&self) -> bool {
        self.is_shared.load(Relaxed)
    }

    /// For the turnstiles. The busiest loop has lately spent `host_share` of its time in turns.
    pub fn outlook(&self, host_share: f64) -> Outlook {
        Outlook {
            is_shared: self.is_shared(),
            is_busy: host_share >= BUSY_LOOP || self.is_backlogged.load(Relaxed),
            least_target: self.shared_wait,
            bytes_in_flight: self.in_flight().bytes,
            usual_wait: self.wait_limit(Kind::Write).usual_wait(),
        }
    }

    /// For a connection whose calls are no user's.
    pub fn open_account(self: &Arc<Self>) -> Arc<Account> {
        self.account_within(None)
    }

    /// For one user's calls on one connection.
    pub fn open_account_of(self: &Arc<Self>, user: &str, share: Share) -> Arc<Account> {
        let user =
            self.users.lock().expect("nothing panics under it").get_or_add(user, share, self);
        self.account_within(Some(user))
    }

    fn account_within(self: &Arc<Self>, user: Option<Arc<User>>) -> Arc<Account> {
        let (requests, reads) =
            user.as_ref().map_or((&self.requests, &self.reads), |it| (&it.requests, &it.reads));
        let queued_reads = user.as_ref().map_or(&self.queued_reads, |it| &it.queued_reads).share(1);
        Arc::new(Account {
            queued_reads,
            requests: requests.share(HELD_PER_FREE),
            reads: reads.each_ref().map(|budget| budget.share(HELD_PER_FREE)),
            node: self.clone(),
            user,
            forwards_by_leader: Mutex::default(),
            answer_bytes: Default::default(),
            large_streak: AtomicUsize::new(0),
            is_impatient: AtomicBool::new(false),
        })
    }
}

/// One connection's shares.
pub struct Account {
    requests: Arc<Budget>,
    reads: [Arc<Budget>; 2],
    queued_reads: Arc<Budget>,
    node: Arc<Admission>,
    user: Option<Arc<User>>,
    /// Shares of the leaders' shares. Were it the other way round, what a connection has waiting for a
    /// silent leader would count against its calls to sound ones.
    forwards_by_leader: SharesByLeader,
    /// The recent mean of what the disk has given its short reads, and its scans. 0 until it has.
    answer_bytes: [AtomicUsize; 2],
    /// How many of its reads in a row were large, and needed the disk.
    large_streak: AtomicUsize,
    /// One of its timeouts has come near the wait limit, so its retries may have to be let past that.
    is_impatient: AtomicBool,
}

impl Account {
    /// Starts to load what the admission of a request needs, and its end.
    #[inline]
    pub fn prefetch(self: &Arc<Self>, reach: Reach) {
        match reach {
            Reach::Near => prefetch_shared(self),
            Reach::Far => prefetch_shared(&self.requests),
        }
    }

    pub fn room(&self) -> Load {
        let room = self.requests.room();
        Load { requests: room.requests.min(self.calls_left()), ..room }
    }

    /// For calls that are refused for want of [room](Self::room). Returns the limit that sets that.
    pub fn refuse_calls(&self) -> Limit {
        self.user.as_deref().inspect(|user| user.note_call());
        if self.calls_left() < self.requests.room().requests {
            Limit::Quota
        } else {
            Limit::Requests
        }
    }

    /// How many more its user's ceiling allows now.
    pub fn calls_left(&self) -> usize {
        self.user.as_deref().map_or(usize::MAX, User::calls_left)
    }

    #[inline]
    pub fn has_ceiling(&self) -> bool {
        self.calls_left() < usize::MAX
    }

    /// For a call that was admitted and must be made again, so that its user's ceiling counts it only once.
    pub fn uncount_call(&self) {
        self.user.as_deref().inspect(|user| user.uncount_call());
    }

    pub fn check(&self, load: Load) -> Result<(), Limit> {
        self.requests.check(load)
    }

    #[inline]
    fn take(&self, load: Load) -> Result<(), Limit> {
        let Some(user) = &self.user else { return self.requests.take(load) };
        user.note_call();
        user.check_ceiling(load.requests)?;
        self.requests.take(load).map(|()| user.count_calls(load.requests))
    }

    /// Its user, if that one's requests queue apart from the others'.
    #[inline]
    fn user_apart(&self) -> Option<&User> {
        self.user.as_deref().filter(|_| self.node.is_shared())
    }

    /// Whether [`Self::room_for_writes`] may set a limit, for some timeout.
    #[inline]
    pub fn limits_waits(&self) -> bool {
        !self.node.wait_limit(Kind::Write).on_below().is_zero()
    }

    /// Likewise for [`Self::room_for_reads`].
    #[inline]
    pub fn limits_reads(&self) -> bool {
        !self.node.wait_limit(Kind::Read).on_below().is_zero()
    }

    /// How many more writes could be answered within `timeout`. Like any share, it leaves room for a
    /// quieter connection. Whoever refuses one for want of it must [say so](Self::on_refused_writes).
    #[inline]
    pub fn room_for_writes(&self, timeout: Duration) -> usize {
        if !self.limits_waits() {
            return usize::MAX;
        }
        if timeout < NEAR_WAIT_LIMIT * self.node.limits_waits_below() {
            self.is_impatient.store(true, Relaxed);
        }
        self.room_in_time(Kind::Write, timeout)
    }

    /// Likewise, and whoever refuses one must [say so](Self::on_refused_reads).
    #[inline]
    pub fn room_for_reads(&self, timeout: Duration) -> usize {
        if self.limits_reads() { self.room_in_time(Kind::Read, timeout) } else { usize::MAX }
    }

    fn room_in_time(&self, kind: Kind, timeout: Duration) -> usize {
        let limit = self.node.wait_limit(kind);
        let held = by_kind(&self.requests, &self.queued_reads)[kind as usize];
        let room_within = |timeout| {
            let Some(most) = limit.most_in_flight(timeout) else { return usize::MAX };
            let bound = HELD_PER_FREE * most.saturating_sub(self.queue_lengths()[kind as usize]);
            bound.saturating_sub(held).div_ceil(HELD_PER_FREE + 1)
        };
        let (own_room, room_while_quiet) =
            (room_within(timeout), wait_limit::LEAST.saturating_sub(held));
        // Other users need not be hurried for a caller who does not wait behind them.
        if room_while_quiet > 0 && (own_room == 0 || self.user_apart().is_none()) {
            limit.note_quiet_caller(timeout);
        }
        let shared_room = limit.shared_patience().map_or(usize::MAX, room_within);
        own_room.min(shared_room.max(room_while_quiet))
    }

    /// The share of its time for which the front end's busiest thread has lately been awake.
    pub fn front_share(&self) -> f64 {
        self.node.front_share()
    }

    /// The writes that a write now has ahead of it.
    #[inline]
    pub fn queue_length(&self) -> usize {
        self.queue_lengths()[Kind::Write as usize]
    }

    #[inline]
    fn queue_lengths(&self) -> [usize; 2] {
        match self.user_apart() {
            Some(it) => self.node.queues_in(&it.requests, &it.queued_reads, &it.unary_writes),
            None => self.node.queue_lengths(),
        }
    }

    /// A unary write that its leader has answered. It counts as queue, so it must set the pace too. Or a
    /// node that leads nothing would keep the pace of its worst moment, for as long as that refuses any.
    pub fn record_forwarded_wait(&self, ahead: usize, wait: Duration) {
        self.node.limits.lock().expect("nothing panics under it").record_wait(ahead, wait);
    }

    pub fn on_refused_writes(&self) {
        self.user.as_deref().inspect(|user| user.note_call());
        self.node.wait_limit(Kind::Write).on_refusal();
    }

    pub fn on_refused_reads(&self) {
        self.user.as_deref().inspect(|user| user.note_call());
        self.node.wait_limit(Kind::Read).on_refusal();
    }

    /// Whether a write with this id has probably been taken already, so that this attempt may do
    /// without such room. Only a few attempts at each may.
    pub fn let_retry_pass(&self, id: RequestId) -> bool {
        self.node.taken_ids.use_pass(id)
    }

    /// For a unary write of which only the headers have come. It must still be [admitted](Self::admit).
    pub fn count_unary_write(&self) -> Permit {
        let count = self.user.as_ref().map_or(&self.node.unary_writes, |it| &it.unary_writes);
        let mut permit = count.permit();
        permit.resize(Load::requests(1));
        permit
    }

    /// `load` may be a guess. The ledger asks for more if it is too low, and gives back the rest.
    pub fn admit(self: &Arc<Self>, load: Load) -> Result<Admitted, Limit> {
        self.take(load)?;
        Ok(Admitted::new(Some(self.clone()), load, self.queue_lengths()))
    }

    /// For reads that came as one call. All are taken if there is room for any within `timeout`.
    #[inline]
    pub fn admit_reads(
        self: &Arc<Self>,
        load: Load,
        timeout: impl FnOnce() -> Duration,
    ) -> Result<Admitted, Limit> {
        if self.limits_reads() && self.room_for_reads(timeout()) == 0 {
            self.on_refused_reads();
            return Err(Limit::Requests);
        }
        let mut admitted = self.admit(load)?;
        admitted.count_reads(load.requests);
        Ok(admitted)
    }

    /// For a request that is passed on to `leader`. It waits for that node and not for this one, so
    /// only its memory is charged here.
    pub fn forward(&self, leader: NodeId, bytes: usize) -> Result<[Permit; 2], Limit> {
        let Admission { by_leader, forwards, requests, .. } = &*self.node;
        let of_node = || share_for(leader, by_leader, || [forwards.clone(), requests.clone()]);
        let of_user = || match &self.user {
            Some(user) => share_for(leader, &user.forwards_by_leader, of_node),
            None => of_node(),
        };
        let [calls, memory] = share_for(leader, &self.forwards_by_leader, of_user);
        Ok([calls.acquire(Load::requests(1))?, memory.acquire(Load::bytes(bytes))?])
    }
}

/// Splits a count of requests by [`Kind`].
#[inline]
fn by_kind(requests: &Budget, reads: &Budget) -> [usize; 2] {
    let reads = reads.used().requests;
    [requests.used().requests.saturating_sub(reads), reads]
}

fn share_for(
    leader: NodeId,
    shares: &SharesByLeader,
    wholes: impl FnOnce() -> [Arc<Budget>; 2],
) -> [Arc<Budget>; 2] {
    let mut shares = shares.lock().expect("nothing panics under it");
    shares.entry(leader).or_insert_with(|| wholes().map(|it| it.share(HELD_PER_FREE))).clone()
}

/// Requests that were admitted together. The default is for those that are exempt.
#[derive(Default)]
pub struct Admitted {
    account: Option<Arc<Account>>,
    /// From the account's share of the node's budget.
    taken: Load,
    /// By those of the requests that are charged to the node now.
    held: Load,
    /// How many of `taken` count as reads, and how many of `held` are.
    reads_taken: usize,
    reads_held: usize,
    /// The queue of each [`Kind`] when they joined it, themselves included.
    ahead: [usize; 2],
    /// If they have passed a turnstile.
    stub: Option<Stub>,
}

impl Admitted {
    #[inline]
    fn new(account: Option<Arc<Account>>, taken: Load, ahead: [usize; 2]) -> Admitted {
        let held = Load::default();
        Admitted { account, taken, held, reads_taken: 0, reads_held: 0, ahead, stub: None }
    }

    /// Says how many of them are reads. Until it has, or the ledger has seen them, all count as writes.
    #[inline]
    pub fn count_reads(&mut self, reads: usize) {
        let Some(account) = &self.account else { return };
        let before = std::mem::replace(&mut self.reads_taken, reads);
        account.queued_reads.change(Load::requests(before), Load::requests(reads));
        let ([writes_ahead, reads_ahead], more) = (self.ahead, reads.saturating_sub(before));
        self.ahead = [writes_ahead.saturating_sub(more), reads_ahead + more];
    }

    #[inline]
    pub fn prefetch(&self, reach: Reach) {
        self.account.iter().for_each(|account| account.prefetch(reach));
    }

    /// The room that they have taken.
    pub fn load(&self) -> Load {
        self.taken
    }

    /// Empty if they are no user's, and `None` if they are exempt.
    pub fn user_name(&self) -> Option<&str> {
        Some(self.account.as_ref()?.user.as_ref().map_or("", |user| &user.name))
    }

    fn user(&self) -> Option<&User> {
        self.account.as_ref()?.user.as_deref()
    }

    /// See [`Account::uncount_call`].
    pub fn uncount_call(&self) {
        self.account.iter().for_each(|account| account.uncount_call());
    }

    /// Admits more.
    pub fn add(&mut self, load: Load) -> Result<(), Limit> {
        let Some(account) = &self.account else { return Ok(()) };
        account.take(load)?;
        self.taken += load;
        self.ahead[Kind::Write as usize] += load.requests;
        Ok(())
    }

    /// Takes over the room of `later`, which is of the same account, and which no request holds yet.
    pub fn join(&mut self, mut later: Admitted) {
        self.taken += later.taken;
        self.reads_taken += later.reads_taken;
        (self.account, self.ahead) = (later.account.take(), later.ahead);
    }

    /// Gives some of the room that no request holds yet to those that go to another worker.
    pub fn split_off(&mut self, load: Load) -> Admitted {
        let taken = load.beyond(load.beyond(self.taken.beyond(self.held)));
        let mut part = Admitted::new(self.account.clone(), taken, self.ahead);
        // A guess, which each ledger corrects.
        part.reads_taken = self.reads_taken * taken.requests / self.taken.requests.max(1);
        self.reads_taken -= part.reads_taken;
        self.taken -= taken;
        part
    }

    /// Whether some of the requests are no longer charged to the node, or never were, or count as the wrong kind.
    pub fn has_spare_requests(&self) -> bool {
        self.held.requests < self.taken.requests || self.reads_held != self.reads_taken
    }

    /// Gives back what is no longer held. It touches shared counters, so do it once for many requests.
    pub fn settle(&mut self) {
        if let Some(account) = &self.account {
            account.requests.change(std::mem::replace(&mut self.taken, self.held), self.held);
        }
        self.count_reads(self.reads_held);
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        (self.held, self.reads_held) = (Load::default(), 0);
        self.settle();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_of_two_connections_to_a_silent_leader_leave_room_for_another() {
        let admission =
            Arc::new(Admission::new(Load { requests: LEAST_REQUEST_LIMIT, bytes: 16 << 20 }));
        let (silent, sound) = (NodeId(1), NodeId(2));
        let accounts = [(); 2].map(|()| admission.open_account());
        let calls = accounts.iter().flat_map(|it| std::iter::repeat_n(it, 3000));
        let _held: Vec<_> = calls.map(|it| it.forward(silent, OVERHEAD_BYTES)).collect();
        let refusals = accounts.each_ref().map(|it| it.forward(sound, OVERHEAD_BYTES).err());
        assert_eq!(refusals, [None; 2]);
    }

    #[test]
    fn reads_that_queue_for_too_long_are_refused_and_leave_writes_their_room() {
        let node = Arc::new(Admission::new(Load { requests: 4096, bytes: 64 << 20 }));
        let (account, mut ledger) = (node.open_account(), Ledger::new(node, NodeId(1)));
        let (hasty, wait) = (Duration::from_millis(150), Duration::from_millis(100));
        let reads = account.admit_reads(Load::requests(3000), || hasty).unwrap();
        let writes = account.admit(Load::requests(100)).unwrap();
        for _ in 0..10 {
            ledger.record_read_wait(&reads, wait);
            ledger.record_wait(&writes, wait);
            ledger.adapt(wait, 1.0, None);
        }
        assert_eq!(account.room_for_writes(hasty), 0);
        drop(writes);
        assert!((1..100).contains(&account.room_for_writes(hasty)));
        let read_within = |timeout| account.admit_reads(Load::requests(1), || timeout).err();
        assert_eq!([hasty, 20 * hasty].map(read_within), [Some(Limit::Requests), None]);
        drop(reads);
        assert!(read_within(hasty).is_none() && ledger.is_clear());
    }

    #[test]
    fn large_writes_to_a_silent_leader_leave_room_for_the_connections_other_calls() {
        let admission =
            Arc::new(Admission::new(Load { requests: LEAST_REQUEST_LIMIT, bytes: 64 << 20 }));
        let (account, bytes) = (admission.open_account(), 1 << 20);
        let _held = Vec::from_iter(std::iter::from_fn(|| account.forward(NodeId(1), bytes).ok()));
        assert!(
            account.forward(NodeId(2), bytes).is_ok() && account.admit(Load::one(bytes)).is_ok()
        );
    }
}
