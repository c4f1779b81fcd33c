# A lone node gives up a bad block on the operator's word

## The problem

`bad-sector-stops-purges`: a sector in `state/` stays unreadable, and nothing can refill its shard. Removed bytes then stayed in its segment and in the WAL for good. [The earlier entry](../bugs/bad-sector-stops-purges.md) shows that no node can decide this:
the error may pass, and then the block's other keys are owed. It holds fixed that nobody is asked.

Reading the code showed a larger fault behind it. A lone replica stops at the first read that needs the block, or at the daily scrub, and runs again only once it can read all of its data. So one sector also took the whole shard down, and its backups.

## The options

| Option | Verdict |
|---|---|
| Rewrite the segment without the block, and keep its keys as *lost*, so that reads of them fail | My first plan, and the smallest. But those failures stop the shard as before, and a purge cannot judge what a lost mark condemned, so it would still claim nothing |
| Take the block for empty, and no more | Older values, deleted keys and erased records would come back. That is a wrong answer, made by the command that is meant to erase |
| Drop the block's whole range of keys | A block of a young, small run spans many shards, so 4 KiB could cost the store |
| Send ordinary drops through the log, and then forget the block | Readers would be told in the usual way. But a shard that is stuck at a write which needs the block can apply nothing behind it |
| A tool for a node that is stopped | No caches and no races, but the WAL would be replayed onto a changed state, and acknowledged writes could get other outcomes and reuse positions |
| **Stop the shard, drop what the block may have held, save that, and only then forget the block** | Chosen. [The steps](../../docs/internals/purging.md) |

The run's Bloom filter says which partitions a block may have held. Records are never overwritten, so a block of records costs only itself. A block of keys costs those partitions' keys, and a block of marks those partitions.
The shard's numbers jump as after a recovery. That makes feeds and backups begin again, which also covers partitions whose names were only in the block.

The change is in no log, so it is refused in a cluster of more than one node, and again by any replica that has another member. There the refill repairs it with no loss. No format changes: what is stored is only drops and a jump.

The operator's word is a code for one list. A plain switch would also accept damage that was found after the operator had looked, and would stay in a script.

## What I got wrong

- A purge never ended after the first version, since the list of holes held their runs' filters, and so their space. It is now consumed.
- The first list named only logs that still had a readable key. Small rooms lie wholly in one block, so most of a block of records went unnamed. Every partition in the block's range is now listed as one that may have lost a log.
- The first code covered every line of the list, and live writes to a running shard kept adding logs to it. It now covers only what would be dropped.
- **I let a shard give up damage while it was stuck in a replay,** the very fault for which I had rejected a tool for stopped nodes. An independent tester showed the cost: the replayed writes got new positions, so the erasure, edit, trim and guarded put that followed them all missed, in a room that was not listed. An erased record came back. A replica now refuses until it has applied all that it had at its start. Numbering the tail first was not enough, since a guard on lost data changes how many numbers a write takes.
- Dropping a partition's keys left its streams' ends in their logs, with no key to renew them, so a log that was said to stay lost its records at the old deadline. The same tester found that. The shard now reviews its streams before its time goes on.

## What it was checked by

- `losses` in the shard's tests spoils every 32nd byte of a small store that is not padding, once as a bad sector and once as a flipped bit, and gives it up. Nothing may come back, nothing unlisted may go, a purge must leave no removed byte, and no retry may run twice.
- `bad_sectors` does it on real processes: beside a secret, under a stuck write, in the directory's own data, and with three nodes, where nothing is given up.
- By hand, 26 runs on one node of 300 rooms flipped five or seven values under live writes, and most killed the node while it was giving up. None gave a wrong value or left a removed one. In six, keys went without being named. In the two that were looked into, each such room had all its records in a bad block too.

The simulator does not run it, since its judge holds each replica to its log. So no test shows the guard that keeps a shard stopped until its drops are saved, which matters only if the read error passes in that moment.

## What it leaves

A block that fails its checksum is recorded as a lost range by the next compaction, which keeps no filter. Giving that up costs every partition in the range. In those runs seven flipped values cost from 8% to 68% of the keys, since a store so small has few blocks to a run.
Keeping the filter with the range would narrow that, and needs a new field in the manifest.
