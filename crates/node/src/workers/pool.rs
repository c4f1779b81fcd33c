//! A queue served by threads that start when there is work and end when there has long been none.
//!
//! The queue has no bound of its own: the host bounds its jobs, and admission bounds the reads.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::{failure, process};

const IDLE_LIFETIME: Duration = Duration::from_secs(5);
/// Waking a thread costs about as much as a few cached reads, so each is woken for many.
const TASKS_PER_WAKE: usize = 128;
const FEW_TASKS: usize = 8;

#[derive(Clone, Copy)]
pub struct Settings {
    pub name: &'static str,
    pub max_threads: usize,
    /// How far the threads stand back from the rest of the node, as for `nice`.
    pub niceness: i32,
}

pub struct Pool<T>(Arc<Shared<T>>);

struct Shared<T> {
    settings: Settings,
    work: Box<dyn Fn(T) + Send + Sync>,
    state: Mutex<State<T>>,
    arrived: Condvar,
}

struct State<T> {
    queue: VecDeque<T>,
    threads: usize,
}

impl<T: Send + 'static> Pool<T> {
    pub fn new(settings: Settings, work: impl Fn(T) + Send + Sync + 'static) -> Pool<T> {
        let state = Mutex::new(State { queue: VecDeque::new(), threads: 0 });
        Pool(Arc::new(Shared { settings, work: Box::new(work), state, arrived: Condvar::new() }))
    }

    /// Never waits for a task. Each call sets more threads going if tasks are left over, so one
    /// slow task holds up no other.
    pub fn submit(&self, tasks: impl IntoIterator<Item = T>) {
        let waiting = {
            let mut state = self.0.state.lock();
            state.queue.extend(tasks);
            state.queue.len()
        };
        // Many tasks mean a busy host, which will soon call again and find what is left.
        let threads =
            if waiting < FEW_TASKS { waiting.min(2) } else { 1 + waiting / TASKS_PER_WAKE };
        for _ in 0..threads {
            if !self.0.arrived.notify_one() && !self.add_thread() {
                break;
            }
        }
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

impl<T> Shared<T> {
    fn serve(&self) {
        process::be_nice(self.settings.niceness);
        let mut state = self.state.lock();
        loop {
            if let Some(task) = state.queue.pop_front() {
                MutexGuard::unlocked(&mut state, || (self.work)(task));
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
        let settings = Settings { name: "test", max_threads: 2, niceness: 0 };
        let pool = Pool::new(settings, |task: Task| task());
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
}
