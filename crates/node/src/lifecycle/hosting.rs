//! A restart: the last checkpoint and the log become a host, and the host gets its first loop.

use std::sync::Arc;
use std::time::{Duration, Instant};

use flotilla_control::{Control, ControlError, FOUNDING_FILE, MEMBERSHIP_FILE, Membership};
use flotilla_multiraft::{Cores, Host, Identity, Input, Recovery};
use flotilla_placement::ClusterMap;
use flotilla_shard::Engine;
use flotilla_wal::{OpenError, Reach, Wal};
use flotilla_witness::{StampFiles, set_aside};
use mio::Poll;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use super::machine_name::ThisMachine;
use super::never_restored::Subject;
use super::{Node, bad_sectors, memory_stamp, safeguards};
use crate::api::local::Local;
use crate::api::local::Storage;
use crate::config::Config;
use crate::driver::pools::{Log, LogThread, Pools, Readers};
use crate::driver::{Driver, FirstLoop, Message, Upkeep};
use crate::lifecycle::data_dir::{self, DataDirError};
use crate::lifecycle::engine;
use crate::lifecycle::failure::{self, Failure};
use crate::os::clock;
use crate::os::huge_pages::HugeHeap;
use crate::transport::{Connector, Links, Member};

/// While a folder is absent, how often the node asks whether its shards can do without it, and says so.
const ASK_EVERY: Duration = Duration::from_secs(1);
const COMPLAIN_EVERY: Duration = Duration::from_secs(30);

impl Node {
    /// Starts the first loop with the first map, and passes each later one on to it.
    pub(super) async fn host_when_member(
        self: Arc<Self>,
        control: Control<Local>,
        poll: Poll,
        stamps: StampFiles,
    ) -> Option<()> {
        let mut membership = self.membership.clone();
        // Even one that founded its cluster alone may have been joined by nodes that are now down.
        if self.data_dir.unplaced.is_some() {
            let mut pause = ASK_EVERY;
            while timeout(pause, membership.wait_for(Option::is_some)).await.is_err() {
                pause = COMPLAIN_EVERY;
                tracing::error!(
                    "`{MEMBERSHIP_FILE}` is damaged, so this node waits for another to give it the map. \
                     Its files were left untouched. If the cluster has no other node, restore a backup \
                     into a new cluster, which loses all later writes"
                );
            }
        }
        let stored = membership.wait_for(Option::is_some).await.ok()?.clone()?;
        control.await_word_of_rivals().await;
        // The disk may be a copy from before the cluster grew, so it alone cannot say that nobody can refill it.
        if !data_dir::can_refill(&stored.map) {
            control.refresh_map().await;
        }
        let first = membership.borrow_and_update().clone()?;
        if let Some(folder) = self.data_dir.absent {
            if !data_dir::can_refill(&first.map) {
                let path = self.data_dir.disk.root().into();
                failure::stop(Failure::DataDir(path, DataDirError::Incomplete(folder)));
            }
            let trouble = format!("{folder}/ is missing or empty");
            await_other_copies(&control, &first.map, &trouble).await;
        }
        if let Some(name) = stamps.unreadable_proof()
            && !finds_other_copies(&control, &first.map).await
        {
            failure::stop(Failure::UnreadableStamp(name.into()));
        }
        // Only now is it known whether the node can be refilled. If not, it carries on with what it has.
        if let Some(damage) = self.data_dir.unplaced.clone()
            && data_dir::can_refill(&first.map)
        {
            failure::stop(ControlError::Damaged(damage));
        }
        let (node, runtime) = (self.clone(), Handle::current());
        failure::spawn("host", move || {
            let map = first.map.clone();
            let error = match node.start_host(first, poll, stamps, runtime.clone()) {
                Ok(first_loop) => first_loop.run(),
                Err(error) => error,
            };
            if error.is_of_a_wrong_folder(node.data_dir.stamped) && data_dir::can_refill(&map) {
                let trouble = format!(
                    "wal/ has lost writes, or it or state/ is old, or another node's ({error})"
                );
                runtime.block_on(await_other_copies(&control, &map, &trouble));
            }
            match error {
                Failure::OpenLog(error)
                    if error.is_bad_sector()
                        && data_dir::can_refill(&map)
                        && runtime.block_on(finds_other_copies(&control, &map)) =>
                {
                    failure::stop(Failure::DispensableLog(error))
                }
                Failure::OpenLog(OpenError::Foreign) if data_dir::can_refill(&map) => {
                    let disk = &*node.data_dir.disk;
                    failure::stop(match set_aside::put_for_good(disk, flotilla_wal::DIRECTORY) {
                        Ok(()) => error,
                        Err(cause) => Failure::DataDir(disk.root().into(), cause.into()),
                    })
                }
                error => failure::stop(error),
            }
        });
        loop {
            membership.changed().await.ok()?;
            let map = membership.borrow_and_update().clone()?.map;
            let (places, format) = (self.stamp_places.clone(), map.format());
            self.host.input(Input::Map(map));
            if places.is_behind(format) {
                tokio::task::spawn_blocking(move || {
                    if let Err(error) = places.follow_format(format) {
                        tracing::warn!(%error, "cannot take the machine's id out of its list of stamps");
                    }
                });
            }
        }
    }

