//! The time that a shard's commands have yet to count, measured on [`Env::unpaused`].
//!
//! It stands still while the replica knows no leader, or no majority whose disks answer. A shard that
//! is down cannot take a longer maximum age, so that time must not count against the shorter one.
//!
//! Nor can a shard without room record the use of a stream, so it is as good as down while one could expire.
//!
//! An outage is noticed only after it has begun, so the time since then is taken back. If commands have
//! counted it already, later ones count that much less. An idle replica may not look until a brief outage
//! is over, so its node keeps a record of those.

use std::time::Duration;

use flotilla_shard::Command;
use flotilla_types::{NodeId, Unpaused};

use crate::format::run::{Entry, EntryKind, Run};
use crate::raft_types::entries::EntryId;
use crate::raft_types::membership::Member;
use crate::raft_types::numbers::{LogIndex, Term};
use crate::replica::env::Env;
use crate::replica::group::Group;
use crate::replica::serve::conditions::has_disk_room;

pub struct Uncounted {
    /// Invariant, on a leader: every command in its log was stamped at least this long before `as_of`,
    /// less a millisecond. It is negative if they have counted too much.
    micros: i64,
    /// While the measure stands still, this is when it stopped.
    as_of: Unpaused,
    /// The leader's node, unless the measure stands still.
    runs_under: Option<NodeId>,
    /// Whatever outage there was at `as_of` has been left out up to then.
    was_down: bool,
    /// It stands still for a stalled disk, whose wait had been counted until then.
    awaits_disk: bool,
    /// It stands still for want of room, though deletes commit.
    awaits_room: bool,
    /// That term's leader had stamped its entries up to this one before the measure last began.
    arrived: EntryId,
}

impl Uncounted {
    pub const UNSTARTED: Uncounted = Uncounted {
        micros: 0,
        as_of: Unpaused(0),
        runs_under: None,
        was_down: true,
        awaits_disk: false,
        awaits_room: false,
        arrived: EntryId { term: Term(0), index: LogIndex::ZERO },
    };

    /// A leader keeps its place while the disks that it needs hang, but its shard is down all the same.
    #[inline]
    pub fn run_if_up(&mut self, group: Group, has_idle_streams: bool, env: &Env) {
        let is_as_it_was = env.review.is_none() && self.runs_under.is_some();
        let answers = |voter: &Member| env.health_of(voter).is_some_and(|it| !it.disk_stalled);
        self.awaits_room = has_idle_streams && !has_disk_room(group, env);
        let leader = group.consensus.leader().map(|it| it.node).filter(|_| !self.awaits_room);
        let leader = leader.filter(|_| is_as_it_was || group.membership.has_quorum(answers));
        match (self.runs_under, leader) {
            (None, Some(leader)) => self.start(leader, env),
            (Some(last), _) if leader != Some(last) => {
                let outage = majority_absence(group, env).max(absence(last, env));
                self.settle(outage, group, env);
                self.runs_under = leader;
                self.awaits_disk = outage.is_zero() && !group.membership.has_quorum(answers);
            }
            // The node keeps only so many.
            (Some(_), _)
                if env.review.is_some() && env.peers.has_any_silence_ended_since(self.as_of) =>
            {
                self.read(group, env);
            }
            _ => {}
        }
    }

    /// Only now does it show whether a stalled disk had hung. A slow one may stall at every sync.
    fn start(&mut self, leader: NodeId, env: &Env) {
        let unnoticed = env.config.disk_stall_after.min(LONGEST_UNNOTICED);
        if self.awaits_disk && env.unpaused + unnoticed > self.as_of + LONGEST_SLOW_SYNC {
            self.micros -= unnoticed.as_micros() as i64;
        }
        (self.as_of, self.runs_under, self.was_down) = (env.unpaused, Some(leader), true);
    }

    /// On a leader: a command has committed, so the shard is up, however slow its disks. The next review
    /// may halt the measure again.
    #[inline]
    pub fn resume(&mut self, env: &Env) {
        if self.runs_under.is_none() && !self.awaits_room {
            self.start(env.me.node, env);
        }
    }

    /// Another leader has stamped a command, at some time before now.
    #[inline]
    pub fn restart(&mut self, env: &Env) {
        (self.micros, self.as_of, self.was_down) = (0, env.unpaused, true);
    }

    /// The leader of `term` has sent `entries`. In an idle shard their commit is told up to a second later.
    #[inline]
    pub fn on_append(&mut self, term: Term, previous: EntryId, entries: Run<&[u8]>, env: &Env) {
        let last = EntryId { term, index: previous.index + entries.len() as u64 };
        if last > self.arrived && entries.iter().any(is_stamped) {
            self.restart(env);
            self.arrived = last;
        }
    }

    /// Whether the entry at `index` may have been stamped since the measure last began.
    #[inline]
    pub fn may_overlap(&self, index: LogIndex, entry: Entry) -> bool {
        is_stamped(entry) && (entry.term != self.arrived.term || index > self.arrived.index)
    }

