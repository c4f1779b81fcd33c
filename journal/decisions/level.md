# Staying level

[The first sustained runs](../runs/sustained.md) drifted by 8 to 27%, because the rest of the node grew to 1.1-1.3 GB and the row cache shrank. Checkpoints showed in the tail.

Everything here is **measured** unless it says otherwise: `chat` on 40,000 shards and three nodes of two cores, once each, mostly with the data in a tmpfs. The machine had a load
of 100 to 200, so CPU figures vary by a fifth from minute to minute, and tails by more.

## Where the memory was

We suspected a leak. An allocator that counted live bytes by size showed none. At 110,000 writes/s the node took 1,050 MB besides its rows and the engine's caches:

| | MiB | |
|---|---|---|
| Buffers and request ids | 490 | Two generations, of which each is counted as 128. A page was reserved at one and a half times the last, and then doubled |
| Replicas, the engine's caches and all else that is live | 180 | |
| Free blocks in the allocator's pages | 150 | |
| Resident, but in no page of the allocator's | 220 | Free parts of huge pages. Each of the row cache's 64 stripes ended in one, too |

So the rest rises for a minute or two, and then only with overload. **The drift came from what we did about it.** The rows gave up 1.6 bytes for each byte that the rest took. A brief overload
thus evicted them, and we take their misses to have prolonged it. Our first change (`73d4f71`) made that 2 bytes, from a higher start, and showed it plainly. With `memory` at 1,700 MiB and 150,000 writes/s:

| Seconds | 140 | 160 | 180 | 200 | 220 |
|---|---|---|---|---|---|
| Two for one: MB of rows, and of the rest | 536, 904 | 491, 911 | 453, 935 | 411, 941 | 183, 1,053 |
| ... lookups for a write | 0.007 | 0.024 | 0.044 | 0.067 | 0.125 |
| **One for one** (`f8c4dda`), and the changes below | 558, 843 | 618, 861 | 667, 848 | 679, 888 | The machine ran out of memory |
| ... lookups for a write | 0.005 | 0.006 | 0.006 | 0.007 | |

- A buffer adds small pages as it grows, and a stripe ends where a huge page does.
- Among rows that were never read, the small outlast the large. Before, losing a quarter of the bytes lost nearly half the rows. This was reasoned, and not measured by itself.
- The filters can say that a key is absent though its room is not, which spares a trip to another thread.

