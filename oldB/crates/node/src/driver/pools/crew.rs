//! Runs the lanes of a big turn on several cores.

use flotilla_multiraft::Cores;
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// The host thread and its helpers. Each starts with the same lanes in every turn, since their
/// replicas are in its core's cache, and then takes any that nobody has begun. So the host thread
/// never waits for a helper to be given a core.
pub struct Crew(ThreadPool);

impl Crew {
    /// Call it on the host thread.
    pub fn new(threads: usize) -> std::io::Result<Crew> {
        let builder = ThreadPoolBuilder::new().num_threads(threads).use_current_thread();
        builder.thread_name(|_| "lane".into()).build().map(Crew).map_err(std::io::Error::other)
    }
}

impl Cores for Crew {
    fn for_each<T: Send>(
        &self,
        items: &mut [T],
        worth_threads: usize,
        work: impl Fn(&mut T) + Sync,
    ) {
        let (count, threads) = (items.len(), self.0.current_num_threads());
        let helpers = worth_threads.clamp(1, threads) - 1;
        if helpers == 0 {
            return items.iter_mut().for_each(work);
        }
        let unclaimed: Vec<_> = items.iter_mut().map(|item| Mutex::new(Some(item))).collect();
        let shift = || {
            let me = self.0.current_thread_index().unwrap_or(0);
            let own = me * count / threads..(me + 1) * count / threads;
            // Others' lanes are taken from the end that they will reach last.
            for index in own.chain((0..count).rev()) {
                let item = unclaimed[index].lock().take();
                item.into_iter().for_each(&work);
            }
        };
        self.0.scope(|scope| {
            (0..helpers).for_each(|_| scope.spawn(|_| shift()));
            shift();
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_lane_runs_once_however_many_threads_take_part() {
        let (crew, mut runs) = (Crew::new(3).unwrap(), [0; 16]);
        (0..5).for_each(|threads| crew.for_each(&mut runs, threads, |count| *count += 1));
        assert_eq!(runs, [5; 16]);
    }
}
