# Resting later, and why nodes still do not

**Superseded** by [two threads on two cores](two-threads-on-two-cores.md), which replaced the old rule.

**The problem.** `chat` at 100,000 writes/s has a p99 of 12 to 15 ms on three nodes of two cores, and the target is 6. A sync takes 0.5 ms, so most of that is waiting.
From 55% of its CPU a node [rests between turns](periods.md), and each hop of a write then waits for a period of 1 to 2 ms. A prototype that rested only when the CPU was full had halved the median, but slowed thin nodes.

**The decision.** The old rule stays, and the target is missed. The new rules take a quarter off `chat`'s p99, and add as much to `fleet`'s, which comes first.

## The rules

All leave a node with many neighbours as it is. Each is in [a patch](pacing.patch), behind the switch `FLOTILLA_PACE`. The load is the larger of the process's share of its cores and the busiest loop's share of its time.

| Rule | Period | Rests |
|---|---|---|
| Old | 1 ms, growing to 2 from 65% to 85% | From 55%, and for the whole period at 75% |
| Aim | From 0 to 2 ms, steered so that the load is 85% | For the whole period |
| Late | 0.5 or 1 ms, growing to 2 from 75% to 92% | From 75%, and for the whole period at 92% |
| Late and slow | The same, but the process's share is averaged over 2.5 s, so that a checkpoint does not count | |
| Late, with the front end | As Late, and the load is at least 1.2 times the busiest front thread's share | |

## `chat`

Plain builds without LTO, on a 32-core virtual machine. There were 40,000 shards and no probes. Steps took 20, 12 and 5 s on one cluster, in the order of the columns.
**Three clusters ran at once on one disk,** where a sync's p99 was 3.0 to 3.8 ms. The host disturbed the first of the three rounds. A dagger marks a step in which the disk stalled for all three clusters, with syncs of over 25 ms.

| Rule | 100,000/s: p50, ms | p99, ms | µs a write | 170,000/s: p99, ms | 40,000/s: p50, ms |
|---|---|---|---|---|---|
| Old | 7.7; 6.5; 6.6 | 31; 14.8; 15.8 | 43; 41; 41 | 36; 30; † | 4.4; 4.4; 4.9 |
| Aim | 5.7; 4.8; 4.8 | 26; 10.2; 12.5 | 49; 47; 47 | 32; 27; † | 3.4; 3.5; 3.6 |
| Late, 1 ms | 5.9; 5.2; 5.6 | 12.7; 12.0; 13.6 | 46; 46; 46 | †; 26; 27 | 4.9; 4.2; 4.3 |
| Late and slow, 1 ms | 6.6; 5.3; 5.4 | 28; 11.3; 12.6 | 48; 46; 46 | 54; 27; † | 4.2; 4.1; 4.5 |
| Late and slow, 0.5 ms | 5.7; 5.2; 5.5 | 11.3; 10.7; 12.0 | 48; 47; 48 | †; 26; 29 | 4.7; 3.6; 3.8 |

No rule came near 6 ms, nor did three times the [ration of syncs](rationed-syncs.md). At 47 µs a write the cores are 78% full, so there is little to spend, and the disk's own p99 is half of the target.

## `fleet`'s calls

These had 200 TLS clients of the real library, three reads a write and an empty store. Two clusters ran at once, and swapped cores between rounds. Each step took 5 s, in six rounds, and the host disturbed the first.
They were made before the front end served calls as rows.

| Rule, at 30,000 writes/s | Write p99, ms | Median | µs a write, median |
|---|---|---|---|
| **Old** | 37; 19; 23; 20; 18; 18 | **19** | **150** |
| Old, and clients are never asked to gather | 44; 28; 30; 15; 40; 16 | 29 | 154 |
| Late, 0.5 ms | 38; 27; 24; 27; 25; 18 | 26 | 164 |
| Late, 0.5 ms, with the front end | 36; 29; 26; 20; 21; 14 | 23 | 164 |

The ranges overlap, but an earlier set agrees. With one front thread, Late and slow had 35 to 42 ms in six runs, where the old rule had 18 to 21 in three. At 15,600 writes/s the late rules took a quarter more CPU, for the same latency.

With many connections, a longer round puts more calls in each packet, so a rest there saves more than the loop's own turns. That is inferred from the CPU, and was not traced.

## Wrong guesses

- That checkpoints set off the rests, and so made the tail. Averaging them away changed nothing that could be seen.
- That resting late would be free wherever there is CPU to spare. In `fleet` it spent that CPU and gained no latency.

## What stands in the way

A write must cost less before it can wait less. Then two things are worth trying: Late only on nodes whose front end is nearly idle, as in `chat`, and a disk that the checkpoints do not share with the log.
Aim also holds the CPU at 85% over a wide range of loads. Catch-up and the balancing of leaders both read that share, and would need another sign that a node is full.
