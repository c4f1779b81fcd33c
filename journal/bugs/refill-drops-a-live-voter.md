# A refilled replica replaced a live voter, and kept its own lost self

**Seen** in simulator seed 7300334, as a shard that never had a leader again. Nothing was lost. Release 0.3 has the same rule.

**The story.** One voter was damaged and on a node that was leaving. Another node lost its disk, and came back as a learner. Both old voters were unwanted and incomplete, so the leader took the first, and demoted the damaged one.
The voters were then the leader, the new replica and that replica's own lost self, so the shard needed both live ones. The new replica's node was in doubt about its disk, and waited for its lost self to confirm it.
No status named that wait, since a node never lists itself as an absent peer. So nobody vouched.

**The fix.** A lost voter is demoted before any other, since a damaged one still counts toward a majority. The first idea was to have the node report that it waits for itself. That would have told the operator, and left the shard a voter short for no reason.

**The test** is `a_refilled_replica_replaces_its_lost_self_before_a_damaged_voter_that_is_leaving`. Its first form passed without the fix, because nothing had read the damaged replica yet.
