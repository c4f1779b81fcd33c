# Taking removed bytes out of the files

A trial as a new user found deleted text on three disks eleven minutes later. The engine could purge, but no node asked it to, and recycling a WAL segment only changed its salt.
[The design](../../docs/internals/purging.md) is in the manual.

## What a node may claim

Checkpointing and purging the engine is not enough: a follower that has not applied the erasure would say that it had purged.

| Option | Verdict |
|---|---|
| A leader logs a marker in each shard | 40,000 writes to wake an idle cluster, and its date is another node's clock |
| Ask the leader for a read index | A new kind of pending read, on both paths |
| **Ask a majority where their logs end, and apply that far** | Chosen. Two messages, no write and no clock |

A snapshot can bring back what its receiver had purged. Taking the horizon back to the sender's *horizon* is safe, but two nodes that keep exchanging snapshots would never move on.
Snapshots are sieved, so the time at which the sender last *caught up* will do. Snapshots of raw runs would need the horizon.

`purge --wait` was first to compare horizons with the time of the call. A node whose clock is ahead would have said "done" at once, so it uses tickets.

## Bytes written

The engine's purge rewrote every partition, which is all of a node's data three times in two days. Skipping clean partitions would hardly help, since one erasure soils up to 1 GiB.
So it reads all, and rewrites segments. Counted from `/proc/PID/io`, once each, on one node with 1.5 million records in 2,000 rooms, and 2,026 MiB in its engine:

| Purge | Read, MB | Written, MB |
|---|---|---|
| The first, after the import | 2,076 | 98 |
| Nothing written since | 0 | 0.02 |
| 1 record erased | 2,049 | 71 |
| 100 erased | 2,147 | 170 |

So an erasure costs a segment of 1 MiB. The fixed 70 MB fits four new WAL segments, filled with zeros. Where most segments are soiled, as by busy cursors or short maximum ages, a partition is still
compacted whole. One with more runs than a compaction may read is compacted too. In an engine test of 100 MB in many small runs, the first purge and the compactions beside it wrote 92 MB, the next nothing, and one after four removals 0.3 MB.
The cost to `chat` while a purge runs was not timed. Between purges a write does no new work.

## What the simulator found

Every fourth seed from 4000005000000 on purges every few seconds under its faults, and ends by searching all files for a secret. Of the first 750, none kept it, and four failed otherwise.

- **Three took the log over its cap.** The writer left several nearly empty segments in a row, and a replay needed them all. Under a tight cap it now leaves one for each checkpoint.
- **One purge never ended.** A half-received snapshot is kept for a sender that may only be paused. This one had been removed, so its bytes would have stayed for ever. A round now abandons it.

## Many spares

A purge makes every spare old, and the writer leaves one file at each step. An idle log took a step a second. Once a burst left more spares in stock (`5a8e68f8`),
that came to 9 to 19 s in place of 4, by reading. The log thread now takes the next step whenever it has no order waiting.
A loop inside `tend_purge` was rejected: on a slow disk, writes would wait for all those syncs in a row.

## A snapshot on the wire

A snapshot that lay wholly in a socket's buffers when both its ends finished was seen by neither. `purge --wait` returned, and the receiver then wrote the erased bytes to its disk.

| Option | Verdict |
|---|---|
| The sender is not done until its frames are acknowledged | The receiver may have been asked just before they arrived. And a socket delivers after its sender has ended the session, or died |
| The receiver refuses what was taken before its round began | A deposed leader can take a snapshot after that, and before it applies the removal |
| The receiver refuses what was taken before it last said "done" | It says so at every poll. That would shut out a slow snapshot for as long as another node is held up |
| **Once all are done, ask all again, and only then refuse** | Chosen. It is the two waves of termination detection, and costs at most one retaken snapshot for each shard |

## Overdue, with no reason given

With `erase_within = "15s"`, `status` once showed a purge 10 s overdue and nothing holding it up. That run was not kept. A late purge now names its step, and logs each one, which showed two ways to get there.
These ran once each, side by side on a busy machine, with a write every second:

| Three nodes | Overdue by up to | Where a round's time went |
|---|---|---|
| One shard of 157 MB | 1 s | |
| The same, with `scrub_interval = "20s"` | 25 s | 17 s in the engine |
| 40,000 shards, nearly empty | 18 s | 11 s checking the replicas, and 5 s in all else |

- **Replicas were checked 512 at a step,** whatever the limit. A step now takes more if they would need over a quarter of the round's time. The default limit is not affected. Run again, on as busy a machine, rounds kept to their 10 s and were up to 8 s overdue.
- **A scrub keeps the old segments** until it has read its shard, at 8 MiB/s. The fault runs scrub every 20 s, so with large values their purges took 13 to 30 s in the engine (seed 164884423).
  We had guessed at the purge's own pace, but its threads took 0.55 s of CPU with or without scrubs. The wait grows with one shard, and not with the store. It stays, since a purge that ended scrubs could keep a large shard from ever being checked.

## What remains

- A node whose engine was set aside has lost its horizon. It claims nothing, but counts `erase_within` from then, so its alert can be that much late.
