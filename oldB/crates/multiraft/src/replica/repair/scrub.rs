//! The scrub: finds a replica whose state has silently come to differ from its peers'.
//!
//! The leader names an index that nobody has applied past. Each replica takes a snapshot as it
//! reaches that index and digests it, slowly, which also checks every block that the shard has on
//! disk. If two digests agree against the third, that replica gives up leading and is replaced as
//! if its disk were gone. Nothing is logged: whatever a restart interrupts, the next scrub finds.

use std::time::Duration;

use flotilla_shard::{EngineError, SnapshotReader};
use flotilla_types::Moment;

use crate::Job;
use crate::format::message::Body;
use crate::replica::Replica;
use crate::replica::raft::membership::{Member, ReplicaId};
use crate::replica::raft::numbers::LogIndex;
use crate::supervisor::balance::Reason;
use crate::worker::env::Env;
use crate::worker::outbox::Outbox;

/// Together, at most 8 MiB a second.
const STEP_INTERVAL: Duration = Duration::from_millis(125);

pub struct Scrub {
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

impl Scrub {
    pub fn wake_at(&self) -> Moment {
        if let Stage::Resting(_, until) = self.stage { until } else { Moment::NEVER }
    }
}

impl Replica {
    pub(in crate::replica) fn begin_scrub(&mut self, env: &Env, out: &mut Outbox) {
        if let Some(lead) = self.role.leader()
            && self.is_placed(env)
            && self.membership.members.iter().all(|it| self.is_complete(lead, it, env))
        {
            let index = self.consensus.last().index;
            self.others().for_each(|member| self.tell(member.id, Body::Scrub { index }, out));
            self.on_scrub(self.id, index, env);
        }
    }

    pub(in crate::replica) fn on_scrub(&mut self, leader: ReplicaId, index: LogIndex, env: &Env) {
        let is_busy = |it: &Scrub| matches!(it.stage, Stage::Resting(..) | Stage::Reading);
        if !self.scrub.as_deref().is_some_and(is_busy) && self.log_only().is_none() {
            let diverged = self.diverged();
            let scrub =
                Scrub { index, leader, stage: Stage::Applying, digests: Vec::new(), diverged };
            self.scrub = Some(Box::new(scrub));
            self.capture_for_scrub(env);
        }
    }

    /// Call whenever an entry has been applied.
    pub(in crate::replica) fn capture_for_scrub(&mut self, env: &Env) {
        if let Some(scrub) = &mut self.scrub
            && scrub.index == self.consensus.entries().applied()
            && matches!(scrub.stage, Stage::Applying)
        {
            scrub.stage = Stage::Resting(Box::new(self.state.snapshot(env.view)), env.now);
        }
    }

    pub(in crate::replica) fn continue_scrub(&mut self, env: &Env, out: &mut Outbox) {
        if let Some(scrub) = self.scrub.as_mut().filter(|scrub| scrub.wake_at() <= env.now)
            && let Stage::Resting(reader, _) = std::mem::replace(&mut scrub.stage, Stage::Reading)
        {
            out.jobs.push(Job::digest(self.shard, scrub.index, reader));
        }
    }

    pub(in crate::replica) fn on_digested(
        &mut self,
        index: LogIndex,
        step: Digested,
        env: &Env,
        out: &mut Outbox,
    ) {
        let is_ours =
            |it: &&mut Box<Scrub>| it.index == index && matches!(it.stage, Stage::Reading);
        let Some(scrub) = self.scrub.as_mut().filter(is_ours) else { return };
        let digest = match step {
            Digested::Partly(reader) => {
                scrub.stage = Stage::Resting(reader, env.now + STEP_INTERVAL);
                return;
            }
            Digested::Withdrawn => {
                scrub.stage = Stage::Finished;
                return self.end_scrub();
            }
            Digested::Wholly(digest) => digest,
        };
        scrub.stage = Stage::Finished;
        let leader = scrub.leader;
        if leader == self.id {
            return self.on_digest(leader, index, digest, env, out);
        }
        self.tell(leader, Body::Digest { index, digest }, out);
        self.end_scrub();
    }

    pub(in crate::replica) fn on_digest(
        &mut self,
        from: ReplicaId,
        index: LogIndex,
        digest: u128,
        env: &Env,
        out: &mut Outbox,
    ) {
        let Some(scrub) = self.scrub.as_mut().filter(|scrub| scrub.index == index) else { return };
        scrub.digests.retain(|(id, _)| *id != from);
        scrub.digests.push((from, digest));
        if scrub.digests.len() < self.membership.members.len() {
            return;
        }
        let digests = std::mem::take(&mut scrub.digests);
        self.end_scrub();
        out.counters.scrubs += 1;
        let is_alone = |digest| digests.iter().filter(|it| it.1 == digest).count() == 1;
        let odd: Vec<_> = digests.iter().filter(|it| is_alone(it.1)).map(|it| it.0).collect();
        out.counters.scrub_mismatches += u64::from(digests.len() > 1 && !odd.is_empty());
        // With no two alike, nobody can say which is right.
        if let [replica] = odd[..]
            && digests.len() >= 3
        {
            self.others().for_each(|member| self.tell(member.id, Body::Diverged { replica }, out));
            self.on_diverged(replica, env, out);
        }
    }

    /// One that has found a replica to differ stays, as the only record of that.
    pub(in crate::replica) fn end_scrub(&mut self) {
        self.scrub.take_if(|scrub| scrub.diverged.is_none());
    }

    pub(in crate::replica) fn on_diverged(
        &mut self,
        replica: ReplicaId,
        env: &Env,
        out: &mut Outbox,
    ) {
        let (leader, stage, diverged) = (self.id, Stage::Finished, Some(replica));
        self.scrub = Some(Box::new(Scrub {
            index: LogIndex::ZERO,
            leader,
            stage,
            digests: Vec::new(),
            diverged,
        }));
        match self.role.leader_mut() {
            Some(_) if replica == self.id => self.step_down(Reason::Diverged, env, out),
            Some(lead) => lead.misplaced = true,
            None => {}
        }
        self.track_leadership(env, out);
    }

    pub(in crate::replica) fn diverged(&self) -> Option<ReplicaId> {
        self.scrub.as_ref()?.diverged.filter(|&id| self.membership.get(id).is_some())
    }

    /// Whether `member` must be replaced although its node is wanted. A node holds one replica of
    /// a shard, so the membership itself shows this once the successor has been added.
    pub(in crate::replica) fn is_discarded(&self, member: &Member) -> bool {
        self.diverged() == Some(member.id) || self.membership.has_successor(member)
    }
}
