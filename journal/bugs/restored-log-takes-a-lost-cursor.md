# A restored log takes a lost cursor

It is open, as `restored-log-takes-a-lost-cursor`. An independent test found it.

**What happens.** All disks went back to copies, and the shard rightly refused a reader's cursor. The room was then backed up, dropped and restored. Now the cursor was taken, and its reader passed over two of three records that it had never seen.

**The cause.** A cursor is good if the counter of the backup's shard once stood there. A restore brings that shard's records, but not its gaps. So `began_above` takes every cursor up to where the log was begun.
The target's own gaps cannot stand in. A room's old positions usually lie in one of them, if only in the one that the restore has just made.

These options were weighed by reading the code. None was built.

| Option | Verdict |
|---|---|
| Refuse a cursor in any gap of the target | It refuses the good cursors of a room from another shard |
| Take only a record's position, or the one after it | It refuses a cursor that a reply offered, which may be the source shard's counter |
| Do that only if the room was dropped here after the gap | It mends the case above. But it refuses good cursors when a room from elsewhere is restored a second time, and still takes a lost one under a new name or in another cluster |
| Store the backup's gaps with the room, and judge earlier cursors by them | This removes the cause. It needs a new step of a restore and a new stored field, which a second backup and restore must carry on |

`a_restored_room_takes_a_cursor_that_its_shard_never_gave_whatever_it_once_held` stands in the way of any fix. It makes up a cursor in a gap of the backup's own shard, as a stand-in for another shard's, and expects the restored log to take it.
That is this bug. With the fix, the test must get its cursor from a real second shard.
