# Nodes that were dead at the snapshots brought the abandoned history back

Superseded in part by [A history has a name](../decisions/names-of-histories.md), which keeps two histories apart by one rule.

**Found by** an independent test (V7 and V10).

**How it showed.** A node was `dead` at Monday's snapshots, and returned on Tuesday. The others went back to Monday and were recovered. When it started, it convicted all three (V7).
Two such nodes served Tuesday's values inside the recovered cluster, and after the next `recover` 14 of 24 rooms had lost acknowledged writes (V10).

**Cause.** A disk was known to be abandoned only if another disk of its node had reported a later epoch. These nodes had no other disk.

**Fix.** In format 6, the change that begins a recovery's epoch records it for each node that does not answer and that no shard counts on. Whatever disk such a node returns with is short of its record, so it drops its testimony and is refilled.

**Test.** In `abandoned`: `a_node_that_was_dead_in_the_copies_and_returned_later_convicts_nobody`, `two_nodes_that_were_dead_in_the_copies_do_not_carry_the_abandoned_history_on`, and, for the price, `a_sound_node_that_was_dead_during_a_recovery_is_refilled`.

**Cost.** A sound node that is down and has no replicas during any `recover` begins a new incarnation when it returns.

**Tried.** At first any unconfirmed move off the node counted on it. V7's test still failed, probably since `status` leaves the directory's move out of `moving`, and the copies were taken before it was confirmed. Then such a move counted only if its shard had no leader.
An independent test (OA10) showed the price: a node that returned during its rebuild was quarantined, so shards that had lost a second node stayed down. Now only the directory's move is passed over (`a_recovery_spares_the_disk_of_a_dead_node_until_its_replicas_are_rebuilt`).
The test of two nodes then [found another bug](refill-kept-abandoned-entries.md).

**Still open.** A node that has replicas and is down during `recover` is believed: `abandoned-disk-unjudged`. The same rule for it was turned down by reasoning: its disk is usually sound, and may hold the last copy of an acknowledged write.
