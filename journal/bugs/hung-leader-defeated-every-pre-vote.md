# A leader with a hung disk, cut off from one follower, was never replaced

**How it showed.** The two followers were sound and connected, and no write was taken in the 40 s watched. It was enough that the leader was 1 ms nearer
to the one that still heard it than the other follower was.

**Cause.** Only that follower's log could win. The leader answered each of its pre-votes with a ping, and the ping made it a follower again before the grant came.

**Fix.** A replica that has a reason to replace its leader takes that leader's messages in, and then resumes its pre-vote with the answers that it had
(`Consensus::step_while_sounding`). Raft's own check still stops it if the message committed a change of membership.

**What failed.** Dropping the leader's messages meanwhile. A dropped append of a catch-up is never sent again, and a slow leader that nobody else
will vote against may need this very follower to commit.

**Test.** `followers_replace_a_hung_leader_that_is_nearer_than_they_are_to_each_other`.

**Cost.** None.
