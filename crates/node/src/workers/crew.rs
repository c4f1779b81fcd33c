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
    fn for_each<T: Send>(&self, items: &mut [T], work: impl Fn(&mut T) + Sync) {
        if flotilla_types::tune!("OLDCREW", 0) == 1 {
            use rayon::prelude::*;
            return self.0.install(|| items.par_iter_mut().with_max_len(1).for_each(&work));
        }
        let (count, threads) = (items.len(), self.0.current_num_threads());
        let unclaimed: Vec<_> = items.iter_mut().map(|item| Mutex::new(Some(item))).collect();
        let shift = || {
            let me = self.0.current_thread_index().unwrap_or(0);
            let own = me * count / threads..(me + 1) * count / threads;
            // Others' lanes are taken from the end that they will reach last.
            for index in own.chain((0..count).rev()) {
                let item = unclaimed[index].lock().take();
                item.map(&work);
            }
        };
        self.0.scope(|scope| {
            (1..threads).for_each(|_| scope.spawn(|_| shift()));
            shift();
        });
    }
}
