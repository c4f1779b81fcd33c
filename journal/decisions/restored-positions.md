# A restored room keeps its positions

It supersedes [the catch-up by a progress key's text](../bugs/restored-room-reuses-positions.md), and closes [restored-over-old-logs](../bugs/restored-over-old-logs.md).

## The problem

The manual makes a position a message's id, and keeps reactions under `reaction/POSITION/USER`. `restore --partition` appended the records anew. A test that followed the manual posted 20 messages with a reaction each, dropped the room and restored it: no reaction named its message any more.

Two smaller faults had the same root. Since the stored cursors lay below every new position, the shard had to guess from a log's trim mark whether a cursor of another shard was harmless. A trim that removed nothing made it guess wrong, and so did a log that the name had once held.
And the shard learned the backup's counter as the fourth word of a value, so any writer could push a shared shard's numbers three quarters through an epoch.

## Options

These were weighed by reading the code. Only the last was built, so there are no timings to compare.

| Option | Verdict |
|---|---|
| Rewrite the application's keys | The store cannot know which bytes are positions. It is what `--new-positions` leaves to the operator |
| Store the records at their old positions | It breaks five invariants at once. Marks only rise, and a compaction may judge by an older view, which would condemn the new records. The dropped room's packs are still on disk under the same keys, on some replicas and not others. Buffers hold only positions above the last checkpoint's. The notes of erased stretches assume that a position never has bytes again. Feeds and increments take whatever is below their counter for old |
| The same, after a purge of the partition | It mends only the second of those, and a purge takes up to a day |
| Shift the log by a constant, into a block of fresh numbers | No record needs a field. But the block is as wide as the room is old. A room with a record at position 1 doubles its shard's counter, so 60 restores use up the numbers |
| A second key space for the restored part of a log | Appends stay blind, but every read merges two logs, and feeds and increments need a second kind of progress |
| **Store each record at a new position, with its old one as an alias** | Chosen. Storage sees a drop and some appends |

With the alias, nothing changed in compaction, purges, the row cache, checkpoints or the choice of an increment's records. The work was all at the edges: a read, trim or edit finds a shown position by bisection, and a log's state has a second trim mark.

**Costs.** An alias takes 3 to 11 bytes a record. In a shard that has had a restore, a trim to a position from before it reads one record more, in any room, and such an edit reads the log's state twice. A read from such a position was already a lookup. A shard with no restore pays one comparison for each record that it packs or unpacks. None of this was timed.

## Attacks, and what each changed

| Attack | Answer |
|---|---|
| A writer appends between the check that the room is empty and the restore's first step | My first design began with a drop of the whole partition, which would have destroyed that acknowledged record. It would also have forgotten the longer ages that the manual lets a target keep. Each log is now begun by itself, under a guard that it is empty |
| A writer's record comes between two restored ones, and expires | Shown positions would fall. The check goes by the log's last record even if that has expired, which every replica keeps. A trim of it raises the shown mark instead |
| A feed is behind, and holds records that were dropped with the log. The restore replaces the state that said so | If the log was begun after the feed's counter, the walk sends a trim of everything. The restored records are stored later still, so they follow |
| A feed's queue blanks erased bytes by position, since "no two logs share one" | They now do, and an erasure could also have blanked its own restored record. The queue goes by room, log and order |
| The backup's log ends in expired records | A snapshot keeps the newest, as erased. Restored so, a stale reader would not be told of the loss. It becomes the trim mark |
| The outcome of a restored record names its old position | An increment leaves out request ids whose outcomes look old. The outcome names the stored version |
| A stored cursor falls between the target shard's spans | A restored log takes any cursor up to where it was begun, which [proved too much](../bugs/restored-log-takes-a-lost-cursor.md). For logs that the backup lacks, one empty log stands in. So the guess from the trim mark is now only for rooms that 0.3 restored |
| An ordinary user sends the steps | They need the admin role, before any forwarding. Writes of format 7 are a kind of their own, in which no value moves the counter |

## Followers

A follower's cursor was one number, which the shard's progress raised. One that waited at an empty room would have passed over every restored record in silence.

| Option | Verdict |
|---|---|
| Send by stored position | Positions go back, and a follower that had the room gets it twice |
| Refuse any cursor from before the restore | It cannot be told from that of a follower which is half way through the restored log |
| End live subscriptions with an error | One that is between nodes just then still skips |
| **The cursor also has the position after its last record** | Chosen. "Each record once, in order" holds as it stands. It took a few lines in each client |

A live subscription's row does not know its last record, and keeping that would be a write for each delivery. So the restore ends the log's subscriptions as if they were slow, and they resume from their cursors.
I first had the leader send every follower of the shard to read the store while any restore was newer than its cursor. Those of other rooms would never have caught up during a long restore. It now asks only whether their own log was touched.

A follower that was given a *different* room under the same name gets only the restored records above its last. That is the price of ids that mean one thing, and the manual says so.

## Where they cannot be kept

Without the admin role, before the upgrade is finalized, or from a far later epoch, the command refuses. `--new-positions FILE` restores by ordinary writes, with no help from the shard, and lists old and new positions.
The list is made by reading the room back, and not from the writes' replies, since a run that is killed loses those.

A restore that 0.3 left unfinished is no longer carried on, since its records have new positions. The backup still has everything, so the remedy is a drop.

## Checks

The shard's model backs up and restores partitions amid its other steps, and also sends steps that no backup would have. It compares every read, the feeds' copies, the digests of replicas and the merged increments with a reference that really stores records at their old positions.
One of 4,000 longer runs found a slip: a live feed took a restored marker for a new erasure, though a walk did not. Only a marker that no backup holds could show it.
The general histories caught two planted bugs only after over a hundred cases, so a further test restores one room again and again.
The planted bugs whose names begin with `restored-` show that it can fail. The fault `import-and-restore` restores a dropped room by two runs at once while nodes crash, and then restores the cluster from the next increment.
