//! A replica that an earlier incarnation of its node left behind.
//!
//! A node that cannot trust its log or its votes begins a new incarnation, and keeps its data. Each member
//! of a group belongs to one incarnation, so all the replicas there are then quarantined: they never vote,
//! acknowledge or answer again, and their groups treat them as gone. But any of them may be its
//! shard's last copy, so quarantine ends in only three ways:
//!
//! - A leader's snapshot for the new incarnation is durable here, and takes its place.
//! - The shard has moved away, and its group says that it has a leader and all its voters.
//! - An operator chooses it to carry on from: see `rescue`.
//!
//! Replicas are *fenced* before a rescue, and those that it passes over are kept on the same terms: the copy that
//! was chosen may yet turn out to be damaged. That is recorded, since a restart also forgets
//! damage, and two such replicas would then be a majority of the old group.
//!
//! No replica goes merely because its log holds its own removal, which it may apply long after the
//! others have been lost. It goes when a member of its group tells it to, unless that shows a `split`.

use flotilla_types::Incarnation;

use crate::balance::Reason;
use crate::format::message::{Body, Message, RejoinMessage, ScrubMessage, SurveyMessage};
use crate::raft_types::membership::ReplicaId;
use crate::replica::env::Env;
use crate::replica::group::group;
use crate::replica::outbox::Outbox;
use crate::replica::participation::Participation;
use crate::replica::{Replica, answer_absent};

impl Replica {
    /// Call after recovery, and whenever the membership changes.
    pub fn check_incarnation(&mut self, incarnation: Incarnation) {
        self.participation.check_incarnation(self.membership.get(self.id), incarnation);
    }

    /// Only for one that is fenced, and stays so.
    pub fn undo_removal(&mut self, incarnation: Incarnation) {
        assert!(self.participation.is_fenced(), "a removed replica must never take part again");
        self.participation = Participation::recorded(true);
        self.check_incarnation(incarnation);
    }

    pub fn is_quarantined(&self) -> bool {
        self.participation.is_quarantined()
    }

    pub(in crate::replica) fn on_message_in_quarantine(
        &mut self,
        message: Message,
        env: &Env,
        out: &mut Outbox,
    ) {
        if message.body == Body::Removed {
            let awaits_snapshot = env.is_wanted_here(self.shard);
            if message.to == self.id && !awaits_snapshot {
                self.participation.remove();
            }
        } else if let Body::Survey(SurveyMessage::Status(status)) = message.body {
            out.notes.statuses.push((self.shard, message.from, *status));
        } else {
            // The rescue never came, or was undone by a restore. So its group must replace it.
            let is_led = matches!(message.body, Body::Append { .. } | Body::Ping { .. });
            if is_led && message.to == self.id && !self.participation.is_left_over() {
                self.ask_to_be_replaced(message.from, out);
            }
            answer_absent(self.shard, &message, out);
        }
    }

    pub(super) fn ask_to_be_replaced(&self, leader: ReplicaId, out: &mut Outbox) {
        self.tell(leader, Body::Scrub(ScrubMessage::Diverged { replica: self.id }), out);
    }

    pub(in crate::replica) fn on_removed(
        &mut self,
        message: &Message,
        env: &Env,
        out: &mut Outbox,
    ) {
        // After a rescue, only a later rescue can overrule our idea of the group.
        let is_stale =
            self.membership.has_removed(message.from) && message.term <= self.consensus.term();
        if message.to != self.id || is_stale {
            return;
        }
        if message.body == Body::Removed {
            self.participation.remove();
        } else {
            self.fence(env, out);
        }
    }

    pub fn fence(&mut self, env: &Env, out: &mut Outbox) {
        self.participation.set_fenced(group!(self), true, &mut self.disk, env, out);
        self.rejoin = None;
        self.step_down(Reason::Removed, env, out);
    }

    /// `message` is from a replica that the group has removed. It keeps its copy until the group is
    /// whole, and is fenced meanwhile unless it merely asks, which does no harm.
    pub(in crate::replica) fn on_message_from_removed(
        &self,
        message: &Message,
        env: &Env,
        out: &mut Outbox,
    ) {
        let merely_asks = message.to.serial == 0
            || matches!(
                message.body,
                Body::Rejoin(RejoinMessage::Enquire { .. })
                    | Body::Survey(SurveyMessage::AskStatus { .. })
                    | Body::Survey(SurveyMessage::AskLogEnd { .. })
                    | Body::Survey(SurveyMessage::LogEnd { .. })
            );
        let is_whole = self.consensus.leader().is_some()
            && self.stopped.is_none()
            && self.membership.voters().count() >= env.target(self.shard).len();
        if is_whole {
            self.tell_removed(message.from, env, out);
        } else if !merely_asks {
            self.tell(message.from, Body::Fenced, out);
        }
    }
}
