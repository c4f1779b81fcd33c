//! What a node can attest: its own boots, and the newest stamp that it has had from each peer.
//!
//! It is kept in the shared log, as news that rides in batches, and whole in each checkpoint.
//! Both have one format, and merging either of them twice changes nothing:
//!
//! ```text
//! count, (a boot's first stamp) * count, then to the end: (node, life: 8 bytes, stamp)*
//! ```

use std::collections::BTreeMap;

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Life, NodeId};

use crate::{Boots, Stamp};

/// A life can return after another, as when a node has once started without its mount.
const LIVES_PER_NODE: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Testimony {
    pub(crate) boots: Boots,
    /// The life that was heard from last comes last.
    stamps: BTreeMap<NodeId, Vec<(Life, Stamp)>>,
}

impl Testimony {
    /// Any disk honours the default stamp.
    pub(crate) fn stamp_of(&self, node: NodeId, life: Life) -> Stamp {
        let held = self.stamps.get(&node).into_iter().flatten().find(|held| held.0 == life);
        held.map_or_else(Stamp::default, |held| held.1)
    }

    /// Returns whether `stamp` is newer than the one held.
    pub(crate) fn hold(&mut self, node: NodeId, life: Life, stamp: Stamp) -> bool {
        let newer = stamp.batch > self.stamp_of(node, life).batch;
        if newer {
            let lives = self.stamps.entry(node).or_default();
            lives.retain(|held| held.0 != life);
            if lives.len() == LIVES_PER_NODE {
                lives.remove(0);
            }
            lives.push((life, stamp));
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
            self.hold(NodeId(input.varint32()?), Life(input.fixed()?), Stamp::decode(input)?);
        }
        Ok(())
    }

    /// For a new life, whose log counts from 1 again. What it knows of its peers still holds.
    pub fn forget_own_boots(&mut self) {
        self.boots = Boots::default();
    }

    pub fn encode(&self) -> Vec<u8> {
        let stamps = self
            .stamps
            .iter()
            .flat_map(|(&node, lives)| lives.iter().map(move |&(life, stamp)| (node, life, stamp)));
        encode(self.boots.firsts(), stamps)
    }
}

pub(crate) fn encode(
    boots: &[Stamp],
    stamps: impl Iterator<Item = (NodeId, Life, Stamp)>,
) -> Vec<u8> {
    let mut out = Vec::with_capacity(64);
    out.varint(boots.len() as u64);
    boots.iter().for_each(|first| first.encode(&mut out));
    for (node, life, stamp) in stamps {
        out.varint(node.0.into());
        out.fixed(life.0);
        stamp.encode(&mut out);
    }
    out
}

#[cfg(test)]
mod tests {
    use flotilla_types::BatchNo;

    use super::*;
    use crate::BootId;

    #[test]
    fn a_new_life_does_not_erase_what_is_known_of_the_one_before() {
        let stamp = |batch| Stamp { boot: BootId(7), batch: BatchNo(batch) };
        let mut testimony = Testimony::default();
        testimony.boots.begin(stamp(1));
        testimony.hold(NodeId(2), Life(1), stamp(90));
        testimony.hold(NodeId(2), Life(2), stamp(3));

        let mut recovered = Testimony::default();
        (0..2).for_each(|_| recovered.merge(&testimony.encode()).unwrap());
        assert_eq!(recovered, testimony);
        assert_eq!(recovered.stamp_of(NodeId(2), Life(1)), stamp(90));
    }
}
