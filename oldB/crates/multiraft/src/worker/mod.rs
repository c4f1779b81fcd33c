//! What runs replicas: their lanes, their lists and links to each neighbour, and the pace of writers.

pub mod env;
pub mod lane;
pub mod links;
pub mod multi_append;
pub mod outbox;
pub mod ration;
mod subscribers;
pub mod syncs;
pub mod throttle;

use flotilla_types::{Error, Limit, Moment, ShardId};

use self::env::{Env, Review};
use self::lane::Lane;
use self::multi_append::{Batching, MultiAppends};
use self::throttle::{Throttle, Verdict};
use crate::format::lane_of;
use crate::replica::{Event, Replica};
use crate::subscribe::StreamId;
use crate::{Config, Cores, Operation, Request};

/// The replicas, and the path that a request takes to them. It sees the rest of the node only as an [`Env`].
pub struct Worker {
    pub lanes: Vec<Lane>,
    pub multi_appends: MultiAppends,
    pub batching: Batching,
    throttle: Throttle<Request>,
    /// The streams that have polled since the last turn, and whether all their shards are confirmed.
    polled: Vec<(StreamId, bool)>,
}

impl Worker {
    pub fn new(lanes: Vec<Lane>, now: Moment) -> Worker {
        Worker {
            lanes,
            multi_appends: MultiAppends::default(),
            batching: Batching::default(),
            throttle: Throttle::new(now),
            polled: Vec::new(),
        }
    }

    pub fn replica(&self, shard: ShardId) -> Option<&Replica> {
        self.lanes[lane_of(shard)].replica(shard)
    }

    pub fn replica_mut(&mut self, shard: ShardId) -> Option<&mut Replica> {
        self.lanes[lane_of(shard)].replica_mut(shard)
    }

    pub fn push(&mut self, shard: ShardId, event: Event) {
        self.lanes[lane_of(shard)].push(shard, event);
    }

    /// The directory is never slowed: it is small, and it takes a write there to add nodes.
    /// Writes that free space are not slowed for want of it, but only for this node's own backlog.
    pub fn on_request(&mut self, request: Request, is_keeping_up: bool, now: Moment) {
        let verdict = match &request.operation {
            Operation::Write(command)
                if request.shard != ShardId::DIRECTORY
                    && !(is_keeping_up && command.only_frees_space()) =>
            {
                let bytes = command.len();
                self.throttle.offer(now, request, bytes)
            }
            _ => Some(Verdict::Pass(request)),
        };
        verdict.into_iter().for_each(|verdict| self.on_verdict(verdict));
    }

    pub fn tend_throttle(&mut self, now: Moment, pressure: f64) {
        self.throttle.revise(now, pressure);
        while let Some(verdict) = self.throttle.poll(now) {
            self.on_verdict(verdict);
        }
    }

    #[inline]
    fn on_verdict(&mut self, verdict: Verdict<Request>) {
        match verdict {
            Verdict::Pass(request) => self.multi_appends.sender.queue(request),
            Verdict::Refuse(Request { shard, ticket, .. }) => {
                self.lanes[lane_of(shard)].out.fail(ticket, Error::Overloaded(Limit::Storage))
            }
        }
    }

    /// Returns whether the timer has come due. It starts again only if there are requests to send.
    pub fn tend_batching_timer(&mut self, now: Moment, neighbours: usize, config: &Config) -> bool {
        let (fires, sender) = (self.batching.fires_at() <= now, &self.multi_appends.sender);
        if fires && sender.has_requests() {
            self.batching.fire(now, sender.in_flight(), neighbours, config);
        }
        fires
    }

    /// Checks and makes multi-appends, and visits the replicas that have something to do.
    pub fn run(&mut self, fires: bool, env: &Env, review: &Review, cores: &impl Cores) {
        self.multi_appends.run(fires, &mut self.lanes, env, cores, |lane| {
            if lane.wake_at() <= env.now || (env.review_stride > 0 && lane.is_reviewing()) {
                lane.run(review, env);
            }
        });
    }

    pub fn is_reviewing(&self) -> bool {
        self.lanes.iter().any(Lane::is_reviewing)
    }

    /// When it needs a turn even if no input has come.
    pub fn wake_at(&self) -> Moment {
        let is_waiting = self.multi_appends.sender.has_requests() || self.batching.is_holding();
        let timer = if is_waiting { self.batching.fires_at() } else { Moment::NEVER };
        self.lanes.iter().map(Lane::wake_at).fold(timer.min(self.throttle.wake_at()), Moment::min)
    }
}
