# The regions changed places while every shard was behind

**Found by** an independent test of release 0.4.

**How it showed.** A promoted region of two nodes has every shard moving for good. With all 12 behind, `racks --standby` still succeeded.

**Cause.** Every moving shard was exempt, so that a change of places could be taken back.

**Fix.** Only a shard that last settled in the region that is to be home again is exempt.

**Test.** `regions_do_not_change_places_while_a_moving_shard_is_behind_unless_it_is_moving_back`.

**Cost.** None.
