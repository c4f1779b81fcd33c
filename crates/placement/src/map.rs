//! The cluster's map, and the numbered deltas that lead from each version to the next.
//!
//! The map holds targets. Each group's leader drives its own membership to its target, so a stale
//! map costs time and never a right answer.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use flotilla_types::{
    ClusterAddress, ClusterId, Epoch, EpochStart, Error, FormatVersion, HistoryName, Incarnation,
    MaxAgeRule, MaxAgeRules, NodeId, ShardId, Token, TokenMap, TokenRange, User, Users, WallTime,
};

use crate::{Lineage, Naming, Preferences, Role};

/// Replicas of each shard. Only a cluster of fewer nodes has fewer.
pub const REPLICAS: usize = 3;
/// More versions than lost nodes can have reached without a survivor's hearing of it.
const LEAP: u64 = 1_000_000;

/// The version at which a recovered directory goes on, if `highest` is the last that anyone knows of.
pub fn leap_past(highest: u64) -> u64 {
    highest.saturating_add(LEAP)
}

/// A seat in the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeInfo {
    pub id: NodeId,
    pub addr: String,
    /// Empty if none was given: the node is then a rack of its own.
    pub rack: String,
    /// The data directory that took the seat. A later one may have replaced it.
    pub incarnation: Incarnation,
    pub state: NodeState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeState {
    Active,
    /// Keeps its replicas and leads nothing.
    Drained,
    /// Its replicas are moving off, and then it will be removed.
    Leaving,
    /// Its replicas are rebuilt elsewhere. It is active again if it returns.
    Dead,
    Removed,
}

impl NodeState {
    /// Whether the node is meant to hold its share of the replicas.
    pub fn holds_replicas(self) -> bool {
        matches!(self, NodeState::Active | NodeState::Drained)
    }

    pub fn name(self) -> &'static str {
        match self {
            NodeState::Active => "active",
            NodeState::Drained => "drained",
            NodeState::Leaving => "leaving",
            NodeState::Dead => "dead",
            NodeState::Removed => "removed",
        }
    }
}

/// A shard's nodes: the preferred leader, then its successors by rank.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Replicas(pub(crate) [NodeId; REPLICAS]);

impl Replicas {
    /// Whether both name the same nodes, in any order.
    pub fn same_nodes(&self, other: &Replicas) -> bool {
        self.len() == other.len() && self.iter().all(|node| other.contains(node))
    }
}

impl Deref for Replicas {
    type Target = [NodeId];

    fn deref(&self) -> &[NodeId] {
        // Node ids count from 1, so 0 marks the unused places at the end.
        &self.0[..self.0.iter().take_while(|node| node.0 != 0).count()]
    }
}

impl FromIterator<NodeId> for Replicas {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Replicas {
        let mut replicas = Replicas::default();
        for (place, node) in nodes.into_iter().enumerate() {
            replicas.0[place] = node;
        }
        replicas
    }
}

impl fmt::Debug for Replicas {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter().map(|node| node.0)).finish()
    }
}

/// An operator's wish that no replica move. The map drops it as soon as one does, or an epoch begins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hold {
    /// The first version that had it, with these disks.
    pub since: u64,
    /// After this it puts nothing off, but still shows that nothing has moved.
    pub until: WallTime,
    /// Of the nodes that answered when it was placed.
    pub disks: BTreeMap<NodeId, Incarnation>,
}

/// The nodes of a cluster, and the tokens and the target of every shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterMap {
    pub(crate) format: FormatVersion,
    pub(crate) cluster: ClusterId,
    pub(crate) version: u64,
    pub(crate) moves_version: u64,
    /// Of the epochs after 0 that this history has been through, in order.
    pub(crate) epochs: Vec<EpochStart>,
    pub(crate) max_neighbours: usize,
    /// Node `n` is at index `n - 1`. Seats are never dropped.
    pub(crate) nodes: Vec<NodeInfo>,
    pub(crate) tokens: TokenMap,
    /// Indexed by shard, with the directory last.
    pub(crate) targets: Vec<Replicas>,
    pub(crate) previous: BTreeMap<ShardId, Vec<NodeId>>,
    pub(crate) max_ages: MaxAgeRules,
    pub(crate) proposed_max_ages: Option<Vec<MaxAgeRule>>,
    pub(crate) last_backup: WallTime,
    pub(crate) restored_backup: Option<u64>,
    pub(crate) hold: Option<Hold>,
    /// Only in format 6.
    pub(crate) reached: BTreeMap<NodeId, Epoch>,
    pub(crate) lineage: Lineage,
    pub(crate) preferences: Preferences,
    /// By seat. They follow from `nodes` and `preferences`.
    pub(crate) roles: Vec<Role>,
    /// Indexed as `targets` is. It is empty while no shard has a standby.
    pub(crate) standbys: Vec<Option<NodeId>>,
    /// Of the shards that have one, those whose far copy is missing or well behind, as their leaders last said.
    pub(crate) behind: BTreeSet<ShardId>,
    pub(crate) users: Arc<Users>,
}

