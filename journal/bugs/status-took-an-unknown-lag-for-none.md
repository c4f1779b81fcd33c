# `status` took an unknown lag for none

**Found by** two independent tests of release 0.4.

**How it showed.** With home dead or cut off, `status` in the far region said "0 shards are behind, and the longest lag is 0s". After a rolling restart during a cut it said 6 s for a lag of 40.

**Cause.** It added up what the leaders that answered had reported. And a leader counts from its own first tick.

**Fix.** A shard with no leader in reach counts as behind. The lag is unknown then, and also if a leader has a copy that is behind and that it has never seen current. `lag_ms` is then unset, the text gives the far nodes' own bound or says that it cannot tell, and the metric is infinite. I chose infinity over NaN, which Prometheus's `max` passes over. `oldest_copy_ms` had the same mistake, and is now unset while a far node is silent.

**Not chosen.** Keeping in the map when each copy fell behind would give a figure, but needs a new format and the directory.

**The other sums.** `leaderless`, `under_replicated`, the time of the last purge and the shards behind with their rules already count the silent against the cluster. `restoring` and `stalls` come from leaders, and a shard without one is counted as leaderless. The console's totals of traffic and refusals now say on how many nodes they were taken, if that is not all.

**Tests.** `status_does_not_take_a_lag_that_nobody_knows_for_a_short_one` and `the_oldest_far_copy_is_of_unknown_age_while_a_far_node_that_is_not_lost_is_silent`.

**Cost.** A script that reads `lag_ms` must allow for null. A shard counts as behind for the moment of an election.
