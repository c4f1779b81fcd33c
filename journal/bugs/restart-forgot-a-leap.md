# A restart forgot the leap of a vouch, and the replicas then differed

**Who found it.** An independent test. It had been [listed as an exception](split-shard-stayed-down.md#what-it-does-not-do), with a milder outcome.

**How it showed.** An image on a slow disk was falsely vouched for, and was restarted before the election. Both histories then had a leader in term 3. The absent node returned and was counted, and a key's value depended on who led.

**The cause.** On a slow disk the leap of terms waits for the election, to share its sync. That debt was only in memory, while the vouch outlived the process in the stamp.

**The fix.** A replica that owes its leap counts as still rejoining, so the stamps prove the disk only once every leap is synced. A node that dies before then waits for another vouch.
So that this is soon over, a leap waits only until the last replica in rank would have stood, which is 750 ms.

**A wrong guess.** I first let it wait for as long as one sync takes. Two vouched nodes then leapt apart in the middle of their election, and `vouching_mostly_resumes_writes_in_time_on_slower_disks_after_a_power_loss_on_all` failed. A replica that has granted a pre-vote now waits for that rival.

**Not chosen.** A record of the debt takes the very sync that the wait is there to save.

**The same mistake.** A snapshot that replaced the replica dropped the debt too. It is now passed on.

**The test.** `a_slow_node_that_restarts_before_the_election_makes_the_leap_of_its_vouch_all_the_same`.

**The cost.** On a slow disk, a vouch outlasts a restart only from one sync after the election has begun, or after 750 ms and a sync if none begins. An election that begins just then waits for that sync.
