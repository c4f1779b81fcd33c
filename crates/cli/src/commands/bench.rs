//! `flotilla bench`.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use flotilla_bench::{
    Bench, CallerSpec, Calls, ClientKind, Report, Sample, Settings, Slice, Values, Workload,
    find_rate, html,
};
use flotilla_client::Options;
use flotilla_types::NodeId;
use serde::de::{DeserializeOwned, IntoDeserializer};
use serde::{Deserialize, Serialize};

use crate::ClientOptions;
use crate::exit::Failure;
use crate::options::parse_wait;

const DEFAULT_DURATION: Duration = Duration::from_secs(20);
const LONGEST_RUN: Duration = Duration::from_secs(24 * 60 * 60);
const FIRST_RATE: f64 = 10_000.0;
/// A fraction of what a thread can do, so that the generator adds little to the latency.
const REQUESTS_PER_THREAD: f64 = 250_000.0;
/// Likewise with many clients, where a request is often a packet. More threads would only sleep and wake more.
const LONE_REQUESTS_PER_THREAD: f64 = 25_000.0;
const MOST_DEFAULT_THREADS: usize = 8;
const MOST_DEFAULT_THREADS_FOR_MANY: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    /// `chat`, `chat-steady`, `crowd`, `fleet`, `puts`, `ycsb-a`, `ycsb-b`, `ycsb-e`, `ycsb-f`, or a TOML file
    #[arg(long, value_name = "NAME|FILE", required_unless_present = "verify")]
    workload: Option<String>,
    /// Writes/s from this load generator. With --find-rate, where to start
    #[arg(long, required_unless_present_any = ["find_rate", "verify"])]
    #[arg(value_parser = clap::value_parser!(u32).range(..=100_000_000))]
    rate: Option<u32>,
    /// Search for the highest rate that holds, and the peak
    #[arg(long)]
    find_rate: bool,
    /// Of the run, or of each step of a search [default: the workload's, or 20s]
    #[arg(long, value_parser = parse_wait)]
    duration: Option<Duration>,
    /// Load that comes first and is not measured [default: the workload's, or 0s]
    #[arg(long, value_parser = parse_wait)]
    warmup: Option<Duration>,
    /// Load only the rooms that this share of the nodes lead, from 1/N to N/N
    #[arg(long, value_name = "I/N")]
    slice: Option<Slice>,
    /// Load only the shards that have no replica on this node
    #[arg(long, value_name = "ID")]
    avoid_node: Option<u32>,
    /// Share the rate among this many separate clients, each with its own connections [default: the workload's, or one for each thread]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    connections: Option<u16>,
    /// Scale the workload's rooms so that its preload is this large, such as 500MiB
    #[arg(long, value_name = "SIZE")]
    preload: Option<ByteSize>,
    /// An earlier run has done the preload, at this size or a larger one
    #[arg(long)]
    skip_preload: bool,
    /// What the values look like [default: the workload's, or random]
    #[arg(long, value_name = "random|json", value_parser = by_name::<Values>)]
    values: Option<Values>,
    /// Write a page of charts
    #[arg(long, value_name = "FILE.html")]
    report: Option<PathBuf>,

    /// Take the nodes' addresses from the file that `flotilla local` wrote, and measure their CPU
    #[arg(long, value_name = "cluster.json")]
    cluster: Option<PathBuf>,
    /// Measure the CPU, frames and fsyncs of the nodes with these HTTP addresses
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',', conflicts_with = "cluster")]
    metrics: Vec<String>,
    /// Keep the sample of acknowledged writes, for --verify
    #[arg(long, value_name = "FILE")]
    save_sample: Option<PathBuf>,
    /// Send no load; only check that a saved sample is still there
    #[arg(long, value_name = "FILE", conflicts_with_all = ["workload", "rate", "find_rate"])]
    verify: Option<PathBuf>,

    /// Make one gRPC call for each request, instead of using the stream
    #[arg(long)]
    unary: bool,
    /// Likewise, but each client calls only one node, as it would through a load balancer
    #[arg(long, conflicts_with = "unary")]
    any_node: bool,
    /// Call through the real libraries, or through the generator's cheaper client, which never retries [default: the workload's, or library]
    #[arg(long, value_name = "library|lean", value_parser = by_name::<ClientKind>)]
    client: Option<ClientKind>,
    /// Give up on each attempt after this long, and retry with the same id until --timeout
    #[arg(long, value_parser = parse_wait)]
    attempt_timeout: Option<Duration>,
    /// [default: by the rate and the cores]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    threads: Option<u8>,
    /// The least time between two messages from a thread to a busy node
    #[arg(long, default_value = "0s", value_parser = parse_wait)]
    linger: Duration,
    /// Probe a shard that has had no write for this long [default: the workload's, or by the number of shards]
    #[arg(long, value_parser = parse_wait)]
    probe_interval: Option<Duration>,
    #[command(flatten)]
    options: ClientOptions,
}

