//! Who is in a group at one moment, and what each should therefore take or give up.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use flotilla_proto::v1::{GroupDefinition, GroupMember};

#[derive(Clone, Debug, Default)]
pub struct Roster {
    pub definition: GroupDefinition,
    /// The definition's. Each join, claim and reset changes it.
    pub version: u64,
    /// Those whose leases are running, by their keys.
    pub members: BTreeMap<Bytes, GroupMember>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Stay,
    /// Another member has slices that it is about to give up.
    Wait,
    Claim(Vec<u32>),
    Release(usize),
}

impl Roster {
    /// Whether another member is at work. One that is busy and has no slices is new, or is about to lose its lease.
    pub fn has_workers_beside(&self, key: &Bytes) -> bool {
        self.members.iter().any(|(other, it)| other != key && !(it.busy && it.slices.is_empty()))
    }

    /// For a member that is between two batches. Busy members keep what they have, and the others share the rest
    /// evenly. So no slice waits for a member that is busy with others.
    pub fn step_for(&self, key: &Bytes) -> Step {
        let is_ready = |it: &(&Bytes, &GroupMember)| !it.1.busy || it.0 == key;
        let (mut ready, busy): (Vec<_>, Vec<_>) = self.members.iter().partition(is_ready);
        let kept: usize = busy.iter().map(|it| it.1.slices.len()).sum();
        let shared = (self.definition.slices as usize).saturating_sub(kept);
        // The odd slices stay with those that have most.
        ready.sort_by_key(|it| std::cmp::Reverse(it.1.slices.len()));
        let Some(rank) = ready.iter().position(|it| it.0 == key) else { return Step::Stay };
        let due = shared / ready.len() + usize::from(rank < shared % ready.len());
        let held = ready[rank].1.slices.len();
        if held >= due {
            return if held > due { Step::Release(held - due) } else { Step::Stay };
        }
        let owned = BTreeSet::from_iter(self.members.values().flat_map(|it| &it.slices));
        let free = (0..self.definition.slices).filter(|it| !owned.contains(it));
        let claimed = Vec::from_iter(free.take(due - held));
        if claimed.is_empty() { Step::Wait } else { Step::Claim(claimed) }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// Lets each member that is not busy take its step, until none has any. Returns how many slices moved.
    fn settle(roster: &mut Roster) -> usize {
        let mut claimed = 0;
        for _round in 0..4 {
            for key in Vec::from_iter(roster.members.keys().cloned()) {
                let step = roster.step_for(&key);
                let member = roster.members.get_mut(&key).unwrap();
                match step {
                    Step::Claim(slices) if !member.busy => {
                        claimed += slices.len();
                        member.slices.extend(slices);
                    }
                    Step::Release(count) if !member.busy => _ = member.slices.drain(..count),
                    _ => {}
                }
            }
        }
        claimed
    }

    #[test]
    fn each_slice_gets_one_owner_and_shares_even_out_however_members_come_go_and_are_busy() {
        for seed in 0..300 {
            let dice = &mut StdRng::seed_from_u64(seed);
            let mut roster = Roster::default();
            roster.definition.slices = dice.random_range(1..=40);
            for _ in 0..30 {
                let key = Bytes::from(vec![dice.random_range(0..8)]);
                match roster.members.get_mut(&key) {
                    Some(member) if dice.random() => member.busy ^= true,
                    Some(_) => _ = roster.members.remove(&key),
                    None => _ = roster.members.insert(key, GroupMember::default()),
                }
                settle(&mut roster);
                let ready = roster.members.values().filter(|it| !it.busy);
                let counts = BTreeSet::from_iter(ready.map(|it| it.slices.len()));
                let (Some(least), Some(most)) = (counts.first(), counts.last()) else { continue };
                let mut owned =
                    Vec::from_iter(roster.members.values().flat_map(|it| it.slices.clone()));
                owned.sort_unstable();
                assert!(
                    owned.into_iter().eq(0..roster.definition.slices),
                    "seed {seed}: {roster:?}"
                );
                assert!(most - least <= 1, "seed {seed}: {roster:?}");
                assert_eq!(settle(&mut roster), 0, "seed {seed}: slices go round");
            }
        }
    }
}