    #[inline]
    pub fn awaits_room(&self) -> bool {
        self.awaits_room
    }

    /// Whether it was running when it was last read.
    pub fn is_running(&self) -> bool {
        !self.was_down
    }

    #[inline]
    pub fn read(&mut self, group: Group, env: &Env) -> Duration {
        let silence = match env.peers.is_any_overdue() {
            true => majority_absence(group, env),
            false => Duration::ZERO,
        };
        self.settle(silence, group, env);
        Duration::from_micros(self.micros.max(0) as u64)
    }

    /// Takes off up to `time`, and returns how much.
    pub fn forget(&mut self, time: Duration, group: Group, env: &Env) -> Duration {
        let forgotten = self.read(group, env).min(time);
        self.micros -= forgotten.as_micros() as i64;
        forgotten
    }

    /// Undoes [`Self::forget`]. No command that was stamped between them may have begun a lifetime.
    pub fn give_back(&mut self, forgotten: Duration) {
        self.micros += forgotten.as_micros() as i64;
    }

    /// Leaves the fraction of a millisecond, or a busy shard's time would stand still.
    #[inline]
    pub fn take_ms(&mut self, group: Group, env: &Env) -> u32 {
        let ms = self.read(group, env).as_millis() as i64;
        self.micros -= 1000 * ms;
        ms.try_into().unwrap_or(u32::MAX)
    }

    /// Brings the measure up to date, for a shard that has now been down for `outage`.
    #[inline]
    fn settle(&mut self, outage: Duration, group: Group, env: &Env) {
        let elapsed = env.unpaused.0.saturating_sub(self.as_of.0) as i64;
        if self.runs_under.is_some() {
            self.micros += elapsed;
            if env.peers.has_any_silence_ended_since(self.as_of) {
                self.micros -=
                    self.brief_outages(env.unpaused - outage, group, env).as_micros() as i64;
            }
            if !outage.is_zero() {
                let outage = outage.min(LONGEST_UNNOTICED).as_micros() as i64;
                self.micros -= if self.was_down { outage.min(elapsed) } else { outage };
            }
            self.as_of = env.unpaused;
        }
        self.was_down = self.runs_under.is_none() || !outage.is_zero();
    }

    /// For how long before `until` there was no majority, in outages that it has yet to leave out.
    #[cold]
    fn brief_outages(&self, until: Unpaused, group: Group, env: &Env) -> Duration {
        let mut silences = Vec::new();
        for node in group.membership.voters().map(|voter| voter.id.node) {
            silences.extend(env.peers.silences(node, self.as_of).map(|span| (node, span)));
        }
        let Some(earliest) = silences.iter().map(|(_, span)| span.start).min() else {
            return Duration::ZERO;
        };
        // One that is absent now may have been so during another's silence.
        for node in group.membership.voters().map(|voter| voter.id.node) {
            let absence = absence(node, env).min(env.unpaused - earliest);
            silences.push((node, env.unpaused - absence..env.unpaused));
        }
        let from = if self.was_down { self.as_of } else { earliest };
        let edges = silences.iter().flat_map(|(_, span)| [span.start, span.end]);
        let mut edges = Vec::from_iter(edges.map(|edge| edge.max(from).min(until)));
        edges.sort_unstable();
        let was_heard = |voter: &Member, at: Unpaused| {
            !silences.iter().any(|(node, span)| *node == voter.id.node && span.contains(&at))
        };
        let spans = edges.windows(2).filter(|it| it[0] < it[1]);
        let outages =
            spans.filter(|it| !group.membership.has_quorum(|voter| was_heard(voter, it[0])));
        outages.map(|it| it[1] - it[0]).sum()
    }
}

#[inline]
pub fn is_stamped(entry: Entry) -> bool {
    entry.kind == EntryKind::Command && !entry.data.is_empty() && !Command::is_leap(entry.data)
}

/// No outage takes longer to notice, even on a distant link. A voter may have been away for longer
/// before the shard came to need it.
const LONGEST_UNNOTICED: Duration = Duration::from_secs(6);
/// A shard whose writes wait no longer than this is not down.
const LONGEST_SLOW_SYNC: Duration = Duration::from_secs(5);

/// For how long so many voters have been absent that the rest are no majority.
fn majority_absence(group: Group, env: &Env) -> Duration {
    let absence = |voter: &Member| absence(voter.id.node, env);
    let had_majority = |ago: &Duration| group.membership.has_quorum(|it| absence(it) <= *ago);
    group.membership.voters().map(absence).filter(had_majority).min().unwrap_or_default()
}

fn absence(node: NodeId, env: &Env) -> Duration {
    match node == env.me.node {
        true => Duration::ZERO,
        false => env.peers.absence(node, env.heartbeat.awake, env.config),
    }
}
