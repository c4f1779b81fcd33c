# Raw blocks, and what limits a copy

A rebuild ran at 540 MB/s, and we wanted 1,000, or 70% of what the disk allows. Sending segments as they lie had [lost only on paper](straight-to-segments.md).

## The trial

`8b7ea7c5` copies every shard of a real node's store to another store, on one thread, as chunks or as raw blocks. **It was never joined to the protocol,** so it has no network, no unsaved buffer and no horizon.
The sender checks each block's CRC, and neither merges nor decodes. Marks, ids and garbage all travel. The receiver checks each value's checksum and builds the filters.
It stores a plain block as it came, with the slot in its first key changed. It encodes again only those that are compressed, or that lie at a shard's ends.

Each store had about 0.5 GB of 200-byte records, in 22 or 23 runs, on a tmpfs. There were three runs each, alternately, at a load of 250.

| Shards | Way | Sent, GB | CPU s to send | To receive | Most runs in a partition, on arrival and after merges | CPU s for those, in two later runs |
|---|---|---|---|---|---|---|
| 80 of 6 MB | Chunks | 0.50 | 0.81-1.05 | 1.21-1.56 | 7, 4 | 0.00 |
| | Raw | 0.51 | 0.37-0.38 | 0.79-0.80 | 101, 33 | 0.06 |
| 8,000 of 60 KB | Chunks | 0.47 | 1.31-1.52 | 1.19-1.31 | 8, 4 | 0.01 |
| | Raw | 3.98 | 2.08-2.22 | 5.50-6.14 | 674, 11 | 4.2 |

- **For large shards raw blocks halve the CPU,** which the paper had not expected. But they leave eight times the runs for lookups to search.
- **For small shards they cost over four times as much.** Each run has less than a block of the shard, so all but 0.2% of the blocks were encoded again. Cutting those blocks at the sender would save the bytes, and not the runs.

So raw blocks could only be a second format beside chunks, for shards that fill many blocks of each run. We kept chunks alone, since CPU is not what limits a rebuild here.
With a disk for each node and a quick network it may be, and this should then be taken up again.

## What limits each copy

One run each on a quiet machine, without LTO (`8fe471c5`): 2.1 GB in 400 shards, and nodes of four cores on one disk.
That disk wrote 2,100 MB/s by itself. While one `dd` wrote 1.6 GB, another read as much in direct reads of 192 KiB, as a sender does. Both were done in 1.78 s, so **a bare copy runs at 880 MB/s.**

| An idle rebuild, in the order run | Whole and middle, MB/s | CPU s/GB to send and to receive |
|---|---|---|
| As it is; the second beside a profiler | 433, 468; 463, 537 | 4.8, 3.4; 4.3, 3.3 |
| Lanes overlap from the first read | 521, 585 | 3.9, 3.1 |
| And 8 MiB of credit from the start | 521, 638 | 3.8, 2.8 |
| And six lanes | 540, 666 | 4.1, 3.0 |
| Only six writing jobs, with three times the memory | 567, 650 | 3.8, 2.7 |
| All of these | 616, 696 | 4.0, 2.7 |

The three nodes together used 3.5 of their 12 cores. No one stage is the limit: widening them all reaches 70% of the bare copy, for three times the receiver's memory.
The first runs were also dearer in CPU, which no switch explains, and earlier runs of the same code gave 540. So the gain may be as little as a seventh, and none of the switches was kept.

**A restore** ran at 307 MB/s. Three copies on this disk allow 700, and about 570 with the 0.7 s for checking the backup. Half of all its CPU is in the front ends, 6 s of each node's in a restore of 7 s.
In a profile by thread, on a busy machine, one thread had three fifths of that. A chunk was copied four times on its way in through HTTP/2 and gRPC, and encoded again for each follower. HTTP/2 has since lost some of those copies, and a restore has not been timed again.

## Later runs

Of `a2776417`, on 1.7 GB, once each. Room for a chunk is now made at once, and sending took 3.2 CPU s/GB. Other changes lie between.

| | Whole and middle, MB/s | Each second's write p99, ms |
|---|---|---|
| Idle, twice | 543, 684; 441, 727 | |
| Idle, with all the switches above | 458, 611 | |
| Beside 15,000 writes/s, at `8fe471c5` | 174, 240 | 5-11, and 28 as the node went |
| **A commit within 4 ms is no strain** | 209, 282 | 5-8, and 23 and 24 at first |
| And the sender's scheduler allows snapshots four times their share | 262, 423 | 4-9, and 28 |

So the switches' gain did not repeat. Under load the sender's scheduler is the limit, since the receiver's writes slow its syncs on the one disk. Overruling it was not tried on a slow disk, and so not kept.
