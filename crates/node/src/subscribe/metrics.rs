//! What a node counts of its subscriptions.

use flotilla_multiraft::subscribe::Delivery;
use flotilla_types::{Error, Event};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

pub struct SubscriptionMetrics {
    pub joining: Gauge,
    pub deliveries: Counter,
    pub reads: Counter,
    pub lag_seconds: Histogram,
    /// Subscriptions and whole calls that ended as overloaded.
    pub refused: Counter,
}

impl Default for SubscriptionMetrics {
    fn default() -> SubscriptionMetrics {
        SubscriptionMetrics {
            joining: Gauge::default(),
            deliveries: Counter::default(),
            reads: Counter::default(),
            lag_seconds: Histogram::new(exponential_buckets(50e-6, 2.0, 17)),
            refused: Counter::default(),
        }
    }
}

impl SubscriptionMetrics {
    /// Only where it was made, so that one which is forwarded counts once in the cluster.
    pub fn count(&self, delivery: &Delivery) {
        let changes = delivery.events.iter().filter(|(_, event)| event.is_change()).count();
        if changes > 0 {
            self.deliveries.inc_by(changes as u64);
            self.lag_seconds.observe(delivery.waited.as_secs_f64());
        }
    }

    pub fn count_refusals(&self, delivery: &Delivery) {
        let is_refusal = |(_, event): &&(_, _)| matches!(event, Event::Ended(Error::Overloaded(_)));
        if let count @ 1.. = delivery.events.iter().filter(is_refusal).count() {
            self.refused.inc_by(count as u64);
        }
    }
}
