//! The scrub: finds a replica whose state has silently come to differ from its peers'.
//!
//! The leader names an index that nobody has applied past. Each replica takes a snapshot as it
//! reaches that index and digests it, slowly, which also checks every block that the shard has on
//! disk. If two digests agree against the third, that replica gives up leading and is replaced as
//! if its disk were gone. Nothing is logged: whatever a restart interrupts, the next scrub finds.

use std::time::Duration;

use flotilla_shard::{EngineError, Shard, SnapshotReader};
use flotilla_types::{Moment, ShardId};

use crate::Job;
use crate::balance::Reason;
use crate::format::message::{Body, ScrubMessage};
use crate::raft_types::membership::{Member, Membership, ReplicaId};
use crate::raft_types::numbers::LogIndex;
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::group::{Group, group};
use crate::replica::outbox::Outbox;
use crate::replica::replication::reconfigure::is_placed;

/// Together, at most 8 MiB a second.
const STEP_INTERVAL: Duration = Duration::from_millis(125);

/// At most one round at a time.
#[derive(Default)]
pub struct Scrub(Option<Box<Round>>);

struct Round {
    index: LogIndex,
    leader: ReplicaId,
    stage: Stage,
    /// Only the leader gathers them.
    digests: Vec<(ReplicaId, u128)>,
    diverged: Option<ReplicaId>,
}

enum Stage {
    Applying,
    Resting(Box<SnapshotReader>, Moment),
    Reading,
    Finished,
}

/// What came of one step of reading.
pub enum Digested {
    Partly(Box<SnapshotReader>),
    Wholly(u128),
    /// The disk needed the room that the snapshot took.
    Withdrawn,
}

impl Digested {
    pub const STEP_BYTES: usize = 1 << 20;

    /// Waits for the disk.
    pub fn read(mut reader: Box<SnapshotReader>) -> Result<Digested, EngineError> {
        match reader.digest_more(Self::STEP_BYTES) {
            Err(EngineError::Withdrawn) => Ok(Digested::Withdrawn),
            outcome => Ok(outcome?.map_or(Digested::Partly(reader), Digested::Wholly)),
        }
    }
}

impl Round {
    fn wake_at(&self) -> Moment {
        if let Stage::Resting(_, until) = self.stage { until } else { Moment::NEVER }
    }
}

impl Scrub {
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.0.is_none()
    }

    pub fn wake_at(&self) -> Option<Moment> {
        self.0.as_deref().map(Round::wake_at)
    }

    #[inline]
    pub fn diverged(&self, membership: &Membership) -> Option<ReplicaId> {
        self.0.as_ref()?.diverged.filter(|&id| membership.get(id).is_some())
    }

    /// Returns whether it could.
    pub fn begin(&mut self, group: Group, leader: ReplicaId, index: LogIndex) -> bool {
        let is_busy = |it: &Round| matches!(it.stage, Stage::Resting(..) | Stage::Reading);
        let is_free = !self.0.as_deref().is_some_and(is_busy) && group.log_only().is_none();
        if is_free {
            let diverged = group.diverged;
            let round =
                Round { index, leader, stage: Stage::Applying, digests: Vec::new(), diverged };
            self.0 = Some(Box::new(round));
        }
        is_free
    }

    /// Call whenever an entry has been applied.
    #[inline]
    pub fn capture(&mut self, applied: LogIndex, state: &mut Shard, env: &Env) {
        if let Some(round) = &mut self.0
            && round.index == applied
            && matches!(round.stage, Stage::Applying)
        {
            round.stage = Stage::Resting(Box::new(state.snapshot(env.view)), env.now);
        }
    }

    pub fn go_on(&mut self, shard: ShardId, env: &Env, out: &mut Outbox) {
        if let Some(round) = self.0.as_mut().filter(|round| round.wake_at() <= env.now)
            && let Stage::Resting(reader, _) = std::mem::replace(&mut round.stage, Stage::Reading)
        {
            out.notes.jobs.push(Job::digest(shard, round.index, reader));
        }
    }

    /// Returns a replica that has been found to differ.
    pub fn on_digested(
        &mut self,
        group: Group,
        index: LogIndex,
        step: Digested,
        env: &Env,
        out: &mut Outbox,
    ) -> Option<ReplicaId> {
        let is_ours =
            |it: &&mut Box<Round>| it.index == index && matches!(it.stage, Stage::Reading);
        let round = self.0.as_mut().filter(is_ours)?;
        let digest = match step {
            Digested::Partly(reader) => {
                round.stage = Stage::Resting(reader, env.now + STEP_INTERVAL);
                return None;
            }
            Digested::Withdrawn => {
                round.stage = Stage::Finished;
                self.end();
                return None;
            }
            Digested::Wholly(digest) => digest,
        };
        round.stage = Stage::Finished;
        let leader = round.leader;
        if leader == group.id {
            return self.on_digest(group, leader, index, digest, out);
        }
        group.tell(leader, Body::Scrub(ScrubMessage::Digest { index, digest }), out);
        self.end();
        None
    }

    /// Returns a replica that has been found to differ.
    pub fn on_digest(
        &mut self,
        group: Group,
        from: ReplicaId,
        index: LogIndex,
        digest: u128,
        out: &mut Outbox,
    ) -> Option<ReplicaId> {
        let round = self.0.as_mut().filter(|round| round.index == index)?;
        round.digests.retain(|(id, _)| *id != from);
        round.digests.push((from, digest));
        if round.digests.len() < group.membership.members.len() {
            return None;
        }
        let digests = std::mem::take(&mut round.digests);
        self.end();
        out.counters.scrubs += 1;
        let is_alone = |digest| digests.iter().filter(|it| it.1 == digest).count() == 1;
        let odd: Vec<_> = digests.iter().filter(|it| is_alone(it.1)).map(|it| it.0).collect();
        out.counters.scrub_mismatches += u64::from(digests.len() > 1 && !odd.is_empty());
        // With no two alike, nobody can say which is right.
        if let [replica] = odd[..]
            && digests.len() >= 3
        {
            group.others().for_each(|member| {
                group.tell(member.id, Body::Scrub(ScrubMessage::Diverged { replica }), out)
            });
            return Some(replica);
        }
        None
    }

    /// One that has found a replica to differ stays, as the only record of that.
    pub fn end(&mut self) {
        self.0.take_if(|round| round.diverged.is_none());
    }
}

