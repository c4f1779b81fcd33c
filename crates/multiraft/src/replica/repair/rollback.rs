//! A group none of whose disks is proved current may have gone back as a whole, to copies of one moment.
//!
//! Nothing tells that from a power loss on all its machines. So after either, its leader first has the shard skip
//! the versions and positions that it may have handed out since. One voter whose disk is proved spares it that.

use std::time::Duration;

use flotilla_shard::Command;
use flotilla_types::ShardId;

use crate::replica::Replica;
use crate::replica::raft::numbers::Term;
use crate::replica::replication::leadership::Leadership;
use crate::replica::time::WallBounds;
use crate::worker::env::Env;
use crate::worker::outbox::Outbox;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rollback {
    /// Or a skip has made it harmless.
    RuledOut,
    /// It has yet to learn how far the other disks go. The term is what an earlier boot recorded.
    Unconfirmed(Option<Term>),
    /// A skip of this term or an earlier one may have been in the copies, and so does not count.
    PossibleThrough(Term),
}

impl Rollback {
    pub fn is_possible(self) -> bool {
        self != Rollback::RuledOut
    }

    /// What must outlast a restart, since the disk may soon count as proved.
    pub fn owed(self) -> Option<Term> {
        match self {
            Rollback::RuledOut => None,
            Rollback::Unconfirmed(term) => term,
            Rollback::PossibleThrough(term) => Some(term),
        }
    }

    pub fn on_skip_applied(&mut self, term: Term) {
        if matches!(*self, Rollback::PossibleThrough(copied) if copied < term) {
            *self = Rollback::RuledOut;
        }
    }
}

impl Replica {
    /// For a replica that was found on an unproved disk. The directory's versions reach no client.
    pub fn suspect_rollback(&mut self) {
        if self.shard != ShardId::DIRECTORY {
            self.rollback = Rollback::Unconfirmed(self.rollback.owed());
        }
    }

    /// No log of the group has a later term than this replica is in.
    pub(in crate::replica) fn confirmed_rollback(&self) -> Rollback {
        match self.rollback {
            Rollback::Unconfirmed(_) => Rollback::PossibleThrough(self.consensus.term()),
            known => known,
        }
    }

    /// A skip needs no record, since a replay applies it again.
    pub(in crate::replica) fn set_rollback(&mut self, next: Rollback, env: &Env, out: &mut Outbox) {
        if std::mem::replace(&mut self.rollback, next).owed() != next.owed() {
            self.records(out).owes_skip(next.owed());
            self.disk.note_recorded(env);
        }
    }

    /// Call before a leader proposes any write.
    pub(in crate::replica) fn skip_lost_versions(&mut self, lead: &mut Leadership, env: &Env) {
        if self.rollback.is_possible() && !std::mem::replace(&mut lead.has_skipped, true) {
            let random = self.group().jitter(Duration::from_micros(1 << 32), env).as_micros();
            let skip = Command::skip(random as u32);
            self.propose_commands(lead, [skip], WallBounds::of(self.group(), env), env);
        }
    }
}
