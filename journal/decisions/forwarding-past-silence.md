# Forwarding past a silent node

## The problem

With one node of six frozen, plain calls with a deadline of 1 s failed for 22 of 300 partitions for as long as it stayed frozen. The forwarding node learned
only from calls. It took 1.25 s to notice silence, pinged only while a call was open, and remembered a detour only when a call succeeded. A shorter call taught it nothing.

## What was chosen

Three things are remembered, since each alone leaves a case that never ends.

| Remembered | By whom | The case without it |
|---|---|---|
| Whether a node answers at all | A task for each connection, which pings while idle and dials again | Each of 40,000 shards loses one call to the frozen node, however late that call comes |
| That a node has served nothing since a call failed there | Calls | The same, for a node that answers pings but is cut off from its peers |
| Where a shard's last search got to, even if it failed | Calls | A node that serves other shards but sits on this one is asked first for ever |

No call is sent before the node has spoken on the connection, and a first dial gets a quarter of the call's time, so a node that has never forwarded to
the frozen one loses no call to it either. The pings cost four small frames a second for each connection used in the last 30 s.

On paper, and not taken: a probe with its own deadline for each failed call, which costs a read for each shard and still loses each shard's first call; and
the host's view of its neighbours, which covers only 16 of 300 nodes. A node that holds a replica always asks itself first. Moving on after its own
`DEADLINE_PASSED` would send an overloaded leader's calls round by its followers.

## Measured

Six nodes and 3,000 shards. A plain stub appended to a new partition every 5 ms through one node, and another node was frozen for 15 s. One run each.

| Deadline | Before: calls that failed, and when the last was sent | After |
|---|---|---|
| 100 ms | 277, at 14.9 s | 12, at 0.4 s |
| 1 s | 236, at 14.0 s | 7, at 0.2 s |

With that node cut off from four of the others instead, old and new did alike: 9 failures at 100 ms, and none at 1 s. So the second row of the first table is from reasoning, and no run has needed it yet.
