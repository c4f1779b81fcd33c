# A slow leader that reaches one follower keeps leading (open)

**How it shows.** Simulator seed 8810520 on `6385d69` took no probe in time. The leader's syncs took up to 930 ms, and it was cut off from one
follower. Writes were committed every second or two, each after a wait for room in the shard's backlog and two syncs. The seed's slow link plays no part in the story below.

**Cause.** A leader whose syncs stall hands over only if the others can commit without it, since beside a dead node a successor would wait for the same disk.
It cannot tell a cut from a death. The follower can, but it replaces a leader only once that has waited 2 s for its disk, so as not to race a handover.

**Why it stays.** The follower could give up on a slow leader as soon as the third voter asks for pre-votes. But a node that returns asks for them too,
for all its shards, so one slow sync at that moment would start thousands of elections. That has not been tried, and needs the fault runs under load.

**Test.** `followers_replace_a_leader_with_a_slow_disk_that_reaches_only_one_of_them` is expected to fail. Its write waits up to 7 s.
Without the cut it waits 10 ms, and with room in the backlog at most 2 s.
