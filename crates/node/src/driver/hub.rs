//! What all loops share under one lock: the supervisor, and whatever must leave in the order it decides.
//!
//! A loop holds the lock for microseconds at each end of a turn. Nothing under it makes a system
//! call or wakes a thread, which might then take the core from the lock's holder.

use flotilla_multiraft::{Frame, Input, Output, Supervisor};
use flotilla_types::{Moment, Now};

use super::wal_writer::{Batch, Log};
use crate::lifecycle::failure::{self, Failure};
use crate::os::vm_generation;

pub struct Hub {
    pub supervisor: Supervisor,
    /// For the next loop that sends.
    pub(super) frames: Vec<Frame>,
    pub(super) neighbours_changed: bool,
    /// When the first loop last read the sockets.
    pub(super) heard_at: Moment,
    /// Batches that wait for room in the log. No entries are taken meanwhile, so they are small.
    unwritten: Vec<Batch>,
}

impl Hub {
    pub(super) fn new(supervisor: Supervisor) -> Hub {
        let (frames, unwritten) = Default::default();
        Hub { supervisor, frames, neighbours_changed: true, heard_at: Moment(0), unwritten }
    }

    pub(super) fn handle(&mut self, now: Now, input: Input) {
        // A frame belongs to the session in which it was made.
        if let Input::LinkUp { peer, .. } = input {
            self.frames.retain(|frame| frame.peer != peer);
        }
        self.supervisor.handle(now, input);
    }

    /// Call it whenever the supervisor has added to `out`. Returns whether the log must be woken.
    pub(super) fn queue(&mut self, out: &mut Output, log: &Log) -> bool {
        // Whatever passes was decided before any snapshot, so the machine that ran on had it to say too.
        if vm_generation::has_changed() {
            failure::stop(Failure::Reverted);
        }
        self.frames.append(&mut out.frames);
        self.neighbours_changed |= std::mem::take(&mut out.neighbours_changed);
        let is_released = out.release.take().map(|release| log.release(release)).is_some();
        self.unwritten.extend(out.batch.take());
        let through = self.supervisor.writable_through();
        let writable = self.unwritten.partition_point(|&(number, _)| number <= through);
        if writable > 0 {
            log.append(self.unwritten.drain(..writable).collect(), self.supervisor.has_crowd());
        }
        is_released || writable > 0
    }
}

#[cfg(test)]
mod tests {
    use flotilla_multiraft::{Channel, Identity, OneCore, Recovery};
    use flotilla_shard::{Engine, MemEngine};
    use flotilla_types::{BatchNo, Incarnation, NodeId};

    use super::*;
    use crate::os::clock;

    #[test]
    fn a_frame_that_waits_for_the_sockets_never_leaves_on_a_later_session() {
        let me = Identity { node: NodeId(1), incarnation: Incarnation(1) };
        let recovery = Recovery::begin(Default::default(), me, 0, MemEngine::new().view());
        let host = recovery.unwrap().finish(BatchNo(0), clock::now(), &OneCore).unwrap();
        let mut hub = Hub::new(host.into_parts().0);
        let frame = |peer| Frame::new(peer, Channel::Live, Vec::new());
        hub.frames.extend([NodeId(2), NodeId(3)].map(frame));

        hub.handle(clock::now(), Input::LinkUp { peer: NodeId(2), incarnation: Incarnation(2) });
        assert!(hub.frames.iter().map(|frame| frame.peer).eq([NodeId(3)]));
    }
}
