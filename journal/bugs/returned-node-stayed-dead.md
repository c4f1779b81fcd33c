# A dead node that returned could stay dead for good

**How it showed.** Node 3 of three died, and its replacement died before it was filled. Node 3 was repaired and stayed dead, with every shard at two copies.

**Cause.** A node that lacks its replicas stays dead until they are rebuilt. That wait counted moves to nodes that were dead themselves. It also
counted the directory among the moves and not among what the node holds, so a whole disk passed for an emptied one.

**Fix.** It counts only moves of ordinary shards whose every target can take them.

**Test.** `refill::tests::a_dead_node_returns_when_the_one_that_was_to_replace_it_is_dead_too`, and the one after it. **Cost.** None.
