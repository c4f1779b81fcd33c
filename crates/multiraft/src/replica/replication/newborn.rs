//! A leader makes a learner only once it knows that this member has never been a voter.
//!
//! A leader that was deposed may still list as a learner one that has since been promoted. If that node's
//! disk goes back to before its replica, a snapshot would make it again with nothing to say that it has
//! forgotten votes and entries. So the snapshot waits until the leader has applied an entry that it proposed
//! while linked to that very process. Any earlier promotion is then in the snapshot, and a voter rejoins.

use flotilla_types::Awake;

use super::followers::Lag;
use super::leadership::Leadership;
use crate::format::run::EntryKind;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::LogIndex;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;

/// One for each learner that may have yet to be made.
#[derive(Default)]
pub struct Newborns(Vec<Newborn>);

struct Newborn {
    id: ReplicaId,
    /// Of the link during which the entry at `index` was proposed.
    linked_at: Option<Awake>,
    index: LogIndex,
    awaits_snapshot: bool,
}

fn linked_at(id: ReplicaId, env: &Env) -> Option<Awake> {
    env.peers.linked_at(id.node)
}

impl Newborns {
    /// The entry at `index` is being proposed now.
    pub fn note(&mut self, id: ReplicaId, index: LogIndex, env: &Env) {
        self.0.push(Newborn { id, linked_at: linked_at(id, env), index, awaits_snapshot: false });
    }
}

impl Replica {
    /// A leader holds the stamp of any that has acknowledged, and so would convict an old disk.
    fn may_be_unborn(&self, id: ReplicaId) -> bool {
        self.membership.get(id).is_some_and(|it| !it.votes())
            && self.consensus.follower(id).matched == LogIndex::ZERO
    }

    /// If so, [`Self::tend_newborns`] begins the snapshot later.
    pub(super) fn puts_off_snapshot(
        &mut self,
        lead: &mut Leadership,
        id: ReplicaId,
        env: &Env,
    ) -> bool {
        if !self.may_be_unborn(id) {
            return false;
        }
        if lead.newborns.0.iter().all(|it| it.id != id) {
            // A leader that is handing over proposes nothing. If that fails, the learner asks again.
            if lead.transfer.is_some() {
                return true;
            }
            self.consensus.propose(EntryKind::Command, &[[]]);
            lead.newborns.note(id, self.consensus.last().index, env);
        }
        let newborn = lead.newborns.0.iter_mut().find(|it| it.id == id).expect("it is noted");
        newborn.awaits_snapshot = self.consensus.entries().applied() < newborn.index;
        newborn.awaits_snapshot
    }

    pub(super) fn tend_newborns(&mut self, lead: &mut Leadership, env: &Env, out: &mut Outbox) {
        // One whose entry is not yet applied is no member yet.
        let is_coming = |it: &Newborn| it.id.serial >= self.membership.next_serial();
        lead.newborns.0.retain(|it| is_coming(it) || self.may_be_unborn(it.id));
        for at in (0..lead.newborns.0.len()).rev() {
            let Newborn { id, linked_at: then, awaits_snapshot, .. } = lead.newborns.0[at];
            if then != linked_at(id, env) {
                lead.newborns.0.remove(at);
                self.end_lag(lead, id, out);
            } else if awaits_snapshot {
                self.begin_lag(lead, id, Lag::AwaitsSnapshot, env, out);
            }
        }
    }
}
