//! Keeps a recovery from beginning a shard empty, or from before a move, unless the operator has named it.
//!
//! Snapshots of a cluster's disks are taken one by one. A shard may move meanwhile, from disks that are copied later
//! to disks that were copied earlier, and the set then holds an old copy of it or none.
//!
//! A copy is *whole* if it would win an election among the disks as they are: a majority of the voters that it knows
//! have no later log. By Raft's own argument it then has every write that was acknowledged before the oldest of those
//! disks was copied. A disk from before it was given its replica votes as one with an empty log. A disk that may have
//! forgotten what it acknowledged has no vote: one that was emptied, salvaged short or restored in part, or that has
//! deleted the replica.
//!
//! Restored disks may hold elections before anything shows them to be old. So a voter also counts if its log is of a
//! later term, but ends within what the copy has committed. The copy then has every entry that this voter had
//! acknowledged and that was committed.
//!
//! A copy that is not whole is the usual survivor of a lost majority. It needs naming only if a move has overtaken it,
//! or if it is a standby that was known to be behind, or whose disk may have lost some of it.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use flotilla_multiraft::{Member, Remnant};
use flotilla_placement::ClusterMap;
use flotilla_types::{Incarnation, NodeId, ShardId};

use super::discovery::{ask_about_shards, remnant};
use super::{RecoverError, Recovery, Rescue};
use crate::survey::Survey;

/// A refusal spells out the flag for this many shards.
const LISTED_SHARDS: usize = 200;

/// What a rescue would leave out, beyond a shard's latest writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Gap {
    /// No replica is left.
    Empty,
    /// The best copy is from before the shard moved.
    BeforeMove,
    /// In a set of snapshots, too few of its voters' disks show that the best copy is whole, or it is unsound itself.
    Unproved,
    /// Only the standby is left, and it had yet to catch up or was being replaced, or its disk is damaged, old or
    /// unconfirmed.
    Behind,
}

/// What the operator allows, and what the latest look has found.
#[derive(Clone, Debug, Default)]
pub struct Gaps {
    /// These may go on with a gap.
    pub named: BTreeSet<ShardId>,
    /// The disks are a set of snapshots, so every other shard must be whole.
    pub must_be_whole: bool,
    pub found: BTreeMap<ShardId, Gap>,
    far_copies: FarCopies,
}

/// What the maps of this run have said of the standby region. Once that is promoted, the map says no more of it.
#[derive(Clone, Debug, Default)]
struct FarCopies {
    nodes: BTreeSet<NodeId>,
    behind: BTreeSet<ShardId>,
}

impl FarCopies {
    fn note(&mut self, map: &ClusterMap) {
        self.nodes.extend(map.nodes().iter().map(|it| it.id).filter(|&node| map.role(node).is_far));
        // A leader vouches for its best far copy. While a standby is replaced, the map does not say which that is,
        // and the other may be one that a node has kept from long ago.
        let is_replaced =
            |shard| map.previous_replicas(shard).iter().any(|&node| map.role(node).is_far);
        self.behind.extend(map.shards().filter(|&it| map.lacks_far_copy(it) || is_replaced(it)));
    }
}

#[derive(Debug, thiserror::Error)]
pub enum GapError {
    #[error("there is no shard {0}")]
    UnknownShard(ShardId),
    #[error(
        "{} shards would begin empty, or lack more than their latest writes, so no shard was given up. Start any \
         disk that held them, vouch for a far node that has only rebooted, or restore another set of snapshots or a \
         backup. To go on without what they lack, {}",
        .0.len(), how_to_name(.0)
    )]
    Unnamed(Vec<ShardId>),
}

fn how_to_name(shards: &[ShardId]) -> String {
    if shards.len() > LISTED_SHARDS {
        return "pass --accept-loss-of with the shards that `--dry-run --json` lists under `gaps`"
            .into();
    }
    let ids = Vec::from_iter(shards.iter().map(|shard| shard.0.to_string()));
    format!("add --accept-loss-of {}", ids.join(","))
}

