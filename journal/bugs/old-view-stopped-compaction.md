# A stalled snapshot or a slow backup stopped compaction, and then all writes

**How it showed.** One node's disk filled while it was being sent snapshots. After 100 s of overwrites the two sound nodes took no write, and
had not after four minutes. `flotilla backup --rate 1MiB` did the same.

**Cause.** A shard's snapshot held a view of the whole engine, for as long as its reader liked. The runs that it kept counted as borrowed, and
no compaction begins while a quarter of the room is. So even the tiny runs of host records piled up, until the node was congested.

**Fix.** Snapshots for followers, backups and scrubs all read an excerpt, and three rules hold for it.

- It keeps only its own shard's segments.
- While the disk has plenty vacant, what old readers keep does not stop compaction.
- When it has not, and compaction would stop, excerpts are withdrawn. The reader gets an error that is not taken for damage, and begins again.

**What failed.** Merging only the runs that are too young for the old view kept the debt low, but collected no garbage, so the disk filled.
Dropping the snapshots of a full receiver did nothing for backups.

**Tests.** `an_old_snapshot_does_not_stop_young_runs_from_being_merged` and the two tests of excerpts in the engine's `hazards`. The stories
`resources::a_snapshot_that_its_sender_has_no_room_to_keep_is_sent_afresh` and `a_scrub_that_a_replica_has_no_room_for_...` beside it.
Random histories check what excerpts show, in `an_excerpt_shows_its_checkpoint_or_nothing_while_its_space_is_wanted`. The node's
`a_copy_that_the_disk_has_no_room_for_is_neither_done_nor_a_failure_of_the_node` covers backups.

**Cost.** On a disk that is under pressure for space, a copy of one shard begins again each time that an eighth of the room has been rewritten
under it. A backup gives up after ten such tries, and must then be run faster. A refill keeps trying, and
may never end. The marked test is `a_slow_copy_on_a_tight_disk_ends_some_time`.

## A copy on a tight disk

An excerpt kept all of its shard, though its reader goes through it once, in order. It now lets go of what has been read before it is weighed. A read of what was let go of stops the node, since it would seem absent.
By arithmetic, if keys are rewritten at random and as often as there are keys while the copy lasts, the most that it keeps falls from 63% of the shard to 20%.
The tests are `an_excerpt_on_a_tight_disk_keeps_only_what_its_reader_has_yet_to_pass` in the engine, and `a_snapshot_lets_go_of_what_it_has_read` in `shard`. It costs nothing while there is room.

The rest has no fix that spares writers while a copy is read in order and shows one moment of the whole shard. It shows one moment since the entries that follow it hold guards and increments, which cannot be applied to a state that has some of them already.
So each value that is overwritten before the copy has reached it is on the disk twice. A reader that is slow enough needs room for the whole shard again, and on a disk without it either the copy or the writers must give way.
Writers giving way is the bug above.

That is no proof that nothing would do. An old value could be sent out of its turn, before it is freed, or each part of a shard could be copied as of a moment of its own, with the later entries' effects in place of their commands.
Either needs a link that keeps up with the writes, as a refill does anyway, and a new format of snapshots and backups. Neither was built.

Two cheaper ways were tried on the marked test, which has 50 MB on a disk of 130 MiB. Keeping a copy until writers would begin to be slowed still withdrew every try. Keeping it until the reserve took the room below where they are slowed, which two tests forbid. Neither was kept.

A third way was a review's: never withdraw a copy's second try, and count what it holds as used. It held 59 MiB, since the runs that it keeps have garbage of their own. The vacant space fell to 1 MiB, and a commit failed for want of room.
Pacing the writers to the copy would avoid that failure, but this test's reader stands still, so they would stop. It was not kept.
