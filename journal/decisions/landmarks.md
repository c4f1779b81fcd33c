# Landmarks, windows and catalogues

## The problem

In a store of 40 GB an old page took 29 reads, and a page by date far more. An empty increment and a listing of 11 rooms each read the whole store, and a backup read it seven to ten times.
Four scripts show the same at 800 MB, with 3 million records and checkpoints of 2 MiB. Each figure is one run on a shared machine. They count bytes, which the load on it changes only by holding compaction up.

| Scene | Release 0.3 | Now | By which change |
|---|---|---|---|
| 500 pages by date, against 500 by position | 6.6 times the bytes | 17 MB against 15 | Landmarks, and the search |
| An empty increment | 832 MB of 790 | 4 MB of 774 | Landmarks |
| A whole backup, eight shards at once | 8,043 MB of 814 | 640 MB of 760 | Windows |
| A listing of 11 rooms by prefix | 743 MB of 813 | 763 MB of 864, 217 of 468 and 621 of 735: **a miss** | Catalogues |

Nothing here was measured at 40 GB. The options that were not chosen were only reasoned about.

## Landmarks

A shard's positions come from one counter, and its runs are in order of age. So a run has a narrow range of each replica's positions, and 56 bytes for each replica say which.

- **They bound the positions in keys, and not those of records.** A pack is keyed by its newest record, so no value need be decoded, and the engine can work out a scan's range from its keys alone. No reader of logs had to change.
  The price is that a job which writes new keys into an old run must widen that run's landmarks. A purge does.
- **Times are only hints.** Exact ranges of dates would need one for each era, and imports break them. With a hint, a wrong time costs a read and never a record.
- **A small run of many replicas has none.** With 40,000 shards on a node they would take more memory than the run's filter.

The old search halved the positions, and read a pack at each step. A leap between terms made that worse, since it leaves most positions unused. The new one interpolates between landmarks, and looks at the pack on each side of its guess.
If one is old and the other is not, it has finished, and has read the block that the page begins in. Both bounds move to real records, so a leap costs one step.

## Windows

A copy opens a new scan for each chunk, and counted on a shared cache to still have what the last one read ahead. That cache was sized for two scans.

| Option | Verdict |
|---|---|
| Divide the cache among the scans that there are | They must agree on the lengths of its stretches, which would change as scans come and go |
| Keep the cursors open between chunks | They would hold runs that a purge or a full disk must be able to take back |
| **Keep each cursor's bytes, by the segment's id** | Chosen. They hold nothing on the disk, and may change in length at no cost. Scrubs can use them too, since they read those bytes themselves |

The first version still read everything twice, in a test of twelve copies with windows of one block. A run's cursor usually waits at the start of a block, while the scan goes on from a key that the index puts in the block before.
A window now also notes a key that all earlier blocks are below.

## Catalogues

Seeking without reading ahead was the first plan. It cannot help where a block has several rooms, as most do. Rooms are in the order of their hashes, so a listing must see every name.

| Option | Verdict |
|---|---|
| A family of names, which each checkpoint writes | The main job would pay for a rare call, and old stores would lack it |
| A second run of names beside each run | Splits, drops and purges would each have to keep it true |
| **A block of names in each segment** | Chosen. It is written, shared, purged and freed with its records, and the manifest does not know of it |

Checkpoints write none, since they have one or two records of each log. So a listing still reads the young runs whole, and all of a store whose logs have fewer than about three records in a segment. Keys have no catalogue, since a deletion could hide the one key that stands for a room.

**The listing's script failed at first.** [The cause was found later](what-the-engine-costs.md#runs-that-were-left-behind), and it now reads 128 MB of 666. On the busy machine its uneven checkpoints left 88 to 133 runs in a partition, where no tier forms below 96, so much of the store was in runs without catalogues. That is the likely cause, and was not proved.
Those listings took 14 to 25 s, and sought past each room that had keys in 17 runs, which opens all runs again. A listing now passes over 64 KiB of a room first. That was not measured.
Only a test shows the gain: once twenty even checkpoints are merged, a listing reads under a quarter of them.

## Not done

- A purge still reads every run.
- `backup --incremental` still reads the earlier files that it rests on. Checking them by size and ETag would save that, but would no longer find one that has rotted before an increment is built on it.
