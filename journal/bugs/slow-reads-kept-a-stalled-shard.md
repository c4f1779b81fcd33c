# A leader with slow reads kept a stalled shard if its other shards read too

**How it showed.** With reads of up to 950 ms and 24 shards at work, one shard that needed many reads in a row took no write for 8.6 to 11.2 s.

**Cause.** It was handed over only if the node was not prompt, and a node's wait is the time since *any* read ended. On a busy node that is always short.

**Fix.** A committed entry that has waited 2 s for reads is a reason to hand over in any case.

**Test.** `a_leader_whose_reads_are_slow_hands_over_a_shard_though_other_shards_read_too`, which now takes 3 s.

**Cost.** If all three nodes are that far behind, the shard can move every 2 to 3 s.
