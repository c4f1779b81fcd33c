# Importing, and what each operation costs

The progress key is superseded by [a ledger for each log](../bugs/import-repeated-an-edited-file.md), and that by [parts that the user names](import-parts.md). The figures are from before that.

## A rerun must add nothing twice

| Option | Verdict |
|---|---|
| Request ids made from the line numbers | A shard forgets an id after ten minutes |
| A checkpoint file beside the input | It cannot be saved atomically with a batch, and a pipe has no place for it |
| Compare with what the log already holds | It leaves nothing behind, but a record that was since erased or trimmed would come back, and live messages would pass for imported ones |
| A progress key that is named after a hash of the file | Mending one bad line would begin a second import |
| **A progress key in each partition, named after that partition's first line, which holds a count and a hash of the lines so far** | Chosen. Each batch sets it under a guard, so two imports at once are safe too. Scans show the key |

A file is checked whole first. Otherwise one in newest-first order would leave its newest record in each log, and the sorted file would then be refused.

## The first version waited for the disk

Lines are read 64 MiB at a time and grouped by partition. With 1,000 rooms that was fast at once. With 100,000, most batches hold a few records, and it took 12,400 records/s on a busy machine.
Each batch needs its log's last record. That alone had no shortcut: each replica made one fetch for each command, one after another, and each fetch searched all of the shard's buffers.
Now, if the buffers hold no record of the log, the filters, the cached tail or a read ahead answer, and a fetch skips the buffers (`8c9b2cc4`). The guard on a log's end gains the same.
That commit also has a listing scan through small partitions, in place of two seeks for each. The gains were not measured apart.

## Figures

`python benchmarks/operations --large 400000` at `2775ba03`, three runs on an otherwise idle machine. Three nodes of two cores shared one disk, with 64 shards, on loopback. The clients could use those cores and ten more.
It alternated with `fdc5d1b9`, from before that change, which did not finish within 100 s in any of its three runs and so gave no figures. These took 43 to 45 s.

| Import of 800,000 records of 150 bytes, to rooms of uneven popularity | Records/s | Its rerun |
|---|---|---|
| 1,000 rooms | 302,000 to 318,000 | 475,000 to 505,000 |
| 100,000 rooms | 173,000 to 184,000, which misses the target of 200,000 | 223,000 to 266,000 |

The rest are medians in ms of calls made one at a time, as the range over the three runs. A small room has 200 records and 200 keys, and a large one 100,000 of each. Both had just been imported.

| | Small | Large |
|---|---|---|
| Go: 50 keys with `ScanPage` | 0.49 to 0.55 | 0.84 to 1.07 |
| Go: the same by leaving `Scan` early, as before | 0.73 to 0.87 | 1.98 to 3.00 |
| Go: the latest 50 records | 0.47 to 0.54 | 0.44 to 0.49 |
| Go: 50 records from a time | 0.56 to 0.63 | 5.2 to 5.4 |
| Go: a put | 0.79 to 1.08 | 0.78 to 0.95 |
| Go: replace | 0.83 to 1.06 | 2.2 to 4.5 |
| Go: erase | 0.86 to 0.95 | 2.0 to 2.8 |
| Plain stub: 50 keys in reverse | 0.94 to 1.15 | 0.88 to 1.04 |
| Plain stub: erase | 1.3 to 1.5 | 2.4 to 4.3 |
| Python: 50 keys in reverse | 0.88 to 0.95 | 1.2 to 2.1 |
| Python: a put with a TTL | 1.1 to 1.3 | 1.1 to 1.3 |
| Python: a partition's logs | 0.89 to 1.00 | 1.6 to 1.8 |
| Python: drop all keys | 1.5 to 1.9 | 1.2 to 1.6 |
| Python: a scan just after that | 1.2 to 1.7 | 23 to 33 |
| Python: then drop the partition | 1.6 to 1.7 | 1.3 to 1.8 |
| The command, with its start: from a time, in reverse, list, replace or erase | 7.4 to 10.3 | 8.7 to 17.2 |

| A sidebar: the latest record of 200 rooms | ms |
|---|---|
| Plain stub in Go, `ReadMany` | 3.5 to 6.0 |
| Plain stub in Go, one call after another | 126 to 144 |
| The Go client | 3.3 to 3.6 |
| The Python client | 5.6 to 9.9 |

