# Space in the engine of runs

Deleting a compaction's inputs made the file system discard gigabytes at once, and took the read p99 to 400 ms in the design study. Yet space must come back
when most data is trimmed, erased bytes must leave the files, and a full disk must not stop the compaction that would empty it. Figures are measured.

## Allocating

| Option | Why it lost or won |
|---|---|
| A file for each run | Creations, deletions and a sync for each of about 40 runs in every checkpoint. On paper |
| Equal extents of 256 KiB | With tiny checkpoints the design study's prototype held 3.4 GB for 149 MB |
| **Extents of whole pages, lowest fit first** | A tiny run takes two pages. At 20 GiB, 2.2% of the files was spare, and nothing had been discarded |

A segment is contiguous and has its own index, so it can be shared by two partitions, or freed alone, and a run needs no table of its extents.

## Giving back

Moving live extents down, so that files could be deleted, would work on any file system, but costs a copy of what it moves. Punching holes copies nothing, and
wipes the bytes too. So we punch, and also cut off or delete files whose ends are holes. Where holes are not supported, zeros are written, and only those ends come back.

Only space that went unused for a whole 15 s is given back, less a margin of a sixteenth of the store. Under steady expiry that still discards 4% of what is
committed (`fill --gigabytes 6 --checkpoint-megabytes 8 --fan-in 24 --max-age 120`). Without the margin a similar run discarded 8%. Records that live only 40 checkpoints make it 13%.

The margin is no more than was written in those 15 s, so an idle store keeps none, and small ones shrink as far as they did on RocksDB.

## Mirrors

Lowest fit put the two copies of a record of the manifest side by side, where one misdirected write or one lost file took both. The second now goes to any other file.
Files that held only second copies would need a reserve of their own. A set distance within one file would not outlast the file. If the disk is full, the copies may share one.

## A full disk

The first reserve was a count of spare bytes. A test filled the disk, and no compaction could finish: the reserve was all fragments, each shorter than a segment.
Now it counts only room for whole segments, and fragments are the first to be given back.

## The manifest

It lives in the heap, and two one-page roots point to it, so a commit changes no name and no length, and needs no space from the file system. Rewriting it whole
would take about 16 MB a checkpoint at 400 GB (*projected*), so each record defines only the new runs. A log in a file of its own was the other choice. But a log
cannot tell a torn last record from a damaged one, and we must never open at an older checkpoint.

## Purging

Naming the ranges that were erased is not enough, since ages and TTLs condemn bytes that no checkpoint names. So a purge rewrites everything. Each extent
carries the *epoch* in which its contents were gathered, and a purge has ended when no extent, in use or free, is older than it. That also covers old snapshots
and jobs that were under way. It costs a rewrite of the store, so it suits hours and not seconds. Skipping segments that would not change is not built.
