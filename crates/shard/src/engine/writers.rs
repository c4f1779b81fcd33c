//! The threads among which a large checkpoint is divided.

use std::sync::Arc;
use std::{fmt, io};

use rayon::{ThreadPool, ThreadPoolBuilder};

/// By default there is only the thread that commits.
#[derive(Clone, Default)]
pub struct Writers(Option<Arc<Helpers>>);

/// Is given each piece of a helper's work, and runs it.
type Wrapper = dyn Fn(&mut dyn FnMut()) + Send + Sync;

struct Helpers {
    pool: ThreadPool,
    least_bytes: usize,
    wrapper: Box<Wrapper>,
}

impl Writers {
    /// The thread that commits is one of the `count`. None is given less than `least_bytes`.
    pub fn start(
        count: usize,
        least_bytes: usize,
        wrapper: impl Fn(&mut dyn FnMut()) + Send + Sync + 'static,
    ) -> io::Result<Writers> {
        if count <= 1 {
            return Ok(Writers::default());
        }
        let builder = ThreadPoolBuilder::new().num_threads(count - 1);
        let pool =
            builder.thread_name(|_| "checkpoint".into()).build().map_err(io::Error::other)?;
        Ok(Writers(Some(Arc::new(Helpers { pool, least_bytes, wrapper: Box::new(wrapper) }))))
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
        let count = (total / helpers.least_bytes).clamp(1, helpers.pool.current_num_threads() + 1);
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
        let (Some(helpers), [own, others @ ..]) = (&self.0, &mut *shares) else {
            return shares.iter_mut().for_each(work);
        };
        helpers.pool.in_place_scope(|scope| {
            for share in others {
                scope.spawn(|_| (helpers.wrapper)(&mut || work(share)));
            }
            work(own);
        });
    }
}

impl fmt::Debug for Writers {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let helpers = self.0.as_ref().map_or(0, |it| it.pool.current_num_threads());
        write!(formatter, "Writers({})", helpers + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_is_divided_by_its_bytes_and_never_within_a_slot() {
        let writers = Writers::start(3, 10, |work| work()).unwrap();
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
        let writers = Writers::start(3, 10, |work| work()).unwrap();
        let stretches = writers.divide(&[10; 22], 85, |&bytes| bytes, |_, _| false);
        assert!(stretches.iter().map(|it| it.len()).eq([2, 10, 10]));
    }
}
