//! All that a leader's [chores](super::Chores) may do to its replica.
//!
//! They can propose commands, as any client can, measure the shard's time, and ask for the next tick. So a mistake
//! in a chore can make something expire at the wrong time, but cannot take back an entry or a vote.

use flotilla_shard::Command;
use flotilla_types::Moment;
use smallvec::SmallVec;

use super::Chores;
use crate::format::run::EntryKind;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::group::{Group, group};
use crate::replica::numbers::Numbering;
use crate::replica::replication::leadership::{Leadership, NextTick};
use crate::replica::time::WallBounds;
use crate::replica::uncounted::Uncounted;

pub struct Proposer<'a> {
    replica: &'a mut Replica,
    next_tick: &'a mut NextTick,
    proposed: &'a mut bool,
    numbering: &'a mut Numbering,
    is_transferring: bool,
}

impl Replica {
    pub(in crate::replica) fn chores<'a>(&'a mut self, lead: &'a mut Leadership) -> Chores<'a> {
        let Leadership { next_tick, proposed, numbering, transfer, list_wait, chores, .. } = lead;
        let is_transferring = transfer.is_some();
        let leader = Proposer { replica: self, next_tick, proposed, numbering, is_transferring };
        Chores { leader, list_wait, done: chores }
    }
}

impl Proposer<'_> {
    pub fn group(&self) -> Group<'_> {
        self.replica.group()
    }

    /// The time that no command has counted yet, with the view that it is read by.
    pub fn uncounted(&mut self) -> (&mut Uncounted, Group<'_>) {
        (&mut self.replica.uncounted, group!(self.replica))
    }

    pub fn tick_by(&mut self, moment: Moment) {
        self.next_tick.by(moment);
    }

    /// Stamps each with the time since the one before.
    pub fn propose(
        &mut self,
        commands: impl IntoIterator<Item = Command>,
        wall: WallBounds,
        env: &Env,
    ) {
        let (uncounted, group) = self.uncounted();
        let stamped = commands.into_iter().map(|command| {
            let stamp = uncounted.next_stamp(group, None, &command, wall, env);
            command.stamp(stamp)
        });
        let stamped: SmallVec<[_; 2]> = stamped.collect();
        self.replica.consensus.propose(EntryKind::Command, &stamped);
        *self.proposed = true;
    }

    /// Whether a chore that could wait, and may take so many further numbers, may be proposed now.
    pub fn has_room(&self, further_numbers: u32, env: &Env) -> bool {
        let log = self.replica.consensus.entries();
        !self.is_transferring
            && self.replica.stopped.is_none()
            && !env.backlogged
            && log.unapplied_bytes() < env.config.max_unapplied_bytes()
            && self.numbering.has_room(further_numbers, log.applied())
    }

    /// The last entry may take so many.
    pub fn charge(&mut self, further_numbers: u32) {
        let log = self.replica.consensus.entries();
        self.numbering.charge(further_numbers, log.last(), log.applied());
    }
}