/// What changes between one version of the map and the next.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Delta {
    /// It comes into force, if it is later than the map's.
    pub format: FormatVersion,
    /// The version that it leads to.
    pub version: u64,
    /// The map goes on to this epoch, if it is later than its own.
    pub epoch: EpochStart,
    /// Changed seats, and new ones in order of id.
    pub nodes: Vec<NodeInfo>,
    /// The first tokens of new shards, in order of id. Each starts on the nodes that had its tokens.
    pub splits: Vec<Token>,
    pub targets: Vec<(ShardId, Replicas)>,
    /// Shards that are confirmed to have reached the target they had before this delta.
    pub settled: Vec<ShardId>,
    /// Nodes on which a recovery has found a shard, or is about to rescue it. Each becomes one of the shard's
    /// previous replicas, so it is needed until the shard has settled again. None before format 7.
    pub holders: Vec<(ShardId, NodeId)>,
    /// The whole list, if it gets a new version. It settles any proposal.
    pub max_ages: Option<Vec<MaxAgeRule>>,
    /// Only with `max_ages`: a new proposal. None before format 6.
    pub proposed_max_ages: Option<Vec<MaxAgeRule>>,
    /// When a backup was completed.
    pub backup: Option<WallTime>,
    /// The id of a backup whose restore begins. None before format 8.
    pub restored_backup: Option<u64>,
    /// When the hold is to end, if that changes. 0 lifts it. None before format 7.
    pub held_until: Option<WallTime>,
    /// Only with `held_until`. Any others than the hold had make it a new hold.
    pub held_disks: BTreeMap<NodeId, Incarnation>,
    /// Nodes that now have a later epoch on their disks. Only release 0.3 makes a delta with any.
    pub reached: BTreeMap<NodeId, Epoch>,
    /// The history gets a new name. None before format 7.
    pub naming: Option<Naming>,
    /// All of them, if any changes. None before format 7.
    pub preferences: Option<Preferences>,
    /// Shards that get another standby, or none. None before format 7.
    pub standbys: Vec<(ShardId, Option<NodeId>)>,
    /// Shards whose far copies have fallen behind, and those whose have caught up. None before format 7.
    pub fell_behind: Vec<ShardId>,
    pub caught_up: Vec<ShardId>,
    /// The entries that change. None before format 7.
    pub users: Vec<(String, Option<User>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeltaError {
    #[error("a delta to version {delta} does not follow a map of version {map}")]
    OutOfOrder { map: u64, delta: u64 },
    #[error("a delta names a node or shard that the map does not have")]
    Foreign,
    #[error("a delta begins a shard where another begins")]
    EmptyRange,
}

impl ClusterMap {
    /// The one in force. Nothing that a later one adds may be stored, sent or proposed.
    pub fn format(&self) -> FormatVersion {
        self.format
    }

    /// For a founding map.
    pub fn with_format(self, format: FormatVersion) -> ClusterMap {
        ClusterMap { format, ..self }
    }

    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// That of the history. There is none before format 7.
    pub fn name(&self) -> Option<HistoryName> {
        self.lineage.name()
    }

    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// For a map that no delta leads to. It puts format 7 in force.
    pub fn rename(&mut self, naming: &Naming) {
        self.raise_format(FormatVersion::V7);
        self.lineage.rename(naming);
    }

    /// For a map that has a name, and has given every node a new address.
    pub fn rename_for_move(&mut self, name: HistoryName) {
        self.lineage.rename_for_move(name);
    }

    /// What to give clients: the name, and a few nodes. The directory's come first, since they are in different racks.
    pub fn address(&self) -> ClusterAddress {
        let directory = self.replicas(ShardId::DIRECTORY);
        let mut seats =
            Vec::from_iter(self.nodes.iter().filter(|it| it.state != NodeState::Removed));
        seats.sort_by_key(|seat| (!seat.state.holds_replicas(), !directory.contains(&seat.id)));
        let nodes = seats.iter().take(REPLICAS).map(|seat| seat.addr.clone()).collect();
        ClusterAddress { name: self.name(), nodes }
    }

    /// The founding map is version 1.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// The last version that gave some shard other nodes. A leader with a map at least this new is
    /// driving toward the present targets.
    pub fn moves_version(&self) -> u64 {
        self.moves_version
    }

    /// The latest that any shard has been told to begin.
    pub fn epoch(&self) -> Epoch {
        self.epoch_start().epoch()
    }

    /// When the last backup was completed, or 0.
    pub fn last_backup(&self) -> WallTime {
        self.last_backup
    }

    /// The id of the backup whose restore was last begun here.
    pub fn restored_backup(&self) -> Option<u64> {
        self.restored_backup
    }

    pub fn hold(&self) -> Option<&Hold> {
        self.hold.as_ref()
    }

    pub fn epoch_start(&self) -> EpochStart {
        self.epochs.last().copied().unwrap_or_default()
    }

    /// Whether a cursor that was handed out under `seen` may be used here: this history must have been
    /// through that epoch. One with no offset names no history, and is left to the shard.
    pub fn check_history(&self, seen: EpochStart) -> Result<(), Error> {
        if seen.epoch() > self.epoch() {
            return Err(Error::NoQuorum);
        }
        let is_ours = seen.offset() == 0 || self.epochs.binary_search(&seen).is_ok();
        if is_ours { Ok(()) } else { Err(Error::from_another_history()) }
    }

    /// Their version is that of the map that last changed them. Leaders pass them on to their shards.
    pub fn max_ages(&self) -> &MaxAgeRules {
        &self.max_ages
    }

    /// From a recovery of the directory until an operator confirms a list, the last rules that were known.
    /// None is in force meanwhile.
    pub fn proposed_max_ages(&self) -> Option<&[MaxAgeRule]> {
        self.proposed_max_ages.as_deref()
    }

    /// There are none before format 7.
    pub fn users(&self) -> &Arc<Users> {
        &self.users
    }

    /// Not counting the directory.
    pub fn shard_count(&self) -> u32 {
        self.tokens.shard_count()
    }

    pub fn tokens(&self) -> &TokenMap {
        &self.tokens
    }

    /// The tokens of a shard that the map has. The directory stands apart, and takes any partition.
    pub fn range(&self, shard: ShardId) -> TokenRange {
        if shard == ShardId::DIRECTORY { TokenRange::ALL } else { self.tokens.range(shard) }
    }

    /// How many other nodes a node should share shards with.
    pub fn max_neighbours(&self) -> usize {
        self.max_neighbours
    }

    /// Every seat there has ever been, in order of id.
    pub fn nodes(&self) -> &[NodeInfo] {
        &self.nodes
    }

    pub fn node(&self, id: NodeId) -> Option<&NodeInfo> {
        self.nodes.get((id.0 as usize).checked_sub(1)?)
    }

    pub fn preferences(&self) -> &Preferences {
        &self.preferences
    }

    /// A node that the map lacks has no voters, and may not lead.
    #[inline]
    pub fn role(&self, node: NodeId) -> Role {
        self.roles.get((node.0 as usize).wrapping_sub(1)).copied().unwrap_or_default()
    }

    /// The seat that is tied to `addr`. A removed node gives up its address.
    pub fn node_at(&self, addr: &str) -> Option<&NodeInfo> {
        self.nodes.iter().find(|node| node.addr == addr && node.state != NodeState::Removed)
    }

    /// Whether a node at `addr` has been removed, and none has joined there since.
    pub fn has_removed(&self, addr: &str) -> bool {
        self.node_at(addr).is_none() && self.nodes.iter().any(|seat| seat.addr == addr)
    }

    /// The id of the next node to join.
    pub fn next_node_id(&self) -> NodeId {
        NodeId(self.nodes.len() as u32 + 1)
    }

    /// Every shard, and last the directory.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shard_count()).map(ShardId).chain([ShardId::DIRECTORY])
    }

    /// The target: the preferred leader, then its ranked successors. Empty for an unknown shard.
    pub fn replicas(&self, shard: ShardId) -> &[NodeId] {
        self.index(shard).map_or(&[], |index| &self.targets[index])
    }

    /// Every node of the targets that a moving shard has had since it last settled, and any other on which a
    /// recovery has found it.
    pub fn previous_replicas(&self, shard: ShardId) -> &[NodeId] {
        self.previous.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// Its target when it last settled. If that was a short one, some of the next follow.
    pub fn settled_replicas(&self, shard: ShardId) -> &[NodeId] {
        let target = self.replicas(shard);
        self.previous.get(&shard).map_or(target, |had| &had[..had.len().min(target.len())])
    }

    /// Every node that may vote in the shard or lead it: its target, and then its previous ones. Some repeat.
    ///
    /// The standby is a copy too, so ask [`all_holders`](ClusterMap::all_holders) where the shard's data may be.
    pub fn possible_voters(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        self.replicas(shard).iter().chain(self.previous_replicas(shard)).copied()
    }

    /// The node of the standby region that should have a learner of the shard.
    #[inline]
    pub fn standby(&self, shard: ShardId) -> Option<NodeId> {
        *self.standbys.get(self.index(shard)?)?
    }

    /// Every node that may hold a copy of the shard: its [possible voters](ClusterMap::possible_voters), and its standby.
    pub fn all_holders(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        self.possible_voters(shard).chain(self.standby(shard))
    }

    /// Whether there is a standby region, and it lacks a copy of the shard that is about up to date.
    pub fn lacks_far_copy(&self, shard: ShardId) -> bool {
        !self.preferences.standby.is_empty()
            && (self.standby(shard).is_none() || self.behind.contains(&shard))
    }

    /// The shards whose move is not yet confirmed.
    pub fn moving(&self) -> impl ExactSizeIterator<Item = ShardId> {
        self.previous.keys().copied()
    }

    /// The shards whose target includes `node`, the directory among them. A far node has none, though it
    /// [holds](ClusterMap::shards_held_on) some.
    pub fn shards_voting_on(&self, node: NodeId) -> impl Iterator<Item = ShardId> {
        let targets = self.shards().zip(&self.targets);
        let is_there = move |Replicas(nodes): &Replicas| node.0 != 0 && nodes.contains(&node);
        targets.filter(move |(_, target)| is_there(target)).map(|(shard, _)| shard)
    }

    /// A delta to the next version that changes nothing yet.
    pub fn next_delta(&self) -> Delta {
        Delta { format: self.format, version: self.version + 1, ..Delta::default() }
    }

    /// Moves to `version`, for a directory that carries on from this map after losing its majority. No delta
    /// crosses the gap, so all take the map whole.
    ///
    /// The lost versions may have raised a maximum age, so the rules become a mere proposal. `newest` is the
    /// latest list that any replica goes by.
    pub fn leap(&mut self, version: u64, newest: MaxAgeRules) {
        assert!(version > self.version.max(newest.version), "a leap passes every known version");
        (self.version, self.moves_version, self.hold) = (version, version, None);
        let own = std::mem::replace(&mut self.max_ages, MaxAgeRules { version, rules: Vec::new() });
        if newest.version > own.version {
            self.proposed_max_ages = Some(newest.rules);
        }
        self.proposed_max_ages.get_or_insert(own.rules);
    }

    /// Has `shard` count as moving from `node` to its target, until a leader that has this version confirms it.
    pub fn add_holder(&mut self, shard: ShardId, node: NodeId) {
        let target = self.replicas(shard).to_vec();
        let previous = self.previous.entry(shard).or_insert(target);
        if !previous.contains(&node) {
            previous.push(node);
        }
        (self.moves_version, self.hold) = (self.version, None);
    }

    /// Advances to the next version. After an error nothing has changed.
    pub fn apply(&mut self, delta: &Delta) -> Result<(), DeltaError> {
        self.check(delta)?;
        self.split(&delta.splits)?;
        self.version = delta.version;
        self.last_backup = delta.backup.unwrap_or(self.last_backup);
        self.restored_backup = delta.restored_backup.or(self.restored_backup);
        self.reached.extend(&delta.reached);
        self.raise_format(delta.format);
        delta.naming.iter().for_each(|naming| self.lineage.rename(naming));
        if delta.epoch.epoch() > self.epoch() {
            self.epochs.push(delta.epoch);
            self.hold = None;
        }
        if let Some(rules) = &delta.max_ages {
            self.max_ages = MaxAgeRules { version: delta.version, rules: rules.clone() };
            self.proposed_max_ages = delta.proposed_max_ages.clone();
        }
        for node in &delta.nodes {
            match self.nodes.get_mut(node.id.0 as usize - 1) {
                Some(seat) => *seat = node.clone(),
                None => self.nodes.push(node.clone()),
            }
        }
        if let Some(preferences) = &delta.preferences {
            self.preferences = preferences.clone();
        }
        if !delta.users.is_empty() {
            let users = Arc::make_mut(&mut self.users);
            users.version = delta.version;
            users.by_name.extend(delta.users.iter().cloned());
        }
        self.roles = self.preferences.roles(&self.nodes);
        for shard in &delta.settled {
            self.previous.remove(shard);
        }
        for &(shard, target) in &delta.targets {
            let index = self.index(shard).expect("the delta was checked");
            let old = std::mem::replace(&mut self.targets[index], target);
            if !old.same_nodes(&target) {
                (self.moves_version, self.hold) = (delta.version, None);
                let previous = self.previous.entry(shard).or_default();
                for node in old.iter() {
                    if !previous.contains(node) {
                        previous.push(*node);
                    }
                }
            }
        }
        self.change_standbys(delta);
        delta.holders.iter().for_each(|&(shard, node)| self.add_holder(shard, node));
        if let Some(until) = delta.held_until {
            let disks = delta.held_disks.clone();
            let same = self.hold.as_ref().filter(|hold| hold.disks == disks);
            let since = same.map_or(delta.version, |hold| hold.since);
            self.hold = (until != WallTime(0)).then_some(Hold { since, until, disks });
        }
        Ok(())
    }

    /// A standby that is replaced stays in the map until its shard has settled, as a voter does.
    fn change_standbys(&mut self, delta: &Delta) {
        delta.caught_up.iter().for_each(|shard| _ = self.behind.remove(shard));
        let fell_behind =
            Vec::from_iter(delta.fell_behind.iter().filter(|&&it| self.standby(it).is_some()));
        self.behind.extend(fell_behind);
        for &(shard, node) in &delta.standbys {
            let index = self.index(shard).expect("the delta was checked");
            self.standbys.resize(self.targets.len(), None);
            match std::mem::replace(&mut self.standbys[index], node) {
                Some(old) => self.add_holder(shard, old),
                None => _ = self.behind.insert(shard),
            }
            if node.is_none() {
                self.behind.remove(&shard);
            }
            self.moves_version = delta.version;
        }
        if self.standbys.iter().all(Option::is_none) {
            self.standbys.clear();
        }
    }

    fn raise_format(&mut self, format: FormatVersion) {
        self.format = self.format.max(format);
        if self.format >= FormatVersion::V7 {
            self.reached.clear();
        }
    }

    fn split(&mut self, splits: &[Token]) -> Result<(), DeltaError> {
        let tokens = self.tokens.split_at(splits).or(Err(DeltaError::EmptyRange))?;
        for (child, &token) in (self.shard_count()..).map(ShardId).zip(splits) {
            let parent = self.tokens.shard_at(token);
            self.targets.insert(child.0 as usize, self.targets[parent.0 as usize]);
            if let Some(&standby) = self.standbys.get(parent.0 as usize) {
                self.standbys.insert(child.0 as usize, standby);
                self.behind.extend(self.behind.contains(&parent).then_some(child));
            }
            self.lineage.split(parent, child);
            if let Some(previous) = self.previous.get(&parent) {
                self.previous.insert(child, previous.clone());
            }
        }
        self.tokens = tokens;
        Ok(())
    }

    fn check(&self, delta: &Delta) -> Result<(), DeltaError> {
        if delta.version.checked_sub(1) != Some(self.version) {
            return Err(DeltaError::OutOfOrder { map: self.version, delta: delta.version });
        }
        let mut seats = self.nodes.len() as u32;
        for node in &delta.nodes {
            if !(1..=seats + 1).contains(&node.id.0) {
                return Err(DeltaError::Foreign);
            }
            seats = seats.max(node.id.0);
        }
        let known = |(shard, target): &(ShardId, Replicas)| {
            self.index(*shard).is_some()
                && !target.is_empty()
                && target.iter().all(|node| node.0 <= seats)
        };
        let is_seated =
            |&(shard, node): &(_, NodeId)| self.index(shard).is_some() && node.0 <= seats;
        let is_placed =
            |&(shard, node): &(_, Option<_>)| is_seated(&(shard, node.unwrap_or_default()));
        let is_ours = delta.targets.iter().all(known)
            && delta.holders.iter().all(is_seated)
            && delta.standbys.iter().all(is_placed);
        is_ours.then_some(()).ok_or(DeltaError::Foreign)
    }

    fn index(&self, shard: ShardId) -> Option<usize> {
        match shard {
            ShardId::DIRECTORY => Some(self.targets.len() - 1),
            _ => (shard.0 < self.shard_count()).then_some(shard.0 as usize),
        }
    }
}