impl Replica {
    pub(in crate::replica) fn begin_scrub(&mut self, env: &Env, out: &mut Outbox) {
        let Some(lead) = self.role.leader() else { return };
        let is_complete = |it: &Member| lead.followers.is_complete(self.group(), it, env);
        if is_placed(self.group(), env) && self.membership.members.iter().all(is_complete) {
            let index = self.consensus.last().index;
            self.others().for_each(|member| {
                self.tell(member.id, Body::Scrub(ScrubMessage::Scrub { index }), out)
            });
            self.on_scrub(self.id, index, env);
        } else {
            // There is too little to compare, but damage matters most while copies are few.
            for member in self.others().filter(|it| is_complete(it)) {
                self.tell(member.id, Body::Scrub(ScrubMessage::AskIfReadable), out);
            }
            self.on_ask_if_readable(self.id, env);
        }
    }

    fn on_scrub(&mut self, leader: ReplicaId, index: LogIndex, env: &Env) {
        if self.scrub.begin(group!(self), leader, index) {
            self.scrub.capture(self.consensus.entries().applied(), &mut self.state, env);
        }
    }

    pub(in crate::replica) fn on_scrub_message(
        &mut self,
        from: ReplicaId,
        message: ScrubMessage,
        env: &Env,
        out: &mut Outbox,
    ) {
        match message {
            ScrubMessage::Scrub { index } => self.on_scrub(from, index, env),
            ScrubMessage::Digest { index, digest } => {
                let odd = self.scrub.on_digest(group!(self), from, index, digest, out);
                odd.into_iter().for_each(|replica| self.on_diverged(replica, env, out));
            }
            ScrubMessage::Diverged { replica } => self.on_diverged(replica, env, out),
            ScrubMessage::AskIfReadable => self.on_ask_if_readable(from, env),
            ScrubMessage::Readable => out.notes.readable_elsewhere.push(self.shard),
        }
    }

    pub(in crate::replica) fn on_diverged(
        &mut self,
        replica: ReplicaId,
        env: &Env,
        out: &mut Outbox,
    ) {
        // Only one is remembered, so a leader would count on each of two in turn.
        let earlier = self.group().diverged.filter(|&it| it != replica);
        let is_stranded = earlier.is_some_and(|earlier| {
            !self.membership.has_quorum(|voter| ![earlier, replica].contains(&voter.id))
        });
        let (leader, stage, diverged) = (self.id, Stage::Finished, Some(replica));
        self.scrub.0 = Some(Box::new(Round {
            index: LogIndex::ZERO,
            leader,
            stage,
            digests: Vec::new(),
            diverged,
        }));
        match self.role.leader_mut() {
            Some(_) if replica == self.id => self.step_down(Reason::Diverged, env, out),
            Some(_) if is_stranded => self.step_down(Reason::NoQuorum, env, out),
            Some(lead) => lead.reconfiguration.reconsider(),
            None => {}
        }
        self.track_leadership(env, out);
    }
}
