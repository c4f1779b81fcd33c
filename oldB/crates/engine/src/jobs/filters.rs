//! Chooses the filters that stay in memory. A lookup probes each run of its partition once, so the
//! smallest filters save the most reads for their size. Those are the young runs'.

use std::sync::Arc;

use crate::partition::Partition;
use crate::run::Filter;
use crate::store::Shared;
use crate::version::Version;

/// How many one job loads.
const MOST_LOADED: usize = 256;

/// Evicts filters until the rest fit. Returns their size, and some that should be loaded.
pub(super) fn fit(shared: &Shared, version: &Version) -> (u64, Vec<Arc<Filter>>) {
    let mut filters: Vec<_> = version.runs().filter_map(|run| run.filter.as_ref()).collect();
    filters.sort_unstable_by_key(|filter| (filter.blob.len, filter.blob.id));
    filters.dedup_by_key(|filter| filter.blob.id);
    let budget = shared.context.options.filter_bytes;
    let (mut total, mut resident_bytes, mut wanted, mut has_evicted) = (0, 0, Vec::new(), false);
    for filter in filters {
        total += filter.blob.len;
        match filter.resident() {
            Some(_) if total > budget => {
                filter.evict();
                has_evicted = true;
            }
            Some(_) => resident_bytes += filter.blob.len as u64,
            // With a margin, so that a filter does not come and go.
            None if total <= budget / 8 * 7 && wanted.len() < MOST_LOADED => {
                wanted.push(filter.clone())
            }
            None => {}
        }
    }
    if has_evicted {
        refresh(shared);
    }
    (resident_bytes, wanted)
}

/// Shows lookups which filters are resident now.
pub(super) fn refresh(shared: &Shared) {
    shared.rearrange(|_, partitions| {
        partitions.iter_mut().for_each(|it| *it = Partition::clone(it).seal());
    });
}
