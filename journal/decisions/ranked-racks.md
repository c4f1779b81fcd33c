# Ranked racks

## The problem

With two nodes near each other and one 60 ms away, `chat` had a p99 of 123 ms. With the far node drained it had 7 ms, so the distance costs nothing unless that node leads.
[Leader capacity](leader-capacity.md) did cut the far node's share, but it stops at one sixteenth, since those last writes show when a node has recovered. That leaves it 2% of the shards, and with them the p99.

## The options

| Option | Why not, or why |
|---|---|
| Drain the far node for good | `drain` then refuses every near node, and no node beside it is stoppable |
| Let capacity fall to nothing | A node with no writes cannot show that it is quick again. And it cannot know where the callers are |
| Measure round trips, and lead where a majority is nearest | The same about callers. Leaders would also move with every spell of congestion |
| **The operator ranks racks, and the map orders each shard's voters by that** | Chosen |

## The rule

The map's order already decided elections and transfers, so most of the work is in the planner. But a leader sheds shards by itself too, and other stores' balancers have fought their operators' preferences.
So the choice of leader now tells trouble from load. Trouble is whatever makes a voter unfit, and fitness comes before rank. Everything that is only load comes after it: a cut in capacity, a hot shard, and the guard that keeps a shed shard from going back to a busy node.

- The way back asks only that the better voter has caught up and has some capacity. Asking that its capacity cover the shard, as a return within a rank does, would have left shards far away because of load.
- It is still paced at 1/64 of the load a second.
- A node's even share of leaders was the number of shards over the number of nodes. With two of three racks leading, every near node would have seemed crowded, and none could have shed to another. It is now by weight, among the nodes of the same rank or better.

Ranks move no replica. Forcing one into the best rank would overfill a small rack, and with three racks every shard has one there anyway.

## Measured

On quiet cores, in one run of 10 s each with the same shape as below, the writes' p99 was 122 ms with no ranks, 3.0 ms with the near racks ranked first, and 3.2 ms with the far node drained.

One run of the same shape, with 400 shards and `chat` at 500 requests a second, on a busy machine. The writes' p99 was 123 ms with no ranks, 7.5 ms with the near racks ranked first, and 7.7 ms with the far node drained. It had given up its last shard 3 s after the command.
