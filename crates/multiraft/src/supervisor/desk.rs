//! What the supervisor keeps for each worker: what waits for its next turn, and how its last one left it.
//!
//! Turns overlap, so a batch gets its number only when its turn ends, and no worker waits for another's.
//! Meanwhile replicas call it by the lowest number that it can get. A worker is therefore told that the log
//! is synced only up to just before the name of its first batch that is not.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use flotilla_types::{Awake, BatchNo, Moment, NodeId, ShardId};

use super::errands::Errand;
use super::review::ReviewPace;
use crate::replica::Event;
use crate::worker::mail::Mail;
use crate::worker::replicas::Birth;
use crate::{Counters, Worker, WorkerCount};

#[derive(Default)]
pub struct Desk {
    pub mail: Vec<Mail>,
    pub errands: Vec<Errand>,
    /// Since its last turn began.
    pub has_synced: bool,
    pub missed_heartbeat: bool,
    /// The peers whose sessions have begun since then, and those whose sessions have ended.
    pub new_sessions: Vec<NodeId>,
    pub ended_sessions: Vec<NodeId>,
    /// The first heartbeat since its last turn ended.
    pub called_at: Option<Awake>,
    /// How many it has begun.
    pub turns: u64,
    pub is_in_turn: bool,
    pub began_at: Moment,
    /// When it next takes requests.
    pub fires_at: Moment,
    pub review: ReviewPace,
    /// What the node had logged in all, when its last turn began.
    pub seen_log_bytes: u64,
    /// The name of each batch, and then its number.
    unsynced: VecDeque<(BatchNo, BatchNo)>,
    pub last: Standing,
}

/// A worker at the end of a turn.
#[derive(Default)]
pub struct Standing {
    pub counters: Counters,
    pub in_flight: usize,
    pub has_requests: bool,
    pub has_put_off_steps: bool,
    pub has_unsaved: bool,
    pub awaits_checkpoint: bool,
    pub leads_directory: bool,
    pub wake_at: Moment,
}

impl Standing {
    pub fn of(worker: &Worker) -> Standing {
        let directory = worker.replicas.replica(ShardId::DIRECTORY);
        Standing {
            counters: worker.replicas.out.counters,
            in_flight: worker.in_flight,
            has_requests: worker.sender.has_requests(),
            has_put_off_steps: worker.has_put_off_steps,
            has_unsaved: worker.replicas.changes.has_unsaved(),
            awaits_checkpoint: worker.replicas.changes.is_awaited,
            leads_directory: directory.is_some_and(|it| it.footprint().leads),
            wake_at: worker.wake_at(),
        }
    }
}

impl Desk {
    /// Whether anything has come for it since its last turn began.
    pub fn has_news(&self) -> bool {
        self.has_synced
            || self.missed_heartbeat
            || !self.mail.is_empty()
            || !self.errands.is_empty()
    }

    pub fn has_ended_turn(&self, turn: u64) -> bool {
        turn + u64::from(self.is_in_turn) <= self.turns
    }

    pub fn on_batch(&mut self, name: BatchNo, number: BatchNo) {
        self.unsynced.push_back((name, number));
    }

    pub fn on_synced(&mut self, through: BatchNo) {
        while self.unsynced.pop_front_if(|&mut (_, number)| number <= through).is_some() {
            self.has_synced = true;
        }
    }

    /// How far the log is synced by the worker's names, if it is synced `through` that number.
    pub fn synced(&self, through: BatchNo) -> BatchNo {
        self.unsynced.front().map_or(through, |(name, _)| through.min(BatchNo(name.0 - 1)))
    }
}

/// By the workers' numbers.
pub struct Desks(Vec<Desk>);

impl Deref for Desks {
    type Target = [Desk];

    fn deref(&self) -> &[Desk] {
        &self.0
    }
}

impl DerefMut for Desks {
    fn deref_mut(&mut self) -> &mut [Desk] {
        &mut self.0
    }
}

impl Desks {
    pub fn new(workers: &[Worker]) -> Desks {
        Desks(workers.iter().map(|it| Desk { last: Standing::of(it), ..Desk::default() }).collect())
    }

    pub fn of(&mut self, shard: ShardId) -> &mut Desk {
        let owner = WorkerCount::new(self.len()).owner(shard);
        &mut self[owner]
    }

    pub fn post(&mut self, shard: ShardId, event: Event) {
        self.of(shard).mail.push(Mail::Event(shard, Box::new(event)));
    }

    pub fn post_birth(&mut self, shard: ShardId, birth: Birth) {
        self.of(shard).mail.push(Mail::Birth(Box::new(birth)));
    }

    pub fn post_to_all(&mut self, mail: impl Fn() -> Mail) {
        self.iter_mut().for_each(|desk| desk.mail.push(mail()));
    }

    pub fn total(&self, gauge: fn(&Counters) -> u64) -> usize {
        self.iter().map(|desk| gauge(&desk.last.counters)).sum::<u64>() as usize
    }

    /// How many workers have sent requests on in the last second.
    pub fn busy(&self, now: Moment) -> usize {
        self.iter().filter(|desk| now < desk.fires_at + Duration::from_secs(1)).count()
    }

    /// For how long the slowest worker has owed a turn.
    pub fn longest_stall(&self, awake: Awake) -> Duration {
        self.iter().filter_map(|desk| desk.called_at).min().map_or(Duration::ZERO, |at| awake - at)
    }
}

#[cfg(test)]
mod tests {
    use flotilla_shard::{Engine, MemEngine};
    use flotilla_types::{Incarnation, Now, WallTime};

    use super::*;
    use crate::{Config, Identity, OneCore, Recovery};

    #[test]
    fn a_new_session_drops_what_the_last_left_unread_on_every_desk() {
        let me = Identity { node: NodeId(1), incarnation: Incarnation(1) };
        let config = Config { workers: WorkerCount::new(2), ..Config::default() };
        let recovery = Recovery::begin(config, me, 0, MemEngine::new().view()).unwrap();
        let now = Now::unslewed(Moment(0), WallTime(0));
        let (mut supervisor, _) = recovery.finish(BatchNo(0), now, &OneCore).unwrap().into_parts();
        for peer in [2, 3].map(NodeId) {
            supervisor.desks.post_to_all(|| Mail::Messages(peer, "vote".into()));
        }

        supervisor.begin_session(NodeId(2), Incarnation(2));
        for desk in supervisor.desks.iter() {
            assert!(matches!(desk.mail[..], [Mail::Messages(NodeId(3), _)]));
        }
    }
}
