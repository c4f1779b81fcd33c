//! The one metric that is read from the cluster's map.

use std::fmt;

use flotilla_control::Membership;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use tokio::sync::watch;

#[derive(Debug)]
struct LastBackup(watch::Receiver<Option<Membership>>);

pub fn register(registry: &mut Registry, membership: watch::Receiver<Option<Membership>>) {
    let help = "When the cluster's last backup was completed; 0 if none was";
    registry.register("flotilla_last_backup_timestamp_seconds", help, LastBackup(membership));
}

impl EncodeMetric for LastBackup {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        encoder
            .encode_gauge(&self.0.borrow().as_ref().map_or(0, |it| it.map.last_backup().0 / 1000))
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}
