# A node that was cut from a shard's other replicas never served plain stubs

**Found by** an independent test.

**How it showed.** On five nodes, one replica was cut from its shard's other two. A stub at that node got `NO_QUORUM` for as long as the cut lasted, though the other nodes and the shipped clients served the shard.

**Cause.** A node made a detour only through a replica that had answered and named the leader.

**Fix.** While all the other replicas are out of reach, every second attempt goes to a random node that holds none, and that node may forward. It gets half of the time that is left. With all of it, a shard that has really lost its majority would have kept that attempt until the deadline, and turned a refusal into an unknown outcome. A relayed call makes no detour, so there are still at most two hops.

**Test.** `a_node_that_reaches_no_replica_goes_through_another_and_an_outage_leaves_no_doubt`.

**Cost.** While a shard's replicas are really down, its forwarded calls wait at two nodes. `Subscribe` and the feed have searches of their own, which were not changed or tried.
