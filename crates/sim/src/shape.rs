//! What stays fixed for a whole run: the cluster's size, its settings, and how its hardware behaves.

use std::time::Duration;

use flotilla_multiraft::Config;
use flotilla_multiraft::admission::{LEAST_REQUEST_LIMIT, Load};
use flotilla_types::{FormatVersion, NodeId, limits};

use crate::dice::{Dice, Seed, ms, secs, us};
use crate::network::Quality;

const KIB: usize = 1024;
const MIXED_WORKERS: &[usize] = &[1, 2, 2, 3, 4, 4, 5, 8];
const AMPLE_ROOM: Load = Load { requests: LEAST_REQUEST_LIMIT, bytes: 256 << 20 };

#[derive(Clone, Debug)]
pub struct Shape {
    /// At founding.
    pub nodes: u32,
    /// Nodes are dealt out to this many racks. With 0, each is a rack of its own.
    pub racks: u32,
    pub shards: u32,
    /// At founding.
    pub format: FormatVersion,
    pub config: Config,
    /// Each process has one of these numbers of workers. If it is empty, one, whose turns take no time.
    pub workers: &'static [usize],
    pub most_loops: usize,
    pub log: flotilla_wal::Options,
    pub strict_rejoin: bool,
    pub stamp_file: bool,
    /// Whether engines can tell, without a read, that a key is absent.
    pub filters: bool,
    /// The least limit on the requests in flight at a node, and the limit on their bytes.
    pub admission_limits: Load,
    /// Clients are dealt out to this many users. With 0, they call as on a node that is not secured.
    pub users: u64,

    pub network: Quality,
    /// A pipe that is stuck drops the frames beyond this many.
    pub pipe_frames: usize,
    /// The chance, ten times a second, that a connection which is cut off notices and breaks.
    pub link_timeouts: f64,
    /// The longest that a healthy disk takes to sync.
    pub sync_time: Duration,
    /// The longest that a job or a lookup waits to run, and then to report.
    pub job_time: Duration,
    /// How many jobs of one kind a node runs at once, if that is limited.
    pub job_threads: Option<usize>,
    pub checkpoint_time: Duration,
    /// The longest that an input waits for a turn, and that a turn takes.
    pub turn_time: Duration,
    /// How busy the nodes are told that they are. A busy one rests between turns.
    pub cpu_share: f64,
    /// How much memory the nodes are told that they have free, if they are told.
    pub spare_bytes: Option<usize>,
    /// What applying an entry adds to the time until a node's next turn.
    pub apply_time: Duration,
    /// The longest that a new map takes to reach a node.
    pub map_delay: Duration,
    /// The most that an ordinary wall clock is off.
    pub clock_skew: Duration,
    /// With none, nodes do not purge.
    pub erase_within: Option<Duration>,
    /// The one node whose wall clock may be off by any amount.
    pub wild_clock: Option<NodeId>,

    /// The partitions that the load uses. Shards with none stay idle.
    pub rooms: u32,
    /// The longest pause between two calls of the steady load.
    pub call_gap: Duration,
    pub largest_value_bytes: usize,
    /// The chance that a request, or a reply to a client, is lost.
    pub client_loss: f64,
}

impl Shape {
    /// Ordinary hardware, with caps small enough that checkpoints and snapshots come soon.
    pub fn plain(nodes: u32, shards: u32) -> Shape {
        let (config, log) = settings(64 * KIB);
        Shape {
            nodes,
            racks: 0,
            shards,
            format: FormatVersion::newest(),
            most_loops: usize::MAX,
            workers: if std::env::var_os("FLOTILLA_SIM_LOOPS").is_some() {
                MIXED_WORKERS
            } else {
                &[]
            },
            config,
            log,
            strict_rejoin: false,
            stamp_file: false,
            filters: false,
            users: 0,
            admission_limits: AMPLE_ROOM,
            network: Quality { live_delay: ms(1), bulk_delay: ms(5), loss: 0.0 },
            pipe_frames: 64,
            link_timeouts: 0.0,
            sync_time: ms(2),
            job_time: ms(5),
            job_threads: None,
            checkpoint_time: ms(5),
            turn_time: us(200),
            cpu_share: 0.0,
            spare_bytes: None,
            apply_time: Duration::ZERO,
            map_delay: ms(200),
            erase_within: None,
            clock_skew: ms(100),
            wild_clock: None,
            rooms: shards.div_ceil(2),
            call_gap: ms(100),
            largest_value_bytes: 200,
            client_loss: 0.0,
        }
    }

