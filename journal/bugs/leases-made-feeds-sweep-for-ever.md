# A group's leases made every feed sweep their shard for ever

**Found by** an independent test.

**How it showed.** With 200,000 keys, no write and no TTL of the user's, the leader read 2 MiB a second and sent `keys_kept` without end.

**Cause.** A feed sweeps the keys while any TTL in the shard may have run out. A member's lease is a key with a TTL that is written each second, though no feed has it.

**Fix.** A leader sees every put while it has a feed. So it keeps its own figure for when the last TTL ends, which begins as the shard's and leaves out groups' partitions. A second figure in the shard's header would have changed its format, and this one needs no storing.

**What is left.** A new leader still sweeps for the first 4 s. A shard that has ever had a gateway's stream with a TTL goes by its own figure, since those keys are renewed with no put.

**Test.** `a_groups_leases_cause_no_endless_sweeps_of_their_shard_but_a_users_ttl_is_still_announced`.

**Cost.** A comparison for each put in a shard that has a feed.
