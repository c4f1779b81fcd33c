# Nobody was rebased if the third voter was applying slowly when it died

**How it showed.** A had slow reads, told its leader that its backlog was full, and died. C was far behind. The shard took no write for 60 s.

**Cause.** The leader took any `Stopped` from the third voter for damage, and nothing clears that while its node is down. A backlogged voter is complete.

**Fix.** A backlog of the third no longer prevents a rebase, unless it is up and the follower has one too. Writers then wait for the quicker, as before.

**Test.** `a_voter_is_rebased_though_the_third_was_applying_slowly_when_it_died`. **Cost.** None.
