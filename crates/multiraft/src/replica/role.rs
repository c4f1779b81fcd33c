//! A replica's role, and the state that exists only in it. Only this module changes the role.
//!
//! What only a leader may do takes a [`Leadership`] as an argument, so it cannot be called
//! without one. The same goes for a candidate and its [`Election`].

use super::Replica;
use super::election::{Election, Elector};
use super::replication::leadership::Leadership;
use crate::balance::Reason;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;
use crate::replica::raft::Standing;

pub enum Role {
    /// Its leader's node is up, so it needs no timer.
    Follower,
    /// It knows of no live leader. It campaigns when its turn comes, if it may.
    Candidate(Box<Election>),
    /// Invariant: exactly while Raft says that this replica leads, in that term.
    Leader(Box<Leadership>),
    /// The state is with the caller of [`Replica::as_leader`] or [`Replica::as_candidate`].
    Lent,
}

impl Role {
    #[inline]
    pub fn leads(&self) -> bool {
        self.leader().is_some()
    }

    #[inline]
    pub fn leader(&self) -> Option<&Leadership> {
        self.assert_not_lent();
        if let Role::Leader(lead) = self { Some(lead) } else { None }
    }

    #[inline]
    pub fn leader_mut(&mut self) -> Option<&mut Leadership> {
        self.assert_not_lent();
        if let Role::Leader(lead) = self { Some(lead) } else { None }
    }

    pub fn election(&self) -> Option<&Election> {
        self.assert_not_lent();
        if let Role::Candidate(election) = self { Some(election) } else { None }
    }

    pub fn become_follower(&mut self) {
        assert!(!self.leads(), "a leadership must be wound up");
        *self = Role::Follower;
    }

    #[inline]
    fn assert_not_lent(&self) {
        assert!(!matches!(self, Role::Lent), "the role's state must be passed as an argument");
    }
}

impl Replica {
    /// Does `work` if this replica leads.
    #[inline]
    pub(super) fn as_leader<T>(
        &mut self,
        work: impl FnOnce(&mut Replica, &mut Leadership) -> T,
    ) -> Option<T> {
        self.role.leader()?;
        let mut role = std::mem::replace(&mut self.role, Role::Lent);
        let outcome = role.leader_mut().map(|lead| work(self, lead));
        self.role = role;
        outcome
    }

    /// Does `work` unless this replica leads. A follower first becomes a candidate.
    pub(super) fn as_candidate<T>(
        &mut self,
        work: impl FnOnce(&mut Election, &mut Elector) -> T,
    ) -> Option<T> {
        if self.role.leads() {
            return None;
        }
        let mut election = match std::mem::replace(&mut self.role, Role::Lent) {
            Role::Candidate(election) => election,
            _ => Box::default(),
        };
        let outcome = work(&mut election, &mut Elector::of(self));
        self.role = Role::Candidate(election);
        Some(outcome)
    }

    pub(super) fn step_down(&mut self, reason: Reason, env: &Env, out: &mut Outbox) {
        self.consensus.step_down(reason, &mut out.counters.leader_changes);
        self.track_leadership(env, out);
    }

    /// Begins or ends a leadership, as Raft has. Follows everything that can change Raft's standing.
    pub(super) fn track_leadership(&mut self, env: &Env, out: &mut Outbox) {
        let term = (self.consensus.standing() == Standing::Leader).then(|| self.consensus.term());
        if self.role.leader().map(|lead| lead.term) == term {
            return;
        }
        let mut reason = Some(Reason::NoLeader);
        match std::mem::replace(&mut self.role, Role::Follower) {
            Role::Leader(lead) => self.wind_up(*lead, env, out),
            Role::Candidate(election) => reason = term.and_then(|it| election.reason_for(it)),
            Role::Follower | Role::Lent => {}
        }
        let Some(term) = term else { return };
        match reason {
            None => out.counters.transfers += 1,
            Some(reason) => {
                out.counters.elections += 1;
                out.counters.leader_changes.count(reason);
            }
        }
        let mut lead = Box::new(Leadership::new(term, reason.is_none(), env.now));
        self.doubt_continuity_after_leap();
        self.open_with_leap(&mut lead, env);
        self.chores(&mut lead).inherit_time(env);
        self.role = Role::Leader(lead);
        for request in self.waiting.take_all() {
            self.on_request(request, env, out);
        }
    }
}