impl Gaps {
    /// Whether `node` is in the standby region, or was until this run. Call after [`Recovery::find_gaps`].
    pub fn is_far(&self, node: NodeId) -> bool {
        self.far_copies.nodes.contains(&node)
    }

    /// Fails if any shard with a gap has not been named.
    pub fn check_named(&self) -> Result<(), GapError> {
        let unnamed = self.found.keys().filter(|shard| !self.named.contains(shard));
        let unnamed = Vec::from_iter(unnamed.copied());
        if unnamed.is_empty() { Ok(()) } else { Err(GapError::Unnamed(unnamed)) }
    }
}

impl Recovery {
    /// Fills in [`Gaps::found`] for the rescues that are planned now. It changes nothing in the cluster.
    pub async fn find_gaps(&mut self) -> Result<(), RecoverError> {
        let Recovery { dialer, map, rescues, gaps, .. } = self;
        if let Some(&shard) = gaps.named.last().filter(|shard| shard.0 >= map.shard_count()) {
            return Err(GapError::UnknownShard(shard).into());
        }
        // The directory goes on from the newest map, whatever is left of its replicas.
        let rescues = Vec::from_iter(rescues.iter().filter(|it| it.shard != ShardId::DIRECTORY));
        let shards = Vec::from_iter(rescues.iter().map(|it| it.shard));
        let mut disks = Disks::new();
        if rescues.iter().any(|it| it.survivor.is_some()) {
            let survey = Survey::take(dialer, map).await;
            for (node, answer) in ask_about_shards(dialer, map, &survey, &shards).await? {
                let copies = answer.reports.into_iter().chain(answer.departed);
                let copies =
                    copies.map(|it| remnant(node, it.clone()).map(|copy| (it.shard, copy)));
                let disk = Disk {
                    incarnations: answer.incarnations.into_iter().map(Incarnation).collect(),
                    copies: copies.collect::<Result<_, _>>()?,
                    removed_serials: answer.removed_serials.into_iter().collect(),
                };
                disks.insert(node, disk);
            }
        }
        gaps.found.clear();
        gaps.far_copies.note(map);
        for &Rescue { shard, survivor, .. } in rescues {
            let copy_on = |node| {
                let copy = disks.get(&node).and_then(|disk| disk.copies.get(&shard.0));
                let silence =
                    || format!("node {node} no longer shows its replica of shard {shard}");
                copy.ok_or_else(|| RecoverError::Interrupted(silence()))
            };
            let best = survivor.map(|it| copy_on(it.node)).transpose()?;
            let gap =
                Evidence { map, shard, disks: &disks, far_copies: &gaps.far_copies }.gap(best);
            let gap = gap.filter(|&gap| gap != Gap::Unproved || gaps.must_be_whole);
            gaps.found.extend(gap.map(|gap| (shard, gap)));
        }
        Ok(())
    }

    /// Call before a run changes anything, and again once its survivors are final.
    pub(super) async fn refuse_gaps(&mut self) -> Result<(), RecoverError> {
        self.find_gaps().await?;
        Ok(self.gaps.check_named()?)
    }
}

type Disks = BTreeMap<NodeId, Disk>;

/// What one node that answers holds. Both lists are by shard.
#[derive(Clone, Debug, Default)]
struct Disk {
    /// Those of which it has forgotten nothing, up to the moment at which it was copied. The present one is first.
    incarnations: Vec<Incarnation>,
    /// In use, in quarantine, or kept after a move.
    copies: BTreeMap<u32, Remnant>,
    /// Of the last replica that its group has removed from this disk.
    removed_serials: BTreeMap<u32, u32>,
}

struct Evidence<'a> {
    map: &'a ClusterMap,
    shard: ShardId,
    disks: &'a Disks,
    far_copies: &'a FarCopies,
}

