//! Decides what `flotilla recover` does with a shard that has no leader able to serve, from the replicas that
//! are left. Quarantined and rejoining ones cannot vote, but their data is as good as any.

use flotilla_types::{Epoch, NodeId};

use crate::raft_types::membership::{Member, Membership, ReplicaId};
use crate::{Kept, LoanReport, ShardReport, StopReason};

/// A log that was begun afresh starts at this term.
pub const AFRESH_TERMS: u64 = 1 << 28;

/// The highest term and replica serial that any replica of a shard knows of. A rescue leaps from
/// here, so that the replicas that it leaves behind can never outrank it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HighWater {
    pub term: u64,
    pub serial: u32,
    /// The term and index of an entry that the replicas together show to be committed, or zeros.
    pub committed: (u64, u64),
}

impl HighWater {
    /// Whether there is room above it for a rescue's leap, and for all that follows one.
    pub fn leaves_room(self) -> bool {
        self.term < 1 << 56 && self.serial < u32::MAX - (1 << 26)
    }
}

/// The replica to carry on from. Whatever came after the end of its log is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Survivor {
    pub node: NodeId,
    pub last_term: u64,
    pub last_index: u64,
    pub quarantined: bool,
    pub diverged: bool,
    /// A node whose log ends later, but which lacks committed entries, is damaged or has diverged. Whatever only
    /// that one holds is lost, unless it is a [lender](Remains::lenders).
    pub passed_over: Option<NodeId>,
    pub high_water: HighWater,
}

/// One replica that is left.
#[derive(Clone, Debug)]
pub struct Remnant {
    pub node: NodeId,
    pub serial: u32,
    pub membership: Membership,
    pub term: u64,
    pub last_term: u64,
    pub last_index: u64,
    pub committed: u64,
    /// See [`ShardReport::epoch`].
    pub epoch: Epoch,
    pub ends_in_epoch: bool,
    pub rejoining: bool,
    pub quarantined: bool,
    /// Its state cannot be read. One that is stopped for any other reason still has all its data.
    pub damaged: bool,
    /// Its state is wrong somewhere, and no leader counts on it.
    pub diverged: bool,
    /// See [`ShardReport::log_only`].
    pub log_only: Option<(u64, u64)>,
    /// See [`ShardReport::gap_filled_to`].
    pub gap_filled_to: Option<u64>,
    pub logged_from: u64,
    /// See [`ShardReport::beyond_log`].
    pub beyond_log: Vec<NodeId>,
    pub loan: Option<LoanReport>,
    pub kept: Kept,
}

impl Remnant {
    pub fn new(node: NodeId, report: ShardReport) -> Remnant {
        Remnant {
            node,
            serial: report.serial,
            membership: report.membership,
            term: report.term,
            last_term: report.last_term,
            last_index: report.last_index,
            committed: report.committed,
            epoch: report.epoch,
            ends_in_epoch: report.ends_in_epoch,
            rejoining: report.rejoining,
            quarantined: report.quarantined || report.fenced,
            damaged: report.stopped == Some(StopReason::Damaged),
            diverged: report.diverged,
            log_only: report.log_only,
            gap_filled_to: report.gap_filled_to,
            logged_from: report.logged_from,
            beyond_log: report.beyond_log,
            loan: report.loan,
            kept: report.kept,
        }
    }

    fn id(&self) -> ReplicaId {
        ReplicaId { node: self.node, serial: self.serial }
    }

    /// A rescue can move a replica into a new incarnation, and a restore can bring the earlier one back.
    fn is(&self, member: &Member) -> bool {
        self.id() == member.id
            && self
                .membership
                .get(member.id)
                .is_none_or(|own| own.incarnation == member.incarnation)
    }

    fn votes_in(&self, membership: &Membership) -> bool {
        membership.voters().any(|voter| self.is(voter))
    }

    pub fn last(&self) -> (u64, u64) {
        (self.last_term, self.last_index)
    }

    /// The last entry that a rescue from this replica would keep.
    pub fn last_usable(&self) -> (u64, u64) {
        self.log_only.unwrap_or(self.last())
    }

    /// Whether `other` has begun an epoch that this log lacks. Indexes and terms then say nothing, since this
    /// one may be of a history that was given up. A shard that was begun afresh had no history to choose.
    fn is_outlived_by(&self, other: &Remnant) -> bool {
        let began_afresh = |it: &Remnant| it.last_term >= AFRESH_TERMS;
        self.ends_in_epoch
            && self.epoch < other.epoch
            && (began_afresh(self) || !began_afresh(other))
    }

    fn is_sound(&self) -> bool {
        !self.damaged && !self.diverged
    }

    fn has_state(&self) -> bool {
        self.is_sound() && self.log_only.is_none()
    }
}

