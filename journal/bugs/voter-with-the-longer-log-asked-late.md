# The only voter that could win was slow to ask again

**How it showed.** Seed 83002822 of the simulator. The directory's leader had a link of 2 KiB/s, and the directory took no write for over 5 s.

**The cause.** One follower gave up on the leader 2 s before the other, so its tries had grown a second apart. It had the longer log, and refused the other's pre-vote.
Before its own next try the old leader stood again, and it made way for that one, whose answers were seconds late.

**The fix.** A voter that is asking for pre-votes, and refuses one for a shorter log, asks again within 40 ms. One that was not yet asking did so already.
It costs a few messages, and changes nothing in what counts as a vote. A voter still makes way for an old leader that asks first, however narrow its link.

**The test.** `a_follower_that_refuses_a_shorter_log_asks_again_at_once`, where writes waited for up to 1.1 s, and now for 0.4 s. The seed passes too.