For five minutes the rest is now flat at about 850 MB, or 1,050 after an overload, but [in an hour it grew again](../runs/sustained.md#an-hour-of-chat-steady). **That is not small.** Half of it is still two generations of buffers.

## A shard's memory is recycled

Between two checkpoints a shard takes about fifteen writes. It then freed six to eight cold allocations, and made as many again, on the host's thread. Now a busy shard fills two
sets of them in turn (`c86a555`), and one that goes quiet frees both. In a pair of profiles, the allocator and the checkpoint's visits went from 2.2 µs a write on the host's thread to 1.75.
We had hoped to save 2. At first each recycled vector crept up to the largest that chance had made it, and undid the saving in memory.

| Weighed on paper | Why not |
|---|---|
| One arena for a lane | Writes would go to warm memory, but every call on a shard would need its lane, and a page that is still open could not be shared with a reader |
| Rolling checkpoints, each of an eighth of the shards | It **projects** to half the buffers, and no bursts at all. But a small family would get eight runs for one, and another level of compaction, unless the engine's partitions followed the eighths. This is the next thing to try |

## Background work yields its core

A niced thread still runs for milliseconds once it has a core, and a request wakes a dozen threads. Two runs at 130,000 writes/s switched between designs every 9 s, so that all met the same noise.
These are the median, and the ninth decile, of each second's p99, in ms:

| | First run | Second run |
|---|---|---|
| Flat out, and niced | 14.5, 34 | 12.5, 42 |
| Checkpoints sleep between steps | 11.1, 23 | |
| ... and compaction rests twice as long as it works | 10.6, 18 | 12.0, 25 |
| Checkpoints yield between steps | 9.9, 20 | |
| ... and compaction after each 256 KiB | | 13.1, 26 |
| **... and compaction every few hundred entries** (`00e7f29`) | | 10.3, 23 |

The designs differ by no more than the noise, and their CPU was the same. We chose yielding since it leaves idle cores in use, and its median write was half a millisecond quicker. The sleeping
version was a few lines, and was not kept. A thread that always yielded would starve, so it yields only while it is ahead of a timetable set by the WAL's rate. The checkpoint's thread is no longer niced.
**Checkpoints and compaction have not been shown to be gone from the tail:** the best seconds still have a p99 of 5 ms.

Nodes still checkpoint in step. Bringing each node's first checkpoint forward by up to two thirds made one story fail, about a follower that applies slowly. We had no measured gain to set against that, and left it out.

The row cache's pass is still about two fifths of the checkpoint's thread. Its profile is flat, and the largest part seems to be the first touch of new pages.

## Must a write read the disk?

Puts and appends never do. In `chat` only trims can, and they make 0.001 fetches for a write. A guard does, on all three replicas: 0.7 fetches for each write of `ycsb-f`, and a quarter of its CPU.
Half of their reads went to partitions that were read whole only to be found too large, which a large item now shows at once. The leader could put what it knows of a key into the command,
with the version as of which it knows it. That is not built: it changes a format, and a leader's bad row would then decide for every replica, where no scrub could see it.

## Blocks among the rows

Scans, reads from a position and values over 32 KiB now keep their blocks (`b6da04c`). A cache of their own in the engine would have needed a share of memory, and could not have given it back at once.
So they lie in the row cache's table, and compete with rows by size and hits. A block is admitted only once its read has succeeded, or each retry would count as a hit. A scan also reads
what it expects to need in its first trip.

These ran on the disk, with 4,000 shards, 3 GiB of values and nodes capped at 768 MiB, page cache included. The rates are writes/s. CPU is µs for a write and its reads, at a fixed rate, before large items got their
own rows and scans one allocation. The searches had steps of 2 s, on a disk that others used.

| | Held, `d949b89` | Held, now | | CPU, `d949b89` | CPU, now | ... of which lookups and fetches |
|---|---|---|---|---|---|---|
| `ycsb-a` | 31,900 | 56,300 | 1.8 | 127 | 108 | 29 to 20 |
| `ycsb-b` | 5,100 | 7,700 | 1.5 | 876 | 741 | 307 to 167 |
| `ycsb-e` | 333 | 531 | 1.6 | 11,800 | 10,500, and 6,700 in the end | 7,100 to 4,700, and 2,500 in the end |
| `ycsb-f` | 26,600 | 37,500 | **1.4** | 195 | 180 | 93 to 62 |

Each is one search, so a ratio is good to about a fifth. At the fixed rate `d949b89` also held 400 of `ycsb-e`, and the last build missed it with a p99 of 30 ms. A scan now makes one read of the disk.

## Five minutes on the disk

`benchmarks/compare sustained-chat --rate 140000 --duration 300`, at `0c85271`. **It did not hold:** 21 windows of 30 missed. Other programs took up to half of the nodes' cores for 70 s, and 2.1 million requests
were refused meanwhile. Even in the 200 s after that, 12 windows of 20 missed, the worst with 148 ms. The machine's other cores and its disk were busy throughout.

Nothing drifted. A write cost 26.3 µs, and 25.7 in the second minute against 27.1 in the last. Lookups went from 0.5 µs to 0.7. The rest of the node stayed between 990 and 1,100 MB after the overload, while rows
grew to 990 MB. But they had only just begun to be evicted, so **this says little about the tenth minute.**

`aged --cap-mib 512 --fill-gb 2.5 --rate 70000 --duration 40` held, with a worst window of 24 ms. That is a store of only eight times the cap, for 40 s. A write cost 53 µs, of which lookups
took 14, **no less than [before](row-cache.md).**
