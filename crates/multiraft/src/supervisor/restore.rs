//! A replica's part in a restore: it takes a backup's chunks apart from the log, and says how many it holds.
//! docs/internals/copies.md has the whole protocol.

use std::task::Poll;
use std::time::Duration;

use flotilla_shard::{CheckedChunk, RestoreProgress};
use flotilla_types::{Error, NodeId, ShardId};

use super::Supervisor;
use super::pressure::THROTTLED;
use crate::{Membership, Worker};

/// Checkpoints go at full speed for this long after a chunk, since no client is served meanwhile.
const HURRY_FOR: Duration = Duration::from_secs(2);

/// What a leader asks of each replica.
#[derive(Clone, Debug)]
pub enum Loading {
    Count,
    Chunk(CheckedChunk),
    /// Answer once all that it holds is durable.
    AwaitSync,
    AwaitFinish,
}

impl Supervisor {
    /// What the replica then holds of `backup`, or an error if it is not to be counted on. While the answer is
    /// pending, ask again soon.
    pub fn load(
        &mut self,
        worker: &mut Worker,
        shard: ShardId,
        backup: u64,
        step: &Loading,
    ) -> Poll<Result<RestoreProgress, Error>> {
        let replica = worker.replicas.replica_mut(shard);
        let replica = replica.filter(|it| it.stop_reason().is_none() && !it.is_quarantined());
        let Some(state) = replica.map(|it| it.state()) else {
            return Poll::Ready(Err(Error::NoQuorum));
        };
        // It will soon have applied what its leader has, unless the node is far behind.
        let is_far_behind = self.vitals.health.catching_up || self.vitals.health.congested;
        let when_behind =
            if is_far_behind { Poll::Ready(Err(Error::NoQuorum)) } else { Poll::Pending };
        let Some(mut held) = state.holding(backup) else { return when_behind };
        match step {
            _ if held.finished => {}
            Loading::Chunk(chunk) if chunk.number == held.chunks => {
                state.check_order(chunk)?;
                self.intake.restoring_until = self.vitals.now.moment + HURRY_FOR;
                if !self.has_room_for_chunks() {
                    return Poll::Pending;
                } else if !state.load_chunk(backup, chunk) {
                    return when_behind;
                }
                worker.replicas.on_state_changed(shard);
                held.chunks += 1;
            }
            Loading::AwaitSync if state.has_unsaved_chunks() => {
                self.checkpointer.ask();
                return Poll::Pending;
            }
            Loading::AwaitFinish => return when_behind,
            Loading::Count | Loading::Chunk(_) | Loading::AwaitSync => {}
        }
        Poll::Ready(Ok(held))
    }

    fn has_room_for_chunks(&self) -> bool {
        (self.counters.unflushed_bytes as usize) < self.config.catch_up_yields_bytes()
            && self.vitals.pressure.compaction <= THROTTLED
            && self.has_disk_room_for_catch_up()
    }
}

/// How many chunks `leader` and a majority of the voters all hold. `None` if they have not all answered.
pub fn held_by_majority(
    members: &Membership,
    leader: NodeId,
    answers: &[(NodeId, RestoreProgress)],
) -> Option<u32> {
    let holds = |node, count| answers.iter().any(|(it, held)| *it == node && held.chunks >= count);
    let counts = answers.iter().map(|(_, held)| held.chunks);
    counts
        .filter(|&count| holds(leader, count) && members.has_quorum(|it| holds(it.id.node, count)))
        .max()
}

#[cfg(test)]
mod tests {
    use flotilla_shard::{Command, Engine, MemEngine, RestoreStep, Shard, Slot, Stamp};
    use flotilla_types::{Epoch, Incarnation, WallTime};

    use super::*;
    use crate::Host;
    use crate::replica::Replica;
    use crate::replica::tests::{empty_host, three_voters};

    #[test]
    fn a_replica_takes_no_chunk_while_its_node_has_much_that_waits_for_a_checkpoint() {
        let (Host { mut supervisor, mut workers }, view) = (empty_host(), MemEngine::new().view());
        let chunk = Shard::new(Slot(0)).snapshot(&view).next_chunk(1000).unwrap().unwrap();
        let (chunk, mut state) = (CheckedChunk::new(chunk).unwrap(), Shard::new(Slot(1)));
        let stamp = Stamp { elapsed_ms: 0, wall: WallTime(1), lag_ms: Some(0), id_window_ms: 1000 };
        for step in [RestoreStep::Claim(Epoch(1)), RestoreStep::Head(&chunk.head)] {
            _ = state.apply(&Command::restore(7, step).stamp(stamp), &view, None);
        }
        let (shard, worker, step) = (ShardId(0), &mut workers[0], Loading::Chunk(chunk));
        let replica = Replica::found(
            shard,
            three_voters(),
            state,
            &supervisor.env(),
            &mut Default::default(),
        );
        worker.replicas.seat(shard, replica, false);
        let held = [supervisor.config.catch_up_yields_bytes(), 0].map(|unflushed_bytes| {
            supervisor.counters.unflushed_bytes = unflushed_bytes as u64;
            supervisor.load(worker, shard, 7, &step).map(|it| it.unwrap().chunks)
        });
        assert_eq!(held, [Poll::Pending, Poll::Ready(1)]);
    }

    #[test]
    fn a_restore_counts_only_the_chunks_that_the_leader_and_a_majority_hold() {
        let members = Membership::founding((1..=3).map(|node| (NodeId(node), Incarnation(1))));
        let members = members.with_learner(NodeId(4), Incarnation(1));
        let count = |answers: &[(u32, u32)]| {
            let answer =
                |&(node, chunks)| (NodeId(node), RestoreProgress { chunks, finished: false });
            held_by_majority(&members, NodeId(1), &Vec::from_iter(answers.iter().map(answer)))
        };
        assert_eq!(count(&[(1, 9), (2, 5), (3, 2), (4, 9)]), Some(5));
        assert_eq!(count(&[(1, 3), (2, 9), (3, 9)]), Some(3));
        assert_eq!(count(&[(1, 9), (4, 9)]), None);
        assert_eq!(count(&[(2, 9), (3, 9)]), None);
    }
}
