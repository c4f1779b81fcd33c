//! Bounds the CPU that TLS handshakes take, since anyone can cause one by replaying a message.
//!
//! Each step of a handshake is charged what it took, and all is given back if credentials follow.
//! So only strangers use up the allowance. While it is spent, addresses take turns, and one with too
//! many waiting is hung up on. Addresses that have shown credentials have an allowance apart, so
//! that peers and users do not queue behind strangers, however many addresses those have. Links from
//! such addresses have a third, so that peers do not queue behind a crowd of users either.
//!
//! An honest crowd can spend an allowance too, on handshakes that are then pushed out half done. So a few
//! connections have *right of way*: they wait for no turn, and the provisional pool shelters them. It is
//! granted only five times a second, and twice more for each connection that shows credentials.
//! Each covers only so much CPU, since a stranger can draw a handshake out.

use std::collections::{HashMap, HashSet};
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, Ipv6Addr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use flotilla_types::Limit;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::refusals::refuse;
use crate::os::process;

/// Each allowance is one part in so many of a core.
const PARTS_OF_A_CORE: u32 = 16;
/// How much of it can be saved up: a few hundred handshakes.
const SAVED: Duration = Duration::from_secs(1);
/// Accepting and closing a connection cost about this much outside its steps, which is more than the cheapest step does.
const CONNECTION_CPU: Duration = Duration::from_micros(250);
/// No handshake is begun behind more, so that those under way end within a client's patience, and
/// before the provisional pool overflows. An address may have no more waiting than there is room left.
const MOST_WAITING: usize = 96;
const RIGHT_OF_WAY_EVERY: Duration = Duration::from_millis(200);
const RIGHTS_OF_WAY_SAVED: u32 = 16;
/// What one covers: several handshakes' worth.
const RIGHT_OF_WAY_CPU: Duration = RIGHT_OF_WAY_EVERY.checked_div(PARTS_OF_A_CORE).unwrap();
/// At least so many of the latest addresses are remembered, and at most twice that.
const KNOWN_ADDRESSES: usize = 16 << 10;

/// Where a connection comes from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Source {
    pub address: IpAddr,
    /// Credentials had come from there before, or a peer had been dialled there.
    pub is_known: bool,
}

#[derive(Default)]
pub struct Handshakes {
    /// The newer, and the older.
    known: Mutex<[HashSet<IpAddr>; 2]>,
    /// For strangers, for addresses that are known, and for links from those.
    allowances: [Allowance; 3],
}

/// It is fair.
type Queue = tokio::sync::Mutex<()>;

#[derive(Default)]
struct Allowance {
    /// Only the first of each address is in it.
    queue: Queue,
    /// Those that have steps waiting, with how many.
    by_address: Mutex<HashMap<IpAddr, (Arc<Queue>, usize)>>,
    waiting: AtomicUsize,
    /// When all that has been taken will have been earned.
    repaid_at: Mutex<Option<Instant>>,
    /// Likewise for rights of way.
    rights_repaid_at: Mutex<Option<Instant>>,
}

/// One connection's.
pub struct Handshake {
    node: Arc<Handshakes>,
    pub source: Source,
    /// Its place among the node's allowances.
    lane: usize,
    pub has_right_of_way: bool,
    charged: Mutex<Duration>,
    is_vouched_for: AtomicBool,
}

/// One commonly has a whole /64.
fn machine_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl Handshakes {
    /// For an address that has shown credentials, or that is a peer's.
    pub fn note_known(&self, address: IpAddr) {
        let [newer, older] = &mut *self.known.lock();
        if newer.insert(machine_of(address)) && newer.len() >= KNOWN_ADDRESSES {
            *older = std::mem::take(newer);
        }
    }

    pub fn begin(self: &Arc<Self>, from: IpAddr) -> Handshake {
        self.begin_as(from, false)
    }

    /// For a connection whose first bytes ask for a link between nodes.
    pub fn begin_link(self: &Arc<Self>, from: IpAddr) -> Handshake {
        self.begin_as(from, true)
    }

    fn begin_as(self: &Arc<Self>, from: IpAddr, wants_link: bool) -> Handshake {
        let address = machine_of(from);
        let is_known = self.known.lock().iter().any(|known| known.contains(&address));
        let source = Source { address, is_known };
        let lane = usize::from(is_known) + usize::from(is_known && wants_link);
        let has_right_of_way = self.allowances[lane].grant_right_of_way();
        let (charged, is_vouched_for) = Default::default();
        Handshake { node: self.clone(), source, lane, has_right_of_way, charged, is_vouched_for }
    }
}

