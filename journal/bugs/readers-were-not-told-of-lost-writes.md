# Readers that had seen lost writes were not told

Independent tests found the first five. Each was a shard that could not tell, and said yes.

| How it showed | Cause | Fix |
|---|---|---|
| A follower of a new room ended with `lost 1, lost 2, new`, where the log had `new`. So did a gateway's reader | A lost cursor was taken if no record lay before it | Any cursor in a gap is refused. So is a trim, from format 8 |
| A watch kept a lost key after all disks had gone back to copies | Its cursor equalled the counter, and the skip was only owed | It gets its state while a skip is owed |
| After a recovery that undid a room's restore, a reader went on from `resume_from` and lacked 5 records of 11 | The shard assumed that a lost history had kept every earlier record | `resume_from` is always 0 |
| A reader of a first restore passed over two records of a second, and its trim removed them | A restored log took any cursor that its own shard had given | The past shards judge every cursor up to the restore, and each vouches only for the time that it had the room |
| A lost cursor was taken after 66 restarts, after 16 restores of its room, or once a writer had trimmed `flotilla/restore` | Bounded lists, and a log's state that any trim rewrote | From format 8 no such gap is forgotten. Past shards have no limit, and that log takes no trim, edit, age or drop |
| By reading: a follower was not told of a trim of records that it had never seen | Its cursor's `through` was of a lost history that had skipped further, and a trim below that counted as old news | Any trim is news to a follower whose `through` lies in a gap |

[The decision](../decisions/gaps-are-kept.md) has the options.

**Tests.** `lost_cursors.rs` has one for each row. Its model goes through random returns to copies, recoveries and restores of a room, with a reader for every moment. A read, a follow and a trim must be refused if and only if the log does not begin with what that reader holds.
`rival_histories.rs` no longer excuses a log with no earlier record. My first fix still spared such a cursor in the gap of a leap, and that model found at its seed 1909 that one can be lost too. Tests that had required a `resume_from` above 0 now require 0. That model's weaker rule `TailIsSettled` has gone, since it showed only as a `resume_from` that was too late.
Two of 3,000 seeds failed because the simulator expected no refusal from a shard that had begun again empty. It now allows one there, as it does after a rescue.

**Cost.** A reader that is refused reads its whole log again. A follower that began at the end of a room after its backup is refused at a restore, where it used to miss the restored records. An idle shard gives resuming watches their whole state from a restart of all its nodes until its next write.

**What has no fix.** After a return to copies with no `recover`, a feed's consumer may have applied changes beyond the cursor that it stored. That cursor is the same, byte for byte, as one from an ordinary restart, and no restart may reset a feed. It is listed as `feed-keeps-lost-changes`.
