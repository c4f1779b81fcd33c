//! A leader brings its group's members into line with the map, and replaces those whose disk is gone.
//!
//! Each step is chosen afresh from the committed membership, so any leader can carry on from any
//! point: add a learner, wait until it has caught up, swap it for a voter through a joint
//! configuration, and remove the learner that the old voter has become.

use super::leadership::Leadership;
use crate::format::run::EntryKind;
use crate::replica::Replica;
use crate::replica::raft::membership::{Member, MemberRole, Membership};
use crate::replica::raft::numbers::LogIndex;
use crate::worker::env::Env;

impl Replica {
    pub(in crate::replica) fn reconfigure(&mut self, lead: &mut Leadership, env: &Env) {
        if lead.growth_index == LogIndex::MAX {
            // The commit index is logged only with entries. Without one more, a restart would go back to
            // the joint step, and need the old voters.
            self.consensus.propose(EntryKind::Command, &[[]]);
            lead.growth_index = self.consensus.last().index;
        }
        if !lead.misplaced || env.backlogged || !self.consensus.may_change_membership() {
            return;
        }
        lead.misplaced = !self.is_placed(env);
        self.doubt_inherited_learners(lead, env);
        if let Some(mut next) = self.next_membership(lead, env) {
            let added = next.learners().filter(|it| self.membership.get(it.id).is_none());
            lead.followers.vetted.extend(added.map(|it| it.id));
            next.map_version = next.map_version.max(env.map_version());
            self.consensus.propose(EntryKind::Membership, &[next.to_entry()]);
        }
    }

    /// Whether the group is exactly where the map wants it.
    pub(in crate::replica) fn is_placed(&self, env: &Env) -> bool {
        let members = &self.membership.members;
        members.len() == env.target(self.shard).len()
            && members
                .iter()
                .all(|member| member.role == MemberRole::Voter && self.is_wanted(member, env))
    }

    /// Whether the group could move on if only this replica did not lead it.
    pub(in crate::replica) fn is_in_the_way(&self, env: &Env) -> bool {
        if self.membership.is_joint() {
            // Anyone else can end the joint step, wanted or not.
            return self.is_outgoing();
        }
        let me = self.membership.get(self.id);
        self.has_current_map(env) && me.is_some_and(|me| !self.is_wanted(me, env))
    }

    fn has_current_map(&self, env: &Env) -> bool {
        env.map.is_some_and(|map| map.version() >= self.membership.map_version)
    }

    fn is_wanted(&self, member: &Member, env: &Env) -> bool {
        env.target(self.shard).contains(&member.id.node)
            && !env.has_lost(member)
            && !self.is_discarded(member)
    }

    fn next_membership(&self, lead: &Leadership, env: &Env) -> Option<Membership> {
        let current = &self.membership;
        if current.is_joint() {
            return Some(current.leaving_joint())
                .filter(|it| !self.is_outgoing() && self.covers_doubts(it));
        }
        if !self.has_current_map(env) {
            return None;
        }
        if let Some(learner) = current.learners().find(|it| !self.is_wanted(it, env)) {
            return Some(current.without_learner(learner.id));
        }
        self.next_swap(lead, env).or_else(|| {
            let holds = |node| {
                current.members.iter().any(|it| it.id.node == node && self.is_wanted(it, env))
            };
            let mut lacking = env.target(self.shard).iter().filter(|&&node| !holds(node));
            lacking
                .find_map(|&node| Some(current.with_learner(node, env.peers.up(node)?.incarnation)))
        })
    }

    fn is_outgoing(&self) -> bool {
        self.membership.get(self.id).is_some_and(|me| me.role == MemberRole::Outgoing)
    }

    /// Rule 4 of `docs/internals/log-only-voters.md`. An earlier leader may have rebased a voter without this
    /// one's knowing, and a learner that replaces a voter must hold what was skipped then.
    fn holds_earlier_terms(&self, lead: &Leadership, learner: &Member) -> bool {
        let matched = self.consensus.follower(learner.id).matched;
        self.consensus.entries().id_at(matched).is_some_and(|it| it.term == lead.term)
    }

    fn has_caught_up(&self, lead: &Leadership, learner: &Member, env: &Env) -> bool {
        self.is_complete(lead, learner, env) && self.holds_earlier_terms(lead, learner)
    }

    /// Rule 8. Each must say that it is complete as far as an entry of this term, after which it obeys
    /// no earlier leader.
    fn doubt_inherited_learners(&mut self, lead: &mut Leadership, env: &Env) {
        let is_due = |it: &&Member| {
            !lead.followers.vetted.contains(&it.id)
                && self.is_wanted(it, env)
                && self.has_caught_up(lead, it, env)
        };
        for id in self.membership.learners().filter(is_due).map(|it| it.id).collect::<Vec<_>>() {
            self.doubt(id, self.consensus.commit());
            lead.followers.vetted.push(id);
        }
    }

    /// Promotes a learner that has caught up, demotes a voter that is one too many, or both.
    fn next_swap(&self, lead: &Leadership, env: &Env) -> Option<Membership> {
        let current = &self.membership;
        let is_doubted = |id| self.doubts().iter().any(|doubt| doubt.peer == id);
        let is_ready = |it: &&Member| self.has_caught_up(lead, it, env) && !is_doubted(it.id);
        let promote = current.learners().find(is_ready).map(|it| it.id);
        let voters = current.voters().count() + usize::from(promote.is_some());
        let unwanted = self.others().filter(|it| it.votes() && !self.is_wanted(it, env));
        let least_useful =
            unwanted.min_by_key(|it| self.is_complete(lead, it, env)).map(|it| it.id);
        let demote = least_useful.filter(|_| voters > env.target(self.shard).len());
        promote.or(demote)?;
        let joint = current.entering_joint(promote, demote);
        // Never step into a configuration that could not commit its way out again.
        joint.has_quorum(|member| self.is_sound(member, env)).then_some(joint)
    }
}
