//! Finding a leader.
//!
//! A follower has no timer while its leader's node is up. When that node goes quiet or stalls, the others
//! campaign in the order that the map ranks them, so the usual election has one candidate and a
//! dead node's groups spread over all its neighbours. Pre-votes keep a replica that is merely out
//! of touch from disturbing a healthy leader.
//!
//! An [`Election`] owns the timers, and decides only when: `campaign` when to stand, and `rivals` how to treat
//! others that do. It reaches Raft only through an [`Elector`], which cannot lose a write.

mod campaign;
mod handle;
pub mod leap;
pub mod policy;
pub mod rejoin;
mod rivals;
pub mod transfer;
mod votes;

use std::time::Duration;

use flotilla_types::Moment;
use smallvec::SmallVec;

pub use self::handle::Elector;
use self::policy::ballot_end;
use crate::balance::Reason;
use crate::format::message::Body;
use crate::raft_types::membership::ReplicaId;
use crate::raft_types::numbers::Term;
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::outbox::Outbox;

/// Each rank's head start over the next. More than a heartbeat, the most by which two survivors can
/// differ on when their leader fell silent, plus the time that an election takes.
const STAGGER: Duration = Duration::from_millis(300);
/// Doubles with each try. A first pre-vote often comes just before the voter notices the failure.
const FIRST_RETRY: Duration = Duration::from_millis(40);
/// How long a real election may take, and up to as long again, before another begins. It takes
/// longer while its majority is waiting for a disk or a link.
const BALLOT_TIME: Duration = Duration::from_millis(500);
/// How often a replica that the map no longer wants asks whether it has been removed.
const ORPHAN_INTERVAL: Duration = Duration::from_secs(3);

/// What a replica keeps while it knows of no live leader.
#[derive(Default)]
pub struct Election {
    campaign_at: Option<Moment>,
    ask_if_removed_at: Option<Moment>,
    tries: u8,
    /// A real election that this replica voted in may take until then.
    ballot_ends_at: Moment,
    /// When it last asked for a real vote, or granted one.
    ballot_began_at: Option<Moment>,
    /// Whose election that is, if another's.
    ballot_of: Option<ReplicaId>,
    /// When it began to ask for pre-votes.
    pre_candidate_since: Moment,
    /// Whose pre-vote it last granted, and when.
    made_way: Option<(ReplicaId, Moment)>,
    /// When it first granted each rival's.
    first_made_way: SmallVec<[(ReplicaId, Moment); 2]>,
    /// When it first withheld a pre-vote from a node that ails.
    passing_over_since: Option<Moment>,
    /// The leader that it gave up on for a silence that may yet turn out to be a gap, and its term.
    quiet_leader: Option<(ReplicaId, Term)>,
    /// The leader that it gave up on for a slow link, which seems well again as soon as it carries no entries.
    slow_leader: Option<ReplicaId>,
    reason: Reason,
    /// The term that a leader handed over to this replica.
    handed_term: Term,
}

impl Election {
    /// For a leader that has just been deposed.
    pub fn take_over_timer(&mut self, ask_if_removed_at: Option<Moment>) {
        self.ask_if_removed_at = ask_if_removed_at;
    }

    pub fn wake_at(&self) -> Moment {
        let timers = [self.campaign_at, self.ask_if_removed_at];
        timers.into_iter().flatten().min().unwrap_or(Moment::NEVER)
    }

    /// Brings another visit, unless a campaign is planned already.
    pub fn reconsider(&mut self, now: Moment) {
        self.campaign_at.get_or_insert(now);
    }

    /// The election under way will have no winner, so the voters campaign in the order of their ranks.
    fn give_up_on_ballot(&mut self, now: Moment) {
        (self.ballot_began_at, self.ballot_of, self.made_way) = (None, None, None);
        (self.ballot_ends_at, self.campaign_at) = (now, None);
    }

    /// A real election has just begun, and gets its time before another does.
    pub fn await_ballot(&mut self, group: Group, env: &Env) {
        (self.ballot_began_at, self.ballot_of) = (Some(env.now), None);
        self.wait_until(ballot_end(group, env));
    }

    /// Its leader has told it to stand, and it does.
    fn on_handed_over(&mut self, group: Group, env: &Env) {
        self.handed_term = group.consensus.term();
        self.await_ballot(group, env);
    }

    /// Why there was an election for `term`. `None` if a leader handed it over.
    pub fn reason_for(&self, term: Term) -> Option<Reason> {
        (term != self.handed_term).then_some(self.reason)
    }

    fn wait_until(&mut self, ends_at: Moment) {
        self.ballot_ends_at = ends_at;
        self.campaign_at = Some(ends_at);
    }
}

/// A replica that was away while its group moved may know none of the present members. They
/// answer a removed replica with `Removed`.
pub fn ask_if_removed(group: Group, next_at: &mut Option<Moment>, env: &Env, out: &mut Outbox) {
    let target = env.target(group.shard);
    if target.is_empty() || env.is_wanted_here(group.shard) {
        *next_at = None;
    } else if next_at.is_none_or(|due| due <= env.now) {
        *next_at = Some(env.now + ORPHAN_INTERVAL);
        for &node in target {
            group.tell(ReplicaId { node, serial: 0 }, Body::NotLeading, out);
        }
    }
}
