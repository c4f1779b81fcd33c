# Compaction in the engine of runs

With RocksDB, one compaction rewrote up to 7 GB, on all three nodes in the same minute, and the WAL waited behind it. We wanted compactions that
stay small however large the store, about one rewrite for a record, and garbage that goes even when no write names it. [docs/internals/engine.md](../../docs/internals/engine.md)
describes the result.

Figures are measured, from single runs on a virtual machine that other work had overloaded. The tables come from `crates/engine/examples/fill.rs`,
which writes only records, shaped like `chat`'s, on one thread and in simulated time. Its counts of bytes and reads repeat on the same commit; its CPU times do not.

## What is compacted together

| Option | Why it lost or won |
|---|---|
| 32 fixed cohorts of slots, as in the design study | One huge or hot shard makes its cohort's compactions as large as itself, and a small store pays for 32 tiny runs. On paper |
| Partitions that split only when wholly rewritten | A rewrite for each doubling of the store. On paper |
| **Partitions that split by editing lists of segments** | They follow the data, even inside one log, and cost no I/O. Both halves share at most one segment of each run |

## When

Tiers are by size and not by a count of merges, because checkpoints differ a thousandfold and joined partitions mix their runs. The rule is one line:
adjacent runs are due when together they are *fan-in* times the largest of them. After 768 checkpoints (`--gigabytes 3 --checkpoint-megabytes 4`):

| Fan-in | Rewrites in each quarter | Runs in a partition | Disk reads for a cold latest-ten |
|---|---|---|---|
| 6 | 1.8, 2.8, 2.8, 3.0 | 11 | 0.45 |
| 12 | 1.4, 2.0, 1.9, 2.1 | 18 | 0.49 |
| **24** | 0.9, 1.0, 1.2, 2.2 | 36 | 0.53 |
| 48 | 0.9, 1.0, 1.0, 1.0 | 45 | 0.59 |
| 24, without jitter | 1.0, 1.0, 1.0, 3.9 | 20 | 0.41 |

Reads hardly depend on the fan-in, since a quiet room's records are in separate runs under any policy, and filters rule out the others. So records
get 24. We began with 16, whose second tier starts within the ten-minute benchmark. Items get 8, since a room's row must be read from every run that
has any of it, and they are a sixth of the bytes. Without jitter, the second tier came due nearly everywhere at once: 187 MiB after one checkpoint, against 106.

## As the store grows

`--gigabytes 20 --checkpoint-megabytes 64 --fan-in 24`, on the disk, in a process that peaked at 169 MiB:

| On disk, GiB | Runs | Filters, MiB | CPU µs a record: commit, jobs | Rewrites | Cold latest-ten: reads, CPU µs |
|---|---|---|---|---|---|
| 4.2 | 16 | 10 | 0.09, 0.17 | 0.77 | 0.6, 11 |
| 12.3 | 23 | 27 | 0.09, 0.22 | 0.98 | 1.5, 17 |
| 20.3 | 28 | 44 | 0.11, 0.25 | 1.00 | 2.3, 31 |

It then opened in 74 ms. *Projected* to 400 GB: two rewrites, about 400 partitions of 40 runs, 80 MB for the lists of segments, and a start of
about 1.5 s if it grows in proportion. The filters would take 900 MB, so most would be paged, and a lookup would read up to a page for each old run.

`compare fill` did the same to a whole node of 400 shards, capped at 2 GB, with records of 1,500 bytes. After each step it served 20,000 `chat` writes/s for 10 s, and was killed. The last step
resumed after a pause, at `3356e53`; the others are `22cc793`.

| `state/`, GB | Resident, MB | Restart, s | Disk bytes for a user byte, filling | Bytes read, and lookups' µs, for a write | Worst p99, ms |
|---|---|---|---|---|---|
| 11.0 | 662 | 0.36 | 3.1 | 911; 4.2 | 20 |
| 23.1 | 723 | 0.26 | 3.6 | 1,343; 7.0 | 68 |
| 33.8 | 788 | 0.48 | 3.3 | 2,126; 11.6 | 22 |
| 41.3 | 783 | 0.78 and 1.00 | 3.2 | 3,392; 14.7 | 46 |

