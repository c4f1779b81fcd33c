//! The buckets in which nodes count latencies, and report them to each other.

use std::time::Duration;

/// The last one has no upper bound. The one before it ends at about eight seconds.
pub const BUCKETS: usize = 34;
const FIRST_BOUND_SECONDS: f64 = 125e-6;

pub fn bucket_of(latency: Duration) -> usize {
    let doublings = (latency.as_secs_f64() / FIRST_BOUND_SECONDS).log2();
    ((2.0 * doublings).ceil() as usize).min(BUCKETS - 1)
}

/// Where a bucket ends, in seconds.
pub fn upper_bound(bucket: usize) -> f64 {
    FIRST_BOUND_SECONDS * (bucket as f64 / 2.0).exp2()
}

/// The latency in seconds that `share` of the counted requests stayed within, if there were any.
pub fn quantile(counts: &[u64], share: f64) -> Option<f64> {
    let mut rank = counts.iter().sum::<u64>() as f64 * share;
    for (bucket, &count) in counts.iter().enumerate().filter(|&(_, &count)| count > 0) {
        if rank <= count as f64 {
            let lower = bucket.checked_sub(1).map_or(0.0, upper_bound);
            return Some(lower + (upper_bound(bucket) - lower) * rank / count as f64);
        }
        rank -= count as f64;
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_close_to_the_truth() {
        let mut counts = [0; BUCKETS];
        assert_eq!(quantile(&counts, 0.5), None);
        (0..10_000).for_each(|micros| counts[bucket_of(Duration::from_micros(micros))] += 1);
        assert!((0.0049..0.0051).contains(&quantile(&counts, 0.5).unwrap()));
        assert!((0.0099..0.0114).contains(&quantile(&counts, 0.99).unwrap()));
        assert_eq!(bucket_of(Duration::MAX), BUCKETS - 1);
    }
}
