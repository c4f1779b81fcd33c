# Noticing a failure, and electing without a storm

A busy node is [now suspected sooner](failures-and-returns.md#the-failure).

All figures are **measured**, with the drills and rounds of [drills-earlier.md](../runs/drills-earlier.md).

## How long to wait

A broken connection is noticed at once, so `suspect_after` matters only for silence. Too long and clients wait. Too short and
a busy node loses all its leadership just when it can least afford to.

`python3 benchmarks/drills detection`, round B: 3 nodes of 2 cores, 400 shards, one run each. The overload is 210,000 writes/s
and as many reads, for 10 s.

| `suspect_after` | Longest stall in a pause | Elections under overload |
|---|---|---|
| 100 ms | 470 ms | 0 |
| 250 ms | 434 ms | 0 |
| 500 ms | 563 ms | 0 |
| **750 ms** | 832 ms | 0 |
| 1,500 ms | 1,632 ms | 0 |

We expected false alarms at the short end, and found none. Any frame counts as a beat, so a busy node is heard more often than
an idle one. Below about 400 ms nothing is gained, because the client takes that long to leave a silent node.

So this experiment does not find the cliff, and would allow 250 ms. The default stays at 750 ms for what loopback lacks: TCP
waits at least 200 ms to resend a lost packet and twice that the next time, and virtual machines pause. It meets the 1.5 s
target with room to spare. On a good network, 400 ms would about halve the stall.

## Who campaigns

**Randomized**, as in plain Raft: each survivor waits up to 300 ms, and neither gives way. It is `e4503e7`, with
`FLOTILLA_RANDOMIZED_ELECTIONS=1`. **Ranked**: the map orders each group's replicas. The first survivor campaigns at once and
the next 300 ms later, or sooner if it sees that the first cannot win. Both use pre-votes.

| Longest stall | Randomized | Ranked |
|---|---|---|
| `kill`, 9 nodes, 1,200 shards | 323 (312-1,218) ms, 3 runs | 93 (50-450) ms, 10 runs |
| `mass-failover`, kill, 40,000 shards | 1,107 (996-1,220) ms, 3 runs | 304 (286-424) ms, 3 runs |
| `mass-failover`, pause | 1,916 (1,900-2,272) ms, 3 runs | 1,118 (1,032-1,164) ms, 3 runs |
| `balance`: the busiest survivor, over the mean | 1.06 | 1.01 |

Randomness serves one group well, but a node's stall is that of its unluckiest group. Of 133, one draws nearly the whole
300 ms. Of 13,333, some surely draw the same moment, and the stalls of over a second fit a split vote and a second ballot.
Ranks were kept. One of three SIGTERM runs of the randomized build also stalled for 2.7 s and failed requests. A handover does
not use these timeouts, so we do not count that against it, and did not find its cause.

## Disks that stall together

Ten minutes at full load, on a disk shared with two other clusters, caused 7 elections. We did not catch them in the act, but
holding up every node's syncs for 1.1 to 3 s (`all-disks`) caused hundreds. The first node to reach `disk_stall_after` gave way
to neighbours that were about to say the same, and afterwards the first to recover was handed the others' shards.

A node now calls its disk slow halfway to a stall, and for half a second after it. Nobody gives way to a slow disk.

| Four stalls, 400 shards, on a busy machine | Elections | Handovers |
|---|---|---|
| Before | 585 | 623 |
| Slow from halfway (`a559878`) | 84 | 880 |
| And for a moment afterwards (`ccf3d11`) | 2 | 65 |

That treated the symptom. Ten more minutes at full load had 70 elections, and a run with its logs kept showed syncs of over a
second just as the first deep merges ran. RocksDB started each write-back without waiting for the last, so three nodes' merges
filled the queue of their one disk. We tried two ways of pacing them (`1d9daea`), **measured** once each under `puts` at 200,000
writes/s for 70 s, on a busy machine:

| Merges | p99 of each 10 s, ms | Longest stall, ms |
|---|---|---|
| Unpaced | 56-225 | 338 |
| At most 120 MiB/s | 27-116 | 220 |
| Each 512 KiB waits for the one before (kept, `b65eaa4`) | 35-76 | 143 |

The last also needs no number that suits every disk. With it, the ten minutes had no election and no handover. That is one run.

## A disk that stalls again and again

Half a second is too short a memory for one bad disk. In the `slow-disk` drill leadership left the node, came home, and left
again, and each time its shards waited out a stall. A longer `disk_slow` would have been the smallest change, but nobody gives way
to a slow disk, so a hung leader could have found no successor for as long. So there is a separate flag, `disk_erratic`, which
only stops leadership from moving to the node by choice and puts it last in an election.

One stall, however long, does not set it. A second within a minute sets it for twice as long as the spell has lasted, and at most
30 s after the latest. A follower syncs too, so a disk that stays bad keeps renewing it without leading anything. A disk that
stalls less often than every 30 s still gets its shards back in between.
