# A leader that refused every write kept its shards

**How it showed.** One node's checkpoints hung, or its compaction debt was full, and its shards took no write in the 40 s watched. It was enough that its neighbours
were busy or 30 ms away, or that the shard was read a lot. A leader with a critically full disk did the same beside drained nodes.

**Cause.** A backlog only cut the node's capacity, and a cut is never larger than the neighbours have room for. And only a fit voter was ever handed
a shard, which a drained one is not. Both rules weigh one leader against another, and neither knew of a leader that is of no use.

**Fix.** Two seconds of refusing every write are trouble, like a full disk. A leader that refuses for either cause takes any voter that takes writes, if there is no fit one.
A node that takes no writes is never fit, and no move is handed to it, so the shard does not come back. The simulator's seeds now draw compaction debt.

**Tests.** The stories `a_leader_that_refuses_every_write_*` and `a_leader_with_a_critically_full_disk_hands_over_even_to_a_drained_node`, and the table in `balance/tests.rs`.

**Cost.** A drained node can lead. In an overload, a node that is backlogged for 2 s gives away all its leadership, however busy the others are. If the third replica is
dead and the old leader takes no entries, its successor cannot serve reads until it does. The old leader could.
