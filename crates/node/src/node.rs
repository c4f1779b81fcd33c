//! A node's life, from start-up to a graceful exit.
//!
//! It listens at once, so that `init` and health checks can reach it. It recovers its host as
//! soon as it knows which cluster it belongs to, which after a restart is from its own disk.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use flotilla_control::{Control, Membership, Settings};
use flotilla_multiraft::{Host, Identity, Input, Recovery};
use flotilla_security::{Dialer, Security};
use flotilla_shard::{Engine, RocksEngine, RocksOptions};
use flotilla_wal::Wal;
use flotilla_witness::StampFiles;
use mio::Poll;
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::TaskTracker;

use crate::admission::Admission;
use crate::chronicle::Chronicle;
use crate::data_dir::DataDir;
use crate::failure::{self, Failure};
use crate::front::{self, Front};
use crate::host::{HostHandle, HostThread, Message, Pacer};
use crate::link::{Connector, Links, Member};
use crate::listener::{self, Listener};
use crate::local::Local;
use crate::metrics::{Exporter, Metrics};
use crate::transit::Transit;
use crate::workers::{Crew, Log, Workers};
use crate::{Config, clock, http, process, rebirth, security};

/// The longest that a retiring node waits for others to take over its shards.
const HAND_OVER: Duration = Duration::from_secs(5);
/// How long it then keeps redirecting clients that have not heard.
const REDIRECT: Duration = Duration::from_millis(250);
/// The longest that it then waits for calls in flight, and again for its log.
const DRAIN: Duration = Duration::from_secs(1);

pub struct Options {
    pub data_dir: PathBuf,
    pub listen: String,
    /// The same as `listen`, unless given.
    pub advertise: Option<String>,
    pub join: Vec<String>,
    pub rack: String,
    pub http: Option<String>,
    /// The directory of certificates and users. Without it, anyone who can connect is trusted.
    pub certs: Option<PathBuf>,
    pub insecure: bool,
    pub config: Config,
}

/// What exists both before and after the host has recovered.
struct Node {
    config: Config,
    data_dir: DataDir,
    /// The address that outgoing connections come from.
    source: Option<IpAddr>,
    dialer: Dialer,
    membership: watch::Receiver<Option<Membership>>,
    host: Arc<HostHandle>,
    admission: Arc<Admission>,
    metrics: Arc<Metrics>,
    connector: Arc<OnceLock<Arc<Connector>>>,
    engine: Arc<OnceLock<Arc<RocksEngine>>>,
    log: OnceLock<Log>,
}

/// Runs a node in this process, and ends the process when the node stops.
pub fn run(options: Options) -> ! {
    process::stop_on_panic();
    process::raise_file_limit();
    let huge_pages = process::postpone_huge_pages();
    let logging = process::log_to_stderr();
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads((process::cores() / 2).clamp(1, 4))
        .max_blocking_threads(4)
        .thread_name("front")
        .enable_all()
        .build()
        .unwrap_or_else(|error| failure::stop(error));
    runtime.spawn(huge_pages);
    runtime.block_on(serve(options)).unwrap_or_else(|error| failure::stop(error));
    drop(logging);
    process::exit(0)
}

