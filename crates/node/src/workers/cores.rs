//! Runs the lanes of a big turn on several cores.

use std::cell::OnceCell;

use flotilla_multiraft::Cores;
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// The host thread and its helpers, which start with the first big turn.
pub struct Crew {
    helpers: usize,
    pool: OnceCell<ThreadPool>,
}

impl Crew {
    pub fn new(threads: usize) -> Crew {
        Crew { helpers: threads - 1, pool: OnceCell::new() }
    }

    fn pool(&self) -> &ThreadPool {
        self.pool.get_or_init(|| {
            let builder = ThreadPoolBuilder::new().thread_name(|_| "lane".into());
            builder.num_threads(self.helpers).build().expect("the system allows a few threads")
        })
    }
}

impl Cores for Crew {
    fn for_each<T: Send>(&self, items: &mut [T], work: impl Fn(&mut T) + Sync) {
        if self.helpers == 0 {
            return items.iter_mut().for_each(work);
        }
        let items = Mutex::new(items.iter_mut());
        let next = || items.lock().next();
        let take_part = || std::iter::from_fn(next).for_each(&work);
        self.pool().in_place_scope(|scope| {
            (0..self.helpers).for_each(|_| scope.spawn(|_| take_part()));
            take_part();
        });
    }
}