Memory grew by 4 MB for a gigabyte, as filters and caches filled their budgets. Reads grow since rooms have more records to return, each in a run of its own; that ends at ten.
The last step was measured with 1.7 GB of compaction still due, and 124 runs in one partition. *Projected* to 400 GB: 4.3 bytes written for one, 80 MB more memory, and a cold latest-ten of
ten to twelve blocks, with a page of filter for each old run. The engine's share of the last restart was at most 0.47 s on a busy machine. If all of that grew in proportion, 400 GB would miss 2 s.

Opening a log's runs four at a time, newest first, was meant to halve a cold latest-ten's reads. For rooms drawn evenly it saved about a tenth
(2.45 against 2.87, where the second store was 5% larger), since most have fewer than ten records. What it does do is bound the reads of a busy room.

## Finding garbage

Counting at each commit, as we did for RocksDB, cannot see a record that expires by age, and its counters must be saved. Sampling sees every kind
alike: it picks entries by their bytes, and asks whether a newer run, a tombstone or the shard's rule would remove them. Each find also says which runs
must be compacted together to be rid of it, so expiry picks the oldest runs alone, and overwrites pick a wider span.

The first rule had two bars: runs went at once if they were four fifths garbage, and at one fifth while the store was over some threshold. But waiting always makes
a compaction cheaper, so the bar should fall with the space that is wasted. With `--checkpoint-megabytes 16 --checkpoint-seconds 3`, these are the files' peak as a
multiple of the live data, and the rewrites of a record:

| | All expire: `--gigabytes 4 --max-age 40`, second half | Some are trimmed: `--gigabytes 3 --max-age 30 --expiring-percent 40` |
|---|---|---|
| A threshold of 12% | 1.56, 1.27 | 1.28, 1.25 |
| 20% | 1.60, 1.15 | 1.40, 1.12 |
| 28% | 1.62, 1.15 | 1.50, 1.00 |
| **A bar of 1 − 3.2 × the store's garbage** | 1.54, 1.26 | 1.30, 1.21 |
| The same, with surveys every 5 s | 1.53, 1.36 | 1.27, 1.24 |

So the gradual bar lies on the same curve as the thresholds, and is kept because it has no step. **Records that live only 40 checkpoints miss the target of 1.5.**
A tier then spans more than half of a lifetime, and spare space is a sixth of so small a store. With 120 checkpoints the files peaked at 1.39, under the first rule.
On three real nodes under that rule, `chat-steady` at 80,000 writes/s with 64 MiB checkpoints kept 2.4 GiB in `state/`, of which we estimate 1.6 to be live.

## Runs that die young

That miss, and the rewrite, both come from merging records shortly before they expire. So a partition now notes the age at which its runs were last found
mostly garbage. If that is within two fan-ins of checkpoints (four, once it is known), younger runs are left alone, and only what survives is tiered. It is the
generational hypothesis of garbage collectors. With the same flags as above, in the last quarter:

| Lifetime, in checkpoints | Files over live data | Rewrites | Jobs' µs a record | Runs | Reads for a cold latest-ten |
|---|---|---|---|---|---|
| 40, before; after | 1.57; **1.33** | 1.23; **0.00** | 0.56; 0.26 | 15; 44 | 0.14; 0.19 |
| 65, before; after | 1.40; **1.26** | 1.16; **0.06** | 0.52; 0.25 | 17; 68 | 0.20; 0.31 |
| 90, which is tiered as before | 1.32 | 1.13 | 0.45 | 18 | 0.29 |

The price is more runs for a cold read. Deferring every first merge would need no evidence, but a growing store would then rewrite all of itself at once; that stayed on paper.
With a limit of three fan-ins, a lifetime of 65 flapped between the two regimes, and its files reached 1.49.