/// Returns once the node has been asked to stop, and has retired.
async fn serve(options: Options) -> Result<(), Failure> {
    let Options { data_dir: path, listen, advertise, join, rack, http, certs, insecure, config } =
        options;
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);

    let security = certs.as_deref().map(security::start).transpose()?;
    let dialer = security.as_deref().map(Security::dialer).unwrap_or_default();
    let exposed = insecure || security.is_some();
    let address = resolve(&listen, exposed)?;
    let http = http.map(|http| resolve(&http, exposed)).transpose()?;
    if advertise.is_none() && (address.ip().is_unspecified() || address.port() == 0) {
        return Err(Failure::Unreachable(address));
    }
    let advertise = advertise.unwrap_or(listen);
    let safeguards = config.safeguards(&advertise).map_err(Failure::Stamp)?;
    let (data_dir, stamps) =
        DataDir::open(&path, &safeguards).map_err(|error| Failure::DataDir(path, error))?;
    rebirth::prepare(data_dir.disk.clone());
    let (socket, http) = (bind(address)?, http.map(bind).transpose()?);

    let poll = Poll::new()?;
    let host = Arc::new(HostHandle::new(poll.registry())?);
    let source = Some(address.ip()).filter(|ip| !ip.is_unspecified());
    let settings =
        Settings { advertise, join, rack, dead_after: config.dead_after, dialer: dialer.clone() };
    let control =
        Control::open(settings, data_dir.life, data_dir.disk.clone(), Local(host.clone()))?;
    let node = Arc::new(Node {
        admission: Arc::new(Admission::new(config.request_bytes())),
        membership: control.membership(),
        metrics: Arc::default(),
        connector: Arc::default(),
        engine: Arc::default(),
        log: OnceLock::new(),
        config,
        data_dir,
        source,
        dialer: dialer.clone(),
        host,
    });

    let front = Arc::new(Front::new(
        node.host.clone(),
        control.clone(),
        node.metrics.clone(),
        dialer.bound_to(source),
    ));
    let clients = TaskTracker::new();
    let listener = Listener {
        routes: control.add_services(front::services(front.clone())).prepare(),
        admission: node.admission.clone(),
        transit: Arc::new(Transit::new(node.config.transit_bytes())),
        connector: node.connector.clone(),
        closing: front.closing.clone(),
        clients: clients.clone(),
        security: security.clone(),
    };
    tokio::spawn(listener.run(socket));
    if let Some(socket) = http {
        let router = http::router(node.exporter().into_registry(), front.clone(), control.clone());
        tokio::spawn(http::serve(socket, router, security));
    }
    control.confirm_seat().await?;
    tokio::spawn(async move { failure::stop(control.run().await) });
    tokio::spawn(node.clone().host_when_member(poll, stamps));
    tracing::info!(%address, life = %node.data_dir.life, "listening");

    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
        () = rebirth::when_condemned() => {}
    }
    node.retire(&front, clients).await;
    Ok(())
}

fn resolve(text: &str, exposed: bool) -> Result<SocketAddr, Failure> {
    let first =
        |mut found: std::vec::IntoIter<_>| found.next().ok_or(std::io::ErrorKind::NotFound.into());
    let address: SocketAddr = text
        .to_socket_addrs()
        .and_then(first)
        .map_err(|error| Failure::Listen(text.into(), error))?;
    if exposed || address.ip().is_loopback() { Ok(address) } else { Err(Failure::Exposed(address)) }
}

fn bind(address: SocketAddr) -> Result<listener::Door, Failure> {
    listener::bind(address).map_err(|error| Failure::Listen(address.to_string(), error))
}

impl Node {
    /// Starts the host thread with the first map, and passes each later one on to it.
    async fn host_when_member(self: Arc<Self>, poll: Poll, stamps: StampFiles) -> Option<()> {
        let mut membership = self.membership.clone();
        let first = membership.wait_for(Option::is_some).await.ok()?.clone()?;
        let (node, runtime) = (self.clone(), Handle::current());
        failure::spawn("host", move || match node.start_host(first, poll, stamps, runtime) {
            Ok(thread) => thread.run(),
            Err(error) => failure::stop(error),
        });
        loop {
            membership.changed().await.ok()?;
            self.host.input(Input::Map(membership.borrow_and_update().clone()?.map));
        }
    }

    /// No other node hears from this one until recovery is complete.
    fn start_host(
        self: &Arc<Self>,
        Membership { node, map, .. }: Membership,
        poll: Poll,
        mut stamps: StampFiles,
        runtime: Handle,
    ) -> Result<HostThread, Failure> {
        let (began, life) = (Instant::now(), self.data_dir.life);
        let crew = Crew::new(process::cores().min(8))?;
        let engine = self.open_engine()?;
        let (mut host, wal) = self.recover(Identity { node, life }, &*engine, &crew)?;
        stamps.record(wal.last()).map_err(Failure::Stamp)?;
        let refilled = map.node(node).is_some_and(|seat| seat.life != life);

        let us = Member { cluster: map.cluster(), node, life, process: rand::random() };
        let connector = self.connector(us, runtime.clone());
        let links = Links::new(connector, poll.registry().try_clone()?, self.config.links());
        let founding = flotilla_control::founding_map(&*self.data_dir.disk)?.map(Arc::new);
        for map in founding.into_iter().chain([map]) {
            host.handle(clock::now(), Input::Map(map));
        }

        let reader = wal.reader();
        let start_log = || {
            Log::start(
                wal,
                stamps,
                self.data_dir.disk.clone(),
                self.host.clone(),
                self.metrics.clone(),
            )
        };
        let workers = Workers::new(
            self.log.get_or_init(start_log).clone(),
            reader,
            engine,
            self.host.clone(),
        );
        tracing::info!(%node, took = ?began.elapsed(), "recovered");
        Ok(HostThread {
            handle: self.host.clone(),
            pacer: Pacer::new(self.config.batch_delay, process::cores()),
            admission: self.admission.clone(),
            metrics: self.metrics.clone(),
            chronicle: Chronicle::default(),
            on_healed: self.clone().on_healed(refilled, runtime),
            host,
            poll,
            links,
            workers,
            crew,
        })
    }