/// What the nodes that are up hold of one shard.
#[derive(Clone, Debug, Default)]
pub struct Remains(pub Vec<Remnant>);

impl Remains {
    /// Whether the group will never serve again without help. A majority needs none if every copy
    /// is damaged, and a restart makes one run again, since a rescue could do no better.
    pub fn needs_rescue(&self) -> bool {
        let can_serve =
            |it: &Remnant| it.has_state() || self.can_pass_log_on(it) || self.can_fill_gap(it);
        let runs_again = |it: &Remnant| it.log_only.is_none() && !it.quarantined;
        let awaits_restart = self.are_all_damaged() && self.0.iter().any(runs_again);
        !self.electable().any(|it| can_serve(it) || awaits_restart)
    }

    /// The nodes whose strict rejoin should be cut short instead of a rescue. A log-only or damaged
    /// voter can then pass on its later entries, which a rescue would drop.
    pub fn to_excuse(&self) -> Vec<NodeId> {
        let kept = self.survivor().map(|it| (it.last_term, it.last_index));
        let has_more = |it: &Remnant| !it.quarantined && Some(it.last()) > kept;
        let trusted = self.0.iter().map(|it| Remnant { rejoining: false, ..it.clone() });
        let would_help = self.0.iter().any(has_more) && !Remains(trusted.collect()).needs_rescue();
        self.0.iter().filter(|it| would_help && it.rejoining).map(|it| it.node).collect()
    }

    /// The nodes whose replicas must be fenced before a survivor is chosen, since they are a majority.
    /// Only damage or a rejoin keeps them from serving, and either may end at any moment.
    pub fn to_fence(&self) -> Vec<NodeId> {
        let members = || self.0.iter().filter(|it| !it.quarantined);
        let is_left = |voter: &Member| members().any(|it| it.id() == voter.id);
        let are_majority = members().any(|it| it.membership.has_quorum(is_left));
        members().filter(|_| are_majority).map(|it| it.node).collect()
    }

    /// For choosing a survivor once `nodes` have been fenced, which casts no doubt on their disks.
    pub fn overlook_fences(&mut self, nodes: &[NodeId]) {
        self.0.iter_mut().for_each(|it| it.quarantined &= !nodes.contains(&it.node));
    }

    /// The replicas whose later entries the survivor should take before its rescue, each in turn, since
    /// only trying shows whose follow on.
    pub fn lenders(&self) -> Vec<&Remnant> {
        let node = self.survivor().map(|it| it.node);
        let Some(survivor) = self.0.iter().find(|it| Some(it.node) == node && it.has_state())
        else {
            return Vec::new();
        };
        let later = self.0.iter().filter(|it| it.last() > survivor.last() && !it.diverged);
        let mut later: Vec<_> = later.filter(|it| !it.is_outlived_by(survivor)).collect();
        // So that no log replaces the end of a later one.
        later.sort_by_key(|it| it.last());
        later
    }

    /// Whether a loan that is over may have fallen short only because `lender` no longer had its entries.
    pub fn may_have_recycled(&self, lender: &Remnant, borrower: NodeId) -> bool {
        self.on(borrower).is_none_or(|it| it.last() < lender.last())
            && self.on(lender.node).is_none_or(|it| it.kept == Kept::Recycled)
    }

    pub fn on(&self, node: NodeId) -> Option<&Remnant> {
        self.0.iter().find(|it| it.node == node)
    }

    fn are_all_damaged(&self) -> bool {
        self.0.iter().all(|it| it.damaged)
    }

    /// Whether a `leader` with no state, which can send no snapshot, has a sound voter to hand over to.
    /// One that has found that it has none goes on leading only if no other could do better.
    fn can_pass_log_on(&self, leader: &Remnant) -> bool {
        self.0.iter().filter(|it| it.has_state() && !it.quarantined).any(|it| {
            it.votes_in(&leader.membership)
                && self.0.iter().all(|other| !other.beyond_log.contains(&it.node))
        })
    }

    /// Whether one voter's WAL has all that a log-only one still lacks. If that one is `leader`, it
    /// brings the other up to date and makes way for it.
    fn can_fill_gap(&self, leader: &Remnant) -> bool {
        let fills = |from: &Remnant, to: &Remnant| {
            to.gap_filled_to.is_some_and(|filled| from.logged_from <= filled + 1)
        };
        self.0.iter().filter(|it| it.node != leader.node && !it.quarantined && !it.diverged).any(
            |it| {
                let can_lead = !it.rejoining && !leader.beyond_log.contains(&it.node);
                it.votes_in(&leader.membership)
                    && (fills(leader, it) || can_lead && fills(it, leader))
            },
        )
    }