    /// No other node hears from this one until recovery is complete.
    fn start_host(
        self: &Arc<Self>,
        Membership { node, map, .. }: Membership,
        poll: Poll,
        mut stamps: StampFiles,
        runtime: Handle,
    ) -> Result<FirstLoop, Failure> {
        let (began, incarnation) = (Instant::now(), self.data_dir.incarnation);
        let replicas = map.shards_held_on(node).count();
        let huge_pages = HugeHeap::for_node(replicas, self.config.memory.as_u64());
        let config = self.config.beside(replicas);
        let seat = map.node(node).expect("a member has a seat");
        safeguards::check_rack(&self.rack, seat)?;
        let engine = self.open_engine(&config)?;
        self.stamp_places.follow_format(map.format()).map_err(Failure::Stamp)?;
        self.stamp_places.add_own().map_err(Failure::Stamp)?;
        let me = Identity { node, incarnation };
        let (mut host, wal) = self.recover(&config, me, &*engine, &mut stamps)?;
        let subject =
            Subject::new(map.cluster(), me, &ThisMachine::read(), self.data_dir.disk.root());
        let (subject, declaration) =
            (subject.map_err(Failure::Declaration)?, &self.local.1.declaration);
        let custody = self.data_dir.custody.clone();
        let format = move || custody.lock().format();
        declaration.review(&subject, format()).map_err(Failure::Declaration)?;
        runtime.spawn(declaration.clone().keep(subject, format, self.local.clone()));
        self.data_dir.put_back_strays();
        memory_stamp::remove_left_behind(&seat.addr).map_err(Failure::Stamp)?;
        self.rows.get_or_init(|| host.row_cache().clone());
        let (disk, metrics) = (self.data_dir.disk.clone(), self.metrics.clone());
        runtime.spawn(self.purges.clone().run(disk, engine.clone(), wal.purger(), metrics));
        let refilled = seat.incarnation != incarnation;

        let (cluster, epoch, name) = (map.cluster(), map.epoch_start(), map.name());
        let us = Member { cluster, node, incarnation, process: rand::random(), epoch, name };
        let connector = self.connector(us, runtime.clone());
        let links = Links::new(connector, poll.registry().try_clone()?, self.config.links());
        // It holds no vote and no entry. Leaders replace any voter that it has yet to create.
        let founding = flotilla_control::founding_map(&*self.data_dir.disk).unwrap_or_else(|_| {
            tracing::warn!("the file `{FOUNDING_FILE}` cannot be read, and is not needed");
            None
        });
        if !self.data_dir.was_blank {
            host.note_late_founding();
        }
        // Nothing can have been forgotten of a cluster that this very process has founded alone.
        if self.data_dir.was_blank && founding.as_ref().is_some_and(|it| it.nodes().len() == 1) {
            host.handle(clock::now(), Input::Vouch);
        }
        for map in founding.map(Arc::new).into_iter().chain([map]) {
            host.handle(clock::now(), Input::Map(map));
        }

        let pools = self.start_pools(wal, stamps, engine);
        if let Some(heap) = huge_pages {
            heap.touch_when_needed(self.scheduler.clone());
        }
        tracing::info!(%node, took = ?began.elapsed(), "recovered");
        let (handle, metrics) = (self.host.clone(), self.metrics.clone());
        let on_healed = self.clone().on_healed(refilled, runtime);
        let driver = Driver::new(host, handle, pools, links, &self.admission, metrics, on_healed);
        let upkeep = Upkeep::new(self.data_dir.disk.clone(), self.config.loops.is_none());
        Ok(FirstLoop::new(driver, poll, upkeep)?)
    }

    fn start_pools(&self, wal: Wal, stamps: StampFiles, engine: Arc<dyn Engine>) -> Pools {
        let (reader, disk) = (wal.reader(), self.data_dir.disk.clone());
        let log = Log::start(LogThread {
            wal,
            stamps,
            disk,
            engine: engine.clone(),
            scheduler: self.scheduler.clone(),
            host: self.host.clone(),
            metrics: self.metrics.clone(),
            syncs_per_second: self.config.syncs_per_second.and_then(std::num::NonZeroU32::new),
        });
        let log = self.log.get_or_init(|| log).clone();
        let method = self.config.read_method();
        tracing::info!(?method, "cold reads");
        let readers = Readers::new(method, &self.host, &self.metrics);
        Pools::new(log, readers, reader, engine, self.scheduler.clone(), self.host.clone())
    }

