# The speed of snapshots

Superseded in part: snapshots now go [straight to segments](straight-to-segments.md).

## The problem

A node holds 40 GB, and has no spare replica for some shards until all of it has been copied. The target is 300 MB/s, for shards of 100 KB
as for one of 1 GB. The drills `refill-small` and `refill-large` empty one node of three and time its refill with 1 GB. Both ran at 107 MB/s.

**The target has not been shown.** Every figure here is measured, but on six cores that other work kept full, with a load average of 65 to 160
on 32 cores. The CPU figures are fairly firm. The rates are lower bounds, and those under load are mostly noise.

## What held it back

1. **The budget** ended at 128 MiB/s, and took 3.5 s to get there. It now ends at 512 MiB/s. It grows by half on each beat until it first meets
   strain, as TCP's slow start does, and is open at once if no neighbour has clients.
2. **A sender read 256 KiB and then waited for a turn of its host,** with 2 MiB of credit renewed every 10 ms. An errand now reads up to
   1 MiB, and credit is renewed as frames arrive. Small snapshots go in the order of their slots, with three batches being read at once.
   A batch is sized by the snapshots before it, since the old guess from the log's length could be wrong either way by any factor (`3f84f4d`).
3. **Each 32 MB that arrived started a whole checkpoint:** 35 for one refill. Under load each would save every live replica again, at the pace of
   the WAL, while the senders waited. Snapshots now have commits of their own, which are numbered like checkpoints and release no log (`fab90d7`).
4. **The I/O scheduler** saw slow syncs on a busy disk, and cut the refill to 58 MB/s, though no client was waiting for any sync. It would
   have done the same to a stalled shard's snapshot. Snapshots now give way only to clients that do not need them: 196 MB/s (`18dc234`).

## Figures

Medians, and the range where there was more than one run. "Before" has the earlier layout of keys too, so part of the gain in CPU is that of packed records.

| Shards | Code, engine and storage | MB/s | CPU s/GB to send | To receive |
|---|---|---|---|---|
| 10,000 of 100 KB | Before: RocksDB, in memory | 106 (106-107) | 12.0 (11.4-16.7) | 6.3 (6.0-7.5) |
| | RocksDB, in memory | 245 (198-254) | 6.4 (5.2-6.7) | 3.6 (3.5-3.7) |
| | Runs, in memory | 215 (207-224) | 4.5 (4.3-4.8) | 3.2 (3.2-3.3) |
| | Runs, on the disk, with direct I/O | 146 (144-153) | 8.3 (8.0-8.4) | 2.7 (2.6-2.8) |
| One of 1 GB | Before: RocksDB, in memory | 107 | 3.6 (3.5-3.7) | 6.8 (6.6-7.0) |
| | Runs, in memory, just after the fill | 147 (136-159) | 5.8 (5.2-6.3) | 3.0 (2.9-3.1) |
| | Runs, on the disk, with direct I/O | 171 (101-178) | 2.7 (2.6-6.8) | 2.6 (2.4-2.7) |

The receiver's busiest thread, its host, takes 1.5 to 1.7 s a GB, so a free core should take over 500 MB/s (projected).

With 15,000 `chat` writes/s going on, the budget backs off and nothing was gained. No request failed in any run. In every one, before as after,
the second in which the node returned had a p99 of 72 to 99 ms.

| Under load | MB/s | p99 before, ms | During |
|---|---|---|---|
| Before: RocksDB, one run | 60 | 11.2 | 18.7 |
| RocksDB, three runs | 41, 41, 63 | 9.6-14.1 | **23.1-25.8** |
| Runs, two runs | 58, 82 | 10.7 | 16.3-19.7 |

## Scans that can be opened again

A snapshot opens a new scan for each chunk. A scan that can be resumed would have had to pass through the engine, the overlay and the sieve. Opening one again was made cheap instead.

- **It searched every page of the shard's unsaved buffer,** which a profile put at 57% of the sender's CPU. After 64 scans an overlay now builds one index of all its pages (`7419386`).
  With `refill-large` in memory, just after the fill, sending went from 6.6 CPU s/GB to **2.5**, and from 126-161 MB/s to **210-286** (measured, two runs each, on an overloaded machine).
- **It read again what the last scan had read ahead.** Only two reads of each scan went through the read-ahead cache, and 97% of that cache was kept for what is used again and again.
  Every read now takes a fixed stretch of 192 KiB through a cache that is mostly a queue (`3872ba2`). **This has not been measured on a disk.**

`refill-small` ran at 183 and 357 MB/s in memory.

## What is left

- **A large shard is read by one thread, which never reads while it computes.** Reading several ranges of tokens at once would mend that.
- **Small shards cost the sender nearly twice as much from the disk as from memory.** Each is a short range in every run, and the engine reads ahead through
  the slots of shards that another node is sending.
