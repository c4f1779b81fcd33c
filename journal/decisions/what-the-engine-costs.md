# What the engine costs the main job

[The table of where the time goes](../runs/shapes-with-rows.md) gave the engine 37% of the cores in `chat`, and 31 µs for each write of `fleet`, whose target leaves it about 10. Sealing had been added since the last profile, and had never been measured on either shape.

## First, a wrong number

That table sorts threads by name, and took every name that it did not know for the engine's. It knew the first loop, `host`, and not the later ones, `loop`. So a busy node's second loop counted as engine.
These are `perf`'s samples of `09a65b19`, without LTO, on three nodes of two cores. The machine's other cores were busy, which about doubles each time. `fleet` had its whole store, four clients and a maximum age of 40 s.

| µs for a write and its reads | Loops | Front end | Log | Lookups | Checkpoints | Compaction | The engine's share |
|---|---|---|---|---|---|---|---|
| `chat` at 150,000 writes/s, in memory, from 35 to 50 s | 21 | 2.7 | 1.1 | 0.4 | 4.4 | 1.1 | 19% |
| `fleet` at 60,000, from 70 to 100 s after a cold start | 43 | 9.3 | 4.0 | **15** | 4.4 | 2.0 | 28% |

So in `chat` the loops are the largest part, and in `fleet` the engine's cost is mostly lookups.

## The floor

These are **estimates**, for a write on three replicas. Half of the writes are records of 200 bytes, and half are keys of 32.

| | How it is counted | µs |
|---|---|---|
| A checkpoint | An entry and a request id from cold memory, sorted, copied twice and checked, at 0.3 µs. One row is updated, at 0.3 | 1.2 |
| Keys' merges | Each is rewritten about three times, at 0.1 µs | 0.45 |
| Records that expire | Each is read once, at 0.1 µs | 0.15 |
| Records that stay | Each is rewritten twice and compressed once, at 0.3 and 1 µs | 2.4 |
| `fleet`'s history | 0.066 pages, each two reads of 5 µs and 10 µs of copying and checking | 1.3 |

That is 3.1 µs for `fleet`, if memory holds every key and every room's latest ten, and 4.1 for a `chat` that is never trimmed.

## What each change gains

The tables below are from `crates/shard/examples/aging`, which now has `fleet`'s traffic and lists its jobs by family and cause. It is one node at a sixteenth of the size, for 420 simulated seconds, and these are the last 280. Counts repeat. CPU varied by a fifth between runs.

```sh
# fleet
aging DIR --rooms 62500 --offset 2.5 --shards 24 --memory-mib 64 --history 200 --max-age 120 --rate 4500 --reads-per-write 3 --seconds 420 --every 140 --jobs
# chat-steady
aging DIR --rooms 625000 --offset 2.5 --shards 2500 --memory-mib 64 --max-age 120 --rate 8100 --seconds 420 --every 140 --jobs
```

### Records that will expire

