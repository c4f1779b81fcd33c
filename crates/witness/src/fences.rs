//! The fences that a node knows of, its own and other witnesses'.
//!
//! A copy of a disk that was left behind may still be proved by its stamp. Only a stamp of a later
//! boot exposes it, and the node that has to do so may have joined the group since. So the first stamp that a
//! witness has of each boot is a *fence*, which goes from node to node with their frames.
//!
//! Invariant: a node that acts on a frame knows every fence that its sender knew, and stores those no later
//! than anything else that it has from the frame. So whoever has heard, through any number of nodes,
//! of something that one copy of a disk took part in, refuses every copy that lacks that boot.
//!
//! ```text
//! fence   node, incarnation: 8 bytes, witness, stamp, count, (the name of an earlier boot) * count. From version 8
//! ```

use std::collections::BTreeMap;

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Incarnation, NodeId};

use crate::{BootId, Stamp};

/// A fence of a boot before these passes for news if it comes again. That costs its node one more check.
const EARLIER_BOOTS: usize = 8;

/// No copy of this disk may count unless it honours the stamp.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Fence {
    pub(crate) node: NodeId,
    pub(crate) incarnation: Incarnation,
    pub(crate) witness: NodeId,
    pub(crate) stamp: Stamp,
    /// The names of boots whose fences the disk had honoured by then, newest first.
    earlier: Vec<BootId>,
}

impl Fence {
    /// Whether a disk that honours this has all that is needed of `boot`.
    fn implies(&self, boot: BootId) -> bool {
        self.stamp.boot.name() == boot.name() || self.earlier.contains(&boot.name())
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.node.0.into());
        out.fixed(self.incarnation.0);
        out.varint(self.witness.0.into());
        self.stamp.encode(out);
        out.varint(self.earlier.len() as u64);
        self.earlier.iter().for_each(|boot| out.varint(boot.0));
    }

    pub(crate) fn decode(input: &mut Decoder) -> Result<Fence, Malformed> {
        let (node, incarnation) = (NodeId(input.varint32()?), Incarnation(input.fixed()?));
        let (witness, stamp) = (NodeId(input.varint32()?), Stamp::decode(input)?);
        let earlier = (0..input.byte()?).map(|_| input.varint().map(BootId));
        Ok(Fence { node, incarnation, witness, stamp, earlier: earlier.collect::<Result<_, _>>()? })
    }
}

/// Counts the fences that one process has learned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FenceNo(pub(crate) u64);

/// A fence goes only for one that implies it, never for its age: the copy that must stay out may have
/// written more than the other. So a disk has one, unless its history has forked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Fences {
    by_disk: BTreeMap<(NodeId, Incarnation), Vec<(FenceNo, Fence)>>,
    newest: FenceNo,
}

impl Fences {
    pub fn of(&self, node: NodeId, incarnation: Incarnation) -> impl Iterator<Item = &Fence> {
        self.by_disk.get(&(node, incarnation)).into_iter().flatten().map(|(_, fence)| fence)
    }

    pub fn newest(&self) -> FenceNo {
        self.newest
    }

    pub fn after(&self, known: FenceNo) -> impl Iterator<Item = &Fence> {
        // It is asked for each frame and each batch, and is nearly always empty.
        let disks = (known < self.newest).then(|| self.by_disk.values()).into_iter().flatten();
        disks.flatten().filter(move |(number, _)| *number > known).map(|(_, fence)| fence)
    }

    /// `witness` has had `stamp` from a disk that had honoured all its fences.
    pub fn raise(&mut self, node: NodeId, incarnation: Incarnation, witness: NodeId, stamp: Stamp) {
        if self.of(node, incarnation).any(|it| it.implies(stamp.boot)) {
            return;
        }
        let passed = || self.of(node, incarnation).filter(|it| it.stamp.batch <= stamp.batch);
        let boots = passed().map(|it| it.stamp.boot.name());
        let earlier = boots.chain(passed().flat_map(|it| it.earlier.iter().copied()));
        let earlier = earlier.take(EARLIER_BOOTS).collect();
        self.learn(Fence { node, incarnation, witness, stamp, earlier });
    }

    /// Returns whether it is news.
    pub fn learn(&mut self, fence: Fence) -> bool {
        let held = self.by_disk.entry((fence.node, fence.incarnation)).or_default();
        let is_news = !held.iter().any(|(_, it)| it.implies(fence.stamp.boot));
        if is_news {
            held.retain(|(_, it)| !fence.implies(it.stamp.boot));
            self.newest.0 += 1;
            held.push((self.newest, fence));
        }
        is_news
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::BatchNo;

    use super::*;

    const DISK: (NodeId, Incarnation) = (NodeId(2), Incarnation(7));

    fn raise(fences: &mut Fences, boot: u64, batch: u64) {
        let stamp = Stamp { boot: BootId(boot), batch: BatchNo(batch) };
        fences.raise(DISK.0, DISK.1, NodeId(1), stamp);
    }

    fn pass_on(from: &Fences, to: &mut Fences) {
        from.after(FenceNo(0)).for_each(|fence| _ = to.learn(fence.clone()));
    }

    fn boots(fences: &Fences) -> Vec<u64> {
        fences.of(DISK.0, DISK.1).map(|it| it.stamp.boot.0).collect()
    }

    #[test]
    fn a_disk_that_only_restarts_has_one_fence_however_late_the_others_come() {
        let (mut witness, mut absent) = <(Fences, Fences)>::default();
        (1..=50).for_each(|boot| raise(&mut witness, boot, boot * 10));
        pass_on(&witness, &mut absent);
        (51..=55).for_each(|boot| raise(&mut witness, boot, boot * 10));
        pass_on(&absent, &mut witness);
        pass_on(&witness, &mut absent);
        assert_eq!((boots(&witness), boots(&absent)), (vec![55], vec![55]));
    }

    #[test]
    fn no_number_of_boots_of_one_copy_displaces_the_fence_of_another() {
        let (mut beside_copy, mut beside_original) = <(Fences, Fences)>::default();
        raise(&mut beside_copy, 1, 10);
        pass_on(&beside_copy, &mut beside_original);
        raise(&mut beside_copy, 100, 11);
        for boot in 2..=50 {
            raise(&mut beside_original, boot, boot * 10);
            pass_on(&beside_original, &mut beside_copy);
        }
        assert_eq!(boots(&beside_copy), [100, 50]);
    }
}