    fn on_healed(self: Arc<Self>, refilled: bool, runtime: Handle) -> Box<dyn Fn() + Send + Sync> {
        Box::new(move || {
            let node = self.clone();
            runtime.spawn_blocking(move || {
                let torn_log = &node.local.1.torn_log;
                let tidied = node.data_dir.on_healed(refilled).and_then(|()| torn_log.forget());
                if let Err(error) = tidied.and_then(|()| node.stamp_places.forget_others()) {
                    tracing::warn!(%error, "cannot tidy the data directory");
                }
            });
        })
    }

    fn open_engine(&self, config: &Config) -> Result<Arc<dyn Engine>, Failure> {
        let engine = engine::open(&self.data_dir.disk, config, self.scheduler.clone());
        let engine = engine.map_err(Failure::OpenEngine)?;
        Ok(self.engine.get_or_init(|| engine).clone())
    }

    /// The last checkpoint, and then the log from where that left off.
    fn recover(
        &self,
        config: &Config,
        identity: Identity,
        engine: &dyn Engine,
        stamps: &mut StampFiles,
    ) -> Result<(Host, Wal), Failure> {
        let mut recovery = Recovery::begin(config.host(), identity, rand::random(), engine.view())?;
        let (owner, from) = (Some(identity.incarnation), recovery.replay_from());
        let must_reach = recovery.must_reach().max(self.data_dir.must_reach);
        let last_acknowledged = self.data_dir.custody.lock().last_acknowledged(stamps);
        let Storage { declaration, torn_log, .. } = &self.local.1;
        let on_partial_group = &|| torn_log.note();
        let reach = Reach { must_reach, last_acknowledged, on_partial_group };
        let (disk, lifts_cap) = (self.data_dir.disk.clone(), recovery.lifts_cap());
        let replay = |number, payload| recovery.replay(number, payload, &ThreadForEach);
        let mut wal =
            Wal::open_for(owner, disk, self.config.log(), lifts_cap, from, reach, replay)?;
        recovery.succeed(stamps.predecessor());
        recovery.share_date(self.proven_date.clone());
        // Judging the disk writes the stamp anew, so the next start could not tell.
        if !stamps.own_ends_by(wal.last()) {
            declaration.void().map_err(Failure::Declaration)?;
        }
        let suspicion = self.data_dir.suspicion(recovery.log_end(wal.last()), stamps);
        if let Some(suspicion) = suspicion.map_err(Failure::Stamp)? {
            tracing::warn!("{suspicion}, so each replica waits to hear from its peers");
            recovery.rejoin_strictly(suspicion);
        } else {
            torn_log.forget().map_err(Failure::Stamp)?;
        }
        recovery.set_replayed_bytes(wal.replayed_bytes());
        wal.set_allowance(self.config.log_allowance());
        wal.keep_house_in_background()?;
        Ok((recovery.finish(wal.last(), clock::now(), &ThreadForEach)?, wal))
    }

    /// From this call on, the listener accepts links.
    fn connector(&self, us: Member, runtime: Handle) -> Arc<Connector> {
        let (membership, host) = (self.membership.clone(), self.host.clone());
        let maps = membership.clone();
        let connector = Connector {
            us,
            map: Box::new(move || Some(maps.borrow().as_ref()?.map.clone())),
            dialer: self.dialer.clone(),
            runtime,
            seat_of: Box::new(move |peer| membership.borrow().as_ref()?.map.node(peer).cloned()),
            handshakes: self.handshakes.clone(),
            deliver: Box::new(move |connection| host.send([Message::Connected(connection)])),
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
}

/// Lets each worker replay its part of the log on a core of its own.
struct ThreadForEach;

impl Cores for ThreadForEach {
    fn for_each<T: Send>(&self, items: &mut [T], work: impl Fn(&mut T) + Sync) {
        let Some((first, others)) = items.split_first_mut() else { return };
        std::thread::scope(|scope| {
            others.iter_mut().for_each(|item| _ = scope.spawn(|| work(item)));
            work(first);
        });
    }
}

async fn finds_other_copies(control: &Control<Local>, map: &ClusterMap) -> bool {
    bad_sectors::soon(|| async { control.shards_in_need(map).await == 0 }).await
}

/// Going on without the right folder cannot be undone, and one mistake may keep it from every node at
/// once. So this returns only when other nodes are known to hold all that it held.
async fn await_other_copies(control: &Control<Local>, map: &ClusterMap, trouble: &str) {
    let mut next_complaint = Instant::now();
    while let shards @ 1.. = control.shards_in_need(map).await {
        if Instant::now() >= next_complaint {
            next_complaint = Instant::now() + COMPLAIN_EVERY;
            tracing::error!(
                "{trouble}, and {shards} shards may need what it held, so this node waits. Bring the \
                 other nodes back, or put the folder back and restart. If it is lost for good, or this is \
                 a copy of a node that was running, delete `identity` and restart: that gives up the \
                 right folder's data for ever, and leaves the rest to `flotilla recover`"
            );
        }
        sleep(ASK_EVERY).await;
    }
    tracing::warn!("{trouble}, and every shard here is held by other nodes");
}
