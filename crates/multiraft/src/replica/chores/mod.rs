//! The commands that a leader proposes by itself: to count the shard's time, to review its streams, and to pass on
//! the map's epoch and maximum ages.
//!
//! [`Chores`] decides what is due, and remembers what it has done in this term. It reaches Raft only through a
//! [`Proposer`], which cannot lose a write.

mod handle;
pub mod max_ages;
pub mod ticks;

use flotilla_shard::Command;
use flotilla_types::{Epoch, Moment};

use self::handle::Proposer;
use self::max_ages::ListWait;
use crate::raft_types::numbers::LogIndex;
use crate::replica::env::Env;
use crate::replica::time::WallBounds;

pub struct Chores<'a> {
    leader: Proposer<'a>,
    list_wait: &'a mut ListWait,
    done: &'a mut ChoresDone,
}

/// What one leader has proposed so far.
#[derive(Default)]
pub struct ChoresDone {
    /// What it proposes from now on is of this epoch, or a later one.
    epoch: Epoch,
    /// Where it last proposed maximum ages.
    max_ages_index: LogIndex,
    /// When it will propose the map's, if it is waiting to.
    max_ages_at: Option<Moment>,
    /// When and where it last proposed a review of the shard's streams.
    reviewed_at: Option<Moment>,
    review_index: LogIndex,
}

impl Chores<'_> {
    /// Every stamped command goes through here, unless it takes the fast path.
    pub fn propose(
        &mut self,
        commands: impl IntoIterator<Item = Command>,
        wall: WallBounds,
        env: &Env,
    ) {
        self.spare_records_the_wait(env);
        self.leader.propose(commands, wall, env);
    }

    /// Even if writes are being refused.
    pub fn propose_now(&mut self, chore: Command, env: &Env) {
        self.propose([chore], WallBounds::of(self.leader.group(), env), env);
    }

    /// One that cannot be proposed now is still due later.
    fn propose_if_room(&mut self, chore: Command, env: &Env) -> bool {
        let further = chore.further_numbers();
        let has_room = self.leader.has_room(further, env);
        if has_room {
            self.propose_now(chore, env);
            self.leader.charge(further);
        }
        has_room
    }

    /// It cannot wait for room, since the fast path will not look at the epoch.
    pub fn follow_epoch(&mut self, env: &Env) {
        if self.done.epoch.max(self.leader.group().state.epoch()) < env.epoch() {
            self.done.epoch = env.epoch();
            self.propose_now(Command::start_epoch(env.epoch_start()), env);
        }
    }
}
