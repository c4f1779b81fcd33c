//! Who belongs to a group. It changes only through the group's own log.
//!
//! A replica joins as a learner, becomes a voter through a joint configuration, and leaves the
//! same way back. Its id is never used again, so a message for it cannot reach a successor.

use flotilla_types::codec::{Decoder, Encode, Malformed};
use flotilla_types::{Incarnation, NodeId};
use smallvec::{SmallVec, smallvec};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaId {
    pub node: NodeId,
    /// Unique within the group, counted from 1. A message to serial 0 is for any replica.
    pub serial: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberRole {
    Voter,
    Learner,
    /// Votes only in the new half of a joint configuration.
    Incoming,
    /// Votes only in the old half.
    Outgoing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: ReplicaId,
    /// The disk that holds it. No other disk may take up this id.
    pub incarnation: Incarnation,
    pub role: MemberRole,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Membership {
    /// With room for a learner, since in a refill every group has one.
    pub members: SmallVec<[Member; 4]>,
    next_serial: u32,
    /// The newest map acted on. A leader that holds an older one must not move the group back.
    pub map_version: u64,
}

impl Member {
    pub fn votes(&self) -> bool {
        self.role != MemberRole::Learner
    }
}

impl Membership {
    pub fn founding(nodes: impl Iterator<Item = (NodeId, Incarnation)>) -> Membership {
        let voter = |((node, incarnation), serial)| Member {
            id: ReplicaId { node, serial },
            incarnation,
            role: MemberRole::Voter,
        };
        let members: SmallVec<_> = nodes.zip(1..).map(voter).collect();
        Membership { next_serial: members.len() as u32 + 1, members, map_version: 1 }
    }

    pub fn sole(id: ReplicaId, incarnation: Incarnation) -> Membership {
        let members = smallvec![Member { id, incarnation, role: MemberRole::Voter }];
        Membership { members, next_serial: id.serial + 1, map_version: 1 }
    }

    pub fn get(&self, id: ReplicaId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    pub fn next_serial(&self) -> u32 {
        self.next_serial
    }

    pub fn voters(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.votes())
    }

    pub fn learners(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| !member.votes())
    }

    pub fn is_joint(&self) -> bool {
        self.members
            .iter()
            .any(|member| matches!(member.role, MemberRole::Incoming | MemberRole::Outgoing))
    }

    /// `None` unless there are exactly three voters, `me` is one, and the configuration is not joint.
    #[inline]
    pub fn other_two_voters(&self, me: ReplicaId) -> Option<[ReplicaId; 2]> {
        let [a, b, c] = match &self.members[..] {
            [a, b, c] if [a.role, b.role, c.role] == [MemberRole::Voter; 3] => [a.id, b.id, c.id],
            _ => self.three_voters()?,
        };
        [(a, [b, c]), (b, [c, a]), (c, [a, b])].into_iter().find(|it| it.0 == me).map(|it| it.1)
    }

    #[cold]
    fn three_voters(&self) -> Option<[ReplicaId; 3]> {
        let mut voters = self.voters().map(|voter| voter.id);
        let three = [voters.next()?, voters.next()?, voters.next()?];
        if voters.next().is_some() || self.is_joint() {
            return None;
        }
        Some(three)
    }

    /// Whether `id` once belonged and never will again.
    pub fn has_removed(&self, id: ReplicaId) -> bool {
        id.serial < self.next_serial && self.get(id).is_none()
    }

    /// Whether another member is to take the place of `member`, on the same disk.
    pub fn has_successor(&self, member: &Member) -> bool {
        self.members.iter().any(|it| {
            (it.id.node, it.incarnation) == (member.id.node, member.incarnation)
                && it.id.serial > member.id.serial
        })
    }

    /// Whether the members that `agree` are a majority: of both halves, if joint.
    pub fn has_quorum(&self, mut agree: impl FnMut(&Member) -> bool) -> bool {
        let (mut old_lead, mut new_lead) = (0, 0);
        for member in self.voters() {
            let vote = if agree(member) { 1 } else { -1 };
            old_lead += if member.role == MemberRole::Incoming { 0 } else { vote };
            new_lead += if member.role == MemberRole::Outgoing { 0 } else { vote };
        }
        old_lead > 0 && new_lead > 0
    }

    pub fn with_learner(&self, node: NodeId, incarnation: Incarnation) -> Membership {
        let mut next = self.clone();
        let id = ReplicaId { node, serial: self.next_serial };
        next.members.push(Member { id, incarnation, role: MemberRole::Learner });
        next.next_serial += 1;
        next
    }

    pub fn without_learner(&self, learner: ReplicaId) -> Membership {
        let mut next = self.clone();
        next.members.retain(|member| member.id != learner);
        next
    }

    pub fn entering_joint(
        &self,
        promote: Option<ReplicaId>,
        demote: Option<ReplicaId>,
    ) -> Membership {
        self.with_roles(|member| match Some(member.id) {
            id if id == promote => MemberRole::Incoming,
            id if id == demote => MemberRole::Outgoing,
            _ => member.role,
        })
    }

    /// An outgoing voter stays as a learner: peers that have not heard of this change may still
    /// need its vote. By the time its removal commits, a majority has heard.
    pub fn leaving_joint(&self) -> Membership {
        self.with_roles(|member| match member.role {
            MemberRole::Voter | MemberRole::Incoming => MemberRole::Voter,
            MemberRole::Learner | MemberRole::Outgoing => MemberRole::Learner,
        })
    }

    /// The ordinary steps that leave `survivor` the only member, and a part of `incarnation`. Every serial
    /// below `next_serial` is spent.
    pub fn steps_to_only(
        &self,
        survivor: ReplicaId,
        incarnation: Incarnation,
        next_serial: u32,
    ) -> Vec<Membership> {
        let step = |last: &Membership| {
            let other = last.members.iter().find(|member| member.id != survivor);
            Some(if last.is_joint() {
                last.leaving_joint()
            } else if !last.get(survivor)?.votes() {
                last.entering_joint(Some(survivor), None)
            } else if other.is_none() && last.get(survivor)?.incarnation != incarnation {
                Membership {
                    members: Membership::sole(survivor, incarnation).members,
                    ..last.clone()
                }
            } else if other?.votes() {
                last.entering_joint(None, Some(other?.id))
            } else {
                last.without_learner(other?.id)
            })
        };
        let start = Membership { next_serial, ..self.clone() };
        std::iter::successors(step(&start), step).collect()
    }

    fn with_roles(&self, role: impl Fn(&Member) -> MemberRole) -> Membership {
        let mut next = self.clone();
        next.members.iter_mut().for_each(|member| member.role = role(member));
        next
    }

    /// `next_serial, map_version, count, (node, serial, incarnation, role) * count`
    /// The data of the log entry that proposes it.
    pub fn to_entry(&self) -> Vec<u8> {
        let mut data = Vec::new();
        self.encode(&mut data);
        data
    }

    /// For an entry of a replica's log, all of which were checked when they arrived.
    pub fn from_entry(data: &[u8]) -> Membership {
        Membership::decode(&mut Decoder(data)).expect("checked on arrival")
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.varint(self.next_serial.into());
        out.varint(self.map_version);
        out.varint(self.members.len() as u64);
        for member in &self.members {
            member.id.encode(out);
            out.fixed(member.incarnation.0);
            out.push(member.role as u8);
        }
    }

    pub fn decode(input: &mut Decoder) -> Result<Membership, Malformed> {
        const ROLES: [MemberRole; 4] =
            [MemberRole::Voter, MemberRole::Learner, MemberRole::Incoming, MemberRole::Outgoing];
        let (next_serial, map_version) = (input.varint32()?, input.varint()?);
        let mut membership = Membership { members: SmallVec::new(), next_serial, map_version };
        for _ in 0..input.byte()? {
            let (id, incarnation) = (ReplicaId::decode(input)?, Incarnation(input.fixed()?));
            let role = *ROLES.get(usize::from(input.byte()?)).ok_or(Malformed("unknown role"))?;
            if !(1..next_serial).contains(&id.serial) || membership.get(id).is_some() {
                return Err(Malformed("a member's id is not its own"));
            }
            membership.members.push(Member { id, incarnation, role });
        }
        let has_voters = membership.has_quorum(|_| true);
        has_voters.then_some(membership).ok_or(Malformed("a group has no voters"))
    }
}

impl ReplicaId {
    pub fn encode(self, out: &mut Vec<u8>) {
        out.varint(self.node.0.into());
        out.varint(self.serial.into());
    }

    pub fn decode(input: &mut Decoder) -> Result<ReplicaId, Malformed> {
        Ok(ReplicaId { node: NodeId(input.varint32()?), serial: input.varint32()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn even_an_outgoing_voter_can_be_left_alone() {
        let old = Membership::founding((1..=3).map(|node| (NodeId(node), Incarnation(0))));
        let grown = old.with_learner(NodeId(4), Incarnation(0));
        let survivor = grown.members[2];
        let joint = grown.entering_joint(Some(grown.members[3].id), Some(survivor.id));
        let alone = joint.steps_to_only(survivor.id, Incarnation(1), 105).pop().unwrap();
        assert_eq!(alone.members[..], [Member { incarnation: Incarnation(1), ..survivor }]);
        assert!(alone.has_removed(ReplicaId { node: NodeId(5), serial: 104 }));
    }

    #[test]
    fn a_joint_quorum_needs_both_halves() {
        let old = Membership::founding((1..=3).map(|node| (NodeId(node), Incarnation(0))));
        let grown = old.with_learner(NodeId(4), Incarnation(0));
        let joint = grown.entering_joint(Some(grown.members[3].id), Some(grown.members[2].id));
        let quorum = |nodes: &[u32]| joint.has_quorum(|member| nodes.contains(&member.id.node.0));
        assert!(quorum(&[1, 2]) && quorum(&[1, 3, 4]));
        assert!(!quorum(&[1, 3]) && !quorum(&[1, 4]) && !quorum(&[3, 4]));
    }

    #[test]
    fn any_two_are_a_majority_only_among_three_voters_that_are_not_joint() {
        let three = Membership::founding((1..=3).map(|node| (NodeId(node), Incarnation(0))));
        let grown = three.with_learner(NodeId(4), Incarnation(0));
        let [a, b, c, d] = [0, 1, 2, 3].map(|member| grown.members[member].id);
        assert_eq!(grown.other_two_voters(a), Some([b, c]));
        assert_eq!(grown.other_two_voters(d), None);
        let four = grown.entering_joint(Some(d), None).leaving_joint();
        let swapping = grown.entering_joint(Some(d), Some(c));
        for membership in [four, swapping, three.entering_joint(None, Some(c))] {
            assert_eq!(membership.other_two_voters(a), None, "{membership:?}");
        }
    }
}
