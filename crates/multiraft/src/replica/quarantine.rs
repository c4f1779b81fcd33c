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

use flotilla_types::Life;

use super::{Replica, answer_absent};
use crate::env::Env;
use crate::format::message::{Body, Message};
use crate::outbox::Outbox;

impl Replica {
    /// Call after recovery, and whenever the membership changes.
    pub fn check_life(&mut self, life: Life) {
        self.quarantined = self.membership.get(self.id).is_none_or(|me| me.life != life);
    }

    pub fn is_quarantined(&self) -> bool {
        self.quarantined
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

    /// `message` is from a replica that the group has removed, which deletes its data when told so.
    /// One that merely asks can do no harm meanwhile, so it keeps its copy until the group is whole.
    pub(super) fn on_message_from_removed(&self, message: &Message, env: &Env, out: &mut Outbox) {
        let merely_asks = message.to.serial == 0
            || matches!(message.body, Body::Enquire { .. } | Body::AskStatus { .. });
        let is_whole = self.consensus.leader().is_some()
            && self.membership.voters().count() >= env.target(self.shard).len();
        if is_whole || !merely_asks {
            self.tell(message.from, Body::Removed, out);
        }
    }
}
