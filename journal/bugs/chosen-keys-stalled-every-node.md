# Chosen keys stalled every node

**How it showed.** A user with one prefix sent 16 legal batches of 303 KB. Another user's put then took 33 to 57 s, and leaders were
deposed all over the cluster.

**Cause.** A batch's keys were kept in maps with foldhash's public seed. Keys that end in copies of its first word all hash alike, so
4,096 increments took millions of comparisons, on the host's thread of every replica.

The row cache had the same fault, although it was given a random seed. `FixedState::with_seed` keeps the public constants, and those keys
collide under every seed.

**Fix.** The maps of a batch, and of the ids that are read ahead, are seeded at random. No result depends on their order. The row cache
derives every constant from its seed, and so stays deterministic in the simulator. The other maps with a fixed seed are keyed by shards,
nodes, slots and blocks, which no client chooses. The engine's Bloom filters have a fixed hash, but a collision there costs only one read.

**Tests.** `keys_that_are_chosen_to_collide_cost_no_more_than_others` and
`keys_that_collide_under_the_hashs_public_constants_do_not_collide_here`, in `shard`. **Cost.** None.
