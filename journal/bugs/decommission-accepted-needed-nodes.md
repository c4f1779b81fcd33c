# `decommission` accepted dead nodes that a shard still needed

**How it showed.** Two nodes that shared shards were marked dead. `status` showed them with no replicas, and `decommission` accepted both,
which invited an operator to wipe the only disks that could bring those shards back.

**Cause.** Both went by each shard's new target, although a shard without a leader never gets there.

**Fix.** A moving shard without a leader must also have a majority of its previous nodes up. A node that is down is shown with the replicas that have yet to move off it.

**Test.** `policy::tests::dead_nodes_that_a_shard_still_needs_show_their_replicas_and_are_not_decommissioned`.

**Cost.** During an election, a shard that has been moved several times without settling may refuse a decommission that would pass a moment later.
