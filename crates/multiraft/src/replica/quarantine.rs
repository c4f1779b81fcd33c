//! A replica that an earlier life of its node left behind.
//!
//! A node that cannot trust its log or its votes begins a new life, and keeps its data. Each member
//! of a group belongs to one life, so all the replicas there are then quarantined: they never vote,
//! acknowledge or answer again, and their groups treat them as gone. But any of them may be its
//! shard's last copy, so quarantine ends in only three ways:
//!
//! - A leader's snapshot for the new life is durable here, and takes its place.
//! - The shard has moved away, and its group says that it has a leader and all its voters.
//! - An operator chooses it to carry on from: see `rescue`.
//!
//! A replica that a rescue has passed over is *fenced*, and kept on the same terms: the copy that
//! was chosen may yet turn out to be damaged. That is not durable. If it campaigns after a restart,
//! it is fenced again.

use flotilla_types::Life;

use super::{Replica, answer_absent};
use crate::balance::Reason;
use crate::env::Env;
use crate::format::message::{Body, Message};
use crate::outbox::Outbox;

impl Replica {
    /// Call after recovery, and whenever the membership changes.
    pub fn check_life(&mut self, life: Life) {
        self.quarantined = self.membership.get(self.id).is_none_or(|me| me.life != life);
    }

    pub fn is_quarantined(&self) -> bool {
        self.quarantined || self.fenced
    }

    pub(super) fn on_message_in_quarantine(
        &mut self,
        message: Message,
        env: &Env,
        out: &mut Outbox,
    ) {
        if message.body == Body::Removed {
            let awaits_snapshot = env.target(self.shard).contains(&env.me.node);
            self.removed |= message.to == self.id && !awaits_snapshot;
        } else if let Body::Status(status) = message.body {
            out.statuses.push((self.shard, message.from, *status));
        } else {
            answer_absent(self.shard, &message, out);
        }
    }

    pub(super) fn on_removed(&mut self, message: &Message, env: &Env, out: &mut Outbox) {
        // After a rescue, only a later rescue can overrule our idea of the group.
        let is_stale =
            self.membership.has_removed(message.from) && message.term <= self.consensus.term();
        if message.to != self.id || is_stale {
            return;
        }
        if message.body == Body::Removed {
            self.removed = true;
        } else {
            self.fenced = true;
            self.rejoin = None;
            self.step_down(Reason::Removed, env, out);
        }
    }

    /// `message` is from a replica that the group has removed. It keeps its copy until the group is
    /// whole, and is fenced meanwhile unless it merely asks, which does no harm.
    pub(super) fn on_message_from_removed(&self, message: &Message, env: &Env, out: &mut Outbox) {
        let merely_asks = message.to.serial == 0
            || matches!(message.body, Body::Enquire { .. } | Body::AskStatus { .. });
        let is_whole = self.consensus.leader().is_some()
            && self.membership.voters().count() >= env.target(self.shard).len();
        if is_whole {
            self.tell(message.from, Body::Removed, out);
        } else if !merely_asks {
            self.tell(message.from, Body::Fenced, out);
        }
    }
}
