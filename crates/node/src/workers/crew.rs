//! Runs the lanes of a big turn on several cores.

use flotilla_multiraft::Cores;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// The host thread and its helpers. The host thread is a member of the pool, and takes back any
/// lane that no helper has begun, so it never waits for one to be given a core.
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
        self.0.install(|| items.par_iter_mut().with_max_len(1).for_each(&work));
    }
}
