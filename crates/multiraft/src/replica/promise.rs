//! What must be on a replica's disk before each kind of message may leave it.
//!
//! This is why an acknowledged write is on two disks of three:
//!
//! 1. A follower's `Appended`, or its reply to a multi-append, leaves only once the entries are synced.
//! 2. The leader counts those replies, and its own copy once that is synced (`Replica::note_synced`). Two of
//!    three commit the entry. The leader then applies it, and only then answers the client (`apply`).
//! 3. A vote, or a request for one, leaves only once the term, the vote and the log are synced. So a replica
//!    votes once in a term even across a crash, and every later leader holds the entry.
//!
//! Every message of a replica goes through [`send`], which looks only at its kind and at the disk. One that
//! must wait is held on its link until this turn's batch of the shared log is synced. That batch has all
//! that the replica has changed, since each visit ends by recording it (`durability`).

use flotilla_types::ShardId;

use super::Replica;
use super::group::{Group, group};
use crate::format::message::{
    Ballot, Body, LoanMessage, LogOnlyMessage, Message, RejoinMessage, ScrubMessage, SurveyMessage,
};
use crate::format::multi_append::CONFIRMED;
use crate::format::run::Run;
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::LogIndex;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;

/// How much a message needs to be on its sender's disk, or how much is there. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OnDisk {
    Nothing,
    /// The replica's term and vote.
    Vote,
    /// Its log too, and whatever else it has recorded.
    VoteAndLog,
    /// This turn's batch, with what the node and other replicas put in it. That is never on disk yet.
    WholeBatch,
}

/// There is no wildcard here, so a new kind of message does not compile until it says what it promises.
fn needs(body: &Body) -> OnDisk {
    match body {
        // A pre-vote binds nobody, and changes nobody's term.
        Body::Vote { ballot: Ballot::PreVote, .. }
        | Body::Voted { ballot: Ballot::PreVote, granted: true, .. } => OnDisk::Nothing,
        Body::Vote { .. } | Body::Voted { .. } => OnDisk::VoteAndLog,

        // A leader sends entries while it syncs them. But after a crash it must not lead this term again,
        // or it could give the same ids to other entries.
        Body::Append { .. } => OnDisk::Vote,
        // This one only deposes a leader of an earlier term.
        Body::Pong { commit: LogIndex::ZERO } => OnDisk::Nothing,
        Body::Appended { .. } | Body::Rejected { .. } | Body::Pong { .. } => OnDisk::VoteAndLog,
        // It qualifies one of those answers, and so must not overtake it.
        Body::Stopped { .. } => OnDisk::VoteAndLog,
        // These say what the sender's disk holds.
        Body::Synced { .. }
        | Body::LogOnly(LogOnlyMessage::Rebase { .. } | LogOnlyMessage::Complete { .. }) => {
            OnDisk::VoteAndLog
        }
        // A log that nobody turns out to hold could never be matched. And the batch may hold the
        // stamp that fences off other copies of the asker's disk.
        Body::Rejoin(RejoinMessage::Attest { .. }) => OnDisk::WholeBatch,

        // Any vote that the sender has cast is for a term that it still knows.
        Body::ReadIndexReply { .. } => OnDisk::Nothing,
        // These ask for something.
        Body::Ping { .. }
        | Body::TimeoutNow
        | Body::ReadIndex { .. }
        | Body::Rejoin(RejoinMessage::Enquire { .. } | RejoinMessage::AskForRest { .. })
        | Body::Scrub(ScrubMessage::Scrub { .. } | ScrubMessage::AskIfReadable)
        | Body::LogOnly(LogOnlyMessage::Refill | LogOnlyMessage::AskIfComplete)
        | Body::Loan(LoanMessage::Borrow { .. })
        | Body::Survey(SurveyMessage::AskLogEnd { .. } | SurveyMessage::AskStatus { .. }) => {
            OnDisk::Nothing
        }
        // No majority counts these, whether for a vote or for an entry.
        Body::NotLeading
        | Body::Absent
        | Body::Removed
        | Body::RemovedAfter { .. }
        | Body::Fenced
        | Body::Altered
        | Body::Continuous
        | Body::Rejoin(RejoinMessage::Rest { .. })
        | Body::Scrub(
            ScrubMessage::Digest { .. } | ScrubMessage::Diverged { .. } | ScrubMessage::Readable,
        )
        | Body::Loan(LoanMessage::Lent { .. })
        | Body::Survey(SurveyMessage::LogEnd { .. } | SurveyMessage::Status(_)) => OnDisk::Nothing,
    }
}

