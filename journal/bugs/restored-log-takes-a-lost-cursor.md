# A restored log took a lost cursor

It was known as `restored-log-takes-a-lost-cursor`. An independent test found it.

**What happened.** All disks went back to copies, and the shard rightly refused a reader's cursor. The room was then backed up, dropped and restored. Now the cursor was taken, and its reader passed over two of three records that it had never seen.

**The cause.** A cursor is good if the counter of the backup's shard once stood there. A restore brought that shard's records, but not its gaps. So a restored log took every cursor up to where it was begun. It took a trim there too, which removed the unseen records.
The target's own gaps cannot stand in. A room's old positions usually lie in one of them, if only in the one that the restore has just made.

These options were weighed by reading the code. Only the last was built.

| Option | Verdict |
|---|---|
| Refuse a cursor in any gap of the target | It refuses the good cursors of a room from another shard |
| Take only a record's position, or the one after it | It refuses a cursor that a reply offered, which may be the source shard's counter |
| Do that only if the room was dropped here after the gap | It mends the case above. But it refuses good cursors when a room from elsewhere is restored a second time, and still takes a lost one under a new name or in another cluster |
| Store the backup's gaps with the room, and judge earlier cursors by them | This removes the cause. It needs a new step of a restore and a new stored field, which a second backup and restore must carry on |

**The fix.** The first step that begins a log brings the backup's counter and numbering, as a header with nothing else in it. The same code then judges a cursor by either shard. A second backup and restore adds its own to the list, up to 16.

| Where to keep them | Verdict |
|---|---|
| In the shard's header | Reads and trims would need no lookup. But every checkpoint writes the header, each source adds up to 1 KiB, and nothing says when its rooms have gone |
| In each log's state | That is a small fixed record which every trim copies and rewrites |
| In a key, or in records of a log | Listings, feeds and maximum ages would all see them |
| **After the state of the empty log that already stood for the room** | Chosen. Snapshots and compaction move a state's bytes as they are, and a drop of the room ends it. Only a cursor in one of the shard's gaps reads it |

**A second way in, which the test had not shown.** The lost history may have skipped further than the real one. Its cursor then lies beyond the backup's counter, in no gap at all, and passed over every record.
It cannot be told from the cursor of a reader that went on after the backup, but that one has seen lost writes too. Both are now refused, with `resume_from` 0. The target's own gaps say nothing of where such a reader went astray.

**What remains.** A cursor at which the target shard has itself stood is taken without a look at the past shards, since a follower that waited at the empty room has one.

**Tests.** `lost_cursors_are_still_refused_and_others_taken_wherever_their_room_is_restored_again_and_again` took over from the marked one.
An older test made up a cursor in a gap of the backup's own shard, as a stand-in for another shard's, and expected the restored log to take it. That was this bug. It now gets a good cursor and a lost one from a real second cluster, as `a_restored_room_takes_the_cursors_that_its_old_shard_gave_and_no_others_whatever_it_once_held`.

## A stream with no record

This was `restored-empty-stream-refuses-its-offset`. A log with no record and no state is not in a backup, so the restore did not begin it, and it kept the trim mark of the room's drop. The gateway took that for lost records.
A restore now begins the log of every stream that has a key.
