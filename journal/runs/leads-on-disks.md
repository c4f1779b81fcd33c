# What came of the leads on disks and backups

Independent tests left these untried. Only those that might lose data or change an answer are here, with two recorded suspicions.

| Lead | Verdict |
|---|---|
| S2's script could not set its scene on busy cores | The script was at fault. It noted the leader before that had handed over to the preferred node, so the damaged node got no reads, and never compacted (3 of 6 runs in one batch, by their logs). A copy that asks again held in 12 of 12, and loses the write with 0.2.0 |
| A sift that fails just before a drop may pass for clean | Refuted by reading. It does not rely on the noted damage: a failed read sends it to a compaction, and a failed judgement marks the purge |
| A refill's other copies may be proved from a cache | Not run. A reread goes by the scrub's reader, which has read past the caches since D8 was fixed |
| Two backups may overwrite a manifest, under a lock that is local to each machine | By reading, only where the file system has no hard links either. Elsewhere a manifest is now created, and never replaced. A run whose file the other removes fails, unless that comes after its last listing. Not run, for want of such a file system |
| A bad block in the WAL ends a running leader | No loss, in three runs on real processes. With a follower away, 127 bits were flipped in a running node's WAL. It met them as the follower returned, began a new incarnation and was refilled. No write waited over 0.4 s, and all 1,500 values read back with the third node killed |
| A rejoin may wait for ever in a joint configuration | Not tried. A report still does not raise the replica's own commit index. It would be an outage, and no loss |
| A late slice makes a backup look fresh, and a drill locks the original out | Both were fixed, as L3 and L4 |
| J47: one bad block stalled writes for 11 s | Not reproduced in one smaller run: three nodes, 400 shards and 160 MB, on three cores beside three busy loops. A bad block of items had 106 replicas refilled, and the slowest of 59,762 writes took 0.31 s |
| H38: more input may put keys out of order | Not reproduced. `crowds_of_ids_with_odd_dates_keep_their_outcomes_through_every_move` sends crowds of up to 1,700 ids, in four formats and at the edges of periods, between checkpoints, restarts, snapshots and restores. 6,000 fresh simulator seeds showed none either |

Of those seeds, 772000567 stalls for over 5 s, and passes every other check. Its leader is damaged, one follower is behind, and the other is cut off, as in `damage-beside-dead`.

## Slow purges

[An independent check](independent-check-of-format-6.md) saw `purge --wait` take 31 to 85 s after a restart or a needless `recover`, where catch-up ran at 40 to 350 KiB/s. On three real nodes with 24 shards:

| Before the purge | It took |
|---|---|
| Nothing | 3.3 to 6.4 s |
| A restart with 30 MB to catch up, on a fast link | 3.1 and 3.3 s |
| A needless `recover` | 3.3 and 3.6 s |
| A restart with 15 MB to catch up, at 350 kB/s | 33.5 and 35.7 s on two nodes, and 47.1 s on the last |

The first two figures of that run fit the 30 s for which a node keeps its old WAL for a follower that it feeds. The last fits the catch-up itself, and a node cannot purge removals that it has yet to hear of. Both waits are meant, and break no promise. The slow runs after `recover` were not repeated on a slow link.
