//! What holds of every replica between two visits. The simulator checks all of it after each one.

use super::Replica;
use crate::format::record::Vote;
use crate::raft_types::numbers::LogIndex;
use crate::replica::env::Env;
use crate::replica::raft::Standing;

/// What no visit may take back.
#[derive(Clone, Copy, Debug)]
pub struct Pledged {
    vote: Vote,
    commit: LogIndex,
}

impl Pledged {
    pub fn by(replica: &Replica) -> Pledged {
        Pledged { vote: replica.consensus.vote(), commit: replica.consensus.commit() }
    }
}

/// `before` is from the start of the visit.
pub fn check(replica: &Replica, before: Pledged, env: &Env) {
    let Replica { shard, id, consensus, disk, role, .. } = replica;
    let (now, last) = (Pledged::by(replica), consensus.last());
    let require = |holds: bool, rule: &str| {
        assert!(holds, "{shard:?} broke the rule that {rule}: {before:?}, {now:?}, {last:?}")
    };

    require(now.vote.term >= before.vote.term, "a term never falls");
    let has_voted = now.vote.term == before.vote.term && before.vote.candidate.is_some();
    require(!has_voted || now.vote == before.vote, "a vote stands for its whole term");
    require(now.commit >= before.commit, "the commit index never falls");
    require(last.term <= now.vote.term, "no entry is of a later term than its replica");

    // A message that waits for this turn's batch relies on it.
    require(replica.is_all_recorded(), "a visit records all that it changed");
    require(consensus.durable() <= last.index, "only what is in the log is durable");
    let unsynced = disk.unsynced_entries(env).find(|&it| consensus.holds(it));
    require(
        unsynced.is_none_or(|it| consensus.durable() < it.index),
        "an entry is durable only once its batch is synced",
    );

    let leads = consensus.standing() == Standing::Leader;
    require(role.leads() == leads, "the role follows Raft");
    if leads {
        require(now.vote.candidate == Some(*id), "a leader has voted for itself");
        require(last.term == now.vote.term, "a leader's log ends in its own term");
        for follower in consensus.followers() {
            require(follower.matched <= last.index, "no follower matches more than there is");
            require(follower.matched < follower.next, "no follower is sent what it matches");
        }
    }
}
