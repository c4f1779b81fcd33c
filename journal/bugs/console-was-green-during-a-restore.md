# The console said that all shards served while none did

**Found by** an independent test of release 0.4.

**How it showed.** A restore had stopped half-way. Every read failed, and the verdict was a green "All shards serving".

**Cause.** The verdict went by the leaderless shards alone.

**Fix.** Shards that are being restored, or whose leader waits for a disk or a catch-up, are named in red in its place, and under "Refused work". A standby region that is behind makes it a warning. `/readyz` is unchanged, since a restore must be able to reach the nodes through a load balancer.

**Test.** `shards_that_have_a_leader_but_refuse_calls_are_not_said_to_serve`.

**Cost.** None.