impl Allowance {
    fn has_room_for(&self, address: IpAddr) -> bool {
        let own = self.by_address.lock().get(&address).map_or(0, |(_, count)| *count);
        own + self.waiting.load(Relaxed) < MOST_WAITING
    }

    fn grant_right_of_way(&self) -> bool {
        let (mut repaid_at, now) = (self.rights_repaid_at.lock(), Instant::now());
        let at = repaid_at.map_or(now, |at| at.max(now)) + RIGHT_OF_WAY_EVERY;
        let is_granted = at <= now + RIGHT_OF_WAY_EVERY * RIGHTS_OF_WAY_SAVED;
        if is_granted {
            *repaid_at = Some(at);
        }
        is_granted
    }

    /// For the CPU that a step took beyond what its right of way covered.
    fn forfeit_rights_of_way(&self, cpu: Duration) {
        let (mut repaid_at, now) = (self.rights_repaid_at.lock(), Instant::now());
        *repaid_at = Some(repaid_at.map_or(now, |at| at.max(now)) + cpu * PARTS_OF_A_CORE);
    }

    fn earn_rights_of_way(&self) {
        let mut repaid_at = self.rights_repaid_at.lock();
        *repaid_at = repaid_at.and_then(|at| at.checked_sub(2 * RIGHT_OF_WAY_EVERY));
    }

    /// Until when, if it is.
    fn spent(&self) -> Option<Instant> {
        self.repaid_at.lock().filter(|&at| at > Instant::now() + SAVED).map(|at| at - SAVED)
    }

    fn charge(&self, cpu: Duration) {
        let (mut repaid_at, now) = (self.repaid_at.lock(), Instant::now());
        *repaid_at = Some(repaid_at.map_or(now, |at| at.max(now)) + cpu * PARTS_OF_A_CORE);
    }

    fn give_back(&self, cpu: Duration) {
        let mut repaid_at = self.repaid_at.lock();
        *repaid_at = repaid_at.and_then(|at| at.checked_sub(cpu * PARTS_OF_A_CORE));
    }
}

impl Handshake {
    /// Every step waits for its turn, or many could be begun for nothing and then finished at once.
    pub async fn run<T>(&self, steps: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let mut covered = if self.has_right_of_way { RIGHT_OF_WAY_CPU } else { Duration::ZERO };
        let (mut steps, mut takes_turns) = (pin!(steps), false);
        let mut overhead = CONNECTION_CPU;
        loop {
            if covered.is_zero() {
                if !takes_turns && !self.allowance().has_room_for(self.source.address) {
                    return Err(io::Error::other(refuse(Limit::Connections)));
                }
                takes_turns = true;
                self.take_turn().await;
            }
            let mut has_run = false;
            // Ends with the outcome, or when the next step is due.
            let step = poll_fn(|context| {
                if std::mem::replace(&mut has_run, true) {
                    return Poll::Ready(None);
                }
                let before = process::thread_cpu_time();
                let outcome = steps.as_mut().poll(context);
                let cpu = process::thread_cpu_time().saturating_sub(before)
                    + std::mem::take(&mut overhead);
                // What does not wait must not run up a debt that keeps the others waiting for good.
                if takes_turns || self.allowance().spent().is_none() {
                    self.allowance().charge(cpu);
                    *self.charged.lock() += cpu;
                }
                if !takes_turns && cpu > covered {
                    self.allowance().forfeit_rights_of_way(cpu - covered);
                }
                covered = covered.saturating_sub(cpu);
                outcome.map(Some)
            });
            if let Some(outcome) = step.await {
                return outcome;
            }
        }
    }

    /// The connection has shown credentials.
    pub fn vouch(&self) {
        self.allowance().give_back(std::mem::take(&mut self.charged.lock()));
        if !self.is_vouched_for.swap(true, Relaxed) {
            self.allowance().earn_rights_of_way();
        }
        self.node.note_known(self.source.address);
    }

    fn allowance(&self) -> &Allowance {
        &self.node.allowances[self.lane]
    }

    async fn take_turn(&self) {
        let allowance = self.allowance();
        if allowance.spent().is_none() && allowance.queue.try_lock().is_ok() {
            return;
        }
        let waiting = Waiting::new(allowance, self.source.address);
        let _first_of_its_address = waiting.queue.lock().await;
        let _first = allowance.queue.lock().await;
        while let Some(until) = allowance.spent() {
            sleep_until(until).await;
        }
    }
}

/// A place in an address's queue, which goes with the last of them.
struct Waiting<'a> {
    allowance: &'a Allowance,
    address: IpAddr,
    queue: Arc<Queue>,
}

