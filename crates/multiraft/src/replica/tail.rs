//! What a log-only replica does with its entries, having no state to apply them to.
//!
//! Each checkpoint moves the committed ones from memory into the engine, after which they count as
//! applied. So memory stays flat however long the refill takes, and nothing is written twice.
//!
//! They may be the only copy within reach. Then this replica wins the election, passes them on,
//! from the WAL or else from the engine, and hands over.

use std::time::Duration;

use flotilla_shard::TailSegment;

use super::Replica;
use crate::entries::EntryId;
use crate::env::Env;
use crate::format::log_only::encode_segment;
use crate::format::message::{Body, Message};
use crate::format::run::{EntryKind, Run};
use crate::membership::{Membership, ReplicaId};
use crate::numbers::LogIndex;
use crate::outbox::Outbox;
use crate::Job;

/// A leader says again on every tick that its snapshot is on the way.
const HOLD_TIME: Duration = Duration::from_secs(5);

impl Replica {
    /// Only a leader that has the state may make a damaged replica log-only. So the last copy of a
    /// shard never is, and after a restart it runs again as far as it can.
    pub(super) fn on_refill(&mut self, message: &Message, env: &Env, out: &mut Outbox) {
        let Body::Refill { captured } = message.body else { return };
        if !self.consensus.follows(message.from, message.term) {
            return;
        }
        self.become_log_only_if_damaged();
        let applied = self.consensus.entries().applied();
        match &mut self.stopped {
            Some(stopped) if stopped.log_only.is_some() => {
                let index = captured.filter(|&index| index >= applied);
                stopped.hold = index.map(|index| (index, env.now + HOLD_TIME));
                self.tell_stopped(message.from, env, out);
            }
            _ => self.on_ask_if_complete(message.from, env, out),
        }
    }

    /// Call just before [`Self::save`], and put the segments in the same checkpoint.
    #[inline]
    pub fn take_tail(&mut self, env: &Env, out: &mut Outbox) -> Vec<TailSegment> {
        let Some(stopped) = self.stopped.as_mut().filter(|it| it.log_only.is_some()) else {
            return Vec::new();
        };
        let through = stopped.hold.map_or(LogIndex::MAX, |(index, _)| index).min(stopped.obeyed);
        let (mut segments, replica) = (Vec::new(), self.state.slot_range());
        while self.consensus.entries().applied() < through {
            let previous = self.consensus.entries().applied_id();
            let rest = self.consensus.entries().range(previous.index.next()..through.next());
            let (mut count, mut bytes) = (0, 0);
            for entry in rest.iter() {
                if entry.kind == EntryKind::Membership {
                    stopped.applied_membership = Membership::from_entry(entry.data);
                }
                (count, bytes) = (count + 1, bytes + entry.data.len() + 8);
                if bytes >= env.config.chunk_bytes() / 4 {
                    break;
                }
            }
            let bytes = encode_segment(previous.term, rest.split_at(count).0);
            segments.push(TailSegment { replica, first_index: previous.index.next().0, bytes });
            (0..count).for_each(|_| self.consensus.mark_next_applied());
        }
        self.evict(env, out);
        segments
    }

    /// For a follower that needs what this leader has neither cached nor in its WAL. Each segment
    /// is sent when the one before has been acknowledged.
    pub(super) fn send_tail(&mut self, to: ReplicaId, base: EntryId, env: &Env, out: &mut Outbox) {
        let follower = self.consensus.follower(to);
        if follower.next <= base.index {
            return self.withhold_snapshot(to);
        }
        self.consensus.pause(to);
        let reading_for = &mut self.stopped.as_mut().expect("it is log-only").reading_for;
        if !reading_for.contains(&to) {
            reading_for.push(to);
            let after = base.index.max(follower.matched).max(follower.commit);
            let (replica, view) = (self.state.slot_range(), env.view.clone());
            out.jobs.push(Job::tail(self.shard, to, replica, after, view));
        }
    }

    /// It finds nothing while a checkpoint is still writing it. The next ping brings another try.
    pub(super) fn on_tail_read(
        &mut self,
        to: ReplicaId,
        found: Option<(EntryId, Run)>,
        out: &mut Outbox,
    ) {
        let Some(stopped) = &mut self.stopped else { return };
        stopped.reading_for.retain(|&id| id != to);
        // They are committed, so they are in this replica's log in any term.
        if let Some((previous, entries)) = found.filter(|_| self.role.leads()) {
            self.tell(to, self.append_after(previous, entries), out);
        }
    }
}
