//! A node's life, from start-up to a graceful exit.
//!
//! It listens at once, so that `init` and health checks can reach it. It recovers its host as
//! soon as it knows which cluster it belongs to, which after a restart is from its own disk.

mod addresses;
mod bad_sectors;
mod data_dir;
mod engine;
pub mod failure;
mod hosting;
mod machine_name;
mod memory_stamp;
pub mod never_restored;
mod proven_date;
mod rebirth;
mod safeguards;
pub mod stamp_places;
pub mod stops;
pub(crate) mod torn_log;

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use flotilla_control::{Control, Membership, Settings};
use flotilla_disk::IoScheduler;
use flotilla_multiraft::admission::{Admission, LEAST_REQUEST_LIMIT, Load};
use flotilla_multiraft::{Input, Supervisor};
use flotilla_security::{Dialer, Security};
use flotilla_shard::{Engine, RowCache};
use flotilla_types::Build;
use mio::Poll;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::TaskTracker;

use self::addresses::{Addresses, Doors};
use self::data_dir::DataDir;
use self::failure::Failure;
use self::machine_name::ThisMachine;
use self::memory_stamp::MemoryStamp;
use self::never_restored::Declaration;
use self::stamp_places::StampPlaces;
use self::stops::Stops;
use crate::Config;
use crate::api::http;
use crate::api::local::{Local, Storage};
use crate::api::{self, Front};
use crate::audit;
use crate::driver::HostHandle;
use crate::driver::pools::Log;
use crate::os::runtime::{self, Pause};
use crate::os::{allocator, process};
use crate::purge::Purges;
use crate::server::auth;
use crate::server::limits::buffers::BufferBudget;
use crate::server::limits::connections::ConnectionBudget;
use crate::server::limits::handshakes::Handshakes;
use crate::server::listener::Listener;
use crate::telemetry::metrics::{Exporter, Metrics};
use crate::telemetry::standing::Standing;
use crate::transport::Connector;

/// The longest that a retiring node waits for others to take over its shards.
const HAND_OVER: Duration = Duration::from_secs(5);
/// How long it then keeps redirecting clients that have not heard.
const REDIRECT: Duration = Duration::from_millis(250);
/// The longest that it then waits for calls in flight, and again for its log.
const DRAIN: Duration = Duration::from_secs(1);

pub struct Options {
    pub build: Build,
    pub data_dir: PathBuf,
    pub listen: String,
    /// The same as `listen`, unless given.
    pub advertise: Option<String>,
    pub moved_from: Option<String>,
    /// With `moved_from`: the move waits until this many nodes have been found.
    pub moved_nodes: usize,
    pub join: Vec<String>,
    pub rack: String,
    pub new_rack: bool,
    pub weight: Option<flotilla_placement::Weight>,
    pub http: Option<String>,
    /// The directory of certificates and users. Without it, anyone who can connect is trusted.
    pub certs: Option<PathBuf>,
    pub insecure: bool,
    pub config: Config,
}

/// What exists both before and after the host has recovered.
struct Node {
    build: Build,
    config: Config,
    /// As the operator has named it.
    rack: String,
    data_dir: DataDir,
    stamp_places: Arc<StampPlaces>,
    proven_date: Arc<flotilla_multiraft::ProvenDate>,
    /// Makes every outgoing connection.
    dialer: Dialer,
    membership: watch::Receiver<Option<Membership>>,
    host: Arc<HostHandle>,
    local: Local,
    stops: Arc<Stops>,
    purges: Arc<Purges>,
    admission: Arc<Admission>,
    connections: Arc<ConnectionBudget>,
    handshakes: Arc<Handshakes>,
    metrics: Arc<Metrics>,
    connector: Arc<OnceLock<Arc<Connector>>>,
    engine: Arc<OnceLock<Arc<dyn Engine>>>,
    scheduler: Arc<IoScheduler>,
    rows: Arc<OnceLock<RowCache>>,
    log: OnceLock<Log>,
}

/// Runs a node in this process, and ends the process when the node stops.
pub fn run(options: Options) -> ! {
    process::stop_on_panic();
    process::raise_file_limit();
    allocator::postpone_huge_pages();
    allocator::tidy_seldom();
    let logging = process::log_to_stderr();
    let pause = Arc::new(Pause::default());
    let runtime = runtime::start(pause.clone()).unwrap_or_else(|error| failure::stop(error));
    runtime.block_on(serve(options, pause)).unwrap_or_else(|error| failure::stop(error));
    drop(logging);
    process::exit(0)
}

