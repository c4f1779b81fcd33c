# The cheap gains: huge pages, resting, priorities and a guided build

**The problem.** The design study found that settings alone took a sixth off a write's CPU, and raised the rate that held by 1.4 times. But its huge pages came from a preloaded
library that never gave memory back, and its checkpoints could starve. Neither could be shipped.

## Each change by itself

`chat` at 130,000 writes/s on 40,000 shards, three nodes of two cores, default settings, data in memory. Four clusters ran at once on a 32-core virtual machine, one of them the control,
and changed cores between three rounds of 20 s. The changes were switches in one binary, which were not kept. One generator served all. The builds are plain but for the last row.
Figures are the median and the range. The first round was the slowest for every variant: the machine was new, and so was its memory.

| | CPU against the control | µs | p50 (ms) | p99 (ms) | Held |
|---|---|---|---|---|---|
| The control: `1513466a` | | 28.4 (27.2-31.7) | 4.6 (3.6-7.2) | 23 (13-198) | 4 of 6 |
| `5a2d934e` † | 1.00 (1.00-1.05) | 28.4 (28.4-31.8) | 5.0 (4.9-8.1) | 22 (20-248) | 2 of 3 |
| The arena | 0.95 (0.93-0.99) | 26.9 (26.9-29.6) | 3.4 (3.2-4.3) | 12 (12-51) | 2 of 3 |
| The arena, and huge pages for the rows | 0.95 (0.92-0.97) | 26.6 (26.6-27.7) | 3.0 (2.9-3.6) | 12 (12-17) | 3 of 3 |
| Resting by the fuller of the loop and the cores | 0.89 (0.88-0.94) | 25.0 (24.1-29.9) | 7.3 (6.3-10.2) | 21 (17-129) | 2 of 3 |
| Resting by the loop alone | 0.89 (0.88-0.94) | 25.3 (24.2-27.9) | 7.9 (6.3-10.0) | 20 (15-42) | 2 of 3 |
| Checkpoints at nice 5 | 1.00 (1.00-1.00) | 28.4 (27.6-29.7) | 4.4 (3.9-6.0) | 23 (16-40) | 1 of 3 |
| Checkpoints at `SCHED_IDLE`, never raised | 1.00 (1.00-1.01) | 28.5 (27.6-30.1) | 4.8 (3.9-6.7) | 14 (11-20) | 3 of 3 |
| The arena, the fuller of the two, and nice 5 | 0.83 (0.83-0.84) | 23.1 (22.9-25.3) | 5.2 (3.9-6.6) | 13 (11-21) | 3 of 3 |
| The same, guided | 0.80 (0.78-0.80) | 22.3 (22.1-23.3) | 3.7 (3.4-4.3) | 11 (11-15) | 3 of 3 |

† Not a fair comparison: that server has no `Subscribe`, so this generator's followers polled it.

## Huge pages

| Option | |
|---|---|
| Allow them everywhere | The study's p99 was 180 to 370 ms, since the hypervisor takes 5 ms to supply each. And [a surge keeps its memory](../bugs/surge-took-the-rows-memory.md) |
| Touch the allocator's own arena | On paper. Each sweep of free pages would split them again |
| Collapse small pages once the node is busy | On paper. The kernel holds up the process while it copies each |
| **An arena that the allocator never purges** | Its size bounds what a surge can keep, and the rows' budget sees it as resident memory |
| The rows' mappings too | No less CPU. They shrink in steps of 64 KiB, which would bring the bug back. Their request for huge pages, and their rounding to them, are gone |

The arena is touched on a thread of its own, once the node is busy or has filled it. So a restart waits for nothing new, and takes huge pages on demand as it did before.
The price is that a busy node's peak went from 857 to 1,317 MB of its 4 GiB, until its heap grows into the arena.

mimalloc tries its arenas from the oldest on, and has made one of 1 GiB before a node knows its replicas. So we fill that one with blocks that are never written to.
At first this was done with huge pages allowed, and an idle node took 60 MiB more than before. `huge_pages::` in the cluster tests fails if the heap stops landing in the arena.

## Resting

A node rested by the share of all its cores in use, so on two cores or more a full loop never rested. The loop's share alone measured the same as the fuller of the two.
We keep both, because on one core the study's loop was 43% busy when the core was 62%. It is a trade: the median write takes 2.7 ms longer, which the other changes win back.

