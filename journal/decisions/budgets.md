# Budgets

**Decision.** A request is charged to the budget of what it waits for: the node, a slow copyset, or the disk. One `Budget` type
bounds those, and also buffers, connections, tails and exports. No refusal can be made without its `Limit`.

All figures are measured, in single runs, with the data in memory, on a machine that other work kept at three to twelve times its cores.
Counts of errors, CPU and memory mean something there. Latencies mean little, and the drills should be run again on a quiet machine.
"Before" is `22cc793`.

## The problem

All requests shared [one limit](overload.md), of what the node finishes in 50 ms. Whatever waited long filled it: requests behind a
slow follower, and reads that queued for the disk. A read of 1 MiB was charged 128 bytes. Twelve places returned a bare `Overloaded`,
and five counted it.

## A slow peer

| Option | Why not |
|---|---|
| A dynamic threshold for each copyset, inside the node's budget (on paper) | Stuck requests still count against their connection's share, so that connection is refused for every shard. Ten slow copysets leave a fortieth of the room |
| Refuse a shard's requests once both followers' replies are late (on paper) | One slow sync on a shared disk would fail writes that now merely wait. It misses elections and catch-up, which make no peer late |
| A limit for each copyset, and none for the node (on paper) | Every refusal would cost the host's thread, and nothing would be fair between connections |
| **Move the charge, for copysets that wait longer than the others** | |

The ledger counts what enters and leaves each copyset, so it needs to know nothing of peers or causes. If all copysets wait alike,
none is slow, and the node's own limit works as before. Finding out takes 100 to 200 ms. What came in that time stays on the node's
budget, whose limit is raised by as much.

In the simulator (`stories/overload.rs`), with one node dead and one paused for 500 ms in 510, other shards' writes are never refused or
late. With the move planted out, 64 are.

The real drill is weaker evidence, since this machine could not carry the 100,000 writes/s at which `d949b89` was seen to fail:

| `rack-and-slow-node`: errors of the shards that avoid the slow node; their p99 before it and during it | `d949b89` | Before | Now |
|---|---|---|---|
| As shipped, at 50,000 writes/s | 0; 32, 29 ms | 0; 21, 20 ms | 0; 19, 20 ms |
| At 100,000, with the cluster overloaded before the fault | 3,343 | 18,066 | 1,058 |
| At 50,000, paused for 450 ms in 510, and again overloaded before it | 29,358 | 838 | 6,889 |
| With 900 ms added to its syncs in place of pauses, at 45,000 writes/s and few reads | 0; 34, 37 ms | 335; 25, 54 ms | 0; 17, 29 ms |

The drill found the same fault in the Rust client, whose queue filled with calls for stalled shards until it refused all. Shards with
no leader may now take half of it. Calls that a slow leader holds can still fill it.

## Large, cold reads

A read's size is known only once it is read, so it is taken to be like its connection's last ones. A new connection is assumed to read
256 KiB at a time, or its first message could start 32 GB of reading. A connection that has read small values and then asks for thousands of
large ones in the same instant still gets them all in.

| `read-flood`, beside 15,000 to 20,000 writes/s | Writes served in the flood | Errors | p99 in it | Back after | Leaders moved |
|---|---|---|---|---|---|
| `d949b89` | 32% | 353,306 | Timeouts | 2 s | 8 |
| Charged when the read reaches the disk, `0fe50a3` | 100% | 0 | 100 ms | 0 s | 10 |
| With refusals paced | 100% | 7,229 | 245 ms | 0 s | 8 |
| And charged on arrival, after 32 large reads in a row | 99.9% | 0 | 158 ms | 0 s | 150 |

We had expected the second row to be enough. But a read that was going to be refused first held the node's budget through its ReadIndex,
and 8,000 of those left the writers too little. Leaders moved for `slow_commits` and `hot_shard` in the one run whose reasons we read,
in which the node that we measured got half a core of its four. **That they stay put is not shown.**

## What a refusal costs

Of a plain message that does not fit, only the tags are read, and the error is encoded once. But a client that retries at once spends
whatever that saves, so a stream's refusals also leave at most every 50 ms. Unary calls are not paced.

| A node with no neighbour, under clients that offer 30,000 writes/s to 400 shards | Cores |
|---|---|
| Before | 0.47 |
| With budgets, in two runs | 0.43, 0.21 |
| Refusing in the front end, paced. Nearly all that was left was waking for each packet | 0.10 |
| Reading sockets every 25 ms, and with the clients' slower searches, which came at the same time | 0.01 |

## Memory

A request costs about four times the 128 bytes that it is charged beyond its data, so the limit on requests is now capped by memory too.
With the `memory` that a cap of 200 MiB gives, the largest node of `small-node-floods` peaked at these MiB:

| | `chat` | Large writes | Large reads |
|---|---|---|---|
| Before | 219 | 155 | 148 |
| `0fe50a3` | 165 | 172 | 149 |
| Now | 162 | 178 | 184 |

Those runs had no cgroup. Another of `chat` peaked at 46 MiB, so its load cannot have arrived. The one in the table served only 6,800 of
the 400,000 writes/s offered, and we did not find out why.

The floors of the smallest nodes' budgets still add up to more than 200 MiB, so a flood of every kind at once may exceed it.

## Twice the capacity

Three nodes with one shared core each, of which they got about half. Each rate ran for 10 s on a fresh cluster.

| Offered, writes/s | Served | CPU for each write served | p99 in each second after the drop |
|---|---|---|---|
| 50,000 | 50,400 | 31 µs | 11, 12, 13 ms |
| 60,000 | 59,100 | 26 µs | 37, 20, 19 ms |
| 70,000 | 47,600 | 26 µs | 114, 17, 18 ms |
| 140,000 | 55,500 | 23 µs | 102, 17, 22 ms |
| 140,000 | 51,500 | 26 µs | 46, 15, 21 ms |

So it served 94% and 87% of the best rate, and refusing added no CPU that shows. The `overload` drill itself **missed** in its one run, with 53% of
65,500 and 8 s. Its generator had three shared cores, and fell 4 s behind.

## What it cost

**The policy code grew,** where it was meant to shrink: from 826 lines to about 1,200, without tests, comments or blank lines. The parts that
existed are about as long as they were. The ledger, the copysets, the counts and the pacing are new.

**Admission did not get cheaper on one thread.** A request takes 110, 20 and 13 ns in messages of 1, 10 and 100, where it took 104, 15 and 10.
The first version took 129, 26 and 16. A message now makes 6 atomic changes to memory that threads share, where it made 15, which
that measurement does not show.