    /// A large shape costs as much as dozens of small ones, so few seeds have one.
    pub(crate) fn random(dice: &mut Dice) -> Shape {
        let shape = Shape::small(dice);
        let shape = match dice.index(100) {
            0 => shape.with_many_shards(dice),
            1 => shape.with_large_values(dice),
            _ => shape,
        };
        if dice.chance(0.2) { shape.with_little_room() } else { shape }
    }

    /// A story's seeds, each with its shape. In the last, nodes have several workers, as real ones do.
    pub fn tellings(self) -> impl Iterator<Item = (Seed, Shape)> {
        let workers = if self.workers.is_empty() { MIXED_WORKERS } else { self.workers };
        let last = (Seed(5), Shape { workers, ..self.clone() });
        (0..5).map(move |seed| (Seed(seed), self.clone())).chain([last])
    }

    pub(crate) fn with_random_loops(mut self, dice: &mut Dice) -> Shape {
        self.workers = dice.pick(&[MIXED_WORKERS, MIXED_WORKERS, &[1], &[2], &[4], &[1, 2, 16]]);
        self.config.review_stride = dice.pick(&[self.shards.div_ceil(8) as usize, 512]);
        self
    }

    /// A node admits a few requests at a time, and only one of the largest: four values.
    pub fn with_little_room(mut self) -> Shape {
        let largest_request = 4 * self.largest_value_bytes.max(KIB);
        self.admission_limits = Load { requests: 2, bytes: 2 * largest_request };
        self
    }

    fn with_many_shards(mut self, dice: &mut Dice) -> Shape {
        self.shards = dice.pick(&[100, 200, 400]);
        self.rooms = dice.within(1..=24) as u32;
        // Each shard's scrub would come round too often for the cluster ever to be quiet.
        self.config.scrub_interval = None;
        self.with_checkpoints_of(1024 * KIB)
    }

    fn with_large_values(mut self, dice: &mut Dice) -> Shape {
        self.largest_value_bytes = dice.pick(&[64 * KIB, limits::VALUE_BYTES, limits::VALUE_BYTES]);
        self.config.shard_backlog_bytes = 2048 * KIB;
        self.config.catch_up_bytes_per_s = Some(128 << 20);
        self.with_checkpoints_of(8192 * KIB)
    }

    pub(crate) fn with_pieces(mut self, dice: &mut Dice) -> Shape {
        if dice.chance(0.1) {
            return self.with_large_values(dice);
        }
        self.largest_value_bytes = self.largest_value_bytes.max(dice.pick(&[2 * KIB, 8 * KIB]));
        self.config.large_append_bytes =
            self.config.large_append_bytes.min(self.largest_value_bytes / 4);
        self.config.link_queue_bytes = dice.pick(&[4, 1000]) * self.largest_value_bytes;
        self
    }

    /// And the smallest log that they allow.
    pub fn with_checkpoints_of(mut self, bytes: usize) -> Shape {
        self.config.checkpoint_bytes = bytes;
        (_, self.log) = settings(bytes);
        self
    }

