//! What a node counts of the feeds that it serves as a leader.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;

#[derive(Default)]
pub struct FeedMetrics {
    pub feeds: Gauge,
    pub shards_behind: Gauge,
    pub fell_behind: Counter,
    pub changes: Counter,
    pub read_bytes: Counter,
}
