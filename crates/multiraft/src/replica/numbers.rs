//! A leader's part in keeping its shard's versions and positions apart from any other history's.
//!
//! Each leader opens its term with a [`Leap`], which moves the numbers on by [`STRIDE`] for each term. It never
//! has that many uncommitted, so a log that a recovery commits shares no number with the one that was lost.
//!
//! A group all of whose processes have restarted may have gone back to copies of its disks, and no disk can tell.
//! So a leader also has the shard skip, unless it is *continuous*: this very process has seen a live leader get past
//! its own leap, or has heard from a voter that is continuous. That is kept only in memory, so no copy has it and no restart forgets a skip.

use std::time::Duration;

use flotilla_shard::{Command, Leap, NUMBERS_PER_OPERATION, STRIDE, Stamp};
use flotilla_types::{FormatVersion, ShardId, limits};

use crate::format::message::{Body, Message};
use crate::format::run::{Entry, EntryKind};
use crate::raft_types::membership::{Member, ReplicaId};
use crate::raft_types::numbers::{LogIndex, Term};
use crate::replica::Replica;
use crate::replica::env::Env;
use crate::replica::outbox::Outbox;
use crate::replica::replication::leadership::Leadership;
use crate::replica::serve::read_budget::Unapplied;
use crate::replica::serve::requests::MAX_UNAPPLIED;
use crate::{Operation, Request};

/// Each entry has one operation's numbers for nothing, and one more entry of the largest size may follow these.
const MOST_FURTHER: u64 =
    STRIDE - (MAX_UNAPPLIED + limits::BATCH_OPERATIONS as u64) * NUMBERS_PER_OPERATION;

/// What a leader has done about its shard's numbers.
#[derive(Default)]
pub struct Numbering {
    /// The format of its last leap.
    leapt_in: Option<FormatVersion>,
    /// In format 6, which has no leaps.
    has_skipped: bool,
    /// The [further numbers](Command::further_numbers) that its log may yet take.
    further: Unapplied,
}

impl Numbering {
    #[inline]
    pub fn has_room(&self, further: u32, applied: LogIndex) -> bool {
        further == 0 || u64::from(self.further.total(applied)) < MOST_FURTHER
    }

    #[inline]
    pub fn charge(&mut self, further: u32, index: LogIndex, applied: LogIndex) {
        self.further.add(further, index, applied);
    }
}

impl Replica {
    /// Call as soon as it has won. Then no earlier entry can commit without the leap, which costs no entry of its own.
    pub(super) fn open_with_leap(&mut self, lead: &mut Leadership, env: &Env) {
        if self.leaps_numbers(env) {
            let log = self.consensus.entries();
            let inherited = log.from(self.consensus.commit().next()).iter();
            let commands = inherited.filter(|it| it.kind == EntryKind::Command);
            let further = commands.map(|it| Command::further_numbers_in(it.data)).sum();
            lead.numbering.charge(further, log.last(), log.applied());
            let leap = self.leap_in(lead.term, self.must_skip(), env).stamp(Stamp::default());
            self.consensus.propose_in_opening(&leap);
            lead.numbering.leapt_in = Some(self.format_of_leaps(env));
        }
    }

    /// For a term that began in an earlier format. Call before a leader proposes anything that takes a number, and even if
    /// writes are being refused, since the fast path will not look.
    pub(super) fn leap_numbers(&mut self, lead: &mut Leadership, env: &Env) {
        let has_leapt = lead.numbering.leapt_in >= Some(self.format_of_leaps(env));
        if has_leapt || self.stopped.is_some() {
            return;
        }
        if self.leaps_numbers(env) {
            self.open_with_leap(lead, env);
        } else if self.must_skip() && !std::mem::replace(&mut lead.numbering.has_skipped, true) {
            let skip = Command::skip(self.draw(env));
            self.chores(lead).propose_now(skip, env);
        }
    }

    /// The state may know of format 7 before this node's map does.
    pub(super) fn leaps_numbers(&self, env: &Env) -> bool {
        env.is_in_force(FormatVersion::V7) || self.state.leapt_in().is_some()
    }

    #[inline]
    fn format_of_leaps(&self, env: &Env) -> FormatVersion {
        if env.is_in_force(FormatVersion::V8) { FormatVersion::V8 } else { FormatVersion::V7 }
    }

    pub(super) fn leap_in(&self, term: Term, skips: bool, env: &Env) -> Command {
        let leaps = self.consensus.entries().leaps();
        let mut term_leaps = Vec::from_iter(leaps.map(|it| (it.term.0, it.index.0)));
        term_leaps.reverse();
        let (term, settled, random) = (term.0, self.state.counter(), self.draw(env));
        let leap = Command::leap(&Leap { term, settled, skips, random, term_leaps });
        leap.in_format(|| self.format_of_leaps(env))
    }

    fn draw(&self, env: &Env) -> u32 {
        self.group().jitter(Duration::from_micros(1 << 32), env).as_micros() as u32
    }

    /// Until the skip is applied, a leader could take a cursor of the history that was lost. The directory's
    /// numbers reach no client.
    #[inline]
    pub fn must_skip(&self) -> bool {
        !self.is_continuous && self.shard != ShardId::DIRECTORY
    }

    /// Whether applying `entry` shows that. The empty one that opens a term in format 6 does not, since it can commit without the skip.
    #[inline]
    pub(super) fn shows_continuity(&self, entry: Entry) -> bool {
        self.is_led_in(entry.term) && Command::follows_any_skip(entry.data)
    }

    /// For a replica that had applied its leader's leap before it restarted, or was sent it in a snapshot.
    pub(super) fn note_continuity(&mut self) {
        if !self.is_continuous {
            self.is_continuous = self.state.leapt_in().is_some_and(|it| self.is_led_in(Term(it)));
        }
    }

    /// For a member that may have restarted, and may win an election before it has heard from any leader.
    pub(super) fn tell_if_continuous(&self, to: ReplicaId, env: &Env, out: &mut Outbox) {
        if self.is_continuous && env.is_in_force(FormatVersion::V7) {
            self.tell(to, Body::Continuous, out);
        }
    }

    pub(super) fn on_continuous(&mut self, message: &Message) {
        self.is_continuous |=
            message.to == self.id && self.membership.get(message.from).is_some_and(Member::votes);
    }

    /// A replica starts with no leader, so one that it knows has been heard by this process.
    fn is_led_in(&self, term: Term) -> bool {
        term == self.consensus.term() && self.consensus.leader().is_some()
    }

    #[inline]
    pub(super) fn has_numbers_for(&self, lead: &Leadership, request: &Request) -> bool {
        let Operation::Write(command) = &request.operation else { return true };
        lead.numbering.has_room(command.further_numbers(), self.consensus.entries().applied())
    }
}
