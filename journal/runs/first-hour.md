# A minute and an hour with loops

Both are of `5f78add4`, a plain build: 40,000 shards on three nodes of two cores, each capped at 2.5 GiB, with default settings.

## A minute holds on a quiet machine

[Twenty runs of a minute had all missed](../decisions/hand-over.md#what-holds). With one cluster at a time, on a machine whose cores waited under half a second in each run for the host's, `chat` held 125,000 writes/s in all six.
The builds took turns, each under its own generator, after 30 s of warm-up.

| | Worst window's p99 (ms) | µs a write |
|---|---|---|
| `5a2d934e` | 19.5, 18.6, 14.2 | 29.3, 30.7, 29.5 |
| `5f78add4` | 13.4, 13.1, 13.8 | 32.1, 31.4, 31.7 |

So those misses point to the host, and to four clusters on one disk. Eight cores were not tried here.

## The hour missed

`chat-steady` at 110,000 writes/s, which is 18,300 a core against a target of 40,000. The nodes, the generator and the floor had 12 cores to themselves.
The machine's other 20 were compiling and testing throughout, at a load of 70 to 160, on the same disk. Three profiles of 12 to 45 s were taken of the nodes.
[Every window](first-hour.csv) is listed, beside the worse of the floor's two windows that it overlaps.

| Minutes | Windows over 25 ms, of 60 | Median window (ms) | µs a write | Loops | Compaction | Lookups | Calls that failed | `state/` (GB) |
|---|---|---|---|---|---|---|---|---|
| 0-10 | 8 | 17 | 37.5 | 23.9 | 2.1 | 1.0 | 0 | 5.3 |
| 10-20 | 29 | 24 | 39.3 | 22.9 | 3.4 | 2.9 | 0 | 6.5 |
| 20-30 | 39 | 36 | 41.2 | 23.4 | 3.9 | 3.9 | 242,238 | 7.2 |
| 30-40 | 60 | 99 | 43.8 | 24.1 | 4.5 | 4.8 | 323,711 | 7.9 |
| 40-50 | 53 | 82 | 43.7 | 23.7 | 4.6 | 5.3 | 388,527 | 8.3 |
| 50-60 | 46 | 46 | 43.0 | 22.9 | 4.5 | 5.7 | 45,075 | 8.6 |

235 windows of 360 missed, and the floor itself passed 25 ms in 29 of its 370. There were 3.5 million refusals and one election. No answer was wrong, and no node took over 2,208 MB.
The last ten minutes cost 9% more than the second ten, against a target of 5%. A node wrote 5.5 bytes for each byte of value, against 4.

- **All the drift is in the engine.** Cursors never expire, so the store grows. The rows filled their room after ten minutes, and it then shrank from 1,100 to 930 MiB in twenty more.
- **A lookup cost about 80 µs,** since nearly each woke a thread and went to the disk alone: 10,529 lookups made 9,087 trips. By the 38th minute a node made 2,000 a second.
- **The nodes were at 75 to 85% of their cores from the 25th minute.** That is where [checkpoints competed with the loops](../decisions/full-cores.md), and where [a slow spell cut the limit on requests](../bugs/slow-links-looked-like-overload.md). The second has been fixed since.
- **Turns of 50 to 400 ms were not traced.** In a profile of 45 s, nine gaps of 22 to 50 ms showed no page fault, reclaim or lock. The loop had lost its core, to a thread or to the host.

## A second hour missed too

The same load on `ea23b7ea`, a plain build with [rows that keep no expired records](../decisions/expired-rows.md). The other 20 cores ran builds, seeds and faults, at a load of up to 270, and shared the disk. [Every window](second-hour.csv) is listed.

| Minutes | Windows over 25 ms, of 60 | Median window (ms) | µs a write | Compaction | Lookups | Calls that failed |
|---|---|---|---|---|---|---|
| 0-10 | 8 | 19 | 38.2 | 2.5 | 0.9 | 0 |
| 10-20 | 36 | 30 | 39.4 | 3.4 | 1.8 | 377,038 |
| 20-30 | 40 | 33 | 40.8 | 3.9 | 1.9 | 0 |
| 30-40 | 44 | 35 | 41.3 | 4.3 | 2.6 | 83,143 |
| 40-50 | 38 | 29 | 42.0 | 4.4 | 3.4 | 0 |
| 50-60 | 29 | 25 | 41.1 | 4.3 | 3.8 | 472,924 |

195 windows of 360 missed. There were 1.2 million refusals and 50 elections, which were not traced. The floor's p99 was 13.6 ms, but 2,430 ms in its worst window, so the machine itself stalled.
The last ten minutes cost 4.3% more than the second ten. A node wrote 5.5 bytes for each byte of value, and took at most 2,214 MB.

## A third hour

`chat-steady` at 120,000 writes/s, with the guided build that has [fewer bursts](../decisions/background-bursts.md). The other 20 cores were at a load of up to 250, and shared the disk. [Every window](third-hour.csv) is listed.

| Minutes | Windows over 25 ms, of 60 | Median window (ms) | µs a write | Compaction | Lookups | A node's lookups a second | Rows (MiB) | Engine's caches (MiB) |
|---|---|---|---|---|---|---|---|---|
| 0-10 | 2 | 11.2 | 30.9 | 1.9 | 0.7 | 190 | 1,068 | 129 |
| 10-20 | 10 | 13.3 | 32.6 | 2.7 | 1.1 | 308 | 1,030 | 185 |
| 20-30 | 2 | 14.5 | 35.0 | 3.5 | 1.8 | 651 | 962 | 228 |
| 30-40 | 0 | 15.4 | 35.4 | 4.0 | 2.5 | 1,203 | 920 | 256 |
| 40-50 | 2 | 15.5 | 35.5 | 4.0 | 3.1 | 1,691 | 915 | 276 |
| 50-60 | 13 | 16.6 | 36.4 | 3.7 | 4.4 | 2,598 | 622 | 295 |

29 windows of 360 missed, and the worst took 10027 ms. There were 2,012,961 refusals, 1,150,683 failed calls, 9 elections and 0 wrong answers.
The last ten minutes cost 11.7% more than the second ten. A node wrote 5.2 bytes for each byte of value, and took at most 2,265 MB.

- In 20 of those windows, all three nodes had a sync of over 25 ms. In the 25th minute the device's writes averaged 142 ms for a second, with little to write and nothing to discard, and 26,176 requests were refused.
- In 8 more, the host took at least 3% of the nodes' cores. It did so in 21 of the windows that held.
- 1 had neither. The floor's p99 was 15.3 ms, and 2521 in its worst window.
- Every failed call was in the 49th minute or the last 90 s, when the floor's own p99 was 0.5 to 2.5 s. The worst window's figure stands for over 1% of failures.
