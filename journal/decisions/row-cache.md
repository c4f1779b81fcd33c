# The row cache, and cold reads

## The problem

In the design study's ten-minute soak, lookups grew to 22 µs for each `chat` write, more than checkpoints and compaction together. The
budget is about 2. The first round's cache had a row for each key, at 145 bytes for a 32-byte cursor. It lived inside the RocksDB
engine, so the simulator never ran it, and it had a sixth of `memory`. Guards did not use it. Each miss took a thread, and a message
to the host, of its own.

## What we chose

- **The cache stands in front of any engine** (`shard/cache/`). The host owns it, and every commit goes through it.
- **A row for a room's items, and one for each log's tail.** A room over 4 KiB has a row for each item instead.
- **A checkpoint makes the rows of new rooms**, if their shard is being read and the filters show that they are new. The filters
  also answer for rooms that do not exist. So in a young store almost nothing leaves the host's thread.
- **Rows borrow memory.** They take what the rest of the node leaves, from a sixteenth to three quarters of `memory` (`node/allocator.rs`).
- **Lookups are retried, not suspended** (`shard/batch.rs`, `disk/batch/`). Each notes the blocks that it lacks and gives up. One
  io_uring submission reads them all, and each runs again. Without io_uring the same code runs on more threads.

Measured on the engine of runs, three nodes of two cores, in single runs on a machine with a load of over 100. That inflates every
CPU figure, so compare them only with each other.

| | Reads that miss memory | Disk reads for a read | The read pool's CPU µs a write |
|---|---|---|---|
| `chat`, 40,000 shards, 2.5 GiB caps, 80,000 writes/s, the last of 120 s | 0.9% | 0.010 | 0.55 |
| Aged, 30,000 writes/s, with io_uring | 22% | 0.54 | 13 |
| The same with `io_uring = false` | 23% | 0.59 | 25 |

The aged store is `chat` at a sixtieth of its size: 160,000 rooms, filled evenly with 5 million writes, and 15 MiB of rows for 1 GB of data. Its read
p99 was 15 ms with io_uring and 53 without. **It misses the budget by far.** A third of its cost is in one kernel function, which we take to be
the virtual disk being notified, with only 8 reads to a submission. A tenth is comparing keys in cold indexes. The young run was too short to fill its cache,
and did not hold 25 ms.

## How much of a room to read

A run's filter held only rooms, so a get read a block from every run that had any of the room's cursors. We expected that reading the whole
room would then cost nothing extra, and it did not. The mistake was to accept that cost. Most cold rooms are read once before they are evicted.

| Aged, with its data in a tmpfs, after 15 s | Reads that miss | Disk reads for a read | `chat`, young: reads that miss |
|---|---|---|---|
| The whole room at its first miss, in "shard, node: a row for each room, and cold reads in batches" (`afb5c8a`) | 22% | 1.03 | 0.4% |
| **One item at the first two misses, and whole keys in the filters of sparse runs** | 27% | 0.64 | 1.0% |

The young store's read pool cost about the same both ways. Most of what remains should be latest-tens, whose records lie in several runs.

## Eviction

CLOCK, with two changes. Rows that were never hit keep a share of the bytes to themselves, so that a flood of them evicts nothing else.
And a hit earns a small row more credit than a large one.

We ran the real table, at 100 MiB, on a tenth of one node's full rooms. A miss counted as 3 disk reads for a room and 4.5 for a tail. These are
**modelled** disk reads for a read. *Drift* gives each rank to a new room every 4 million reads. In *bursts*, half the reads repeat a recent room.

| Share for rows without credit | Credit | Steady | Drift | Bursts |
|---|---|---|---|---|
| None | One bit: plain CLOCK | 0.669 | 0.709 | 0.485 |
| None | Up to 7, by size | 0.585 | 0.701 | 0.449 |
| A quarter | Up to 3 | 0.581 | 0.771 | 0.465 |
| **A quarter** | **Up to 7, by size** | 0.556 | 0.758 | 0.450 |
| An eighth | Up to 7, by size | 0.542 | 0.844 | 0.464 |
| A sixteenth | Up to 7, by size | 0.546 | 0.937 | 0.487 |

An eighth is best for the benchmark, whose ranks never change, and 11% worse when they do. No share at all adapts fastest, but lets one scan empty the cache.

## The table's memory

The prototype boxed each row. We did not build on that, since rows grow as rooms fill: they would leave the allocator with pages that one row pins, and
shrinking the cache would give nothing back. A ring that rows are appended to was rejected on paper, since each checkpoint rewrites the hot tails and would
turn it over in about 20 s. Instead, rows lie in size classes within a mapping of their own, and move when a page can be freed. The gauge counts
all of those pages, and the index.

Stripes of 4 MiB were a mistake. At its least size the cache then had 16 pages in each, for about 20 classes, and held 3,000 rows in 12 MiB. With stripes of
16 MiB it holds 12,000 in 15.

With `memory = "560 MiB"` and uniform reads, rows grew to 197 MiB. A flood of 4 KiB inserts took them down to 33, and the node's resident memory
was never sampled above 417 MiB, as a mean of the three.

## What went wrong

- Threads that read in batches outran the host, and answers that nothing counted took a node of 512 MiB to 889. A thread now waits while 4 MiB of them are undelivered.
- The cache kept the last view, for its filters. Once views stopped following compactions, that would have held back space and purges on an idle node.

## Not built

- Scans, reads from a position and values over 32 KiB have no rows. Their blocks [are now cached](level.md#blocks-among-the-rows).
- A shard that has just gained a leader starts cold.
