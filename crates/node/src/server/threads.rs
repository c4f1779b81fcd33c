//! Which of the front end's threads serves a new connection.
//!
//! A few busy connections cost little for each call, and a further thread would only add its wake-ups. Many quiet
//! ones put most of a node's work here, in the sockets. So threads are started as connections grow in number.
//! See journal/decisions/calls-as-rows.md.

use std::io;
use std::sync::Arc;

use rand::seq::IndexedRandom;
use tokio::runtime::{Handle, Runtime};

use super::rounds::Rounds;
use crate::api::Front;
use crate::os::process;
use crate::os::runtime::{self, Pause};

const CONNECTIONS_PER_THREAD: usize = 64;
/// A thread that falls behind finds more calls in each connection, and serves so many in about 8 ms whatever the load.
const MOST_CONNECTIONS_PER_THREAD: usize = 512;

pub struct Threads {
    front: Arc<Front>,
    pause: Arc<Pause>,
    /// Each open connection holds its thread.
    started: Vec<Arc<Thread>>,
}

pub struct Thread {
    pub runtime: Handle,
    pub(super) rounds: Rounds,
}

impl Thread {
    fn on(runtime: Handle, sockets: mio::Poll, front: &Arc<Front>) -> io::Result<Arc<Thread>> {
        Ok(Arc::new(Thread { rounds: Rounds::start(front.clone(), &runtime, sockets)?, runtime }))
    }
}

impl Threads {
    /// The first is the calling one, which also runs whatever belongs to no connection.
    pub fn new(front: Arc<Front>, pause: Arc<Pause>) -> Threads {
        let first = mio::Poll::new().and_then(|it| Thread::on(Handle::current(), it, &front));
        Threads {
            started: vec![first.expect("a node that starts has a file to spare")],
            front,
            pause,
        }
    }

    fn start_another(&self) -> io::Result<Arc<Thread>> {
        let sockets = mio::Poll::new()?;
        // A runtime that cannot start its thread is dropped, and Tokio panics if a task does that.
        let pause = self.pause.clone();
        let started = std::thread::Builder::new().spawn(|| runtime::start(pause))?.join();
        let runtime: &Runtime = Box::leak(Box::new(started.expect("a panic ends the process")?));
        Thread::on(runtime.handle().clone(), sockets, &self.front)
    }

    pub fn is_any_late(&self) -> bool {
        self.started.iter().any(|thread| thread.rounds.is_late())
    }

    /// One of those with the fewest connections.
    pub fn choose(&mut self) -> Arc<Thread> {
        let connections = |thread: &Arc<Thread>| Arc::strong_count(thread) - 1;
        let wanted = wanted(self.started.iter().map(connections).sum(), process::cores());
        if self.started.len() < wanted {
            match self.start_another() {
                Ok(thread) => self.started.push(thread),
                Err(error) => tracing::warn!(%error, "cannot start another thread for clients"),
            }
        }
        let mut loads = Vec::from_iter(self.started.iter().map(|it| (connections(it), it)));
        loads.truncate(wanted);
        let fewest = loads.iter().map(|&(count, _)| count).min();
        loads.retain(|&(count, _)| Some(count) == fewest);
        // Not in turn, as clients that each open two connections would then load one thread.
        loads.choose(&mut rand::rng()).expect("there is a thread").1.clone()
    }
}

/// Beyond half of the cores, threads would queue for those of the loops, so only a crowd that needs them gets more.
/// However small the calls are, the loops and the engine need a quarter of the cores.
fn wanted(connections: usize, cores: usize) -> usize {
    let least = (cores + 2).div_ceil(4).min(4);
    let worthwhile = (1 + connections / CONNECTIONS_PER_THREAD).min(cores / 2);
    let needed = 1 + connections / MOST_CONNECTIONS_PER_THREAD;
    worthwhile.max(needed).clamp(least, (3 * cores).div_ceil(4))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_gets_more_threads_than_a_few_clients() {
        let on = |cores| [4, 300, 5000].map(|connections| wanted(connections, cores));
        assert_eq!([1, 2, 8, 32].map(on), [[1, 1, 1], [1, 1, 2], [3, 4, 6], [4, 5, 16]]);
    }
}