## Request ids

Each run of ids records its latest date. A survey asks whether every shard in the oldest runs has forgotten that date, and stops at the first that has not, so
asking is cheap. If all have, the runs are dropped unread. One idle shard can hold that back for a whole window, and then sampling finds the garbage as before.

A run is left to expire wholly only while its partition is under a fifth garbage. At first it always was. At a low rate one merged run held two thirds of the window's
ids, and `state/` came to 1.48 times a backup, against 1.37 without. Ids are still merged once. Never merging them would save a twenty-fifth of all that is
written, and make a snapshot read some 150 runs for each shard.

## A node at three tenths of full size

One node, 12,000 shards, 3 million rooms, 45,000 writes/s and checkpoints of 40 MiB, with its files in memory. The bytes are those that its threads wrote for each write, which has 116 of the user's.

| | WAL | Checkpoints | Compaction | For a user byte | `state/` over a backup |
|---|---|---|---|---|---|
| `chat`, 10 minutes | 211 | 172 | 145 | 4.55 | 1.24 |
| `chat-steady`, 16 minutes | 206 | 173 | 97 | 4.11 | 1.31 |

**`chat` misses 4.5 by 1% here.** The WAL pads each sync to a page, and took 188 bytes when its batches were larger, which would make 4.35 (*projected*). Records are rewritten
once, and the rest of compaction is items and ids. `chat-steady` was level from its fourth minute; the hour was not run.

Side by side for seven minutes of `chat-steady`, compaction wrote 143 bytes for a write at `22cc793` and 98 afterwards, and `state/` came to 1.27 and 1.18 times a backup.
**Its CPU did not fall:** 0.66 and 0.65 µs a write. Dead runs of records are still read and judged, log by log, and surveys take about 12 ms in each second, which is a quarter
of it at this size. The rest of the profile is flat.

## Trimming nine tenths

`compare trim --fill-gb 10`, on one node and a shared disk, under 20,000 `chat` writes/s. No request failed in either run.

| | Space back | Windows' p99 |
|---|---|---|
| Before | Not in 120 s: 5.3 of 10.9 GB were left | 14 to 21 ms |
| Late surveys only look; garbage hurries compaction tenfold, not without limit; deletion gets 256 MB/s | **84 s** | 14 to 53 ms. Three of the four windows over 25 were during compaction, and one was after all had ended |

Surveys had queued behind unhurried compactions, so for 40 s the engine did not know that it should hurry. Then discarding took 90 s. It must still read what it drops, so
the time grows with the store: 40 GB would take about four minutes on this disk (*projected*). Skipping the rest of a trimmed log would help only logs of megabytes, and is not built.

## On real nodes

`chat` at 120,000 writes/s on 40,000 shards for 150 s, with a fan-in of 16 and before compression. A write cost, for three replicas, 2.3-2.7 µs in checkpoints,
0.4-0.9 in compaction and 0.5-1.3 in lookups, after the first 30 s. Over a third of the checkpoint thread's time went on the row cache. The first profile of compaction had 13% in
zeroing read buffers, which are now reused. Writing a checkpoint shard by shard, and not space by space, was lost in the noise.

Compressed, a checkpoint's 40,000 host records take 1 MB, where the design study found 7. That matters since they are written twice: with checkpoints of 64 MiB, a write went from about 200 bytes to 186.

## Wrong guesses

- The rule was first given a snapshot that moved on with each commit, so that a long job would pin no old runs. But an age from one checkpoint with the
  time from another can condemn a live record. Now a job starts a fresh rule after each commit.
- Surveys first all ran together every 15 s, so their compactions did too. They are now spread evenly.
- A filter of rooms alone made a get in a room of 100 keys read a block from every run. Whole keys cost too much for cursors, so a run has them
  only if they are worth it: see `run/filter.rs`.
