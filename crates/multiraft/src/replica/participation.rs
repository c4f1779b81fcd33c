//! Whether a replica still takes part in its group. `repair/quarantine` says why one may not.

use flotilla_types::Incarnation;

use crate::raft_types::membership::Member;
use crate::replica::durability::Durability;
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::outbox::Outbox;

pub struct Participation {
    /// Its group has said so, and the worker will bury it after this visit. Only a rescue undoes that.
    removed: bool,
    /// It belongs to an earlier incarnation of this node.
    is_left_over: bool,
    /// Its group has gone on without it. Invariant: as its last record says.
    fenced: bool,
}

impl Participation {
    pub fn recorded(fenced: bool) -> Participation {
        Participation { removed: false, is_left_over: false, fenced }
    }

    /// If so, it neither votes, acknowledges nor answers.
    #[inline]
    pub fn is_quarantined(&self) -> bool {
        self.is_left_over || self.fenced
    }

    pub fn is_left_over(&self) -> bool {
        self.is_left_over
    }

    pub fn is_fenced(&self) -> bool {
        self.fenced
    }

    #[inline]
    pub fn is_removed(&self) -> bool {
        self.removed
    }

    pub fn remove(&mut self) {
        self.removed = true;
    }

    pub fn check_incarnation(&mut self, me: Option<&Member>, incarnation: Incarnation) {
        self.is_left_over = me.is_none_or(|me| me.incarnation != incarnation);
    }

    pub fn set_fenced(
        &mut self,
        group: Group,
        fenced: bool,
        disk: &mut Durability,
        env: &Env,
        out: &mut Outbox,
    ) {
        if std::mem::replace(&mut self.fenced, fenced) != fenced {
            group.records(out).fenced(fenced);
            disk.note_recorded(env);
        }
    }
}
