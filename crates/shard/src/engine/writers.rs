//! The threads among which a large checkpoint is divided.

use std::fmt;
use std::sync::{Arc, OnceLock};

use rayon::{ThreadPool, ThreadPoolBuilder};

/// By default there is only the thread that commits.
#[derive(Clone, Default)]
pub struct Writers(Option<Arc<Helpers>>);

/// Is given each piece of a helper's work, and runs it.
type Wrapper = dyn Fn(&mut dyn FnMut()) + Send + Sync;

struct Helpers {
    count: usize,
    /// Most nodes never have so large a checkpoint. `None` if the threads could not be started.
    pool: OnceLock<Option<ThreadPool>>,
    least_bytes: usize,
    wrapper: Box<Wrapper>,
}

impl Helpers {
    fn pool(&self) -> Option<&ThreadPool> {
        let builder = ThreadPoolBuilder::new().num_threads(self.count);
        self.pool.get_or_init(|| builder.thread_name(|_| "checkpoint".into()).build().ok()).as_ref()
    }
}

impl Writers {
    /// The thread that commits is one of the `count`. None is given less than `least_bytes`.
    pub fn new(
        count: usize,
        least_bytes: usize,
        wrapper: impl Fn(&mut dyn FnMut()) + Send + Sync + 'static,
    ) -> Writers {
        let (count, pool, wrapper) = (count.saturating_sub(1), OnceLock::new(), Box::new(wrapper));
        Writers((count > 0).then(|| Arc::new(Helpers { count, pool, least_bytes, wrapper })))
    }

    /// Cuts `items` into stretches of about equal bytes, one for each writer that is worth waking.
    /// The first has `other_bytes` of work besides.
    pub(crate) fn divide<'a, T>(
        &self,
        items: &'a [T],
        other_bytes: usize,
        bytes_of: impl Fn(&T) -> usize,
        stay_together: impl Fn(&T, &T) -> bool,
    ) -> Vec<&'a [T]> {
        let Some(helpers) = &self.0 else { return vec![items] };
        let sizes: Vec<usize> = items.iter().map(bytes_of).collect();
        let total = other_bytes + sizes.iter().sum::<usize>();
        let count = (total / helpers.least_bytes).clamp(1, helpers.count + 1);
        let (mut stretches, mut start, mut bytes) = (Vec::new(), 0, other_bytes);
        for end in 1..items.len() {
            bytes += sizes[end - 1];
            let is_long = bytes > total / count * (stretches.len() + 1);
            if is_long
                && stretches.len() + 1 < count
                && !stay_together(&items[end - 1], &items[end])
            {
                stretches.push(&items[std::mem::replace(&mut start, end)..end]);
            }
        }
        stretches.push(&items[start..]);
        stretches
    }

    /// Gives each of `shares` a thread, and returns once all are done.
    pub(crate) fn for_each<T: Send>(&self, shares: &mut [T], work: impl Fn(&mut T) + Sync) {
        let helpers = self.0.as_ref().filter(|_| shares.len() > 1);
        let started = helpers.and_then(|it| Some((it, it.pool()?)));
        let (Some((helpers, pool)), [own, others @ ..]) = (started, &mut *shares) else {
            return shares.iter_mut().for_each(work);
        };
        pool.in_place_scope(|scope| {
            for share in others {
                scope.spawn(|_| (helpers.wrapper)(&mut || work(share)));
            }
            work(own);
        });
    }
}

impl fmt::Debug for Writers {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let helpers = self.0.as_ref().map_or(0, |it| it.count);
        write!(formatter, "Writers({})", helpers + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_is_divided_by_its_bytes_and_never_within_a_slot() {
        let writers = Writers::new(3, 10, |work| work());
        let lengths = |items: &[(u8, usize)]| -> Vec<usize> {
            let stretches = writers.divide(items, 0, |it| it.1, |a, b| a.0 == b.0);
            stretches.iter().map(|it| it.len()).collect()
        };
        assert_eq!(lengths(&[]), [0]);
        assert_eq!(lengths(&[(1, 9), (2, 9)]), [2]);
        assert_eq!(lengths(&[(1, 31), (2, 10), (3, 10), (4, 10), (5, 29)]), [1, 3, 1]);
        assert_eq!(lengths(&[(1, 31), (1, 10), (3, 10), (4, 10), (4, 29)]), [2, 3]);
    }

    #[test]
    fn the_writer_that_has_other_work_gets_fewer_items() {
        let writers = Writers::new(3, 10, |work| work());
        let stretches = writers.divide(&[10; 22], 85, |&bytes| bytes, |_, _| false);
        assert!(stretches.iter().map(|it| it.len()).eq([2, 10, 10]));
    }

    #[test]
    fn helpers_are_started_only_for_a_checkpoint_that_is_divided() {
        let writers = Writers::new(3, 10, |work| work());
        let have_started = [1, 2].map(|shares| {
            let mut done = vec![false; shares];
            writers.for_each(&mut done, |it| *it = true);
            assert!(done.iter().all(|&it| it));
            writers.0.as_ref().unwrap().pool.get().is_some()
        });
        assert_eq!(have_started, [false, true]);
    }
}