    /// The replicas that could win an election.
    fn electable(&self) -> impl Iterator<Item = &Remnant> {
        let trusted =
            || self.0.iter().filter(|it| !it.rejoining && !it.quarantined && !it.diverged);
        trusted().filter(move |candidate| {
            let would_grant = |voter: &Member| {
                let is_discarded =
                    voter.id != candidate.id() && candidate.membership.has_successor(voter);
                !is_discarded && trusted().any(|it| it.is(voter) && it.last() <= candidate.last())
            };
            candidate.membership.get(candidate.id()).is_some_and(Member::votes)
                && candidate.membership.has_quorum(would_grant)
        })
    }

    /// The nodes that any of these replicas takes for voters.
    pub fn voters(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().flat_map(|it| it.membership.voters().map(|voter| voter.id.node))
    }

    /// The log that would win an election, among those that reach every index known to be committed.
    /// That passes over a replica that an earlier recovery began afresh, for all its high term.
    /// A damaged replica could serve nobody, so it is the last resort, after one that has diverged.
    pub fn survivor(&self) -> Option<Survivor> {
        let fitness = |it: &Remnant| (!it.damaged, !it.diverged);
        let fittest = self.0.iter().map(fitness).max()?;
        let fit = || self.0.iter().filter(move |it| fitness(it) == fittest);
        let usable = || fit().filter(|it| !fit().any(|other| it.is_outlived_by(other)));
        let committed = usable().map(|it| it.committed.min(it.last_usable().1)).max()?;
        let complete = usable().filter(|it| it.last_usable().1 >= committed);
        let best = complete
            .max_by_key(|it| (it.last_usable(), !it.quarantined, it.votes_in(&it.membership)))?;
        Some(Survivor {
            node: best.node,
            last_term: best.last_usable().0,
            last_index: best.last_usable().1,
            quarantined: best.quarantined,
            diverged: best.diverged,
            passed_over: self.0.iter().find(|it| it.last() > best.last_usable()).map(|it| it.node),
            high_water: HighWater {
                term: self.0.iter().map(|it| it.term).max()?,
                serial: self.0.iter().map(|it| it.membership.next_serial()).max()?,
                committed: self.last_shown_committed().unwrap_or_default(),
            },
        })
    }

    /// A disk learns of a commit late. But an entry that a majority took in its own term can never be replaced.
    fn last_shown_committed(&self) -> Option<(u64, u64)> {
        let is_committed = |end: &&Remnant| {
            let took_it = |it: &Remnant| it.term == end.last_term && it.last() >= end.last();
            let holds = |voter: &Member| self.0.iter().any(|it| it.is(voter) && took_it(it));
            end.committed == end.last_index || end.membership.has_quorum(holds)
        };
        self.0.iter().filter(is_committed).map(Remnant::last).max()
    }
}

#[cfg(test)]
mod tests {
    use flotilla_types::Incarnation;

    use super::*;

    fn founded() -> Membership {
        Membership::founding((1..=3).map(|node| (NodeId(node), Incarnation(0))))
    }

    #[test]
    fn an_entry_is_shown_committed_only_by_a_majority_that_took_it_in_its_term() {
        let late = |node, term, last| Remnant { term, committed: 3, ..replica(node, 2, last) };
        let shown = |remnants: &[Remnant]| Remains(remnants.to_vec()).last_shown_committed();
        assert_eq!(shown(&[late(1, 2, 9)]), None);
        assert_eq!(shown(&[late(1, 2, 9), late(2, 2, 7), late(3, 2, 5)]), Some((2, 7)));
        assert_eq!(shown(&[late(1, 2, 9), late(2, 4, 9)]), None);
    }

    /// One of the founders, with all of its log committed.
    fn replica(node: u32, last_term: u64, last_index: u64) -> Remnant {
        Remnant {
            node: NodeId(node),
            serial: node,
            membership: founded(),
            term: last_term,
            last_term,
            last_index,
            committed: last_index,
            epoch: Epoch(0),
            ends_in_epoch: true,
            rejoining: false,
            quarantined: false,
            damaged: false,
            diverged: false,
            log_only: None,
            gap_filled_to: None,
            logged_from: last_index + 1,
            beyond_log: Vec::new(),
            loan: None,
            kept: Kept::No,
        }
    }

    #[test]
    fn a_quarantined_replica_makes_no_majority_but_may_be_the_best() {
        let mut remains = Remains(vec![replica(1, 2, 8), replica(2, 2, 9)]);
        assert!(!remains.needs_rescue());
        remains.0[1].quarantined = true;
        assert!(remains.needs_rescue());
        assert_eq!(remains.survivor().unwrap().node, NodeId(2));
    }

