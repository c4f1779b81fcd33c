# What held up writes during a merge

Superseded: these merges were RocksDB's, which [an engine of our own](engine-choice.md) has replaced. Pacing is now [one scheduler's](storage-pressure.md).

## The problem

`puts` served 359,000 writes/s within 25 ms in steps of 3 s, and held only 80,000 for a minute. The bad window came
[with the first wide merge](smoothing.md#what-ninety-seconds-showed).

We logged every turn and every sync of over 10 ms, sampled the threads' stacks in those moments, and traced each request to the disk
(`perf record -a -e block:block_rq_issue,block:block_rq_complete`). There were five causes, and the first was not the merge at all.

All figures are **measured**, on three nodes of 4 cores that share one virtual disk. Unless a table says otherwise, they are single
runs of `puts` at 300,000 writes/s, on a machine that had other work on other cores.

| Cause | What we saw | Now |
|---|---|---|
| The allocator | Every 4 s it returned free pages on whichever thread called it next. A turn spent 15-44 ms in `madvise` | A thread of ours returns them first (`01576c6`) |
| The kernel's reading ahead | A merge asked for 256 KiB, and the disk was asked for up to 3.7 MiB, from 18 files at once. Syncs took up to 123 ms | A checkpoint that nobody reads is evicted once ingested. The largest read is 0.5 MiB (`39b478e`) |
| Writes of 1 MiB | A sync is up to three requests, and each queued behind every checkpoint and merge. A window's p99 was 15-21 ms | 256 KiB: 8-13 ms (`39b478e`) |
| Deleting | Discarding one file of 64 MiB held the disk for 14 ms. Under `chat`, both bad windows after the first had a merge's end in them | Files are held open, and shortened by 4 MiB at a time (`39b478e`) |
| A merge beside a checkpoint | Under `chat` at 180,000, 25 and 31 syncs in a minute took over 10 ms | Merges rest meanwhile, and make up for it after: 0 and 1 (`517e7e8`) |

RocksDB does tell the kernel not to read ahead. But ingestion opens the file once without that hint. As we understand it, that leaves
a marked page in the cache, and whoever reaches the mark sets off a larger read, with a new mark. `read_ahead_kb` was 8,192 here, so
a disk with the usual 128 would hardly show it.

## The result

Three alternating rounds on an otherwise idle machine: `puts` at 250,000 writes/s for 90 s from empty, which takes in one wide merge and most
of a second. Both builds wrote 533 MB/s when they refused nothing, so the gain is not work put off past the end.

| | Worst 10 s window's p99, ms | Median window's | Refused | CPU µs |
|---|---|---|---|---|
| Before (`1b3c32b`) | Refusals, 50, 44 | 135, 20, 16 | 1,593,366; 0; 0 | 23.5, 21.0, 19.4 |
| **After (`517e7e8`)** | 19, refusals, 16 | 11, 23, 10 | 0; 49,960; 0 | 23.2, 21.2, 20.6 |

So 250,000 held in two runs of three, where it had held in none. The refusals look like [the slow spells](#the-disk-has-slow-spells) below.

**`chat` did not gain**, as far as we can tell. These rounds alternated on the busy machine, whose host took more time from most of
the later build's runs. The first window is left out, as warm-up.

| | Worst window before, ms | After | CPU µs before | After |
|---|---|---|---|---|
| 170,000 writes/s on 40,000 shards, 90 s | 33, 23, 27 | 37, 24, 38 | 42.5, 38.6, 39.6 | 43.4, 43.6, 42.8 |
| 120,000, 120 s, each node capped at 2.7 GB | 24, 64 | 32, 31 | 39.2, 41.5 | 40.4, 51.1 |

The checkpoint's thread costs about 0.3 µs more for its smaller writes. We could not separate the rest of that CPU from the noise.

Ten minutes of `chat` at 200,000 writes/s on 400 shards, once on the idle machine, had no election and no refusal, where an earlier
run had 95 elections. We never caught those in the act. The rate did not hold: 17 of the 60 windows were over 25 ms, and the worst was
110. Nine came in a row while free space fell fast, so we suspect the deep merges. The disk was never over 75% busy for 20 s.

## The options

Commit `6cdc2f7` has each of them, chosen by the variables shown. It has the eviction and the gradual deletion, writes 1 MiB at a time and
uses one thread for a merge. `puts` ran for 66 s, and the first window is left out.

| `puts` at 300,000 | Windows' p99, ms | CPU µs for merging |
|---|---|---|
| As described, twice | 15-21; a slow spell | 1.9; 1.7 |
| Merges 1.25 times as fast as checkpoints, not 1.5 (`HEAD=125`) | 15-20 | 1.8 |
| Direct reads (`DR=1`) | 14-21 | 1.6 |
| Direct reads and writes (`DR=1 DW=1`), while the host was busy | 20-28 | 1.5 |
| Six checkpoints to a merge (`WIDE=6`), while other work took a third of the cores | 26-86, then refusals | 3.3 |
| Writes of 256 KiB (`WB=256`) | 8-13, then a slow spell | 1.8 |
| **And two threads for a merge, as before (`SUB=2`)** | 10-14, then a slow spell | 2.1 |
| Writes of 256 KiB, all direct | 9-12 | 1.5 |

One thread may be a little better, but a long merge that began with one could not hurry later, so we left that alone.

Direct I/O got two rounds more, on the idle machine: `chat` at 130,000 writes/s for 100 s, each node capped at 2.1 GB.

| | Worst window after the first, ms | CPU µs | Read from the disk, MB/s |
|---|---|---|---|
| **Buffered** | 22, 24 | 46.9, 46.5 | 148, 148 |
| Direct reads | 20, 24 | 46.6, 45.6 | 178, 176 |
| Direct reads and writes | 48 (the host was busy), 20 | 51.1, 45.4 | 171, 171 |

That is a tie. With memory to spare, direct I/O doubled what `chat` read from the disk, so merges stay buffered.

## The disk has slow spells

In about half of the runs at 300,000, after 25 to 40 GB had been written, the disk took two to three times as long for each megabyte, read or
written. It then gave about 500 MB/s, for half a minute in the runs long enough to see the end. The log and the checkpoints alone need
440 at that rate. We suppose that its host's cache had filled, but did not reproduce it without Flotilla. It would explain the second
merge that [we could not explain before](smoothing.md#what-ninety-seconds-showed).

Resting during checkpoints helps here too, since a slow disk is nearly always writing one. A spell cost 5,440 refusals with it, and
1.6 million in a run without, which also had direct I/O. That only borrows time. Once runs pile up, merges hurry, and a disk that stays slow refuses writes as before.

## Wrong guesses

- **That direct I/O avoided the slow spells.** Its first four runs had no refusal, and the fifth had the longest spell of all.
- **That the wide merge was too wide.** Its width only multiplied the reading ahead.
- **That a collapse under a memory cap came from the cap.** Other programs had taken half of our cores. We now count those in every run.
- **Dirty pages, and the file system's journal.** Merges already waited for their own writes, and this file system has no journal. On one
  that has, discards come later and together, and gradual deletion is unmeasured.
