# Filling the cores without losing the tail

The collapse on eight cores, and when a checkpoint leaves idle priority, are taken further in [checkpoints on many cores](checkpoints-on-many-cores.md).

**The problem.** Nodes missed 25 ms at about 70% of their cores, where the design study's prototype held it at 85%. That gap is worth as much as a fifth of a write's cost.

## What we found

- **Two loops can stay on one core.** In a trace of a node of two cores on a busy machine, the kernel moved each loop six or seven times a second. In the stretches that we drew, both took turns on one core, even while a checkpoint had the other.
- **A checkpoint leaves idle priority early.** It does so at any storage pressure, which begins halfway to the next checkpoint. Saving takes the first fifth. So a ninth of the node's work had to fit
  into the idle time of three tenths of the cycle, and above about 70% CPU it cannot.

## What was kept

Each loop keeps to an equal share of the cores. We also tried keeping a checkpoint to idle time until 85% of the cycle had passed.
A share, and not one core, leaves a node with few loops free to avoid a core that is taken. With a loop for each core, a loop now shares a taken core and cannot leave it. **That case has not been timed again.**

`chat` on 40,000 shards, three nodes of two cores, on the disk, in a plain build with switches (`d31d1757`). Three clusters ran at once, for 20 s after 12. These are the worst window's p99 in ms, in each of three rounds.
In the first round at 205,000 the machine's cores waited 15 s for the host's, and in the others 3 s at most. Variants kept their lanes, and the first three ran just before the last three.

| | 175,000 writes/s | 205,000 | µs at 205,000 |
|---|---|---|---|
| Neither | 24.6, 28.4, 16.5 | 148, 34.0, 28.0 | 24.5, 22.2, 21.8 |
| **Shares of the cores** | 17.5, 23.4, 16.2 | 110, 28.4, 27.3 | 25.0, 22.5, 21.9 |
| Idle time for longer | 25.7, 28.4, 20.0 | 92, 37.4, 28.5 | 25.2, 22.6, 22.0 |
| Both | 22.8, 22.1, 14.6 | 141, 18.2, 23.8 | 24.1, 21.5, 23.3 |
| Both, and a starved checkpoint is seldom raised | 21.2, 18.6, 14.5 | 141, 18.6, 23.2 | 24.2, 22.0, 23.3 |
| Both, and resting from 20 points less CPU, with frames held for the sync | 24.4, 21.0, 17.3 | 120, 21.1, 24.8 | 23.9, 20.4, 22.7 |

Shares were better in all six pairs, and so were both together. **Idle time alone gained nothing,** and on top of shares it was better in four of six, so the evidence for it is weak.
We kept it at first (`e0592944`). But [on nodes of eight cores](../runs/loops-on-machines.md#four-settings-on-the-same-machines) a cycle lasts a second, its last sixth is too short to catch up in, and they refused more. So it is gone, and the second row is today's.

## A whole minute

The same shape with one cluster at a time, after 30 s of warm-up, each build under its own generator. **No run held,** and no call failed. We chose the rates from the runs of 20 s, which flatter, and tried no lower ones.

| | Writes/s | Worst window (ms) | µs | The cores' wait for the host's (s) |
|---|---|---|---|---|
| `5a2d934e` | 150,000 | 30, 127, 74 | 26.3, 28.2, 28.0 | 0.2, 3.1, 21 |
| `76f26018` | 190,000 | 393, 54, 43 | 23.7, 25.1, 24.4 | 0.3, 22, 2.8 |

The 393 ms came on a quiet machine, and was not traced.

Larger nodes of `76f26018` missed too, after 15 s of warm-up. Most errors were at the limit `storage`. The three nodes shared one disk, whose limit was not measured.

| Cores a node | Offered | Served | Worst window (ms) | µs | The cores' wait (s) |
|---|---|---|---|---|---|
| 4 | 370,000 | 370,000; 370,000; 363,000 | 72; 57; errors | 23.2, 23.5, 24.5 | 0.3, 0.4, 0.2 |
| 8 | 700,000 | 324,000; 410,000; 492,000 | Errors | 48, 44, 36 | 11, 2.2, 15 |

## What was not

The same load at 170,000, four clusters at once, three rounds (`891539bc`). The cores waited up to 292 s in a round, so no run held, and only the ratios of CPU to the control beside it say anything.

| | CPU | Verdict |
|---|---|---|
| One loop on two cores | 0.82 (0.81-0.85) | It cannot keep up. But **the second loop costs 2.6 to 3.4 µs, even when both are full.** The rows' locks, which each read takes three times, are the first suspect |
| A period of 2 ms with full rests, from less CPU | 0.98 (0.90-0.98) | No |
| The same, with frames held for the sync | 0.93 (0.89-0.93) | No: above, it added 1 to 3 ms to the median, and the tail was no better |
| The same with 3 ms | 0.87 (0.85-0.88) | No: the median was 17 ms |
| The WAL written around the page cache | 1.03 (0.95-1.05) | No. The parity's slot is a second write to wait for. It did spare 1.6 µs for filling segments on a machine whose memory was new |
| Checkpoints of 256 MiB | 0.97 (0.95-0.97) | No: twice the replay, and the rows' memory |
| Compactions at idle priority | 1.01 (0.98-1.01) | No |
| Lookups linger for a period, to share a trip | 1.01 (0.99-1.02) | This young store made too few to tell. Try it on [an old one](../runs/first-hour.md) |

Resting spends much of what is saved on more turns, from 55 to 85% CPU. So in that band the CPU at a fixed rate understates every gain.

## Request ids

Ids of one millisecond sort by a hash, so a busy shard's went to a tree that was meant for stragglers: about 6% of a profile of `puts` on 12 shards. They now stay in the order of arrival, under a hash index.
That also reordered a snapshot's ids, which the fixtures caught, so its reader now sorts them.
On `chat` the build before took 1.00 (0.92-1.01) of the CPU. We also began an index that lies inside a buffer, and dropped it unbuilt, since the table's misses were about 1% of a profile.