    fn on_healed(self: Arc<Self>, refilled: bool, runtime: Handle) -> Box<dyn Fn()> {
        Box::new(move || {
            let node = self.clone();
            runtime.spawn_blocking(move || {
                let tidied = node.data_dir.on_healed(refilled);
                tidied.unwrap_or_else(
                    |error| tracing::warn!(%error, "cannot tidy the data directory"),
                );
            });
        })
    }

    fn open_engine(&self) -> Result<Arc<dyn Engine>, Failure> {
        let options = RocksOptions {
            cache_bytes: self.config.engine_cache_bytes(),
            background_threads: (process::cores() / 2).clamp(1, 2),
            ..RocksOptions::default()
        };
        let engine = RocksEngine::open(self.data_dir.engine_path(), options);
        let engine = Arc::new(engine.map_err(Failure::OpenEngine)?);
        Ok(self.engine.get_or_init(|| engine).clone())
    }

    /// The last checkpoint, and then the log from where that left off.
    fn recover(
        &self,
        identity: Identity,
        engine: &dyn Engine,
        crew: &Crew,
    ) -> Result<(Host, Wal), Failure> {
        let mut recovery =
            Recovery::begin(self.config.host(), identity, rand::random(), engine.view())?;
        if let Some(suspicion) = self.data_dir.suspicion {
            tracing::warn!("{suspicion}, so each replica waits to hear from its peers");
            recovery.rejoin_strictly(suspicion);
        }
        let (from, must_reach) =
            (recovery.replay_from(), recovery.must_reach().max(self.data_dir.must_reach));
        let replay = |number, payload| recovery.replay(number, payload);
        let mut wal =
            Wal::open(self.data_dir.disk.clone(), self.config.log(), from, must_reach, replay)?;
        wal.keep_house_in_background()?;
        Ok((recovery.finish(wal.last(), clock::now(), crew)?, wal))
    }

    /// From this call on, the listener accepts links.
    fn connector(&self, us: Member, runtime: Handle) -> Arc<Connector> {
        let (membership, host) = (self.membership.clone(), self.host.clone());
        let connector = Connector {
            us,
            source: self.source,
            dialer: self.dialer.clone(),
            runtime,
            seat_of: Box::new(move |peer| membership.borrow().as_ref()?.map.node(peer).cloned()),
            deliver: Box::new(move |connection| host.send(Message::Connected(connection))),
        };
        let connector = self.connector.get_or_init(|| Arc::new(connector)).clone();
        let searcher = connector.clone();
        connector.runtime.spawn(async move {
            if searcher.finds_a_double().await {
                failure::stop(Failure::Duplicate);
            }
        });
        connector
    }

    fn exporter(&self) -> Exporter {
        Exporter {
            metrics: self.metrics.clone(),
            host: self.host.clone(),
            admission: self.admission.clone(),
            engine: self.engine.clone(),
        }
    }

    /// Only spares clients a stall: it is safe to stop at any point.
    async fn retire(&self, front: &Front, clients: TaskTracker) {
        tracing::info!("handing leadership over");
        front.retire();
        self.host.input(Input::Retire);
        // When a whole cluster stops at once, there is nobody to wait for.
        let can_hand_over = |host: &Host| {
            host.counters().leaders > 0 && host.peers().iter().any(|peer| peer.up && !peer.retiring)
        };
        let hand_over = async {
            while self.host.inspect(can_hand_over).await == Some(true) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(HAND_OVER, hand_over).await.ok();
        sleep(REDIRECT).await;

        front.closing.cancel();
        clients.close();
        timeout(DRAIN, clients.wait()).await.ok();
        if let Some(log) = self.log.get() {
            timeout(DRAIN, log.seal()).await.ok();
        }
        tracing::info!("stopped");
    }
}
