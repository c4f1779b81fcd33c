# Earlier runs on separate machines

These came before [slow nodes gave leadership away](../decisions/slow-nodes.md), on the same kind of machine as the runs in
[scale.md](../runs/scale-with-one-loop.md#on-separate-machines). Each was made once, with commit ae18917 unless another is given. None held 25 ms, gave a
wrong answer or lost a write.

## 30 eight-core machines

Each has 4,000 replicas, `memory = "8 GiB"` and `checkpoint_bytes = "64 MiB"`. Ten machines made the load.

| Writes/s offered | Neighbours | For | Served | p50 / p99, ms | Errors | Node's cores | CPU a write, with its read | Frames a write | Cores stolen, median / most |
|---|---|---|---|---|---|---|---|---|---|
| 200,000 | 8 | 28 s | all | 10 / 29 | 0 | 1.0 | 154 µs | 0.70 | 0.3 / 2.9 |
| 500,000 | 8 | 19 s | all | 13 / 55 | 0 | 1.3 | 76 µs | 0.27 | 0.2 / 2.7 |
| **1,500,000** | 8 | 179 s | 1,499,400 | 15 / 57 | 165,123 | 2.7 | 54 µs | 0.086 | 0.4 / 1.4 |
| 1,500,000, just after `init` | 16 | 19 s | 1,499,300 | 17 / 76 | 55,424 | 2.6 | 52 µs | 0.095 | |
| 1,500,000 | 16 | 15 s | all | 16 / 52 | 0 | 2.6 | 52 µs | 0.097 | |
| 3,000,000 | 8 | 18 s | 2,900,000 | 28 / timeout | 3.9 million | 3.7 | 38 µs | 0.032 | 0.3 / 2.5 |

![Three minutes at 1.5 million writes/s](../../docs/scale/30-steady.svg)

Whole machines, tunnels included, used 3.4 cores in the long run. These figures are from inside the machines.
The errors were refusals as overloaded, from four nodes, all of which had more CPU stolen than most. During that run and those at
500,000 and 3,000,000, which followed it on the same data, 121 more machines were being started. They were under load during the
one at 200,000.

**A silent failure.** One machine's packets were dropped for 20 s. The first run went badly before that began. It ran at the
same time as the 110 machines below, two nodes lost about 3 cores each, and 1.4% of all requests failed. The worst stall was
3.4 s. The node that returned caught up on 550 MB in 16 s.

![The first run with a failure](../../docs/scale/30-failure-first.svg)

The second run had the other machines gone. The worst stall was 1.2 s, no request failed while the node was away, and p99 was back
at its earlier 40 to 60 ms within 3 s. The node caught up in 10 s. But when it had its leaders back it could not keep up with them
for 25 s, and 353,000 requests failed: 0.15% of the run's. It had two cores stolen, the most of any.

![The second run with a failure](../../docs/scale/30-failure.svg)

**Power loss.** At the end of the first run all 30 lost power under load, dropping what was not synced. Each recovered in
under 0.5 s, and every shard had a leader about 4 s after they were started. All 150,000 sampled writes were there, or had been
overwritten or trimmed by later ones. Half of the sample was the last writes to be acknowledged.

## 30 eight-core machines, with later code

The build was 1136479 with one change to the merge policy, and it had the default settings and 8 neighbours. Of 33 machines, the three
that had the most CPU stolen in a six-second probe were left out. Ten more made the load. Each run had a new cluster and 10 s of warm-up.

| Writes/s offered | For | Served | p50 / p99, ms | p99 of the windows | Errors | Node's cores | CPU a write, with its read | Frames a write | Cores stolen, median / most |
|---|---|---|---|---|---|---|---|---|---|
| 750,000 | 19 s | all | 14 / 30 | 31, 29 | 0 | 1.1 | 45 µs | 0.18 | 0.7 / 2.9 |
| **1,500,000** | 179 s | 1,496,600 | 15 / 82 | 34 to timeout | 1,274,247 | 2.3 | 44 µs | 0.084 | 0.6 / 2.0 |

![Three minutes at 1.5 million writes/s, with later code](../../docs/scale/30-later-steady.svg)

A write cost less than before, and **the tail was worse**. The errors, 0.24% of requests, were all refusals as overloaded, and 108,000
more fell in the warm-up. Seven nodes refused, all with more CPU stolen than the median. The two with the most stolen made 70% of the
refusals, and at times gave their leaders away because their disks had stalled. With no fault injected, the longest stall was 2.1 s.
The code, the settings and the machines all differ from the earlier run's, so this does not show which is to blame. A ping's p99 was
13 ms. Seen from outside, in two readings, the median machine used 48% and 56% of its cores, and the busiest 67%. That median
includes the generators and the three spares.

**A silent failure.** With one machine cut off for 20 s, the worst stall was 1.0 s, and no request failed. From 5 s after the failure
until it had caught up, on 556 MB in 10 s, each second's p99 was 27 to 75 ms, much as it had been before. Then 18 s after
its return three other nodes began to refuse, chiefly two with about 2 cores stolen each, and 349,000 requests failed in 11 s.

![A failure, and then power loss, with later code](../../docs/scale/30-later-failure.svg)

**Power loss.** All 30 then lost power under load and were started again at once. Each recovered in under 0.5 s, and every shard had
a leader within 5 s. The load went on meanwhile, and 2.4 million requests failed. None of 150,000 sampled writes was lost.

## Nine eight-core machines

Each had the replicas and the load of one of the 30: 12,000 shards and 450,000 writes/s in all, with 8 neighbours (6043cf5).
Three machines made the load. The runs are too short to show that a rate holds, and none did.

| Machines | For | p50 / p99, ms | p99 of each window | Errors | CPU a write | Cores stolen, median / most | A ping's p99, ms |
|---|---|---|---|---|---|---|---|
| As they came, twice | 20 s | 18 / timeout | timeout | 542,000 and 393,000 | 45 and 40 µs | 0.7 / 4.0 | 18 |
| The two with the most stolen were replaced | 15 s | 14 / 28 | 24, 32 | 0 | 41 µs | 0.4 / 0.9 | 6 |
| ... with fewer threads, nearer today's default | 15 s | 14 / 32 | 37, 26 | 0 | 33 µs | 0.4 / 1.1 | 7 |

![Fifteen seconds on nine machines](../../docs/scale/9-steady.svg)

The first row had `checkpoint_bytes = "64 MiB"`, and the others the default. [The journal](scale.md#slow-machines-and-the-size-of-the-crew)
has every setting that was tried. One slow machine set the tail.

## 110 two-core machines

Each has what it would have among 300: 400 replicas, 8 neighbours and 5,000 writes/s. That makes 14,667 shards. Settings were
the defaults, and eleven machines made the load.

| Machines | Writes/s | For | p50 / p99, ms | Errors | Node's cores | Machine's cores | CPU a write | Frames a write | Syncs a write |
|---|---|---|---|---|---|---|---|---|---|
| 110 | 550,000 | 178 s | 15 / 38 | 0 | 0.45 | 0.90 | 91 µs | 0.33 | 0.11 |
| 9, with a failure (7b6954b) | 45,000 | 130 s | 15 / 29 | 0 | 0.46 | 0.87 | 93 µs | 0.31 | 0.11 |

The 30 machines above were under load beside them for half of this run. A node's costs are the same among 110 as among 9. The
tail is longer: the windows' p99 ran from 33 to 48 ms, and from 21 to 38 ms on nine. The median machine had 0.04 cores stolen,
and the worst 0.78. Seen from outside, the busiest used 84% of its cores.

![Three minutes on 110 machines](../../docs/scale/110-steady.svg)

When one was cut off, the worst shard stalled for 0.94 s (0.91 s among nine) and no request failed. Back after 20 s, it caught
up in 2.2 s. Then all lost power. Every shard had a leader about 5 s after they were started, and none of 55,000 sampled writes
was lost.

![A failure, and then power loss](../../docs/scale/110-failure.svg)

## 43 two-core machines, with later code

When 300 were asked for again, only 47 machines could be had, and four of them made the load. Each node again has what it would have
among 300, which makes 5,733 shards. The build was 1136479 with one change to the merge policy, with the default settings.

| Machines | Writes/s | For | p50 / p99, ms | Errors | Node's cores | Machine's cores | CPU a write | Frames a write | Syncs a write |
|---|---|---|---|---|---|---|---|---|---|
| 43 | 215,000 | 180 s | 16 / 46 | 0 | 0.44 | 0.86 | 89 µs | 0.33 | 0.11 |

The costs are those of the 110, and the tail is longer: the windows' p99 ran from 32 to 66 ms, and a ping's p99 was 19 ms. The median
machine had 0.08 cores stolen, and the worst 0.61. Seen from outside, the median used 67% of its cores, and the busiest 90%.

![Three minutes on 43 machines](../../docs/scale/43-steady.svg)

When one was cut off, the worst shard stalled for 0.87 s, and a second later p99 was back at its earlier 30 to 50 ms. Back after 20 s, it
caught up in 4 s. Then all lost power under load. Every shard had a leader 2 s after they were started, and the worst stall, that outage
included, was 3.5 s. No request failed in the whole run, and none of 40,000 sampled writes was lost.

![A failure, and then power loss, on 43 machines](../../docs/scale/43-failure.svg)

**1,000 nodes** then ran on the same machines, 23 or 24 on each, with 40,000 shards and 8 neighbours. Every shard had a leader 14 s after
they were started. They served 2,000 writes/s for 55 s, with a p50 of 8 ms, a p99 of 50 ms and no errors. One machine, with 23 nodes of one rack,
was cut off for 20 s of that, and the slowest write took 0.84 s. At this rate most shards get no request during a failover, so a
shard's stall may have been longer.

![1,000 nodes, of which 23 are cut off](../../docs/scale/1000-failure.svg)

## Faults on nine machines

[`faults observe`](../../faults/README.md) judged nine machines for 270 s, with 256 shards and `log_cap = "32 MiB"` (ae5bf22).
All nine lost power at once eight times: once during a partition, and once while every node was still recovering. There were
also four partitions, one of them one-way, two spells of one disk at 20 operations a second, and a power loss on one node.

It checked 1,486,143 operations, and found no violation and nothing undecided. The longest stall was 6.0 s, on a shard with one
node off and, it appears, another on the slow disk.
