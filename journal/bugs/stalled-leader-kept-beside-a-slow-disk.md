# A stalled leader was kept while one follower's disk was slow

**How it showed.** The leader's link carried 1 kB/s, and one follower's syncs took 0.24 to 0.95 s. Writes waited for 5.4 to 21.7 s. A hung leader that reached only that follower was kept too.

**Causes.** Followers replaced a leader only if both were prompt by a fixed limit, however far behind the leader was. And a replica did not campaign while it had an entry to sync,
which it always has while a hung leader goes on sending them, however quick its disk.

**Fix.** A follower also counts if its link is prompt and it waits less than the leader does, and replicas look again each time that the leader's delay has grown by half.
Only a sole voter needs a durable log to begin a campaign: any other's requests for votes follow a sync anyway.

**Tests.** `a_leader_whose_link_crawls_is_replaced_though_one_follower_is_not_prompt`, `followers_replace_a_hung_leader_that_goes_on_sending_entries` and `followers_replace_a_hung_leader_though_the_disk_of_one_is_not_prompt`.

**Cost.** A few more reviews while a neighbour is stalled.

**What was left.** With syncs of up to 0.7 s a hung leader still cost 4.5 to 7.4 s. The hang took over 2 s to show, the slow follower's request for pre-votes waited for
two of its syncs, and once it led it handed over, since it took the hung node for one that could commit. Now it acts [when the third voter asks](slow-leader-behind-a-cut-keeps-leading.md),
that request waits for no sync, and a stalled node does not count. Test: `followers_replace_a_hung_leader_in_time_though_the_disk_of_one_is_not_prompt`.