/// Returns once the node has been asked to stop, and has retired.
async fn serve(options: Options, pause: Arc<Pause>) -> Result<(), Failure> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    // A secured node reloads its files at this signal. Any other has none, and must not die of it.
    let _hang_up = signal(SignalKind::hangup())?;

    let security = options.certs.as_deref().map(auth::start).transpose()?;
    let addresses = Addresses::resolve(&options)?;
    let dialer = security.as_deref().map(Security::dialer).unwrap_or_default();
    let dialer = dialer.bound_to(addresses.source());
    let Options {
        build,
        data_dir: path,
        moved_from,
        moved_nodes,
        join,
        rack,
        new_rack,
        weight,
        config,
        ..
    } = options;
    let memory_stamp = MemoryStamp::claim(&addresses.advertise, &path, config.stamp_dir());
    let place = memory_stamp.as_ref().ok().map(|it| it.place.clone());
    let mut safeguards = config.safeguards(&addresses.advertise, place).map_err(Failure::Stamp)?;
    let has_moved = memory_stamp.as_ref().is_ok_and(|it| it.has_moved);
    safeguards.strict_rejoin |= has_moved;
    let (folder, is_set) = (never_restored::folder(), config.disk_never_restored);
    let declaration = Arc::new(Declaration::new(folder, &addresses.advertise, is_set, has_moved));
    bad_sectors::give_up_small_files(&path, &dialer, &addresses.advertise, &join)
        .await
        .map_err(|error| Failure::DataDir(path.clone(), error))?;
    let (data_dir, stamps) = DataDir::open(&path, &safeguards, &config)
        .map_err(|error| Failure::DataDir(path, error))?;
    let in_memory = memory_stamp.as_ref().ok().map(|it| it.path.clone());
    let proven_date = in_memory.as_deref().map(proven_date::keep_beside).unwrap_or_default();
    let on_disk = config.stamp_dir().map(|it| it.join(Config::stamp_name(&addresses.advertise)));
    let format = data_dir.custody.lock().format();
    let stamp_places =
        StampPlaces::new(data_dir.disk.clone(), ThisMachine::read(), format, in_memory, on_disk);
    let stamp_places = Arc::new(stamp_places.map_err(Failure::Stamp)?);
    let safeguards = safeguards::check(data_dir.disk.root(), &config, memory_stamp.as_ref())?;
    rebirth::prepare(data_dir.disk.clone());
    let doors = addresses.bind()?;

    let poll = Poll::new()?;
    let (workers, loops) = (config.host().workers, config.loops.unwrap_or(1));
    let host = Arc::new(HostHandle::new(poll.registry(), pause.clone(), workers, loops)?);
    let advertise = addresses.advertise.clone();
    let settings = Settings {
        build,
        advertise,
        moved_from,
        moved_nodes,
        join,
        rack: rack.clone(),
        new_rack,
        weight,
        dead_after: config.dead_after,
        rebalance_above_bytes: config.rebalance_above.as_u64(),
        refill_bytes_per_s: config.refill_bytes_per_s(),
        max_age_history_bytes: config.max_age_history.as_u64() as usize,
        dialer: dialer.clone(),
        security: security.clone(),
        data_dir: data_dir.disk.root().into(),
        contents: data_dir
            .contents()
            .map_err(|error| Failure::DataDir(data_dir.disk.root().into(), error.into()))?,
    };
    let (disk, engine) = (data_dir.disk.clone(), Arc::default());
    let reserve_bytes = config.host().disk_reserve_bytes;
    let purges = Arc::new(Purges::new(host.clone(), config.erase_within));
    let storage = Storage {
        disk: disk.clone(),
        engine: Arc::clone(&engine),
        reserve_bytes,
        purges: purges.clone(),
        stamp_places: stamp_places.clone(),
        safeguards,
        declaration,
        torn_log: Arc::new(torn_log::TornLog::read(disk.clone()).map_err(Failure::Stamp)?),
    };
    let local = Local(host.clone(), storage);
    let control = Control::open(settings, data_dir.custody.clone(), disk, local.clone())?;
    let room = Load { requests: LEAST_REQUEST_LIMIT, bytes: config.request_bytes() };
    let node = Arc::new(Node {
        admission: Arc::new(Admission::new(room).with_shared_wait(config.shared_wait)),
        connections: Arc::new(ConnectionBudget::new(config.connection_bytes())),
        handshakes: Arc::default(),
        membership: control.membership(),
        metrics: Arc::new(Metrics {
            subscriptions: host.subscriptions.clone(),
            ..Metrics::default()
        }),
        connector: Arc::default(),
        engine,
        scheduler: Arc::default(),
        rows: Arc::default(),
        log: OnceLock::new(),
        build,
        config,
        rack,
        data_dir,
        stamp_places,
        proven_date,
        dialer: addresses.shortcut(dialer),
        stops: Arc::new(Stops::new(control.clone(), host.clone())),
        host,
        local,
        purges,
    });

    node.config.report();
    audit::start(&node.data_dir.disk.root().join("audit"), node.config.audit_size.as_u64());
    allocator::keep_within(node.config.memory.as_u64(), node.rows.clone());
    let (front, clients) = node.open(doors, pause, &control, security);
    control.confirm_seat().await?;
    tokio::spawn(node.clone().host_when_member(control.clone(), poll, stamps));
    tokio::spawn(async move { failure::stop(control.run().await) });
    let (Build { release, commit }, incarnation) = (build, node.data_dir.incarnation);
    tracing::info!(address = %addresses.listen, %incarnation, release, commit, "listening");

    let terminated = async {
        terminate.recv().await;
        node.stops.await_turn().await;
    };
    tokio::select! {
        () = terminated => {}
        _ = interrupt.recv() => {}
        () = rebirth::when_due() => {}
    }
    node.retire(&front, clients).await;
    Ok(())
}

