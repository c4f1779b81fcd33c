# `recover` saw nothing to do while a tail could not be read

**How it showed.** The complete replica's disk was lost. The log-only voter led, to pass its tail on, and met a bad block in it. It tried
for ever, and `recover` rescued no shard.

**Cause.** `recover` leaves a group alone while its leader may yet pass its log on, and a failed read of the tail was not reported.

**Fix.** The leader reports that follower as beyond its log, until a read for it succeeds. What lies past the bad block is lost, [on the operator's word](recover-dropped-a-tail.md).

**Test.** `recover_gives_up_a_tail_that_cannot_be_read`, in `crates/sim/tests/repair.rs`. **Cost.** None.
