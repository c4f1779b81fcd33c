# A read error that passed left a shard down

**How it showed.** One read failed on each replica, as when shared storage stumbles, or on the only complete one. No write was taken in 600 s.

**Cause.** Only a snapshot or a restart ended a stop, and nobody was left to send a snapshot.

**Fix.** A replica that is stopped as damaged, and has no snapshot promised in the present term, reads all its state again, and runs if it can.
One that had become log-only, and skipped nothing, replays its tail. A read that fails is repeated after 2 s, then 4 s, and so on up to a minute.

The first fix missed two cases. One failed read of a tail marked it as damaged for good, so a last copy stayed down, and `recover` then
dropped the tail. That read is now tried again too. And a replica with unsaved writes waited up to 30 s for a checkpoint before it could
replay. It now asks for one. `a_read_error_that_passes_does_not_cost_the_last_copy_its_tail` and
`a_replica_that_can_read_its_state_again_does_not_wait_for_the_next_checkpoint` show them.

**Not chosen.** Running again without reading first. A replica with real damage would then serve and stop by turns, and `recover` would
see a leader at one moment and none at the next.

**Tests.** The three `a_shard_outlasts_...read_error...` in `crates/sim/tests/repair.rs`. Four older stories had let one failed read stand
for lasting damage. Three now spoil the data, and the fourth rescues before the replicas have read it again.

**Cost.** The shard is down for a second, and then for as long as one replica takes to read it. A replica with lasting damage and no donor
reads as far as the bad block once a minute.
