//! `flotilla gateway`.

use std::io::Write;
use std::net::ToSocketAddrs;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use flotilla_gateway::{Server, Settings};
use rustix::process::{Resource, getrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::address::Address;
use crate::exit::Failure;
use crate::options::{parse_addr, parse_wait};

const LEAST_MEMORY: ByteSize = ByteSize::mib(32);
/// Of the limit on open files, so many are kept for the connections to the nodes, but at most half.
const OWN_FILES: u64 = 2048;

#[derive(clap::Args)]
#[command(after_help = "\
Routes, in which a / within a name is written %2F:
  /v1/stream/PARTITION/LOG    a log, by the Durable Streams protocol
  /v1/key/PARTITION/KEY       GET, PUT and DELETE, in JSON
  /v1/keys/PARTITION          GET a page of keys
  /v1/batch/PARTITION         POST guards and writes

Examples:
  flotilla gateway --listen 127.0.0.1:4437 --allow-origin http://localhost:3000
  flotilla gateway --listen 0.0.0.0:443 --addr k3f9-2xq7-m4hd@10.0.0.1:7400 \\
    --tls-ca certs/ca.crt --https-cert site.crt --https-key site.key")]
pub struct Args {
    /// Where to serve HTTP
    #[arg(long, default_value = "127.0.0.1:4437", value_name = "ADDR", value_parser = parse_addr)]
    listen: String,
    #[command(flatten)]
    addr: Address,
    /// A secured cluster's authority. Each request then needs a token, and acts with that token's rights
    #[arg(long, env = "FLOTILLA_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// Serve HTTPS with this certificate
    #[arg(long, value_name = "FILE", requires = "https_key")]
    https_cert: Option<PathBuf>,
    /// Its key
    #[arg(long, value_name = "FILE", requires = "https_cert")]
    https_key: Option<PathBuf>,
    /// Let pages of this origin call, such as https://chat.example.com, or * for any
    #[arg(long, value_name = "ORIGIN,...", value_delimiter = ',', value_parser = parse_origin)]
    allow_origin: Vec<String>,
    /// Serve other machines, or any page, without tokens or without HTTPS
    #[arg(long)]
    insecure: bool,
    /// How long to keep retrying a call to the cluster
    #[arg(long, default_value = "10s", value_parser = parse_wait)]
    timeout: Duration,
    /// How long a long poll waits for data
    #[arg(long, default_value = "20s", value_name = "TIME", value_parser = parse_wait)]
    long_poll: Duration,
    /// For open requests, their bodies and unsent replies. One token may hold half
    #[arg(long, default_value = "1GiB", value_name = "SIZE")]
    memory: ByteSize,
    /// Further connections wait
    #[arg(long, default_value = "100000", value_name = "N")]
    max_connections: NonZero<u64>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let listen = (args.listen.to_socket_addrs().ok().and_then(|mut all| all.next()))
        .with_context(|| format!("cannot resolve {}", args.listen))?;
    let (https, has_tokens) = (args.https_cert.zip(args.https_key), args.tls_ca.is_some());
    let is_protected = listen.ip().is_loopback() || (has_tokens && https.is_some());
    let usage = |why: &str| Err(Failure::Usage(why.into()).into());
    if !args.insecure && !is_protected {
        return usage(
            "beyond loopback, a gateway needs --tls-ca so that callers must show tokens, and \
             --https-cert and --https-key to keep those secret. On a network that you trust, or \
             behind a proxy that does this, give --insecure",
        );
    } else if !args.insecure && !has_tokens && args.allow_origin.iter().any(|it| it == "*") {
        return usage(
            "without tokens, --allow-origin '*' gives all data to any page that you visit. Name \
             the origin, or give --insecure",
        );
    } else if args.memory < LEAST_MEMORY {
        return usage(&format!("--memory must be at least {LEAST_MEMORY}"));
    }
    flotilla_node::raise_file_limit();
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let max_connections = args.max_connections.get().min(files - OWN_FILES.min(files / 2));
    let settings = Settings {
        address: args.addr.0,
        cluster_ca: args.tls_ca,
        https,
        only_local_hosts: !has_tokens && !args.insecure,
        origins: args.allow_origin,
        timeout: args.timeout,
        long_poll: args.long_poll,
        memory_bytes: args.memory.as_u64() as usize,
        max_connections: max_connections as usize,
    };
    tokio::runtime::Runtime::new()?.block_on(async {
        let server = Server::bind(listen, settings).await?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        writeln!(std::io::stdout(), "serving {}", server.url()?)?;
        if max_connections < args.max_connections.get() {
            say!("note: the limit on open files allows only {max_connections} connections");
        }
        let stop = async {
            tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        };
        server.run(stop).await;
        Ok(())
    })
}

/// As a browser sends it.
fn parse_origin(text: &str) -> Result<String, &'static str> {
    let origin = text.trim_end_matches('/').to_ascii_lowercase();
    let is_sound = origin == "*" || origin.split_once("://").is_some_and(|it| !it.1.contains('/'));
    is_sound.then_some(origin).ok_or("an origin is SCHEME://HOST[:PORT], with no path")
}
