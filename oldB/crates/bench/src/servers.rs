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
}

impl Servers {
    pub fn between(before: &Scrape, after: &Scrape, time: Duration) -> Option<Servers> {
        let readings = before.0.iter().zip(&after.0);
        let readings: Vec<(&Metrics, &Metrics)> = readings
            .filter_map(|(before, after)| before.as_ref().zip(after.as_ref()))
            .filter(|(before, after)| before.contains_key(CPU) && !restarted(before, after))
            .collect();
        let read = |metrics: &Metrics, name: &str| metrics.get(name).copied().unwrap_or(0.0);
        let rise = |name| {
            readings
                .iter()
                .map(|(before, after)| read(after, name) - read(before, name))
                .sum::<f64>()
        };
        let most = |name| readings.iter().map(|(_, after)| read(after, name)).fold(0.0, f64::max);
        let writes = rise("flotilla_writes_total").max(1.0);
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
        })
    }
}

fn restarted(before: &Metrics, after: &Metrics) -> bool {
    let start = "process_start_time_seconds";
    before.get(start) != after.get(start)
        || before
            .iter()
            .any(|(name, value)| name.ends_with("_total") && after.get(name) < Some(value))
}
