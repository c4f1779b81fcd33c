//! What a run cost the nodes, from their metrics.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use flotilla_security::Dialer;
use futures::future::join_all;
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
const MOST_BYTES: u64 = 1 << 20;
const CPU: &str = "process_cpu_seconds_total";

type Metrics = HashMap<String, f64>;

/// One reading of each node, if it answered.
pub struct Scrape(Vec<Option<Metrics>>);

impl Scrape {
    pub async fn take(dialer: &Dialer, addrs: &[String]) -> Scrape {
        let scrape = async |addr: &String| {
            Some(parse(&timeout(SCRAPE_TIMEOUT, get(dialer, addr)).await.ok()?.ok()?))
        };
        Scrape(join_all(addrs.iter().map(scrape)).await)
    }
}

async fn get(dialer: &Dialer, addr: &str) -> io::Result<String> {
    let mut stream = dialer.open_http(dialer.connect_by_name(addr).await?).await?;
    let header = dialer.authorization().map(|value| format!("authorization: {value}\r\n"));
    let request = format!("GET /metrics HTTP/1.0\r\n{}\r\n", header.unwrap_or_default());
    stream.write_all(request.as_bytes()).await?;
    stream.flush().await?;
    let mut response = String::new();
    stream.take(MOST_BYTES).read_to_string(&mut response).await?;
    Ok(response)
}

fn parse(text: &str) -> Metrics {
    let metric = |(name, value): (&str, &str)| Some((name.to_string(), value.parse().ok()?));
    text.lines().filter_map(|line| line.split_once(' ').and_then(metric)).collect()
}

/// Sums over the nodes. "Per write" divides by the writes that they served, for any client, so the
/// figures hold when several load generators run at once. Reads are charged to the writes.
#[derive(Clone, Debug, Serialize)]
pub struct Servers {
    /// Those that answered both times, without a restart in between.
    pub nodes_measured: usize,
    pub cores: f64,
    pub cpu_us_per_write: f64,
    pub frames_per_write: f64,
    pub fsyncs_per_write: f64,
    pub log_bytes_per_write: f64,
    pub mean_fsync_ms: f64,
    pub elections: f64,
    pub most_neighbours: f64,
    pub largest_rss_mb: f64,
    /// For reads and writes that memory could not serve.
    pub disk_reads_per_write: f64,
    /// The median and p99 of a write's time in its leader, and of a read's.
    pub write_ms: [f64; 2],
    pub read_ms: [f64; 2],
    /// Likewise of a sync of the log, and of a turn of a loop.
    pub fsync_ms: [f64; 2],
    pub turn_ms: [f64; 2],
}

impl Servers {
    pub fn between(before: &Scrape, after: &Scrape, time: Duration) -> Option<Servers> {
        let readings = before.0.iter().zip(&after.0);
        let readings: Vec<(&Metrics, &Metrics)> = readings
            .filter_map(|(before, after)| before.as_ref().zip(after.as_ref()))
            .filter(|(before, after)| before.contains_key(CPU) && !restarted(before, after))
            .collect();
        let read = |metrics: &Metrics, name: &str| metrics.get(name).copied().unwrap_or(0.0);
        let rise = |name: &str| {
            readings
                .iter()
                .map(|(before, after)| read(after, name) - read(before, name))
                .sum::<f64>()
        };
        let most = |name| readings.iter().map(|(_, after)| read(after, name)).fold(0.0, f64::max);
        let writes = rise("flotilla_writes_total").max(1.0);
        let quantiles = |histogram: &str| {
            let bucket = |name: &String| {
                let bound = name.strip_prefix(histogram)?.strip_prefix("_bucket{le=\"")?;
                Some((bound.strip_suffix("\"}")?.parse().ok()?, rise(name)))
            };
            let mut buckets: Vec<(f64, f64)> = readings[0].1.keys().filter_map(bucket).collect();
            buckets.sort_by(|a, b| a.0.total_cmp(&b.0));
            [0.5, 0.99].map(|share| 1e3 * quantile(&buckets, share))
        };
        (!readings.is_empty()).then(|| Servers {
            nodes_measured: readings.len(),
            cores: rise(CPU) / time.as_secs_f64(),
            cpu_us_per_write: rise(CPU) * 1e6 / writes,
            frames_per_write: rise("flotilla_frames_sent_total") / writes,
            fsyncs_per_write: rise("flotilla_fsyncs_total") / writes,
            log_bytes_per_write: rise("flotilla_log_written_bytes_total") / writes,
            mean_fsync_ms: rise("flotilla_fsync_seconds_sum") * 1e3
                / rise("flotilla_fsync_seconds_count").max(1.0),
            elections: rise("flotilla_elections_total"),
            most_neighbours: most("flotilla_peers"),
            largest_rss_mb: most("process_resident_memory_bytes") / 1e6,
            disk_reads_per_write: (rise("flotilla_lookup_disk_reads_total")
                + rise("flotilla_fetch_disk_reads_total"))
                / writes,
            write_ms: quantiles("flotilla_write_seconds"),
            read_ms: quantiles("flotilla_read_seconds"),
            fsync_ms: quantiles("flotilla_fsync_seconds"),
            turn_ms: quantiles("flotilla_turn_seconds"),
        })
    }
}

/// `buckets` are upper bounds in order, each with the count up to it. A bucket is taken to be evenly filled.
fn quantile(buckets: &[(f64, f64)], share: f64) -> f64 {
    let (wanted, mut below) = (share * buckets.last().map_or(0.0, |it| it.1), (0.0, 0.0));
    for &(bound, count) in buckets.iter().filter(|it| it.0.is_finite() && wanted > 0.0) {
        if count >= wanted {
            return below.0 + (bound - below.0) * (wanted - below.1) / (count - below.1);
        }
        below = (bound, count);
    }
    below.0
}

fn restarted(before: &Metrics, after: &Metrics) -> bool {
    let start = "process_start_time_seconds";
    before.get(start) != after.get(start)
        || before
            .iter()
            .any(|(name, value)| name.ends_with("_total") && after.get(name) < Some(value))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_of_what_the_nodes_did_between_two_readings() {
        let scrape = |counts: [u32; 3]| {
            let line =
                |(le, count)| format!("flotilla_fsync_seconds_bucket{{le=\"{le}\"}} {count}\n");
            let text: String = ["0.25", "0.5", "+Inf"].into_iter().zip(counts).map(line).collect();
            Scrape(vec![Some(parse(&format!("{CPU} 1\n{text}"))); 2])
        };
        let [before, after] = [[900, 900, 900], [910, 990, 1000]].map(scrape);
        let servers = Servers::between(&before, &after, Duration::from_secs(1)).unwrap();
        assert_eq!((servers.fsync_ms, servers.turn_ms), ([375.0, 500.0], [0.0, 0.0]));
    }
}
