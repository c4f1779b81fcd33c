//! The threads that feed the pure supervisor and workers, and carry out what they decide.
//!
//! ```text
//! front end ─► inbox ─► loop 1: workers ─┐        ┌─► WAL writer: one order of batches, one sync for all
//!           ─► inbox ─► loop n: workers ─┴─► hub ─┴─► the sockets to peers, which loop 0 reads
//! ```
//!
//! A lightly loaded node has only loop 0, which then runs every worker too: see `grouping`. No loop
//! waits for the disk, a socket or a client. Locks are taken in this order: stations, the links, the hub.

mod alarm;
mod bell;
mod callers;
mod first_loop;
mod grouping;
mod handle;
mod hub;
mod inbox;
mod loops;
mod mailbox;
mod parts;
pub mod pools;
mod seating;
mod station;
mod submission;
mod subscribers;
mod sync_ration;
mod tray;
mod turnstile;
mod upkeep;
mod wal_writer;

use std::sync::Arc;
use std::time::{Duration, Instant};

use flotilla_multiraft::Host;
use flotilla_multiraft::admission::{Admission, Ledger};
use parking_lot::{Condvar, Mutex};

use self::bell::Ring;
pub use self::first_loop::FirstLoop;
pub use self::handle::{HostHandle, Message, Status};
pub use self::hub::Hub;
use self::loops::Loop;
pub use self::mailbox::{Mailbox, to_wire};
use self::pools::Pools;
use self::station::Station;
pub use self::submission::{Call, Part, Requester, Submission, confine};
pub use self::subscribers::{Listener, Subscriber, Wishes, new_stream_id};
pub use self::tray::{Address, Bundle, Parcel, Tray};
pub use self::upkeep::Upkeep;
use crate::lifecycle::failure;
use crate::telemetry::loop_meter::MOST_LOOPS;
use crate::telemetry::metrics::Metrics;
use crate::transport::Links;

/// Upkeep rides on any turn this long after the last, and gets one of its own after twice as long.
const UPKEEP_INTERVAL: Duration = Duration::from_millis(100);

/// What the loops share.
pub struct Driver {
    hub: Mutex<Hub>,
    /// Only the first loop reads them. Any loop sends.
    links: Mutex<Links>,
    /// The first loop has read the sockets.
    heard: Condvar,
    /// By the workers' numbers.
    stations: Vec<Mutex<Station>>,
    /// By the loops' numbers.
    has_thread: Mutex<[bool; MOST_LOOPS]>,
    handle: Arc<HostHandle>,
    pools: Pools,
    admission: Arc<Admission>,
    metrics: Arc<Metrics>,
    on_healed: Box<dyn Fn() + Send + Sync>,
}

impl Driver {
    /// `on_healed` is called once the node is a full member of all its groups. It must not block.
    pub fn new(
        host: Host,
        handle: Arc<HostHandle>,
        pools: Pools,
        links: Links,
        admission: &Arc<Admission>,
        metrics: Arc<Metrics>,
        on_healed: Box<dyn Fn() + Send + Sync>,
    ) -> Driver {
        let (supervisor, workers) = host.into_parts();
        let ledger = || Ledger::new(admission.clone(), supervisor.node());
        Driver {
            stations: workers.into_iter().map(|it| Station::new(it, ledger()).into()).collect(),
            hub: Mutex::new(Hub::new(supervisor)),
            links: Mutex::new(links),
            heard: Condvar::new(),
            has_thread: Mutex::new(std::array::from_fn(|number| number == 0)),
            handle,
            pools,
            admission: admission.clone(),
            metrics,
            on_healed,
        }
    }

    /// Sends all frames that are in the hub, whichever loops made them.
    fn send(&self, now: Instant) {
        let (mut links, mut hub) = (self.links.lock(), self.hub.lock());
        let frames = std::mem::take(&mut hub.frames);
        let status =
            std::mem::take(&mut hub.neighbours_changed).then(|| Status::of(&hub.supervisor));
        drop(hub);
        self.metrics.frames_dropped.inc_by(links.send(frames, now));
        if let Some(status) = status {
            links.set_neighbours(status.neighbours.iter().copied());
            self.handle.publish(status);
        }
        if links.has_unread() {
            self.handle.bell(0).ring(Ring::Work);
        }
    }

    /// Has so many `loops` run the workers from their next turns on.
    fn regroup(self: &Arc<Self>, loops: usize) {
        let mut has_thread = self.has_thread.lock();
        let grouping = self.handle.set_loops(loops);
        for number in grouping.workers.all().iter().map(|worker| grouping.loop_of(worker)) {
            if !std::mem::replace(&mut has_thread[number], true) {
                let new = Loop::new(number, self.clone());
                failure::spawn("loop", move || new.run());
            }
        }
        (0..=grouping.workers.get()).for_each(|number| self.handle.bell(number).ring(Ring::Work));
    }

    /// After a no, the loop's thread must end.
    fn keeps_loop(&self, number: usize) -> bool {
        let has_workers = || !self.handle.grouping().workers_of(number).is_empty();
        has_workers() || {
            let mut has_thread = self.has_thread.lock();
            has_thread[number] = has_workers();
            has_thread[number]
        }
    }
}