Listing 1,000 partitions by prefix, among about 87,000, took 620 to 730 ms. The Rust client was timed only through the command.

## Every interface

The benchmark now makes the same 15 calls through the command, a plain stub and all three clients. One trial on a busy machine, with 50,000 records and keys in a large room, looked only for gross gaps.
No interface stood out, beyond the command's start. A read from a time, an edit or a list of logs took up to three times as long in a large room. Drops showed no trend.

## The command's own thread

With 100,000 rooms, a profile put 60% of the command's time on the one thread that both made and sent the batches. It allocated twice more for each line, since the first clone of a `Bytes` does.
`89409ffd` has lines share their allocations, makes each write once, sends on a second thread, and reads the first window while the file is being checked. Those four were not timed apart.

`benchmarks/operations --large 400000`, three runs of `fa2efa54` beside `0f45116e`, which changed cores each time. Each had nodes of two cores and four for its clients, with three clusters on the disk.

| Thousands of records/s | Before | After | Rerun, before | After |
|---|---|---|---|---|
| 1,000 rooms | 452, 377, 396 | 562, 508, 520 | 562, 495, 550 | 830, 714, 712 |
| 100,000 rooms | 159, 172, 166 | **248, 231, 245** | 244, 247, 235 | 279, 286, 299 |

The same runs of `0f45116e` timed every operation. Each cell is the worst of the three in ms, for a small room and a large one. Drops and the reads after them are single calls, and the rest medians.

| | Rust | Go | Plain stub | Python | The command, with its start |
|---|---|---|---|---|---|
| 50 keys in reverse | 0.5, 0.5 | 0.7, 0.7 | 1.0, 0.6 | 1.1, 1.2 | 9.3, 10.6 |
| 50 records from a time | 0.5, 0.6 | 0.6, 1.2 | 1.0, 0.7 | 1.0, 4.2 | 11.5, 14.6 |
| A partition's logs | 0.5, 0.6 | 0.6, 0.8 | 0.9, 0.5 | 0.9, 2.0 | 8.9, 9.9 |
| A put with a TTL | 0.8, 0.8 | 1.1, 0.9 | 1.3, 0.9 | 1.2, 1.3 | 8.6, 11.8 |
| If a key exists | 0.8, 0.8 | 1.0, 0.9 | 1.2, 0.9 | 1.3, 1.4 | 8.7, 7.9 |
| If a log ends there | 0.8, 0.8 | 0.9, 1.0 | 1.2, 1.0 | 1.3, 1.4 | 10.5, 8.0 |
| Replace | 1.2, 1.2 | 1.2, 1.5 | 1.7, 1.3 | 1.6, 2.4 | 11.4, 8.7 |
| Erase | 1.2, 1.3 | 1.2, 1.4 | 1.8, 1.3 | 1.5, 1.7 | 11.3, 9.9 |
| Drop all keys | 0.9, 1.1 | 1.0, 1.1 | 1.4, 1.1 | 1.4, 1.4 | 10.6, 10.6 |
| A scan just after that | 0.6, 0.6 | 0.6, 0.6 | 0.9, 0.7 | 0.9, 1.1 | 8.9, 9.4 |
| Drop the log | 1.1, 0.9 | 0.9, 1.1 | 1.4, 1.0 | 1.3, 1.4 | 10.4, 10.7 |
| A read just after that | 0.5, 0.4 | 0.6, 0.5 | 0.9, 0.5 | 0.8, 0.7 | 11.4, 13.3 |
| Drop the partition | 0.9, 0.8 | 1.1, 1.0 | 1.5, 0.9 | 1.4, 1.3 | 11.5, 10.7 |
| A sidebar of 200 rooms | 2.4 | 3.1 | 3.6 | 6.7 | 12.0 |

The worst by far was [a listing of partitions](listing.md). Python ran first, when the large rooms had only just been imported.

## What is left

- A read from a time, or an edit, in a large room that was just imported. In a profile of the first, three quarters of the nodes' time went to searching the pages of the buffers, once for each step of the bisection. A checkpoint should end that, which was not measured.
- A scan passed over each dropped key until compaction had removed it; [since narrowed](bulk-reads.md#dropped-keys). A page could end early, as a listing's does, but a script that asks for one key and gets none would take the range for empty.