## Checkpoints

We expected a niceness to do, with a second thread for urgent checkpoints. It did nothing, as [before](level.md): a niced thread still keeps a core for milliseconds.
The idle policy did help, but a thread that has it can starve while it holds a lock. So a watcher looks every 10 ms, and gives the usual priority back under storage pressure, or if the
thread wants a core and has had less than a tenth of one. A process that may not take the priority back never gives it up.

These are p99s in ms, from six rounds of 20 s laid out as above, with the arena and resting on. The nodes ran as root. The unit's `LimitNICE` rests on sched(7), and has not been tried.

| Writes/s | Usual priority | Spare time, with the watcher |
|---|---|---|
| 160,000 | 128, 55, 28, 43, 59, 88 | 102, 36, 17, 26, 14, 32 |
| 190,000 | 153, 92, 109, 94, 75, 68 | 145, 27, 113, 46, 54, 70 |

It was better in ten pairs of twelve, and took 1 to 2% more CPU in the median. Only two of these runs held, both with it.

## The guided build

A node ends without running exit handlers, and the training kills some. So the counters live in a mapped file, and the product has no code for them. That mode cannot hold profiles
of values: with them on, `llvm-profdata` found the file truncated. So indirect calls are not promoted, which may cost a little. The build gained 4% above and 9% below, where the study, training on `chat` alone, gained 7%.

## All together

`d5ed8125` against `5a2d934e`, and against `9965cd13`, which is main just before these changes. The shape is as above, with four clusters at once, and `d5ed8125`'s plain generator for all.
The nodes ran as root. This machine was noisy: its cores waited 126 to 285 s for the host's in each series, against 6 s at most before. No answer was wrong.

At 130,000 writes/s, data in memory, three rounds of 20 s in order:

| | CPU against `5a2d934e` | µs | p50 (ms) | p99 (ms) | Held |
|---|---|---|---|---|---|
| `5a2d934e`, plain | | 31.5, 30.3, 30.6 | 5.7, 7.5, 8.0 | 10,027, 42, 38 | None |
| `9965cd13`, plain | 0.98 (0.98-0.99) | 30.9, 29.8, 30.4 | 6.0, 7.6, 8.3 | 381, 35, 39 | None |
| `d5ed8125`, plain | 0.86 (0.84-0.87) | 26.6, 26.0, 26.5 | 6.4, 9.0, 9.5 | 17, 19, 18 | All |
| `d5ed8125`, guided | 0.78 (0.77-0.79) | 24.3, 24.0, 24.0 | 4.1, 6.5, 6.7 | 13, 16, 16 | All |

So checksums, fingerprints, subscriptions, the new stamp and overload control together left the cost of a write where it was.
In the first round the two older builds had 77,355 and 48,664 errors, which were not traced. No other run had any.

Then runs of a minute, in which all four rates of `5a2d934e` took turns with all four of `d5ed8125`, three times:

| | Writes/s | Data | Worst window's p99 (ms) | µs, median | Held |
|---|---|---|---|---|---|
| `5a2d934e`, plain | 100,000 | Memory | 31, 22, 20 | 35.4 | 2 of 3 |
| | 115,000 | Memory | 39, 27, 25 | 32.6 | 1 of 3 |
| | 115,000 | Disk | 71, 49, 38 | 33.7 | None |
| | 135,000 | Memory | 69, 54, 58 | 29.9 | None |
| `d5ed8125`, plain | 160,000 | Memory | 299, 43, 80 | 27.0 | None |
| `d5ed8125`, guided | 160,000 | Memory | 121, 82, 30 | 24.0 | None |
| | 160,000 | Disk | 92, 58, 48 | 23.9 | None |
| | 190,000 | Memory | 253, 145, 97 | 22.7 | None |

**1.4 times the rate is not shown.** We chose the rates beforehand, on a quieter machine, and all those of the new build were too high for this one. So no rate is known to hold for a minute on it.
On the disk, 160,000 now misses about as narrowly as 115,000 did, which is 1.39 times, with a p50 of 15 ms against 9. In memory it misses by more.
Next, try 130,000 to 150,000 for a minute, with one cluster at a time.

Not measured: other workloads on the guided build, other numbers of cores, the time of a restart, and the long runs with a surge.
