# `recover` passed over a standby that fell silent

**Found by** an independent test of release 0.4.

**How it showed.** Only the standbys had the latest writes, and the dry run chose them. A far node crashed just after it had stored the new name. The run went on from a stale voter, and said "Done".

**Cause.** A run chooses its survivors again after the fence. That look waited only for the nodes that might vote.

**Fix.** My first thought was to add the standby to them. But the best copy can also be one that a move left on any node, and a shard that had been named would then have begun empty. So the look waits for every node that has promised the run, as the steps before it do.

**Test.** `no_survivor_is_chosen_while_a_node_without_a_vote_is_silent`.

**Cost.** A run stops if any node falls silent in that moment, even one that holds nothing of use. It is safe to run again.
