//! Chooses the filters that stay in memory. A lookup probes each run of its partition once, so the
//! smallest filters save the most reads for their size. Those are the young runs'.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::partition::Partition;
use crate::run::Filter;
use crate::store::Shared;
use crate::version::Version;

/// One job loads this many, or an eighth of all if that is more, since choosing them visits all.
pub(super) const LOADED_TOGETHER: usize = 256;

/// Evicts filters until the rest fit. Returns their size, and some that should be loaded.
pub(super) fn fit(shared: &Shared, version: &Version) -> (u64, Vec<Arc<Filter>>) {
    let mut filters: Vec<_> = version.runs().filter_map(|run| run.filter.as_ref()).collect();
    filters.sort_unstable_by_key(|filter| (filter.blob.len, filter.blob.id));
    filters.dedup_by_key(|filter| filter.blob.id);
    let most_loaded = LOADED_TOGETHER.max(filters.len() / 8);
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
            None if total <= budget / 8 * 7 && wanted.len() < most_loaded => {
                wanted.push(filter.clone())
            }
            None => {}
        }
    }
    shared.context.storage.lend_to_cache(budget.saturating_sub(total));
    shared.context.storage.has_paged_filters.store(total > budget / 8 * 7, Relaxed);
    if has_evicted {
        refresh(shared);
    }
    (resident_bytes, wanted)
}

/// Shows lookups which filters are resident now.
pub(super) fn refresh(shared: &Shared) {
    shared.rearrange(|_, partitions| {
        let stale = partitions.iter_mut().filter(|it| it.has_stale_filters());
        stale.for_each(|it| *it = Partition::clone(it).seal());
    });
}
