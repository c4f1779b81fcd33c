# Placement: copysets without a table of copysets

## The problem

Frames are batched by pair of nodes, so a node must share its shards with few others. The design study put it this way:
placed at random, a node's 133 leaders reach 176 peers and there is next to nothing to batch. Yet racks must stay apart,
replicas and leaders must be even for any number of nodes and shards, and one join or death must not reshuffle the cluster.

## What was chosen

The textbook scheme cuts a few permutations of the nodes into triples. It wants a multiple of three nodes and even racks, and
says nothing about change. We considered it and did not build it. There is one rule instead (`layout.rs`): give the replica to
the least loaded node that is in another rack and that takes nobody past the neighbour limit. The first few shards of each node
draw the graph, and the rest can only land on its triangles. Founding, rebuilding and balancing all use that rule, and the map
is the only state.

The price is that the graph has some accidental triangles: 1,237 copysets where eight permutations would give 800.

Leaders are evened out by passing leadership along chains of shards until no chain helps, which gets to within one of the mean
in the clusters below. Then each leader's shards take turns naming its neighbours as first successor.

## How many neighbours

Computed from the real planner's maps, for 40,000 shards on 300 nodes in 10 racks, by
`cargo run --release -p flotilla-placement --example neighbours`. Nothing here was measured on a running cluster.

| Limit | 8 | 16 | 32 | none |
|---|---|---|---|---|
| Neighbours a node | 8 | 16 | 32 | 270 |
| Copysets | 432 | 1,237 | 5,371 | 39,818 |
| Two nodes down: chance that shards stall | 2.7% | 5.3% | 10.7% | 90.3% |
| ... and how many then do | 100 | 50 | 25 | 3 |
| Three nodes lost: chance that shards are lost | 0.010% | 0.028% | 0.121% | 0.894% |
| ... and how many then are | 93 | 32 | 7.4 | 1 |
| Failover: nodes that take over 133 leaders | 8 | 16 | 32 | 126 |
| ... and the most that one takes | 25 | 10 | 6 | 3 |
| Rebuild of 400 replicas: nodes that can send / that receive | 8 / 13 | 16 / 20 | 32 / 117 | 270 / 298 |
| ... and the most that one receives | 41 | 34 | 16 | 2 |
| One node joins: replicas copied, for a share of 399 | 502 | 398 | 398 | 398 |

The expected loss is the same in every column: fewer neighbours make it rarer and larger. At 8 a survivor ends up leading 1.19
times its share, and a join begins to copy more than it must. At 16 it is 1.08 times. So 16 is the default, and
`flotilla init --neighbours` sets it.

## Change needs slack

With every node at exactly 16 neighbours, a dead node's place in a copyset can only go, whole, to one node, which is then 12.5%
over its share and must shed shards two replicas at a time. So after founding the planner may go to 1.25 and then 1.5 times the
limit, and tolerates 8% of imbalance. It tries those in order, and moves two or three replicas of a shard only as a last resort.

From single runs of the planner, with 40,000 shards and a limit of 16:

| Change | Replicas copied | Least possible | Neighbours after (mean / most) | Planned in |
|---|---|---|---|---|
| One of 300 dies | 400 | 400 | 16 / 18 | 30 ms |
| ... and returns | 598 | 400 | 16 / 20 | 76 ms |
| The 60th of 60 replacements in a row: the death, then the join | 470, 480 | about 400 | 20 / 24 | 41, 78 ms |
| One of 1,000 dies | 119 | 119 | 16 / 18 | 58 ms |
| 300 grow to 330 | 13,610 | 10,909 | 21 / 24 | 0.6 s |
| 500 grow to 1,000 | 59,432 | about 60,000 | 21 / 24 | 6 s |
| 3 grow to 300 | 118,704 | about 118,800 | 24 / 24 | 7 s |

"Least possible" is for an exact balance; a plan can come in under it by using the tolerance. Founding 1,000 nodes takes 1 to 2 s.

The weakness is in the fourth column: a cluster that has seen much change drifts toward 1.5 times the limit, and nothing pulls
it back. And racks came first: with racks of 1, 1 and 100 nodes, the two lone nodes held every shard. [Limits](placement-limits.md) ended that.
