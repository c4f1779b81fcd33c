# A lost trim stayed in a feed

It was known as `lost-trim-stays-in-a-feed`, and 0.3 has it too. An independent test found it.

**What happened.** A feed was told of a trim. All disks then went back to copies from before it, and the feed got no `reset`. Its copy lacked records that reads gave.

**The cause.** A cursor names its history by the shard's counter, and a trim took no number. So both histories had stood at that counter.
Looking for the same mistake found three more. A new list of rules for maximum ages takes no number, and nor does the passing of time. An incremental backup goes by the counter too, so it left the same records out of its chain for good.

| Option | Verdict |
|---|---|
| Reset every feed at a skip | A skip follows every restart of all nodes, and each consumer would then copy the whole cluster |
| Name the history by the index in the shard's log | It covers all four, but the shard does not know its index, live changes do not carry it, and backups would need a new field |
| Every trim takes a version, as other mutations do | Programs and both judges know that a batch's versions are consecutive but for its trims |
| **A batch that begins with a trim takes one version first, and so does a list of rules** | Chosen. Any other trim already follows a new version. Feeds and increments needed no change |
| Time takes a version too | Positions would depend on when ticks come, and the counter of an idle shard with ages would never stand still |
| **The cursor has the time of its last page, and a skip's gap the time at which it was made** | Chosen for expiry |

The last has a trap. A skip is owed until the next write, so the new history's time could pass the lost one's while both had the same counter. A shard in which anything may expire therefore skips before its time goes on.

**What remains.** A backup has no such time. If it was taken in a lost history in which the shard had no write, records that had rightly expired by then stay out of its increments, even if their age is raised after the return.
That is `increment-lacks-revived-records`. Refusing an increment from the start of a skip would close it, by reading, but each idle shard with ages would then be copied in full after every restart of all nodes. Sending the backup's time with its counter would not have that cost.

**Tests.** `neither_a_feed_nor_an_increment_goes_on_from_a_trim_or_a_rule_which_a_return_to_copies_undid` and `a_feed_that_saw_records_expire_in_time_which_a_return_to_copies_undid_gets_a_reset`.

## A feed waited for a lost epoch

This was `feed-waits-for-a-lost-epoch`. A shard serves nothing to a cursor of a later epoch, since it may be on the nodes that a recovery gave up. But a restored room can take the counter there with no recovery. Once that restore was undone, the feed waited for ever.

The cursor now has the shard's own epoch. A live change carries only a counter, so one that crosses into another epoch makes the feed read a page first. Without that, a live feed's cursor would have had a recovery's counter with the old epoch, and the lost nodes would have reset it to their old data.
