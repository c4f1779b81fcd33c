//! When a node whose engine is damaged beyond a few blocks gives up its data, to be refilled by its peers.
//!
//! ```text
//! NotNeeded ─► Waiting ─► Checking ─► Proving ─► Retiring ─► Due
//!                 ▲           │                      │
//!                 └───────────┴──────────────────────┘ not stoppable
//! ```
//!
//! It must be [stoppable](crate::stoppable) twice, the second time while it is retiring. A retiring
//! node tells others not to count on it, so of two neighbours at most one passes that check. The
//! first check only keeps a node that has long to wait from giving its leadership away each time.
//!
//! A complete replica may still have damage that nobody has read. So in between, for each shard
//! here, another voter must read all of its own copy.

use std::time::Duration;

use flotilla_types::{Moment, ShardId};

use crate::Map;
use crate::format::message::Body;
use crate::lane::Lane;
use crate::replica::Event;
use crate::stoppable::{RoundNo, StoppableCheck};

/// The wait after a failed check is up to this long, and random, so that two neighbours take turns.
const LONGEST_WAIT: Duration = Duration::from_secs(4);
/// How many shards the neighbours are asked to read at a time.
const MOST_BEING_READ: usize = 64;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Refill {
    NotNeeded,
    Waiting { until: Moment },
    Checking(RoundNo),
    Proving,
    Retiring(RoundNo),
    Due,
}

impl Refill {
    pub fn on_damage(&mut self, now: Moment) {
        if *self == Refill::NotNeeded {
            *self = Refill::Waiting { until: now };
        }
    }

    pub fn on_beat(
        &mut self,
        now: Moment,
        random: u64,
        check: &mut StoppableCheck,
        are_copies_read: impl FnOnce() -> bool,
    ) {
        let verdict = match *self {
            Refill::Checking(round) | Refill::Retiring(round) => check.verdict.since(round),
            _ => None,
        };
        let is_proved = *self == Refill::Proving && are_copies_read();
        let wait = Duration::from_micros(random % LONGEST_WAIT.as_micros() as u64);
        *self = match (*self, verdict) {
            (Refill::Waiting { until }, _) if until <= now => Refill::Checking(check.request()),
            (Refill::Checking(_), Some(Ok(()))) => Refill::Proving,
            (Refill::Proving, _) if is_proved => Refill::Retiring(check.request()),
            (Refill::Retiring(_), Some(Ok(()))) => Refill::Due,
            (_, Some(Err(_))) => Refill::Waiting { until: now + wait },
            (unchanged, _) => unchanged,
        };
    }

    pub fn is_retiring(self) -> bool {
        matches!(self, Refill::Retiring(_) | Refill::Due)
    }
}

/// Which of this node's shards are known to have a readable copy elsewhere.
#[derive(Default)]
pub struct OtherCopies {
    /// When to ask about each again. `NEVER` once it has been read.
    ask_at: Map<ShardId, Moment>,
}

impl OtherCopies {
    pub fn on_readable(&mut self, shard: ShardId) {
        self.ask_at.entry(shard).and_modify(|at| *at = Moment::NEVER);
    }

    /// Also asks for the next few to be read.
    pub fn have_all_been_read(&mut self, now: Moment, lanes: &mut [Lane]) -> bool {
        let mut room = MOST_BEING_READ;
        for lane in lanes {
            let mut questions = Vec::new();
            for (shard, replica) in lane.replicas() {
                if room == 0 || self.ask_at.get(&shard) == Some(&Moment::NEVER) {
                    continue;
                }
                room -= 1;
                let ask_at = self.ask_at.entry(shard).or_insert(now);
                if *ask_at <= now {
                    *ask_at = now + ASK_AGAIN_AFTER;
                    let voters = replica.membership().voters().map(|voter| voter.id);
                    let others = voters.filter(|id| id.node != replica.id().node);
                    questions.extend(others.map(|id| (shard, id)));
                }
            }
            for (shard, to) in questions {
                lane.push(shard, Event::Tell(to, Body::AskIfReadable));
            }
        }
        room == MOST_BEING_READ
    }
}