impl Node {
    /// Begins to take calls. Returns the front end, and the connections that it is serving.
    fn open(
        &self,
        doors: Doors,
        pause: Arc<Pause>,
        control: &Control<Local>,
        security: Option<Arc<Security>>,
    ) -> (Arc<Front>, TaskTracker) {
        let front = Arc::new(Front::new(
            self.host.clone(),
            control.clone(),
            self.metrics.clone(),
            self.dialer.clone(),
            self.connections.clone(),
        ));
        tokio::spawn({
            let front = front.clone();
            async move { front.closing.run_until_cancelled(front.pauses.watch()).await }
        });
        tokio::spawn({
            let front = front.clone();
            async move {
                tokio::join!(
                    front.watch_name(),
                    front.watch_doubts(),
                    front.fetch_maps_for_forwarders()
                )
            }
        });
        if let Some(security) = &security {
            tokio::spawn(auth::keep_shares_current(security.clone(), self.admission.clone()));
        }
        let clients = TaskTracker::new();
        let listener = Listener {
            front: front.clone(),
            routes: control.add_services(api::services(front.clone())).prepare(),
            admission: self.admission.clone(),
            buffers: Arc::new(BufferBudget::new(self.config.buffer_bytes())),
            connections: self.connections.clone(),
            handshakes: self.handshakes.clone(),
            metrics: self.metrics.clone(),
            connector: self.connector.clone(),
            closing: front.closing.clone(),
            clients: clients.clone(),
            security: security.clone(),
        };
        tokio::spawn(listener.run(doors.main, pause));
        if let Some(door) = doors.http {
            let mut registry = self.exporter().into_registry();
            registry.register_collector(Box::new(Standing {
                build: self.build,
                membership: self.membership.clone(),
                security: security.clone(),
            }));
            let router = http::router(registry, front.clone(), control.clone(), self.stops.clone());
            let router =
                if doors.may_expose { router } else { http::for_loopback_names_only(router) };
            let (handshakes, connections) = (self.handshakes.clone(), self.connections.clone());
            tokio::spawn(http::serve(door, router, security, handshakes, connections));
        }
        (front, clients)
    }

    fn exporter(&self) -> Exporter {
        Exporter {
            metrics: self.metrics.clone(),
            host: self.host.clone(),
            admission: self.admission.clone(),
            connections: self.connections.clone(),
            engine: self.engine.clone(),
            rows: self.rows.clone(),
        }
    }

    /// Only spares clients a stall: it is safe to stop at any point.
    async fn retire(&self, front: &Front, clients: TaskTracker) {
        tracing::info!("handing leadership over");
        front.retire();
        self.host.input(Input::Retire);
        // When a whole cluster stops at once, there is nobody to wait for.
        let can_hand_over = |host: &mut Supervisor| {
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
        timeout(DRAIN, tokio::task::spawn_blocking(audit::flush)).await.ok();
        tracing::info!("stopped");
    }
}
