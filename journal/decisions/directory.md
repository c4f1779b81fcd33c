# The directory: a map that nothing waits for

## The problem

Some one must decide where shards live, and every node must hear of it. The design study lists how that goes wrong elsewhere: a
central liveness range that took a cluster down with it, and full reports that swamped a master. With 1,000 nodes on one machine
there is also no room for polling. The options below were weighed by argument, and only the chosen ones were built.

## Keeping it

The directory is an ordinary shard. A key holds the newest version, a log holds the deltas, and one guarded batch adds to both, so
two controllers cannot fork the map. Every 32nd version trims the log and writes the whole map. A state machine of its own would
have needed its own snapshots and tests; this one gets the store's.

The controller keeps nothing in memory that matters. It wakes for a batch of changes, reads the head, decides (`policy.rs`, which is
pure), and commits one delta. The map holds only targets. Each group's leader works its own way there, so a controller that dies in
the middle of 10,000 moves leaves nothing to clean up.

## Spreading it

| Option | Cost at rest | Cost of a change |
|---|---|---|
| Nodes poll the directory | A call for each node and interval, all to three nodes | None extra |
| The controller pushes | None | 1,000 calls from one node, and retries for those that are down |
| **Neighbours' beats carry a version, and whoever is behind fetches** | A byte or two a beat | One call for each node, spread over the cluster |

The catch is that copysets need not be connected: 64 shards on 300 nodes are 64 islands, and over a third of the nodes have no
neighbour at all. So a node that its map does not link to the directory, or that hears nobody, asks every three seconds. That is the only
polling for the map, and a cluster with enough shards for its nodes does none.

News flows the other way by the same rule. A leader reports the moves that it has finished, and a neighbour reports a long silence.
The controller asks every node how it is only when it is about to move replicas, or to allow a drain.

## Founding

The first plan made one node the coordinator of a two-phase commit. It needed an abort protocol, and a rule for when that node's
disk is wiped halfway. Letting the latest proposal win needs neither, but is unsafe: if two proposals reach two nodes in opposite
orders, both are accepted everywhere, and each is then founded on the node that saw it last. Ballots mend that at the cost of one
integer. A node accepts only a higher ballot, and founding starts only when all have accepted.

The promise holds the whole founding map, because only that map creates voters. A node that crashes between the two rounds and
returns to a cluster at version 5 still founds its replicas first, which its groups may need for a majority.

Safety held from the start, but progress did not. Four racing inits, repeated under load, once left a cluster founded on a single
node that was nobody's seed, while the rest held a higher promise and asked only their seeds. A node with a promise now also asks
the other nodes of its promised map.

## Rebuilding

Measured once, on a busy 32-core machine: `flotilla local --nodes 9 --shards 1200` with `dead_after = "2s"`, filled by
`flotilla bench --workload puts --rate 40000 --duration 20s` (about 53 MB of values a node), and then one node killed with no load
running. It was marked dead by 2.3 s. Its 400 replicas were whole elsewhere by 3.4 s, and all moves confirmed by 6.1 s, leaving 450
replicas and 150 leaders on each survivor. At this size that shows only the fixed costs; with real data the catch-up budget decides.

## Recovering

The survivor could have been restarted from a rewritten image, but its applied state is partly in memory, and a new image in the log
would claim more than the last checkpoint holds. Instead it appends ordinary entries (a leap of the counter, then the joint-consensus
steps that remove everyone else) and commits them by decree. Replay, snapshots and apply need to know nothing about it.

A rescued directory may be behind a map that a lost node holds, so two maps can share a version. Hence a removed node is told "you
are removed" outright, instead of being sent a map that it might think old, and nobody fetches from a removed node.
