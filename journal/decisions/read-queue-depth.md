# How many reads are in flight

## The problem

The fault `slow-applier` gives one node a drive that does one thing at a time and takes 50 ms over each read, and then kills another node. Shards stalled for 6 to 11 s, and once for 60 s.
Consensus was not the cause. The node kept many reads in flight, each sync of its WAL waited behind them, and its checkpoints fell so far behind that it refused writes.
A disk with a limit on its operations a second should behave the same way, though we have not tried one.

## Options

All figures are measured, with `faults run -only slow-applier -rate 5000 -duration 40s`, on a busy machine.

| Design | Longest wait for a write | Longest sync |
|---|---|---|
| No limit | Over 60 s | 6.4 s |
| Limit batched reads to what the disk serves in 100 ms, and at least two | 14 s | 2.6 s |
| The same, with a pause after each slow read | 16 s | 1.4 s |
| **Limit every direct read, down to one, with the pause** | 0.5 s, in the one round of two that was timed | 0.15 s |
| The same, trying a greater depth now and then: the present design | 1.3 to 1.5 s, in three rounds | Not measured |

The first guess was that fetches were the trouble. Sampling the threads showed compactions and scrubs reading instead, and a checkpoint's many writes each waiting behind them.
The [I/O scheduler](../../crates/disk/src/schedule/policy.rs) could not help, since it counts bytes and these reads are small.

## The design

`crates/disk/src/queue_depth.rs` keeps one limit for the disk. A read that takes over 100 ms cuts it in proportion, and one under 40 ms raises it, so that it doubles with each round trip.
A healthy disk never meets it. If a lone read is still slow, reads leave the disk idle for half of the time, and writes have it to themselves.

A disk may be slow only because it is distant, and serve many reads as quickly as one. So every twentieth slow read lets four go together, and the limit grows if they take no longer.
That has only a unit test. A disk on which every read takes over 150 ms stays at a small depth.

## The WAL goes ahead of reads on a disk that is merely full

A healthy disk never met that limit, and yet with 40 GB and all its reads in use, writes had a p99 of 77 ms. So while a sync of the WAL is *late*, at most 32 reads are in flight. A sync is late once it has taken 8 ms, or from its start if the last one did.

Threads read random pages in batches of 128, and one more wrote and synced 16 KB each millisecond. Each cell has three runs of 2 s, in turn with its neighbour's, on a virtual disk that others were using.

| Threads | Rule | Thousands of reads/s | Sync's p50, ms | Its p99, ms |
|---|---|---|---|---|
| 24 | None | 109, 129, 140 | 5.4, 6.9, 18.9 | 24, 37, 96 |
| 24 | **Late at 8 ms** | 92, 113, 105 | 4.0, 3.3, 3.4 | 32, 20, 26 |
| 4 | None | 116, 115, 105 | 2.3, 2.4, 2.7 | 6, 7, 11 |
| 4 | **Late at 8 ms** | 112, 112, 97 | 2.9, 2.5, 2.9 | 8, 9, 11 |
| 4, earlier | None | 91, 82, 69 | 3.9, 4.8, 6.0 | 12, 11, 21 |
| 4, earlier | Late at 2 ms | 75, 71, 60 | 3.6, 3.6, 4.8 | 11, 9, 22 |

The first guess was 2 ms. It cost a seventh of the reads and did nothing for the p99, where the queue was only a few milliseconds long anyway. At 8 ms a short queue is left nearly alone, with no gain and 3 to 8% fewer reads.
A long one loses 12 to 25% of its reads, and the worst p99 falls from 96 ms to 32. It has not been measured in a node with a large store, or on a disk with a limit on its operations.
