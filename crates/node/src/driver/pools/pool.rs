//! A queue served by threads that start when there is work and end when there has long been none.
//!
//! The queue has no bound of its own: the host bounds its jobs, and admission bounds the reads.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::lifecycle::failure;
use crate::os::process;

const IDLE_LIFETIME: Duration = Duration::from_secs(5);
/// So many tasks are worth a thread, and wait for no rest to end.
const ENOUGH_TASKS: usize = 8;

#[derive(Clone, Copy)]
pub struct Settings {
    pub name: &'static str,
    pub max_threads: usize,
    /// How many tasks a thread takes at once, and so how many it is woken for.
    pub batch: usize,
    /// How far the threads stand back from the rest of the node, as for `nice`.
    pub niceness: i32,
}

/// What one thread does with each batch of tasks.
pub type Worker<T> = Box<dyn FnMut(Vec<T>)>;

pub struct Pool<T>(Arc<Shared<T>>);

struct Shared<T> {
    settings: Settings,
    new_worker: Box<dyn Fn() -> Worker<T> + Send + Sync>,
    state: Mutex<State<T>>,
    arrived: Condvar,
}

struct State<T> {
    queue: VecDeque<T>,
    threads: usize,
    rest: Duration,
    /// Whether a thread will soon look at the queue without being woken.
    is_one_resting: bool,
}

impl<T: Send + 'static> Pool<T> {
    /// Each thread calls `new_worker` once.
    pub fn new(
        settings: Settings,
        new_worker: impl Fn() -> Worker<T> + Send + Sync + 'static,
    ) -> Pool<T> {
        let (queue, threads, rest, is_one_resting) = Default::default();
        let state = Mutex::new(State { queue, threads, rest, is_one_resting });
        Pool(Arc::new(Shared {
            settings,
            new_worker: Box::new(new_worker),
            state,
            arrived: Condvar::new(),
        }))
    }

    /// Never waits for a task. Each call sets more threads going if tasks are left over, so one
    /// slow task holds up only those of its own batch.
    pub fn submit(&self, tasks: impl IntoIterator<Item = T>) {
        let waiting = {
            let mut state = self.0.state.lock();
            state.queue.extend(tasks);
            state.due()
        };
        for _ in 0..waiting.div_ceil(self.0.settings.batch) {
            if !self.0.arrived.notify_one() && !self.add_thread() {
                break;
            }
        }
    }

    /// After a short batch, one thread sleeps this long, and the next few tasks wait for it.
    pub fn set_rest(&self, rest: Duration) {
        self.0.state.lock().rest = rest;
    }

    fn add_thread(&self) -> bool {
        let mut state = self.0.state.lock();
        if state.threads == self.0.settings.max_threads || state.queue.is_empty() {
            return false;
        }
        state.threads += 1;
        drop(state);
        let shared = self.0.clone();
        failure::spawn(shared.settings.name, move || shared.serve());
        true
    }
}

impl<T> State<T> {
    /// How many tasks should be taken now.
    fn due(&self) -> usize {
        if self.is_one_resting && self.queue.len() < ENOUGH_TASKS { 0 } else { self.queue.len() }
    }
}

impl<T> Shared<T> {
    fn serve(&self) {
        process::be_nice(self.settings.niceness);
        let mut work = (self.new_worker)();
        let mut state = self.state.lock();
        loop {
            let count = state.due().min(self.settings.batch);
            if count > 0 {
                let tasks = state.queue.drain(..count).collect();
                MutexGuard::unlocked(&mut state, || work(tasks));
                let State { rest, is_one_resting, .. } = *state;
                if count + state.queue.len() < ENOUGH_TASKS && !is_one_resting && !rest.is_zero() {
                    state.is_one_resting = true;
                    MutexGuard::unlocked(&mut state, || std::thread::sleep(rest));
                    state.is_one_resting = false;
                }
            } else if self.arrived.wait_for(&mut state, IDLE_LIFETIME).timed_out()
                && state.queue.is_empty()
            {
                state.threads -= 1;
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_stuck_task_holds_up_no_other() {
        type Task = Box<dyn FnOnce() + Send>;
        let settings = Settings { name: "test", max_threads: 2, batch: 1, niceness: 0 };
        let pool = Pool::new(settings, || {
            Box::new(|tasks: Vec<Task>| tasks.into_iter().for_each(|task| task()))
        });
        let (release, stuck) = mpsc::channel::<()>();
        let (done, finished) = mpsc::channel();

        pool.submit([Box::new(move || stuck.recv().unwrap()) as Task]);
        for number in 0..1000 {
            let done = done.clone();
            pool.submit([Box::new(move || done.send(number).unwrap()) as Task]);
            assert_eq!(finished.recv(), Ok(number));
        }
        release.send(()).unwrap();
    }

    /// It has just done one task, and tells the size of each further batch.
    fn resting_pool(rest: Duration) -> (Pool<()>, mpsc::Receiver<usize>) {
        let settings = Settings { name: "test", max_threads: 2, batch: 100, niceness: 0 };
        let (done, batches) = mpsc::channel();
        let pool = Pool::new(settings, move || {
            let done = done.clone();
            Box::new(move |tasks| done.send(tasks.len()).unwrap())
        });
        pool.set_rest(rest);
        pool.submit([()]);
        assert_eq!(batches.recv(), Ok(1));
        (pool, batches)
    }

    #[test]
    fn tasks_gather_during_a_rest_but_only_until_there_are_enough() {
        let (pool, batches) = resting_pool(Duration::from_secs(3600));
        while !pool.0.state.lock().is_one_resting {
            std::thread::yield_now();
        }
        for _ in 0..ENOUGH_TASKS {
            assert!(batches.recv_timeout(Duration::from_millis(5)).is_err());
            pool.submit([()]);
        }
        assert_eq!(batches.recv(), Ok(ENOUGH_TASKS));
    }

    #[test]
    fn a_task_that_comes_during_a_rest_needs_no_further_call_to_be_done() {
        let (pool, batches) = resting_pool(Duration::from_millis(1));
        for _ in 0..100 {
            pool.submit([()]);
            assert_eq!(batches.recv(), Ok(1));
        }
    }
}
