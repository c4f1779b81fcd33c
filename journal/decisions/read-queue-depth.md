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
