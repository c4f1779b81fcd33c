# A slow leader that reached one follower kept leading

**How it shows.** Simulator seed 8810520 on `6385d69` took no probe in time. The leader's syncs took up to 930 ms, and it was cut off from one
follower. Writes were committed every second or two, each after a wait for room in the shard's backlog and two syncs. The seed's slow link plays no part in the story below.

**Cause.** A leader whose syncs stall hands over only if the others can commit without it, since beside a dead node a successor would wait for the same disk.
It cannot tell a cut from a death. The follower can, but it replaced a leader only once that had waited 2 s for its disk, so as not to race a handover.

**Fix.** The follower gives up on a leader whose disk is not prompt when the third voter asks for a pre-vote. A node that returns asks for them too, for all its shards,
so the third must have been up for 2 s, and its syncs must be quick. So must the follower's own, unless the leader's disk is stalled.

**Test.** `followers_replace_a_leader_with_a_slow_disk_that_reaches_only_one_of_them`, whose write waited up to 7 s.

**What failed.** Asking only that the third be prompt. With syncs of 400 to 600 ms on all three, each shard then held an election every few seconds for as long as the cut lasted, and stalled for up to 6.8 s.
Test: `slow_disks::slow_disks_on_both_sides_of_a_cut_do_not_depose_each_other_in_turn`. Demanding that the follower's own syncs be quick left a hung leader in place for too long.

So did demanding that a stalled leader have waited half as long again as the follower. With syncs of up to 1 s on the follower, a hung leader then cost over 5 s in 50 of 120 tellings, and now does in 4.
Test: `slow_disks::a_slow_follower_replaces_a_leader_whose_disk_hangs_behind_a_cut`.

**What is left.** If the leader's and the follower's syncs both take up to 1 s, the election can cost more than it gains: 2 of 240 tellings stalled, for 5.2 and 7.2 s, and none did under that last demand.
If the leader's disk hangs and both others take up to 600 ms, 57 of 120 stall for over 5 s. Test, marked as expected to fail: `slow_disks::two_slow_followers_replace_a_leader_whose_disk_hangs_behind_a_cut`.

**Cost.** While a leader is cut off from one follower, a single sync of half a second can cost an election for each shard that they share.