    fn small(dice: &mut Dice) -> Shape {
        let nodes = dice.pick(&[1, 2, 3, 3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5, 5, 5, 6, 7]);
        let (mut config, log) = settings(dice.pick(&[32, 32, 64, 64, 128, 512]) * KIB);
        config.request_id_window = dice.pick(&[secs(4), secs(12), secs(600), secs(600)]);
        config.entry_cache_bytes = dice.pick(&[0, KIB, 16 * KIB, 1024 * KIB]);
        config.row_cache_bytes = dice.pick(&[0, 3 * KIB, 16 * KIB, 1024 * KIB]);
        config.checkpoint_interval = dice.pick(&[secs(1), secs(5), secs(30)]);
        config.review_stride = dice.pick(&[16, 512]);
        // A draw that keeps each seed's shape what it has been.
        dice.index(2);
        config.batch_delay = dice.chance(0.4).then(|| dice.span(us(100), ms(20)));
        config.shard_backlog_bytes = dice.pick(&[2, 16, 2048]) * KIB;
        config.catch_up_bytes_per_s = dice.pick(&[None, Some(512 << 10), Some(64 << 20)]);
        config.log_only_after = dice.pick(&[ms(20), config.log_only_after]);
        let shards = dice.pick(&[1, 1, 2, 3, 4, 6, 8, 20]);
        // Seldom enough that an idle cluster still has quiet spells.
        config.scrub_interval = dice.chance(0.5).then_some(secs(6) * (shards + 1));
        Shape {
            nodes,
            racks: dice.pick(&[0, 0, 3]),
            shards,
            format: FormatVersion::newest(),
            most_loops: usize::MAX,
            workers: &[],
            strict_rejoin: dice.chance(0.1),
            stamp_file: dice.chance(0.3),
            filters: dice.chance(0.5),
            users: if shards.is_multiple_of(3) { 2 } else { 0 },
            admission_limits: AMPLE_ROOM,
            network: Quality {
                live_delay: dice.span(us(100), ms(20)),
                bulk_delay: dice.span(us(100), ms(100)),
                loss: 0.0,
            },
            pipe_frames: dice.pick(&[1, 8, 256]),
            link_timeouts: dice.pick(&[0.0, 0.02, 0.3]),
            sync_time: dice.span(us(200), ms(30)),
            job_time: dice.span(us(100), ms(60)),
            job_threads: None,
            checkpoint_time: dice.span(ms(1), ms(400)),
            turn_time: dice.span(us(20), ms(5)),
            cpu_share: dice.pick(&[0.0, 0.9]),
            spare_bytes: None,
            apply_time: Duration::ZERO,
            map_delay: dice.span(ms(1), secs(2)),
            erase_within: None,
            clock_skew: dice.span(ms(1), (config.request_id_window / 8).min(secs(10))),
            wild_clock: (nodes >= 3).then(|| NodeId(dice.within(1..=nodes.into()) as u32)),
            rooms: dice.within(1..=6) as u32,
            call_gap: dice.pick(&[ms(100), ms(300), secs(2)]),
            largest_value_bytes: dice.pick(&[16, 200, 2 * KIB, 8 * KIB]),
            client_loss: dice.pick(&[0.0, 0.01, 0.1]),
            config,
            log,
        }
    }

    /// Whether a request id can expire within a run, so that an outcome may stay unknown for ever.
    pub(crate) fn ids_expire(&self) -> bool {
        self.config.request_id_window < secs(600)
    }
}

/// The smallest log that the host allows with checkpoints of this size.
fn settings(checkpoint_bytes: usize) -> (Config, flotilla_wal::Options) {
    let config = Config {
        checks_invariants: true,
        checkpoint_bytes,
        entry_cache_bytes: 4 * KIB,
        // So that a story knows which reads reach the engine.
        row_cache_bytes: 0,
        fan_out_bytes: checkpoint_bytes / 4,
        disk_reserve_bytes: 1 << 20,
        ..Config::default()
    };
    let segment_bytes = checkpoint_bytes as u64;
    (config, flotilla_wal::Options { segment_bytes, cap_bytes: 8 * segment_bytes })
}