The engine already [left runs alone that it expected to die young](compaction.md#runs-that-die-young), but it learned that only from a compaction that had freed most of its input within 48 checkpoints. These records live for 27 to 46, and surveys add six more.
So the lesson was mostly not learned. Records were merged, the busy rooms' were compressed, and a minute later all were read again to be dropped. In `fleet` the merges that history's lookups paid for took them along too.

But nothing needs to be learned, since the rules are known. Each checkpoint now samples 64 shards' buffers, and tells the engine at what age seven eighths of its records' bytes will be gone. If that is within 96 checkpoints, its runs join no merge until then.

| | Jobs' bytes written for a byte of value | Of records, for a write | Jobs' µs for a write, on one node | Reads for a cold latest ten |
|---|---|---|---|---|
| `chat-steady` | 1.67 to **0.69** | 127 to 15 | 1.9 to 1.2 | 1.9 to 2.1 |
| `chat-steady`, in its first 140 s | 1.64 to 0.35 | 149 to 0 | 0.84 to 0.36 | 1.8 to 1.9 |
| `fleet` | 2.03 to **1.54** | | Within the noise | 2.3 to 2.7 |

The price is in the last column, since a room's few live records stay in as many runs. **On real nodes it was higher than here.** `chat-steady` at 130,000 writes/s leaves its rows only 190 MB, so busier rooms miss. From 100 to 150 s, compaction took 1.9 µs a write
where it had taken 3.9, but a lookup took 2.4 reads where it had taken 1.8. So lookups may now pay for merging such runs with each other, as they may for any others. **A wrong guess:** I expected them to do so seldom. From 130 s on they bring compaction back to 4.1 µs, against 4.3 before any of this, and reads about back to what they were. So with so small a cache, only the first two minutes gain.

| Option | Verdict |
|---|---|
| Learn lifetimes up to 96 checkpoints | On paper. It still wastes the first lifetime after every start. In `fleet` no survey finds the garbage, which is a thirtieth of its partition |
| A key space for logs that expire | On paper. A rule can change, and the log would have to move |
| Two runs from each checkpoint, by lifetime | On paper. It would serve a mixed load too, but merging runs that are not adjacent breaks their order for a log whose rule has changed |
| **A hint for the whole checkpoint** | Chosen. A wrong one costs one late merge. With over an eighth of lasting records, there is none |

### Merges that lookups pay for

They were priced by their bytes, but a byte of keys takes three times as long to merge as a byte of records: 7 ns against 2.5. Keys now count threefold. In `fleet` that took jobs from 1.54 bytes for a byte to **1.25**, and a cold get from 1.25 reads to 1.35.

### Large rows flooded the cache

In `fleet`, one read in 50 opens a quiet room's latest 50, and left a row of 10 KB. Those were nine tenths of the bytes that entered the cache. New rows share a quarter of it until they are read again, and that quarter turned over in about 8 s.
A quiet room's keys are read every 20 to 60 s, so they never stayed long enough to earn a place. A full cache now admits a new row of over 2 KiB only by chance, as AdaptSize does for web caches.

| The chance | Reads that miss: gets, latest ten, history, % | All |
|---|---|---|
| Always | 4.2, 1.9, 1.7 | 7.8 |
| 2 KiB over its size | 2.8, 1.35, 1.9 | 6.1 |
| **The square of that** | 2.2, 1.2, 2.05 | **5.4** |

The price is that a busy room's latest 50 miss about 25 times before they are kept. No row has worse odds than one in 32.

Real nodes then still missed 0.2 reads for each write. Two things were left. The blocks and chunks of older pages entered freely, and were now the largest inflow. And the pages that had entered while the cache had room
stayed, since a hit earned a row of 10 KB a third of the credit of one of 800 bytes, and not a twelfth. These runs gave the rows half of `memory`, as real nodes do (`--rows-percent 50`), where those above gave two fifths.

| | Reads that miss: gets, latest ten, history, % | All | Reads of the disk for 100 reads |
|---|---|---|---|
| As above | 1.7, 0.8, 1.8 | 4.3 | 8.9 |
| Blocks too are admitted by chance | 1.35, 0.65, 1.6 | 3.6 | 7.8 |
| **And a large row earns credit by chance,** of 2 KiB over its size | 0.45, 0.3, 1.85 | **2.6** | **6.5** |

History alone is 2.2% of the reads, so this is near the floor of a cache that holds the keys and no history.

### How much of a room to read

A room's first two misses read one key each, and the third read all. Now it is read whole as soon as that takes no more reads than it has had misses, which the filters can tell.

| Gets that miss, as % of reads | In the first 140 s | Later | Reads for each, later |
|---|---|---|---|
| At the third miss | 8.7 | 2.2 | 1.36 |
| **By the filters** | **6.0** | 2.55 | 1.33 |
| Always at the first | 5.9 | 3.1 | 1.93 |

**It is a small loss once the cache is full,** and lookups' CPU was the same within the noise. It is kept for the cold start, since a restarted cluster refused 205,000 reads in its first 20 s at 60,000 writes/s, with too many lookups waiting.

## Runs that were left behind

A tier comes due at 18 to 30 runs, and a small node's compaction takes at most 24. It took the smallest stretch of them, which could be in the middle. The few on the old side then lay between two large runs, and joined no merge until the next tier, 24 times later.
That is how a store of 375 checkpoints came to have 90 runs in a partition with nothing due. A compaction now takes the oldest stretch that is within a half of the smallest.

## A start paid for merges

A lookup counted a detour for each run whose filter it had to read from the disk. After a start that is every run, until a job has loaded the filters, which takes many seconds in a store of 120,000 runs. So the first lookups bought merges that saved nothing.
Such a read now counts only if the filters do not fit in their memory.

## A disk that filled before any merge

Sealing began with the first tier, after about 24 checkpoints. A small disk could fill before that, and then no checkpoint came, so it stayed full of records that would have sealed to half their size. While room is scarce, a partition is now merged whole
once a third of its inline bytes have had no such merge, unless the last one sealed little.

## Smaller things, not measured apart

- A run keeps eight bytes of each segment's end side by side, so that finding a segment visits one and not seven.
- A get asks the filters before it sets up a walk. Every cold read of a log begins with a get of a mark that is seldom there.
- A read of a whole log no longer searches each run's landmarks.
- A partition remembers that it cannot be split. Finding that out again was a twentieth of the jobs' CPU.
- A compaction's timetable counts its entries as well as its bytes. By bytes alone, a merge of keys was always behind, and so never gave up its core.

## On real nodes, and the windows that they miss

This is one run on a quiet 32-core machine, without LTO, on three nodes of two cores each. The build had the hint of lifetimes and the first rule of admission, and none of the later changes. Each second's p99 was set beside the threads' CPU and the disk's counters.
`fleet` had four clients without TLS, at 72,000 writes/s. **It shared one disk with `chat-steady` at 130,000, which was a mistake, and both collapsed.** The build before these changes ran `chat-steady` at the same time, with its files in memory.

| `fleet`'s seconds, by their p99 | p99, ms | Lookups, % of a core | Checkpoints | Compaction | Syncs over 6 ms | A write to the disk, ms | MB written |
|---|---|---|---|---|---|---|---|
| The best quarter | 22 | 118 | 25 | 6 | 9 | 0.6 | 293 |
| The second | 34 | 121 | 30 | 19 | 111 | 1.7 | 300 |
| The third | 145 | 127 | 24 | 14 | 159 | 7.1 | 288 |
| The worst tenth | 1,655 | 126 | 22 | 13 | 136 | 10 | 260 |

**The cause was the count of reads, and not a burst of the engine's CPU or writes.** Those are the same in good and bad seconds. The two clusters' lookups came to about 55,000 reads a second, near the 65,000 to 70,000 that such a disk gives, and the WAL's syncs queued behind them.
That feeds itself: waiting requests take memory, the rows give way (in `chat-steady` from 190 MB to 63), and more reads miss. All 2 million failed calls were refusals, nine tenths at the limit `cold_reads` and the rest at `storage`. No answer was wrong.
The later changes to admission were made for this, and take a quarter off `fleet`'s reads in process.

With no disk to wait for, the older build missed 9 windows of 30 in `chat-steady`, with 26 to 57 ms, and failed no call.

| Its seconds | p99, ms | Loops, % of a core | Checkpoints | Compaction | Lookups | Loops queued for a core | Turns over 6 ms |
|---|---|---|---|---|---|---|---|
| The best quarter | 16 | 298 | 53 | 31 | 25 | 56 | 2 |
| The third | 22 | 296 | 68 | 58 | 38 | 80 | 6 |
| The worst tenth | 39 | 316 | 71 | 51 | 39 | 107 | 32 |

There the cores are 85% full, and the engine's half a core more is enough to make the loops queue. Its compaction took 4.3 µs a write from 150 s on, where the new build's took 2.0. But the worst seconds came at 113 to 115 s, when the loops themselves took a fifth more and the engine did not.
That was not traced. At 134 s the allocator's thread evicted 127,000 rows at once.

`chat` at 200,000 writes/s, in memory and for a minute, cost 25.4 µs against 25.7. Its checkpoints take 4.0 and its compaction 0.8 in both builds, since it expires nothing. **So `chat` gained nothing.**

A second run had all the changes, and those made to the front end and the loops meanwhile.

- `fleet` had the disk to itself, and 200 clients without TLS, at 48,000 writes/s for 165 s from a cold start. It missed its first four windows, and then held 13, with 12 to 20 ms. No call failed.
  By the end lookups were down to 0.13 for a write, with 0.28 reads, and still falling. They took 10.7 µs, checkpoints 2.8 and compaction 1.3, so **the engine takes 15 µs where 10 were wanted.**
- `chat-steady`, in memory for 225 s, missed one window of 23, with 55 ms. That was again at 111 to 114 s, when the loops take a sixth more.
- A node with [the metadata of 3.5 TB](bookkeeping.md), in memory, served 99,917 of 100,000 writes/s with no failed call. It took 28.4 µs a write against a small store's 25.1, which is within the 15% wanted. **It opened in 4.8 s, where 3 were wanted.**

Not shown: `chat-steady` alone on a disk, or either shape for an hour.

## Not built

- **Cheaper checkpoints.** Their profile is flat: rows are a third, and no function is over a tenth. With 40,000 shards, a quarter of the entries are headers, the host's records and keys of request ids, and only larger checkpoints would thin those out.
- **Giving up on Zstandard for values that do not compress.** It is a twentieth of the jobs' CPU with random values. But a chunk is written once, so a wrong guess would cost disk for good.
- **Fewer checks against bad memory.** A merged key is hashed four times and decoded three times, which is about a tenth of a compaction.
