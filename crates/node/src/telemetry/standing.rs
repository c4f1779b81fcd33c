//! The metrics that do not come from the host: the build, the cluster's map, and the certificates.

use std::fmt;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use flotilla_control::Membership;
use flotilla_security::Security;
use flotilla_types::{Build, FormatVersion};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use tokio::sync::watch;

pub struct Standing {
    pub build: Build,
    pub membership: watch::Receiver<Option<Membership>>,
    pub security: Option<Arc<Security>>,
}

impl Collector for Standing {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        let mut gauge = |name, help, samples: &[(&[(&str, &str)], u64)]| {
            let mut metric = out.encode_descriptor(name, help, None, MetricType::Gauge)?;
            samples.iter().try_for_each(|(labels, value)| match labels {
                [] => metric.encode_gauge(value),
                _ => metric.encode_family(labels)?.encode_gauge(value),
            })
        };
        let Build { release, commit } = self.build;
        let build = [("release", release), ("commit", commit)];
        gauge("flotilla_build_info", "Always 1", &[(&build, 1)])?;
        let newest = FormatVersion::newest().0.into();
        gauge("flotilla_newest_format", "The newest that this binary speaks", &[(&[], newest)])?;

        let map = self.membership.borrow().as_ref().map(|it| it.map.clone());
        let (format, backup) = map.map_or((0, 0), |it| (it.format().0, it.last_backup().0 / 1000));
        gauge(
            "flotilla_format",
            "The format in force; 0 with no cluster",
            &[(&[], format.into())],
        )?;
        let help = "When the cluster's last backup was completed; 0 if none was";
        gauge("flotilla_last_backup_timestamp_seconds", help, &[(&[], backup)])?;

        let expiry = self.security.as_ref().and_then(|security| security.certificate_expiry());
        let expiry = expiry.and_then(|it| it.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
        let help = "When the node's certificate, or its authority's, expires; 0 if it has none";
        gauge("flotilla_certificate_expiry_timestamp_seconds", help, &[(&[], expiry.as_secs())])
    }
}

impl fmt::Debug for Standing {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Standing")
    }
}
