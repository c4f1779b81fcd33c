# A restore's data does not pass through the log

A restore ran at 127 to 146 MB/s, and we wanted 500. Each chunk was a command. So every node hashed it, wrote it to the WAL, checked and copied each entry on a loop,
sorted those, and wrote them again: 5.2 CPU s and 2.4 GB written for a GB. Large commands also starved one shard at the limit on requests, on nodes with slow disks.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep the log, and only spare the loops | Every byte is still written twice |
| Fill the leader, and send followers snapshots | Reads and merges what was just written, and for a while there is one copy |
| Stage each copy in a fresh slot, and switch by a command | A replay needs the slot, so it would have to outlast restarts with no replica to own it |
| The command sends to all three replicas | Its one network link would carry three times as much |
| **The leader hands each chunk to all replicas, and logs only its head** | Chosen. A claimed shard serves nobody, so its own slot will do, and ordinary checkpoints make it durable |

[The protocol](../../docs/internals/copies.md#a-restore) is in the manual.

## What it changed

- **An acknowledged chunk can be lost** until its shard is finished. The backup still has it, so the command goes back.
- **Storing a chunk twice is not harmless,** as we first assumed: packs are joined differently, and would overlap. So the count is saved with the data.
- **We feared that a checkpoint's list would call restored rooms quiet.** The bug that we planted for that escaped: no list is trusted across a jump of the counter anyway.
- **A snapshot from before the finish can replace a replica that had everything.** So the leader counts a majority again after the finish.
- **Two sound chunks that overlap stopped every replica's node,** as a review found: the checkpoint's keys were out of order. Such a chunk is now refused.
- **A node that misses a restore must not count its stopped replicas as bad blocks,** or it would take its disk for failing.

The old command stays, since logs of formats 3 and 4 must replay. The simulator's model has no restores, so this path is tested in the shard's tests and on real nodes.

## Measured

Three runs each, alternately, on the store of [the rebuilds](straight-to-segments.md#measured): about 2,130 MB of chunks in 400 shards. The times include 0.7 s for checking the backup.

| | Seconds | MB/s |
|---|---|---|
| Through the log | 9.7, 10.2 and 13.7 | 155 to 221 |
| Beside it | 6.4, 6.7 and 6.8 | 312 to 331 |
| Also without a second check of each entry in the checkpoint, on another host | 6.4, 6.7 and 6.8 | 314 to 333 |

**The target is missed,** and sparing the checkpoint's CPU gained nothing. The three nodes wrote about 1,100 MB/s to one disk, whose limit was not measured there.
