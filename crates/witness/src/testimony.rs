//! What a node can attest: its own boots, the newest stamp that it has had from each peer, and fences.
//!
//! It is kept in the shared log, as news that rides in batches, and whole in each checkpoint.
//! Both have one format, and merging either of them twice changes nothing:
//!
//! ```text
//! count, (a boot's first stamp) * count, then to the end any of:
//!     node, incarnation: 8 bytes, stamp
//!     0, which is no node's id, and a fence. From version 8
//! ```

use std::collections::BTreeMap;

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{BatchNo, Incarnation, NodeId};

use crate::fences::{Fence, FenceNo, Fences};
use crate::{BootId, Boots, Stamp};

/// An incarnation can return after another, as when a node has once started without its mount.
const INCARNATIONS_PER_NODE: usize = 4;
const FENCE: NodeId = NodeId(0);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Testimony {
    pub(crate) boots: Boots,
    /// The incarnation that was heard from last comes last.
    stamps: BTreeMap<NodeId, Vec<(Incarnation, Stamp)>>,
    pub(crate) fences: Fences,
}

impl Testimony {
    /// Any disk honours the default stamp.
    pub(crate) fn stamp_of(&self, node: NodeId, incarnation: Incarnation) -> Stamp {
        let held = self.stamps.get(&node).into_iter().flatten().find(|held| held.0 == incarnation);
        held.map_or_else(Stamp::default, |held| held.1)
    }

    /// Returns whether `stamp` is newer than the one held.
    pub(crate) fn hold(&mut self, node: NodeId, incarnation: Incarnation, stamp: Stamp) -> bool {
        let newer = stamp.batch > self.stamp_of(node, incarnation).batch;
        if newer {
            let incarnations = self.stamps.entry(node).or_default();
            incarnations.retain(|held| held.0 != incarnation);
            if incarnations.len() == INCARNATIONS_PER_NODE {
                incarnations.remove(0);
            }
            incarnations.push((incarnation, stamp));
        }
        newer
    }

    /// Takes in a checkpoint's record, or a batch's.
    pub fn merge(&mut self, record: &[u8]) -> Result<(), Malformed> {
        let input = &mut Decoder(record);
        for _ in 0..input.varint()? {
            self.boots.begin(Stamp::decode(input)?);
        }
        while !input.is_empty() {
            match NodeId(input.varint32()?) {
                FENCE => self.fences.learn(Fence::decode(input)?),
                node => self.hold(node, Incarnation(input.fixed()?), Stamp::decode(input)?),
            };
        }
        Ok(())
    }

    /// Which boot wrote `batch` of this disk's log.
    pub fn writer_of(&self, batch: BatchNo) -> BootId {
        self.boots.stamp(batch).boot
    }

    /// For a new incarnation, whose log counts from 1 again. What it knows of its peers still holds.
    pub fn forget_own_boots(&mut self) {
        self.boots = Boots::default();
    }

    /// Before version 8 nothing says which stamps are fences, so each is taken for one. `me` is their witness.
    pub(crate) fn fence_all_stamps(&mut self, me: NodeId) {
        for (node, incarnation, stamp) in Vec::from_iter(self.stamps()) {
            if self.fences.of(node, incarnation).next().is_none() {
                self.fences.raise(node, incarnation, me, stamp);
            }
        }
    }

    fn stamps(&self) -> impl Iterator<Item = (NodeId, Incarnation, Stamp)> {
        self.stamps.iter().flat_map(|(&node, incarnations)| {
            incarnations.iter().map(move |&(incarnation, stamp)| (node, incarnation, stamp))
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        encode(self.boots.firsts(), self.stamps(), self.fences.after(FenceNo(0)))
    }
}

pub(crate) fn encode<'a>(
    boots: &[Stamp],
    stamps: impl Iterator<Item = (NodeId, Incarnation, Stamp)>,
    fences: impl Iterator<Item = &'a Fence>,
) -> Vec<u8> {
    let mut out = Vec::with_capacity(64);
    out.varint(boots.len() as u64);
    boots.iter().for_each(|first| first.encode(&mut out));
    for (node, incarnation, stamp) in stamps {
        out.varint(node.0.into());
        out.fixed(incarnation.0);
        stamp.encode(&mut out);
    }
    for fence in fences {
        out.varint(FENCE.0.into());
        fence.encode(&mut out);
    }
    out
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_incarnation_does_not_erase_what_is_known_of_the_one_before() {
        let stamp = |batch| Stamp { boot: BootId(7), batch: BatchNo(batch) };
        let mut testimony = Testimony::default();
        testimony.boots.begin(stamp(1));
        testimony.hold(NodeId(2), Incarnation(1), stamp(90));
        testimony.hold(NodeId(2), Incarnation(2), stamp(3));

        let mut recovered = Testimony::default();
        (0..2).for_each(|_| recovered.merge(&testimony.encode()).unwrap());
        assert_eq!(recovered, testimony);
        assert_eq!(recovered.stamp_of(NodeId(2), Incarnation(1)), stamp(90));
    }
}
