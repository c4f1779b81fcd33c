//! An operator's rescue of a group that has lost its majority for good. It may lose writes.
//!
//! The survivor commits its whole log by decree, followed by ordinary changes of membership that
//! leave it the only member, and end its quarantine if it is in one. That is one record of the shared
//! log, so a crash leaves all of it or none. It then elects itself and refills the group as any leader would.
//!
//! The lost replicas may have gone further than the survivor knows. So terms, replica ids, versions
//! and positions all leap past anything that they can have used, and any of them that is heard from
//! again is told that it has been removed.
//!
//! A group that kept its majority may have lost history too, if all its disks were restored, and
//! nothing shows it. So every shard follows the epoch of the map, which each recovery raises.

use flotilla_shard::{Command, Shard, Stamp};
use flotilla_types::ShardId;

use crate::HighWater;
use crate::format::run::EntryKind;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::{Membership, ReplicaId};
use crate::raft_types::numbers::{LogIndex, Term};
use crate::replica::Replica;
use crate::replica::chores::max_ages::max_ages_to_take;
use crate::replica::env::Env;
use crate::replica::group::group;
use crate::replica::outbox::Outbox;
use crate::storage::unsafe_recovery::AFRESH_TERMS;

/// How far each count leaps.
struct Leap {
    terms: u64,
    serials: u32,
}

/// The terms of a log leap so far at each rescue, and nowhere else.
pub const RESCUE_TERMS: u64 = 1 << 20;
const PAST_A_SURVIVOR: Leap = Leap { terms: RESCUE_TERMS, serials: 1 << 16 };
/// With nothing left to go by, it allows for 255 earlier rescues.
const FROM_NOTHING: Leap = Leap { terms: AFRESH_TERMS, serials: 1 << 24 };

impl Replica {
    /// Does nothing to a group that has elected a leader since the rescue was planned, nor to a
    /// replica that has become log-only since the last checkpoint, which it asks for.
    pub(in crate::replica) fn rescue(
        &mut self,
        high_water: HighWater,
        env: &Env,
        out: &mut Outbox,
    ) {
        if !high_water.leaves_room() {
            return;
        }
        if self.has_elected_since(Term(high_water.term)) {
            return;
        }
        if self.lacks_state() {
            // The record of either way out says that the state is durable.
            if !self.state.is_stored() || self.is_recovering_gap() {
                (out.to_save.has_replayed, out.to_save.awaits_checkpoint) = (true, true);
                return;
            }
            self.close(env, out);
            match self.state_that_tail_follows() {
                Some(state) => self.begin_replay(state, env, out),
                None => self.return_to_old_state(env, out),
            }
        }
        self.go_on_alone(&PAST_A_SURVIVOR, high_water, env);
        // The peers that a strict rejoin waits for will never answer.
        self.rejoin = None;
        self.loan = None;
        // Even if it had diverged, its state is the shard's from now on.
        self.scrub = Default::default();
        self.participation.set_fenced(group!(self), false, &mut self.disk, env, out);
        self.track_leadership(env, out);
    }

    pub(in crate::replica) fn has_elected_since(&self, term: Term) -> bool {
        self.consensus.leader().is_some() && self.consensus.term() > term
    }

    /// An empty replica of a shard that has none left. `last_serial` is the last to have lived here.
    pub fn afresh(
        shard: ShardId,
        last_serial: u32,
        state: Shard,
        env: &Env,
        out: &mut Outbox,
    ) -> Self {
        let id = ReplicaId { node: env.me.node, serial: last_serial + FROM_NOTHING.serials };
        let mut replica =
            Replica::found(shard, Membership::sole(id, env.me.incarnation), state, env, out);
        replica.go_on_alone(&FROM_NOTHING, HighWater::default(), env);
        replica.record_changes(env, out);
        replica
    }

    /// Before a shard's first leap, the lost replicas may have given the versions of uncommitted entries to other
    /// writes of the same keys.
    fn renewals(&self, (term, index): (u64, u64)) -> Vec<Command> {
        if self.shard == ShardId::DIRECTORY || self.state.leapt_in().is_some() {
            return Vec::new();
        }
        let shown = EntryId { term: Term(term), index: LogIndex(index) };
        let shown = if self.consensus.holds(shown) { shown.index } else { LogIndex::ZERO };
        let in_doubt =
            self.consensus.entries().from(self.consensus.commit().max(shown).next()).iter();
        let commands = in_doubt.filter(|it| it.kind == EntryKind::Command).map(|it| it.data);
        Command::renewals(commands.take_while(|it| !Command::is_leap(it)))
    }

    fn go_on_alone(&mut self, leap: &Leap, high_water: HighWater, env: &Env) {
        // An entry that is not known to be committed may still have been acknowledged, so all are
        // kept. Any that would remove this very replica is passed over when it is applied.
        let entries = self.consensus.entries();
        let (kept, unapplied) = (entries.last(), entries.from(entries.applied().next()));
        let changes = unapplied.iter().filter(|entry| entry.kind == EntryKind::Membership);
        let changes = changes.map(|entry| Membership::from_entry(entry.data));
        let latest = changes.filter(|next| !next.has_removed(self.id)).last();
        let latest = latest.unwrap_or_else(|| self.membership.clone());
        let next_serial = latest.next_serial().max(high_water.serial) + leap.serials;
        let steps = latest.steps_to_only(self.id, env.me.incarnation, next_serial);
        let steps = steps.iter().map(|step| (EntryKind::Membership, step.to_entry()));
        // An old copy may have rules that were since raised, and no time must pass under those.
        let rules = max_ages_to_take(self.group(), env).map(Command::set_max_ages);
        let term = self.consensus.term().max(Term(high_water.term)) + leap.terms;
        // It says how much of the log was committed before this decree.
        let skip = self.leaps_numbers(env).then(|| self.leap_in(term, true, env));
        let start = Command::start_epoch_after_loss(env.epoch_start());
        let commands = skip.into_iter().chain([start]).chain(rules);
        let commands = commands
            .chain(self.renewals(high_water.committed))
            .map(|it| (EntryKind::Command, it.stamp(Stamp::default()).into()));
        let entries: Vec<_> = commands.chain(steps).collect();
        self.consensus.decree(term, kept, &entries);
        self.is_continuous = true;
    }
}
