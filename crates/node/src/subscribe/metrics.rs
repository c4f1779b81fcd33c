//! What a node counts of its subscriptions.

use flotilla_multiraft::subscribe::Delivery;
use flotilla_types::{Error, Event};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;

/// Clones count together.
#[derive(Clone, Default)]
pub struct SubscriptionMetrics {
    pub joining: Gauge,
    pub reads: Counter,
    /// Subscriptions and whole calls that ended as overloaded.
    pub refused: Counter,
}

impl SubscriptionMetrics {
    pub fn count_refusals(&self, delivery: &Delivery) {
        let is_refusal = |event: &Event| matches!(event, Event::Ended(Error::Overloaded(_)));
        if let count @ 1.. = delivery.count(is_refusal) {
            self.refused.inc_by(count as u64);
        }
    }
}
