# Compaction in the engine of runs

With RocksDB, one compaction rewrote up to 7 GB, on all three nodes in the same minute, and the WAL waited behind it. We wanted compactions that
stay small however large the store, about one rewrite for a record, and garbage that goes even when no write names it. [docs/engine.md](../docs/engine.md)
describes the result.

Figures are measured, from single runs on a virtual machine that other work had overloaded. The tables come from `crates/engine/examples/fill.rs`,
which writes only records, shaped like `chat`'s, on one thread and in simulated time. Its counts of bytes and reads repeat exactly; its CPU times do not.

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
has any of it, and they are a sixth of the bytes. Without jitter, the second tier came due everywhere at once: 187 MiB after one checkpoint, against 106.

## As the store grows

`--gigabytes 20 --checkpoint-megabytes 64 --fan-in 24`, on the disk, in a process that peaked at 169 MiB:

| On disk, GiB | Runs | Filters, MiB | CPU µs a record: commit, jobs | Rewrites | Cold latest-ten: reads, CPU µs |
|---|---|---|---|---|---|
| 4.2 | 16 | 10 | 0.09, 0.17 | 0.77 | 0.6, 11 |
| 12.3 | 23 | 27 | 0.09, 0.22 | 0.98 | 1.5, 17 |
| 20.3 | 28 | 44 | 0.11, 0.25 | 1.00 | 2.3, 31 |

It then opened in 74 ms. *Projected* to 400 GB: two rewrites, about 400 partitions of 40 runs, 80 MB for the lists of segments, and a start of
about 1.5 s if it grows in proportion. The filters would take 900 MB, so most would be paged, and a lookup would read up to a page for each old run.

Opening a log's runs four at a time, newest first, was meant to halve a cold latest-ten's reads. For rooms drawn evenly it saved about a tenth
(2.45 against 2.87, where the second store was 5% larger), since most have fewer than ten records. What it does do is bound the reads of a busy room.

## Finding garbage

Counting at each commit, as we did for RocksDB, cannot see a record that expires by age, and its counters must be saved. Sampling sees every kind
alike: it picks entries by their bytes, and asks whether a newer run, a tombstone or the shard's rule would remove them. Each find also says which runs
must be compacted together to be rid of it, so expiry picks the oldest runs alone, and overwrites pick a wider span.

With a maximum age of 120 checkpoints (`--gigabytes 6 --checkpoint-megabytes 8 --fan-in 24 --max-age 120`), a record was rewritten 1.06 times, and the
files peaked at 1.39 times the live data. Thresholds of 10%, 20% and 33% for the whole store gave identical results, which we had not expected: runs
became four fifths garbage, and went at next to no cost, before any threshold was reached.

Runs of request ids go the same way. We did not build dropping them unread, by their dates. That needs a scan of every header, which by our estimate
costs as much as reading the ids once, and one idle shard could hold it back.

## Wrong guesses

- The rule was first given a snapshot that moved on with each commit, so that a long job would pin no old runs. But an age from one checkpoint with the
  time from another can condemn a live record. Now a job starts a fresh rule after each commit.
- Surveys first all ran together every 15 s, so their compactions did too. They are now spread evenly.
- A filter of rooms alone made a get in a room of 100 keys read a block from every run. Whole keys cost too much for cursors, so a run has them
  only if its entries are large, or many to a room.
