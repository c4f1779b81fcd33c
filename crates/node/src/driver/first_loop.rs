//! The first loop, which reads the sockets to peers, hears the disk, and decides how many loops there are.
//!
//! Peers and the disk are heard before clients, and a turn takes only so many requests, so no load
//! can keep a node from its heartbeats.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use flotilla_multiraft::Input;
use mio::{Events, Poll};

use super::alarm::Alarm;
use super::bell::Ring;
use super::handle::Message;
use super::loops::Loop;
use super::upkeep::Upkeep;
use super::{Driver, UPKEEP_INTERVAL};
use crate::lifecycle::failure;
use crate::os::clock;
use crate::os::slice::Slice;

pub struct FirstLoop {
    driver: Arc<Driver>,
    turns: Loop,
    poll: Poll,
    alarm: Alarm,
    upkeep: Upkeep,
}

impl FirstLoop {
    pub fn new(driver: Driver, poll: Poll, upkeep: Upkeep) -> io::Result<FirstLoop> {
        let (driver, alarm) = (Arc::new(driver), Alarm::new(poll.registry())?);
        Ok(FirstLoop { turns: Loop::new(0, driver.clone()), driver, poll, alarm, upkeep })
    }

    pub fn run(mut self) -> ! {
        Slice::Loop.give_to_this_thread();
        let mut events = Events::with_capacity(256);
        let driver = self.driver.clone();
        driver.send(Instant::now());
        driver.regroup(driver.handle.grouping().loops);
        loop {
            self.wait(&mut events);
            let began = Instant::now();
            self.hear(began, true);
            if self.upkeep.run_if_due(&driver, began) {
                driver.links.lock().tend(began);
            }
            self.take_turn(began, true);

            // Past the rest, the process may have been paused, and peers must be heard first.
            while let plan = self.turns.plan
                && plan.awaits_sync
                && driver.handle.bell(0).wait(Ring::Message, clock::until(plan.rests_until))
                && clock::moment() < plan.rests_until
            {
                let began = Instant::now();
                self.hear(began, false);
                self.take_turn(began, false);
            }
            // Nothing wakes this sleep: whatever arrives meanwhile costs no system call.
            std::thread::sleep(clock::until(self.turns.plan.rests_until));
        }
    }

    /// Returns when there is something to do. While requests gather, their arrival wakes nobody.
    fn wait(&mut self, events: &mut Events) {
        let now = clock::moment();
        let (least, due) = self.turns.plan.wait(now);
        let bell = self.driver.handle.bell(0);
        let is_idle = now < due && bell.prepare_to_poll(least);
        if is_idle {
            self.alarm.ring_by(due, now).unwrap_or_else(|error| failure::stop(error));
        }
        let mut timeout = if is_idle { 2 * UPKEEP_INTERVAL } else { Duration::ZERO };
        while let Err(error) = self.poll.poll(events, Some(timeout)) {
            if error.kind() != ErrorKind::Interrupted {
                failure::stop(error);
            }
            // The process was paused. See what came meanwhile, before judging anyone silent.
            timeout = Duration::ZERO;
        }
        let mut links = self.driver.links.lock();
        events.iter().for_each(|event| links.note(event));
    }

    /// Frames are read and checked before the hub is locked.
    fn hear(&mut self, began: Instant, reads_sockets: bool) {
        self.driver.handle.bell(0).clear();
        let (mut inputs, mut questions) = (Vec::<Input>::new(), Vec::new());
        // Until the hub knows of a new session, no other loop may send what was meant for the old one.
        let mut links = self.driver.links.lock();
        for message in self.driver.handle.take_messages() {
            match message {
                Message::Input(input) => inputs.push(input),
                Message::Connected(connection) => links.adopt(connection, began),
                Message::Inspect(question) => questions.push(question),
            }
        }
        let read_at = reads_sockets.then(clock::moment);
        if reads_sockets {
            inputs.extend(links.receive(began));
        }
        let (mut hub, now) = (self.driver.hub.lock(), clock::now());
        inputs.into_iter().for_each(|input| hub.handle(now, input));
        questions.into_iter().for_each(|question| question(&mut hub.supervisor));
        hub.heard_at = read_at.unwrap_or(hub.heard_at);
        drop((hub, links));
        self.driver.heard.notify_all();
    }

    fn take_turn(&mut self, began: Instant, hears_clients: bool) {
        self.turns.take_turn(began, hears_clients);
        self.driver.pools.hurry(self.turns.plan.period);
    }
}
