# Loops on separate machines

## The questions

On 12 machines of eight cores, `5a2d934e` refused 2.5% of the calls at 1.5 million writes/s, with five cores of each idle. Three nodes on one machine now hold 560,000 for 10 s,
but one machine has no cores for more, and its nodes have two neighbours, no network and one disk.

1. Does a loop for each core end those refusals, with ten neighbours a node?
2. What does a write cost there, and so how far are we from 1.5 million on six?
3. Does a rack's return still refuse calls?

The first run found [a bug](../bugs/slow-links-looked-like-overload.md) that hid the answers, so we asked again with it fixed.

## The runs

`chat` on 40,000 shards, in plain builds with default settings, by `benchmarks/scale/machine.sh`. The nodes were shared virtual machines of eight cores in six racks, each with a generator of three or four cores.
Their traffic went through tunnels, and those, the disks and the hosts took 1.3 to 3.8 cores of each. Each row is one run at 1.5 million writes/s, after 10 s of warm-up. **None held.** No answer was wrong.
The first row had other machines than the rest.

| Build | Nodes | For | Served | The floor's p50, p99 (ms) | Writes' p50 by generator (ms) | µs a write | Refusals, and the main limit |
|---|---|---|---|---|---|---|---|
| `5f78add4` | 12 | 60 s | 1,448,000 | 10, 29 | 22 to 53 | 29 | 12.9 million, `requests` |
| `e0592944` | 12 | 60 s | 1,468,000 | 14, 57 | 29 to 65, and one 383 | 32 | 2.4 million, `storage`. Three nodes made nearly all |
| The same, with a rack cut off for 12 s | 12 | 60 s | 1,382,000 | | 42 to 149, and one 4,489 | 36 | 15.5 million, `storage` |
| The same | 6 | 40 s | 1,116,000 | 11, 28 | 41 to 5,014 | 26 | 21.2 million, `storage` |

The first count is the generators'. The others are the nodes', warm-up included.

1. **The loops are no longer the limit. Checkpoints are.** One is due every second or so on 12 nodes, and oftener on six, where nodes refused a quarter of the writes while using 4.4 to 5.2 cores.
   Whether a checkpoint waits for a core, for its syncs or for its pacing was not traced.
2. **Six machines cannot do it at this cost.** 250,000 writes/s at 25 µs is 6.3 cores, which is all that these machines had left.
3. **The return still refuses calls.** Five neighbours were still refusing 25 s later, and the longest stall was 5.6 s. The cluster had no room to spare before the cut.

## Four settings on the same machines

Each ran once, for 20 s after 10, in this order, in the build with switches (`d31d1757`). Eight of the twelve generators' reports were lost, so these are only the nodes' counts.

| | Refusals | At `storage` |
|---|---|---|
| Loops on any core | 1,192,000 | 0 |
| [Each on its own share](../decisions/full-cores.md), as now | 363,000 | 341,000 |
| And checkpoints in idle time for longer, as in `e0592944` | 1,786,000 | 1,637,000 |
| The same, with `checkpoint_bytes = "256 MiB"` | 30,000 | 0 |

So the third was taken out again. The fourth is the thing to try next: a checkpoint's size should probably grow with the cores, if a restart stays as quick.
