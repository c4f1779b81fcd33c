# RocksDB, or an engine of our own

## The problem

At `d949b89` the cost of a write climbed as the store grew, until the nodes refused millions of requests. Lookups cost more than compaction.
We prefer a good library, so the rule was fixed beforehand: our own engine replaces RocksDB only if it sustains at least 1.3 times the
rate, or alone meets the targets, and only once it is [qualified](../runs/engine-qualification.md).

- **A** is RocksDB (`03fa121`): direct I/O, blocks of 4 KiB, filters of 14 bits that are pinned for checkpoints and cached for the rest, and merges in pieces.
- **B** is [immutable runs](../../docs/internals/engine.md), compacted a partition at a time.

Both have the same formats, compaction rule, row cache and I/O scheduler, and one binary ran both.

## The comparison

**Measured** with `python3 benchmarks/compare sustained-chat --rate R --duration D --set 'engine="runs"'`, or `"rocksdb"`: 40,000 shards on three nodes of
two cores, each capped at 2.5 GiB. Each row is one run, and they alternated. The first four lasted 100 s, on about `77acf07`, and the others 120 s, on
an earlier build of both.

| Writes/s | | Windows over 25 ms | Median and worst window's p99, ms | CPU µs a write | Of that, checkpoints + compaction + lookups | Disk bytes a user byte |
|---|---|---|---|---|---|---|
| 90,000 | A | 3 of 10 | 21, 28 | 47.7 | 2.7 + 4.8 + 12.9 | 5.1 |
| 120,000 | A | All; 42,556 requests failed | 248, failures | 40.3 | 2.8 + 4.4 + 11.0 | 4.4 |
| 120,000 | **B** | **None** | 15, 24 | 31.2 | 2.4 + 0.7 + 0.4 | 3.8 |
| 140,000 | B | 6 of 10 | 39, 528 | 26.7 | 2.1 + 0.8 + 0.4 | 4.0 |
| 110,000 | A | 8 of 12 | 33, 159 | 42.1 | 2.9 + 4.7 + 10.6 | 5.0 |
| 110,000 | B | 1 of 12 | 12, 655 | 30.8 | 2.2 + 0.7 + 0.5 | 4.3 |
| 150,000 | A | All; 1.3 million requests failed | Failures | 36.5 | 3.1 + 4.7 + 9.0 | 4.5 |
| 150,000 | B | All | 98, 268 | 26.3 | 2.5 + 0.8 + 0.5 | 4.3 |

The nodes had their cores to themselves, but the machine's other cores were full and its disk was shared. One run of B cost 35.6 µs and missed most of its
windows at only 85,000 writes/s, beside a run of A and other programs. The generator itself stalled for 635 ms in B's run at 110,000, and for 416 at 140,000. So trust
the CPU more than the tail. These runs are also far short of the ten minutes that "sustained" means, and stored under 5 GB.

## The choice

**B.** It held 120,000 writes/s where A did not hold 90,000, which is over 1.33 times. At equal rates A's whole node cost 1.29, 1.37 and 1.39 times as much,
though overload flatters A by making its batches larger. The engine's own threads cost 4.4 to 5.5 times as much.

Most of the gap is in lookups. B's filters answer "absent" on the host's thread, and its cold reads go to the disk in batches. A sends every miss to
another thread, where filling a room's row makes an iterator over every run. A little of B's work is therefore counted under the host: up to 1.3 µs.

Neither reached 35,000 writes/s for each core here. With B the limit is the host's thread, at 16 to 18 µs a write on this loaded machine.

## What else A was given

Side by side, at 85,000 and 120,000 writes/s, with all nodes short of CPU:

| | Lookups, µs a write |
|---|---|
| The page cache, blocks of 8 KiB; against direct I/O with every filter and index resident | 10.7, and 14.4 at the end; against 9.5 and 10.5 |
| Direct I/O with filters and blocks in one cache; against all resident | 11.0 against 12.0 |

So we kept direct I/O, and sized the cache to fit the filters. We did not try asking RocksDB's filters on the host's thread, `MultiGet`, or joining a log's
packs, which a compaction filter cannot do. A never learned to purge, or to say which keys a bad block held.

## Wrong guesses

- **That the whole node would hardly notice.** The design study found 1.2 times, with a host that cost twice as much.
- **That small compactions would make a full disk easy for B.** It first did worse than A [in those drills](storage-pressure.md).
