# A rebuild put a shard on two nodes that were "safe to stop"

**How it showed.** Two of nine nodes were drained. Another died, and one of its shards was rebuilt so that it was on both. Stopping them left it leaderless.

**Cause.** The planner took a drained node for an active one, and majorities were checked only when a drain was asked for.

**Fix.** A last pass of each plan gives an active node any new replica that would put a shard on two drained ones.

**Test.** `plan::tests::no_move_puts_a_shard_on_two_drained_nodes`.

**Cost.** While several nodes are drained, a plan may be less even, or make more neighbours. Racks and room still come first: if only a drained
node can take the replica, it does, since three copies matter more.

**Tried later, and undone.** If no replica was gone, such a move waited until a `resume`. The marked test of `rebuild-on-drained-nodes` then passed. But `any_history_in_uneven_racks` failed, since shards were left unplaced,
which would hold up a decommission with a false complaint about room.

**Fixed for a decommission.** The controller now plans it first, and refuses it if any shard would then need a drained node (`a_decommission_is_refused_if_only_a_drained_node_could_take_a_replica_from_beside_another`).

That check needed two drained nodes and took every other node to be up. An independent test drained one node while another was down, and a decommission then put a shard on both.
It now counts nodes that are down, beside any drained one (`a_decommission_puts_no_shard_on_both_a_drained_node_and_one_that_is_down`).

**What remains has no fix.** After a death no plan can help: a shard on a dead node and a drained one needs the drained one, wherever it is rebuilt.
It does so from the instant of the death, and the operator may stop the node in that same instant. The marked test now has a death.