impl Evidence<'_> {
    fn gap(&self, best: Option<&Remnant>) -> Option<Gap> {
        let Some(best) = best else { return Some(Gap::Empty) };
        if best.membership.has_quorum(|voter| self.would_vote(voter, best)) {
            // An election proves only the log.
            return (best.damaged || best.diverged).then_some(Gap::Unproved);
        }
        if self.is_standby(best) && self.is_behind(best) {
            return Some(Gap::Behind);
        }
        Some(if self.is_overtaken(best) { Gap::BeforeMove } else { Gap::Unproved })
    }

    fn is_standby(&self, copy: &Remnant) -> bool {
        self.far_copies.nodes.contains(&copy.node)
            && copy.membership.voters().all(|voter| voter.id.node != copy.node)
            && self.map.all_holders(self.shard).any(|node| node == copy.node)
    }

    /// A standby that is no worse than a voter's intact copy lacks no more than that one does.
    fn is_behind(&self, standby: &Remnant) -> bool {
        let is_no_better = |voter: &Member| {
            let copy = self.disks.get(&voter.id.node).and_then(|it| it.copies.get(&self.shard.0));
            copy.is_some_and(|it| {
                it.serial == voter.id.serial
                    && self.is_intact(it)
                    && it.last() <= standby.last_usable()
            })
        };
        (!self.is_intact(standby) || self.far_copies.behind.contains(&self.shard))
            && !standby.membership.voters().any(is_no_better)
    }

    /// Whether `copy` is known to have all that it ever took. One that an earlier incarnation of its disk made has been
    /// salvaged. Its quarantine would not show that, since the run's own fence is reported as one too.
    fn is_intact(&self, copy: &Remnant) -> bool {
        let present = self.disks.get(&copy.node).and_then(|disk| disk.incarnations.first());
        let is_it = |it: &&Member| (it.id.node, it.id.serial) == (copy.node, copy.serial);
        let member = copy.membership.members.iter().find(is_it);
        member.is_some_and(|it| Some(&it.incarnation) == present)
            && !(copy.rejoining || copy.damaged || copy.diverged)
            && copy.last_usable() == copy.last()
    }

    fn would_vote(&self, voter: &Member, best: &Remnant) -> bool {
        let remembers = |disk: &&Disk| disk.incarnations.contains(&voter.incarnation);
        let Some(disk) = self.disks.get(&voter.id.node).filter(remembers) else { return false };
        match disk.copies.get(&self.shard.0).filter(|copy| copy.serial >= voter.id.serial) {
            Some(copy) => {
                let (_, end) = best.last_usable();
                let is_covered =
                    copy.epoch <= best.epoch && copy.last_index < best.committed.min(end);
                copy.serial == voter.id.serial && (copy.last() <= best.last_usable() || is_covered)
            }
            None => !self.is_removed(voter),
        }
    }

    fn is_removed(&self, member: &Member) -> bool {
        let disk = self.disks.get(&member.id.node);
        disk.and_then(|it| it.removed_serials.get(&self.shard.0)) >= Some(&member.id.serial)
    }

    /// Whether the shard has gone on without `best`, or without one of the voters that it knows.
    fn is_overtaken(&self, best: &Remnant) -> bool {
        let Evidence { map, shard, .. } = *self;
        // The group may have acted on a map that no disk has kept.
        let is_map_as_new = best.membership.map_version <= map.version();
        // A node that has only become a target since may be getting back a shard that it once had. That looks
        // just like a move which is all but confirmed, so both count.
        let settled = map.settled_replicas(shard);
        let has_left = |voter: &Member| {
            self.is_removed(voter) || is_map_as_new && !settled.contains(&voter.id.node)
        };
        let votes = best.membership.voters().any(|voter| voter.id.node == best.node);
        let is_on_its_way_out =
            !votes && !map.replicas(shard).contains(&best.node) && !self.is_standby(best);
        is_on_its_way_out || best.membership.voters().any(has_left)
    }
}