/// The reply to a multi-append stands for the `ReadIndexReply` or the `Appended` of many replicas. Their
/// disks are not looked at one by one, so an acknowledgement always waits.
pub fn list_reply_waits_for_batch(tag: u8) -> bool {
    tag != CONFIRMED
}

/// What a sender knows of its own disk. It can make a message wait for more than its kind needs, and never for less.
#[derive(Clone, Copy)]
pub struct Sender {
    shard: ShardId,
    on_disk: OnDisk,
    at_least: OnDisk,
}

impl Sender {
    /// One that has not looked, so whatever needs anything waits.
    pub fn unsure(shard: ShardId) -> Sender {
        Sender { shard, on_disk: OnDisk::Nothing, at_least: OnDisk::Nothing }
    }

    fn after_own_sync(self) -> Sender {
        Sender { at_least: OnDisk::VoteAndLog, ..self }
    }
}

/// The only way out of a replica. See [`Message::encode`] for `lent`.
pub fn send(sender: Sender, message: &Message, lent: Option<Run<&[u8]>>, out: &mut Outbox) {
    let must_wait = needs(&message.body).max(sender.at_least) > sender.on_disk;
    let queues = out.messages.entry(message.to.node).or_default();
    if queues.now.is_empty() && queues.after_sync.is_empty() {
        out.addressed.push(message.to.node);
    }
    let queue = if must_wait { &mut queues.after_sync } else { &mut queues.now };
    message.encode(sender.shard, lent, queue);
}

impl Group<'_> {
    /// For the kinds that need nothing on disk. Any other would wait for this turn's batch.
    pub fn tell(&self, to: ReplicaId, body: Body, out: &mut Outbox) {
        send(Sender::unsure(self.shard), &self.message(to, body), None, out);
    }

    /// An append beside those that Raft sends. With no entries, it asks whether the follower holds `previous`.
    pub fn send_append(
        &self,
        to: ReplicaId,
        previous: EntryId,
        entries: Run,
        env: &Env,
        out: &mut Outbox,
    ) {
        let has_vote = self.logged_vote.is_on_disk(self.consensus.vote(), env);
        let on_disk = if has_vote { OnDisk::Vote } else { OnDisk::Nothing };
        let message = self.message(to, self.append_after(previous, entries));
        send(Sender { on_disk, ..Sender::unsure(self.shard) }, &message, None, out);
    }
}

impl Replica {
    /// Changes that this visit has made, and not yet recorded, count as missing from the disk.
    fn sender(&self, env: &Env) -> Sender {
        let on_disk = if self.is_all_durable(env) {
            OnDisk::VoteAndLog
        } else if self.disk.vote.is_on_disk(self.consensus.vote(), env) {
            OnDisk::Vote
        } else {
            OnDisk::Nothing
        };
        Sender { on_disk, ..Sender::unsure(self.shard) }
    }

    pub(super) fn send(&self, to: ReplicaId, body: Body, env: &Env, out: &mut Outbox) {
        send(self.sender(env), &self.group().message(to, body), None, out);
    }

    /// Records all that this replica knows now, and sends `body` once the disk holds that.
    pub(super) fn promise(&mut self, to: ReplicaId, body: Body, env: &Env, out: &mut Outbox) {
        self.record_changes(env, out);
        self.doubts.record(group!(self), &mut self.disk, env, out);
        send(self.sender(env).after_own_sync(), &self.group().message(to, body), None, out);
    }

    /// Sends what Raft has queued during this visit.
    pub(super) fn send_messages(&mut self, env: &Env, out: &mut Outbox) {
        let is_full = self.is_backlog_full(env);
        let (is_stopped, mut answered) = (self.stopped.is_some() || is_full, Vec::new());
        let (closing, mut sent_to) = (self.closing_index(env), Vec::new());
        let sender = self.sender(env);
        self.consensus.take_messages(self.replicated, |message, entries| {
            if is_stopped && message.body.answers_a_leader() && !answered.contains(&message.to) {
                answered.push(message.to);
            }
            // See `joint_end` for the one entry that a leader syncs before it sends it.
            let closes = closing.is_some() && matches!(message.body, Body::Append { .. });
            if closes && !sent_to.contains(&message.to) {
                sent_to.push(message.to);
            }
            send(if closes { sender.after_own_sync() } else { sender }, message, entries, out);
        });
        if let Some(index) = closing {
            sent_to.into_iter().for_each(|to| self.let_follower_commit(to, index, env, out));
        }
        let tell = if is_full { Self::tell_backlog_full } else { Self::tell_stopped };
        answered.into_iter().for_each(|leader| tell(self, leader, env, out));
    }
}