    #[test]
    fn a_refilled_node_does_not_vote_for_its_earlier_incarnation_in_a_joint_group() {
        let grown = founded().with_learner(NodeId(2), Incarnation(1));
        let joint = grown.entering_joint(Some(grown.members[3].id), Some(grown.members[1].id));
        let mut remains = Remains(vec![replica(1, 2, 9), replica(2, 2, 9)]);
        remains.0[1].serial = 4;
        remains.0.iter_mut().for_each(|it| it.membership = joint.clone());
        assert!(remains.needs_rescue());
    }

    #[test]
    fn a_damaged_majority_is_given_up_only_for_a_sound_copy() {
        let mut remains = Remains(vec![replica(1, 2, 9), replica(2, 2, 9)]);
        remains.0.iter_mut().for_each(|it| it.damaged = true);
        assert!(!remains.needs_rescue());
        remains.0.push(Remnant { quarantined: true, ..replica(3, 2, 5) });
        assert!(remains.needs_rescue());
        let survivor = remains.survivor().unwrap();
        assert_eq!((survivor.node, survivor.passed_over), (NodeId(3), Some(NodeId(1))));
        assert_eq!(remains.to_fence(), [NodeId(1), NodeId(2)]);
        remains.0[0].quarantined = true;
        assert_eq!(remains.to_fence(), []);
    }

    #[test]
    fn a_copy_that_has_diverged_is_passed_over_though_its_log_is_longer() {
        let diverged = Remnant { diverged: true, ..replica(1, 2, 9) };
        let survivor = Remains(vec![diverged, replica(2, 2, 6)]).survivor().unwrap();
        assert_eq!((survivor.node, survivor.passed_over), (NodeId(2), Some(NodeId(1))));
    }

    #[test]
    fn a_log_only_replica_counts_for_its_old_state_unless_it_can_pass_its_log_on() {
        let log_only = Remnant { log_only: Some((2, 3)), ..replica(1, 2, 9) };
        let mut remains = Remains(vec![log_only, replica(2, 2, 6)]);
        assert!(!remains.needs_rescue());
        remains.0[1].quarantined = true;
        assert!(remains.needs_rescue());
        let survivor = remains.survivor().unwrap();
        assert_eq!((survivor.node, survivor.passed_over), (NodeId(2), Some(NodeId(1))));
    }

    #[test]
    fn a_rejoin_is_cut_short_only_if_that_keeps_more_than_a_rescue() {
        let log_only = Remnant { log_only: Some((2, 3)), ..replica(1, 2, 9) };
        let mut remains = Remains(vec![log_only, Remnant { rejoining: true, ..replica(2, 2, 6) }]);
        assert!(remains.needs_rescue());
        assert_eq!(remains.to_excuse(), [NodeId(2)]);
        remains.0[0].beyond_log = vec![NodeId(2)];
        assert_eq!(remains.to_excuse(), []);
        remains.0[0] = replica(1, 2, 9);
        assert_eq!(remains.to_excuse(), []);
    }

    #[test]
    fn a_damaged_replica_whose_log_can_fill_a_gap_needs_no_rescue() {
        let log_only =
            Remnant { log_only: Some((2, 3)), gap_filled_to: Some(3), ..replica(1, 2, 9) };
        for (logged_from, needs_rescue) in [(4, false), (5, true)] {
            let damaged = Remnant { damaged: true, logged_from, ..replica(2, 2, 9) };
            assert_eq!(Remains(vec![log_only.clone(), damaged]).needs_rescue(), needs_rescue);
        }
    }

    #[test]
    fn later_logs_are_borrowed_in_order() {
        let damaged = |node, index| Remnant { damaged: true, ..replica(node, 2, index) };
        let remains = Remains(vec![replica(1, 2, 5), damaged(2, 9), damaged(3, 8)]);
        assert_eq!(Vec::from_iter(remains.lenders().iter().map(|it| it.node.0)), [3, 2]);
    }

    #[test]
    fn a_longer_log_from_before_the_latest_epoch_is_neither_chosen_nor_borrowed() {
        let recovered = Remnant { epoch: Epoch(1), ..replica(2, 3, 20) };
        let mut remains = Remains(vec![replica(1, 5, 90), recovered]);
        assert_eq!(remains.survivor().unwrap().node, NodeId(2));
        assert!(remains.lenders().is_empty());
        remains.0[1].last_term = AFRESH_TERMS;
        assert_eq!(remains.survivor().unwrap().node, NodeId(1));
        (remains.0[1].last_term, remains.0[0].ends_in_epoch) = (3, false);
        assert_eq!(remains.survivor().unwrap().node, NodeId(1));
    }

    #[test]
    fn an_old_replica_is_preferred_to_one_that_was_begun_afresh() {
        let survivor = Remains(vec![replica(1, 2, 90), replica(2, 1 << 28, 3)]).survivor().unwrap();
        assert_eq!((survivor.node, survivor.passed_over), (NodeId(1), Some(NodeId(2))));
        assert_eq!(survivor.high_water.term, 1 << 28);
    }
}