impl Waiting<'_> {
    fn new(allowance: &Allowance, address: IpAddr) -> Waiting<'_> {
        let mut queues = allowance.by_address.lock();
        let (queue, count) = queues.entry(address).or_default();
        *count += 1;
        allowance.waiting.fetch_add(1, Relaxed);
        Waiting { allowance, address, queue: queue.clone() }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.allowance.waiting.fetch_sub(1, Relaxed);
        let mut queues = self.allowance.by_address.lock();
        let (_, count) = queues.get_mut(&self.address).expect("this place is in it");
        *count -= 1;
        if *count == 0 {
            queues.remove(&self.address);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::stream::{FuturesUnordered, StreamExt};

    use super::*;

    fn burn(cpu: Duration) {
        let end = process::thread_cpu_time() + cpu;
        while process::thread_cpu_time() < end {}
    }

    /// Takes a millisecond of CPU.
    async fn shake(handshake: &Handshake) -> io::Result<()> {
        let work = async {
            burn(Duration::from_millis(1));
            Ok(())
        };
        handshake.run(work).await
    }

    fn from(node: &Arc<Handshakes>, host: u8) -> Handshake {
        Handshake { has_right_of_way: false, ..node.begin([10, 0, 0, host].into()) }
    }

    #[tokio::test(start_paused = true)]
    async fn rights_of_way_come_slowly_unless_credentials_follow() {
        let node = Arc::<Handshakes>::default();
        let begin = |_| node.begin([10, 0, 0, 1].into());
        let granted = || (0..1000).map(begin).filter(|it| it.has_right_of_way).count();
        assert_eq!([granted(), granted()], [RIGHTS_OF_WAY_SAVED as usize, 0]);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_eq!(granted(), 5);
        from(&node, 2).vouch();
        assert_eq!(granted(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_earns_rights_of_way_once_however_many_requests_it_makes() {
        let node = Arc::<Handshakes>::default();
        let begin = |_| node.begin([10, 0, 0, 1].into());
        let granted = || (0..1000).map(begin).filter(|it| it.has_right_of_way).count();
        let user = from(&node, 2);
        granted();
        (0..5).for_each(|_| user.vouch());
        assert_eq!(granted(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_handshake_that_is_drawn_out_loses_its_right_of_way() {
        let handshake = Arc::<Handshakes>::default().begin([10, 0, 0, 1].into());
        handshake.allowance().charge(SAVED);
        let mut steps = 0;
        let work = poll_fn(|context| {
            burn(Duration::from_millis(1));
            steps += 1;
            context.waker().wake_by_ref();
            if steps < 100 { Poll::Pending } else { Poll::Ready(Ok(())) }
        });
        assert!(tokio::time::timeout(SAVED, handshake.run(work)).await.is_err());
        assert!((1..=13).contains(&steps), "{steps}");
    }

    #[tokio::test(start_paused = true)]
    async fn one_costly_step_takes_as_many_rights_of_way_as_it_is_worth() {
        let node = Arc::<Handshakes>::default();
        let begin = |_| node.begin([10, 0, 0, 1].into());
        let work = async {
            burn(Duration::from_millis(100));
            Ok(())
        };
        begin(0).run(work).await.unwrap();
        assert!((0..1000).map(begin).filter(|it| it.has_right_of_way).count() <= 8);
    }

    #[tokio::test(start_paused = true)]
    async fn handshakes_that_lead_to_credentials_never_wait() {
        let node = Arc::default();
        for _ in 0..200 {
            let handshake = from(&node, 1);
            assert!(matches!(shake(&handshake).now_or_never(), Some(Ok(()))));
            handshake.vouch();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_needs_no_turn_behind_a_crowd_unless_its_address_is_a_strangers() {
        let node = Arc::<Handshakes>::default();
        from(&node, 1).vouch();
        let is_served_at_once = |host| {
            from(&node, host).allowance().charge(SAVED);
            let link = node.begin_link([10, 0, 0, host].into());
            shake(&Handshake { has_right_of_way: false, ..link }).now_or_never().is_some()
        };
        assert_eq!([1, 2].map(is_served_at_once), [true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_refused_while_other_addresses_have_their_turn_and_known_ones_need_none() {
        let node = Arc::default();
        from(&node, 1).vouch();
        from(&node, 2).allowance().charge(SAVED);
        let visit = async |host| (host, shake(&from(&node, host)).await.is_ok());
        let hosts = [2; MOST_WAITING / 2 + 1].into_iter().chain([3, 1]);
        let outcomes: Vec<_> = FuturesUnordered::from_iter(hosts.map(visit)).collect().await;
        assert_eq!(outcomes[..4], [(2, false), (1, true), (2, true), (3, true)]);
        assert!(node.allowances[0].by_address.lock().is_empty());
    }
}
