# The state engine: buffers, sorted files and tiers

This entry is about RocksDB, which [an engine of our own has since replaced](engine-choice.md). The commit `efec1dc` holds both, with the
last version of the RocksDB engine (`03fa121`), and chooses it by `engine = "rocksdb"`. Run the commands below there.

Every write is applied on three replicas and read on one, so a design costs 3 × write + 1 × read. That sum chose
between the options below. There were two rounds. The [second](#the-second-round-reads-from-a-cold-disk) capped the
memory, and overturned the first one's verdict on caching.

## How it was measured

`crates/shard/examples/chat.rs` runs one replica of every shard through the chat mix, without Raft or a network:

```
cargo run --release -p flotilla-shard --features rocks --example chat -- --shards 40000
```

All figures are measured CPU µs from single runs, kernel and compaction included, unless marked otherwise. The machine
was a 32-core virtual machine overloaded by other work (load 15 to 300), with all the data in the page cache. The rows
of one table ran side by side and can be compared. Different tables cannot, and none is what a quiet machine would give.
The 16-64 KiB records are left out of the mix, and no run was long enough for a request id to expire.

The losers are in commit `2b215ad`, chosen by the environment variables shown. These comparisons ran compaction at normal
priority (`NICE=0`), since on so busy a machine it otherwise starves.

## Where the first round ended

20 million writes, each with its read; 2.3 GB of values.

| Shards | Write | = apply | + freeze | + commit | + merges | Read | = host | + 80% get | + 20% latest ten | Written | On disk |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 40,000 | 5.75 | 1.58 | 0.20 | 1.35 | 2.61 | 16.0 | 1.37 | 7.1 | 45 | 10.0 GB | 3.0 GB |
| 400 | 4.43 | 1.01 | 0.01 | 1.05 | 2.36 | 13.0 | 1.07 | 5.9 | 36 | 10.2 GB | 2.9 GB |

The design study's floor for a write was 1.35-2.0 µs, without request ids or reads. We hoped for 0.3 µs in `apply`, and
the best seen was 0.72 (400 shards, no reads). Its profile is flat, and is heaviest where memory is first touched: the
shard, its index, the end of its page, the end of its ids. Not comparing keys on a write and sizing each buffer from the
last one took it from about 1.8 to 1.5 at 40,000 shards. Prefetching across a turn's commands is untried.

## Buffers and sorted files, against the memtable

5 million writes, 40,000 shards. The memtable got one sorted batch per 1,000 writes, and stored no request ids.

| | Write | On the host's thread | Read |
|---|---|---|---|
| **Buffers, one ingested file per checkpoint** | 4.29 | 1.77 | 8.7 |
| Memtable, universal (`MEMTABLE=1 STYLE=2 TRIGGER=10`) | 6.39 | 4.86 | 19.6 |

Part of the gap in reads is not the memtable's fault: that side had partitioned filters in every file, and was allowed
ten sorted runs where the other averaged four.

## Levelled, universal, or our own tiers

6 million writes, 400 shards, with checkpoints and files an eighth of their real size (`SCALE=8`, `--checkpoint-mib 8`),
so that 0.9 GB has the shape of 7 GB. The tiers did not yet have their second rule against floating runs (see below).

| | Write | Read | 3 × write + read | Written | Sorted runs | Free disk needed |
|---|---|---|---|---|---|---|
| Levelled (`STYLE=1`) | 6.93 | 15.5 | 36.3 | 5.5 GB | 7.2 | One piece |
| Universal (`STYLE=2 TRIGGER=10`) | 4.42 | 19.7 | 32.9 | 2.8 GB | 9.9 | As much as there is data |
| **Our tiers** | 5.03 | 18.3 | 33.4 | 3.6 GB | 7.5 | A third of what is free, or one piece |

Levelled writes the most, and we expect it to fall further behind as data grows. Universal is the cheapest, but may
rewrite everything in one job, so a half-full disk can stop the node, and a full one can never get space back. So
`engine/rocks/tiers` picks merges itself. It merges like universal while there is room, and otherwise has RocksDB push
the runs down in pieces. In a model of filling 40 GB (its unit test), a byte is rewritten 3.7-4.4 times, and commits
never wait as long as one merge is four times as fast as the checkpoints arrive.

The first version wrote 4.8 GB in one run and 9.4 GB in the next. We blamed the rule for choosing runs and rewrote it,
which changed nothing. A trace showed the cause: with merges always under way, each new run landed on a higher level
than the last, until all 63 were used up. RocksDB will not move a file to another level without rewriting it when a
compaction filter is set. Hence the two rules against floating runs, and a model in which merges take time.

Pushing down is slow, because RocksDB rewrites what it pushes at each level on the way. 2.4 GB in twelve runs on a
3.4 GB disk took over a minute and borrowed under 500 MB. A nearly full disk under heavy writes will stall them.

## The latest records: scanning, or a cache

5 million writes, 40,000 shards. The cache held the last ten records of 32,768 logs, and each commit updated it.

| | Write | Read | Latest ten | 3 × write + read |
|---|---|---|---|---|
| **Scan** | 4.29 | 8.66 | 21.1 | 21.5 |
| Cache (`TAILS=32768`) | 4.38 | 7.54 | 15.7 | 20.7 |

The cache won by 4%, for a projected 80 MB and a second copy of the data that every view must agree with. We left it
out, wrongly, as the second round showed. The busiest rooms never reach it, because the
buffers answer them. Packing records into chunks was not built: a scan pays for a seek in each run that holds the log,
and chunks would not make those fewer.

## Request ids

| 5 million writes, 40,000 shards | Write | On disk |
|---|---|---|
| **Packs: one key per shard, checkpoint and two-second period** | 4.29 | 793 MB |
| One key for each id (`PACK=1`; its value repeats 12 bytes of the id) | 4.86 | 892 MB |

At 40,000 shards a pack holds only about six ids, so this is its worst case. In memory, each checkpoint's ids are a
sorted vector, 24 bytes each, which a fresh id only appends to. A busy shard keeps two seconds of them, and an idle one
none. Ids from the future stay in memory until their time comes; otherwise one would make every fresh id look old.

## Smaller things

- Probing filters was most of a get. One pinned filter and index per file took a read from 13.3 to 8.2 µs, but their
  memory grows with the data. Doing so only for checkpoint files is bounded, and gave 10.6. Partitions of 16 KiB instead
  of 4 gained another 5%.
- A 12 MiB block cache served reads about as well as 256 MiB (8.6 µs at 400 shards, 8.7 at 40,000), with the data in
  the page cache. Reads from a cold disk are unmeasured.
- `mmap` reads gave 6.1 µs against 8.2. We declined: mapped files count as the process's memory, and a failing disk
  becomes a signal instead of an error.
- RocksDB's file writer evicts each checkpoint from the page cache. Mapping the file to keep it there cost 0.4 µs more
  per write than reading it back, and reading it back also verifies it.
- A compaction filter ignores snapshots, so ours reads marks and floors from the oldest live view. Pointing it at the
  newest makes `compaction_leaves_what_an_older_snapshot_or_lookup_still_needs` fail, as it should.
- RocksDB opens a truncated manifest as if nothing were wrong. A small `SEAL` file, synced after each commit, says which
  checkpoint the manifest must reach.

## The second round: reads from a cold disk

In a real run the data is several times the memory. On our virtual machines a read from the disk costs 33 µs of CPU
(`dd iflag=direct`), and each merge makes all that it rewrites cold again.

These figures are measured CPU µs from single runs, on an otherwise idle 8-core virtual machine. Up to four ran side by
side, each in a cgroup of 1,500 MB that included the page cache, with `--shards 40000 --writes 15000000 --cache-mib 384`
(2.3 GB on disk). The example now reads only a third of the shards, as a node does. "All" is 3 × write + reads. A run
ends with merges unfinished, so their cost is understated, and two runs of one build can differ by 2 µs in "All".
Compare rows within a group.

Commits `4f487c4` and `341d498` hold the losers, chosen by the environment variables shown.

| | Commit | Merges | Read | All |
|---|---|---|---|---|
| *Four at once, which starved the merges* | | | | |
| The first round's engine (`ROWS=0`) | 1.30 | 2.03 | 24.4 | 39.7 |
| **Rows** | 1.58 | 1.65 | 10.4 | 25.4 |
| **and mimalloc under RocksDB** | 1.54 | 1.67 | 9.3 | 24.3 |
| with blocks aligned to pages (`ALIGN=1`) | 1.51 | 1.73 | 9.4 | 24.4 |
| with direct I/O for all but lookups | 1.25 | 1.54 | 11.3 | 24.9 |
| with checkpoints of 128 MiB | 1.37 | 1.41 | 8.1 | 21.5 |
| *Three at once, with checkpoints of 128 MiB* | | | | |
| As above | 1.35 | 1.62 | 8.2 | 22.2 |
| **A commit that prefetches** | 1.07 | 1.65 | 8.1 | 21.2 |
| *The same, again* | | | | |
| Merging four runs at once | 0.95 | 1.46 | 7.7 | 19.7 |
| One read in seven fills the block cache (`FILL=7`) | 0.98 | 1.46 | 7.6 | 19.6 |
| **Merging six at once** | 1.00 | 1.06 | 7.1 | 17.9 |
| *Four at once, with a block cache of 17 MiB, as if the data were ten times larger* | | | | |
| Blocks of 4 KiB | 1.09 | 1.74 | 9.2 | 22.7 |
| and index partitions of 4 KiB (`META=4`) | 1.11 | 1.47 | 9.7 | 22.3 |
| **Blocks of 8 KiB** (a tie when the index fits: 20.9 against 20.6) | 1.06 | 1.32 | 8.9 | 21.0 |
| *Two at once: where it stands* | | | | |
| **The defaults** | 0.87 | 1.25 | 6.6 | 17.1 |
| Checkpoints of 128 MiB | 0.85 | 0.88 | 6.4 | 15.6 |

### Rows

[The row cache](row-cache.md) has since replaced this. `engine/rocks/rows.rs` remembers what reads found: an item, its absence, or a log's trim mark with its latest records.
A hit is answered on the host's thread, with no lookup. Each commit updates the rows that exist, and skips shards that
were never read, so followers and write-only loads pay nothing. Rows take two thirds of the cache.

| Read, and all | Blocks only | Rows |
|---|---|---|
| Chat | 16.0, 28.5 | 8.2, 20.6 |
| 7 reads for each write (6 million writes) | 7.0, 59.9 | 3.8, 38.2 |
| Flat popularity (6 million writes) | 7.3, 19.0 | 7.7, 19.1 |
| 4 KiB records (1.2 million writes) | 22.7, 67.2 | 11.6, 60.1 |
| Three real nodes of two cores, 75,000 writes/s, `batch_delay = "4ms"`: all their CPU for a write | 53.6 | 48.2 |
| The same at 65,000 writes/s, with adaptive batching | 60.8 | 60.9 |

In that last pair the read threads fell from 28% of a node's CPU to 17%, and the total did not move. We suppose that
adaptive batching spent what was saved on more and smaller turns.

The real nodes' resident memory under chat at 40,000 shards peaked at 1.1 GB after 200 s at 65,000 writes/s with
`memory` at 2 GiB, and at 750 MB after 80 s at 70,000 with 1 GiB.

### Direct I/O

With room for all the data in the page cache, direct merges and unread checkpoints made a write 0.6 µs cheaper and a read
3.8 µs dearer (22.5 in all, against 20.5). So merges stay buffered, though under `puts` the kernel's share of them would
fall from about 40% to 13%.

Checkpoints are written directly, since RocksDB's writer evicts them anyway. They are read back, which also verifies
them, only while the engine is being read. Without reads that took a commit from 1.27 µs to 0.75, and on real nodes under
`puts` the checkpoint thread fell from 15% of the CPU to 9%. A bad write is then found by the next merge's checksums.
([Later](smoothing.md) the reading back stopped verifying, too.)

### Left as it was

The first and the last of these were [taken up later](smoothing.md), and the reading back was dropped.

- **Checkpoints of 128 MiB** are the largest saving that remains, since 40,000 shards add three keys each to every
  checkpoint. They double what a restart replays, so `checkpoint_bytes` leaves that choice to the operator.
- **Request ids in a column family of their own** would spare merges about a quarter of their keys (projected). The
  Rust binding cannot ingest into two families atomically, and a snapshot would have to seek in hundreds of files.
- **Packing a room's cursors or records, and batching gets,** were not built. What remains of a read is a flat profile of
  cache misses in filters and indexes, and the disk.
- **The background threads' scheduling.** On two cores a node, the p99 of a second rises from about 13 ms to 40 at each
  checkpoint. We blamed the checkpoint's thread, but `SCHED_IDLE` and long time slices changed nothing. Merges went from
  nice 19 to 10, so that a busy node cannot starve them; one pair of runs gave a p99 of 50 ms before and 41 after.
