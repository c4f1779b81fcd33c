# An increment lacked records that had come back with the disks

It was known as `increment-lacks-revived-records`. An independent test showed it on real processes.

**How it showed.** Records expired by a mistaken age, and the backup job ran. All disks went back to copies from before the expiry, and the age was lifted. The cluster had ten records, and a restore of its next increment none.

**Cause.** An increment went by the counter alone, and expiry takes no number.

**Fix.** The command reads the shard's time from the first chunk of the last copy. If the new copy's header shows that the shard had not reached that time at that counter, it asks for a whole copy. No manifest or call changes.

**A wrong guess.** I took the time that a shard notes in a skip to be always there. The new test of real processes failed, because a leader's first write can count no time, and the skip was then made with none noted. Feeds had the same hole. From format 8 every skip has its time. After a skip of format 7 with no time, a shard that has had maximum ages is copied whole. A feed cannot be told of those.

**Tests.** `a_shard_is_copied_whole_once_a_return_to_a_copy_of_its_disk_has_set_its_time_back`, `a_feed_that_saw_a_lost_expiry_gets_a_reset_though_the_first_write_counts_no_time`, and the marked test of the shard, which now asks the chunk's head.

**Cost.** One more chunk is read for each shard. From format 8 an ordinary restart still causes no whole copy.