pub async fn run(mut args: Args) -> anyhow::Result<()> {
    if let Some(path) = &args.cluster {
        (args.options.addr.0.nodes, args.metrics) =
            addresses(path).with_context(|| format!("cannot read {}", path.display()))?;
    }
    if let Some(path) = &args.verify {
        return verify(path, &args.options).await;
    }
    let workload = args.workload().map_err(|error| Failure::Usage(format!("{error:#}")))?;
    if workload.callers.count.is_some() {
        flotilla_node::raise_file_limit();
    }
    let settings = args.settings(&workload)?;
    let bench = Bench::connect(workload, settings).await?;

    let rate = args.rate.map_or(FIRST_RATE, f64::from);
    if args.find_rate {
        let search = find_rate(&bench, rate).await?;
        args.publish(&search, &search.best, &search.steps)
    } else {
        let report = bench.run(rate).await?;
        args.publish(&report, &report, &[])
    }
}

impl Args {
    fn workload(&self) -> anyhow::Result<Workload> {
        let mut workload = Workload::load(self.workload.as_deref().expect("clap requires it"))?;
        if let Some(size) = self.preload {
            workload.resize(size.as_u64()).context("cannot apply --preload")?;
        }
        let CallerSpec { count, calls, client } = workload.callers;
        let calls = match (self.unary, self.any_node) {
            (true, _) => Calls::Unary,
            (_, true) => Calls::AnyNode,
            _ => calls,
        };
        let (count, client) = (self.connections.or(count), self.client.unwrap_or(client));
        workload.callers = CallerSpec { count, calls, client };
        workload.values = self.values.unwrap_or(workload.values);
        Ok(workload)
    }

    fn settings(&self, workload: &Workload) -> Result<Settings, Failure> {
        let duration = self.duration.or(workload.duration()).unwrap_or(DEFAULT_DURATION);
        let warmup = self.warmup.unwrap_or(workload.warmup);
        if duration.is_zero() || duration.saturating_add(warmup) > LONGEST_RUN {
            return Err(Failure::Usage("a run must last more than 0s, and at most a day".into()));
        }
        if self.attempt_timeout.is_some_and(|timeout| timeout.is_zero()) {
            return Err(Failure::Usage("--attempt-timeout must be more than 0s".into()));
        }
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        // Unbatched, a request costs the generator many times as much.
        let CallerSpec { count, calls, client } = workload.callers;
        let each = match (client, calls, count) {
            _ if self.attempt_timeout.is_some() => None,
            (ClientKind::Lean, ..) | (_, Calls::Stream, Some(_)) => Some(LONE_REQUESTS_PER_THREAD),
            (_, Calls::Stream, None) => Some(REQUESTS_PER_THREAD),
            _ => None,
        };
        let needed = match self.rate.zip(each) {
            Some((rate, each)) if !self.find_rate => {
                (f64::from(rate) * workload.cost_per_write() / each).ceil() as usize
            }
            _ => cores,
        };
        let most = count.map_or(MOST_DEFAULT_THREADS, |_| MOST_DEFAULT_THREADS_FOR_MANY);
        Ok(Settings {
            addrs: self.options.addr.to_vec(),
            client: Options {
                linger: self.linger,
                keep_warm: true,
                ..self.options.client_options()
            },
            warmup,
            duration,
            slice: self.slice.unwrap_or(Slice::WHOLE),
            avoid_node: self.avoid_node.map(NodeId),
            threads: self.threads.map_or(needed.clamp(1, cores.min(most)), usize::from),
            skip_preload: self.skip_preload,
            attempt_timeout: self.attempt_timeout,
            probe_interval: self.probe_interval.or(workload.probe_interval),
            metrics: self.metrics.clone(),
            save_sample: self.save_sample.clone(),
        })
    }

    fn publish(
        &self,
        result: &(impl Serialize + Display),
        shown: &Report,
        steps: &[Report],
    ) -> anyhow::Result<()> {
        let printed = self.options.print(result, result);
        if let Some(path) = &self.report {
            std::fs::write(path, html(&result.to_string(), shown, steps)?)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        ensure!(shown.wrong_answers == 0, "{} wrong answers", shown.wrong_answers);
        printed
    }
}

/// Parses a word as a workload's file would have it.
fn by_name<T: DeserializeOwned>(name: &str) -> Result<T, serde::de::value::Error> {
    T::deserialize(name.into_deserializer())
}

async fn verify(path: &Path, options: &ClientOptions) -> anyhow::Result<()> {
    let read_back = Sample::load(path)?.verify(&options.addr, options.client_options()).await?;
    let printed = options.print(&read_back, read_back);
    ensure!(read_back.lost == 0, "{} acknowledged writes are lost", read_back.lost);
    ensure!(read_back.unreadable == 0, "{} writes could not be read", read_back.unreadable);
    printed
}

/// Each node's gRPC address, and its HTTP address.
fn addresses(cluster_file: &Path) -> anyhow::Result<(Vec<String>, Vec<String>)> {
    #[derive(Deserialize)]
    struct Cluster {
        nodes: Vec<Node>,
    }
    #[derive(Deserialize)]
    struct Node {
        addr: String,
        http: String,
    }
    let cluster: Cluster = serde_json::from_slice(&std::fs::read(cluster_file)?)?;
    Ok(cluster.nodes.into_iter().map(|node| (node.addr, node.http)).unzip())
}
