# A voter waited for an election that it had itself refused

**How it showed.** In the simulator a leader's link lagged by up to 2 s, one follower's syncs took up to 0.7 s, and the leader lost power. In 10 of 60 runs writes resumed after 5 to 6.4 s.
It was 2 of 60 before followers with slow disks stood against such a leader, and elections waited longer for them.

**Cause.** The slow follower won the pre-vote. While it synced its term, the leader's last entries reached only the other, which therefore refused its vote.
That one then waited three of the candidate's syncs, for an election that could not be won without it.

**Fix.** A replica that refuses a shorter log asks for pre-votes at once, unless the others that make progress are a majority without it. Then none of the 60 took over 4.8 s.

**Test.** `a_follower_that_refuses_its_vote_does_not_wait_for_an_election_that_needs_it`.

**Cost.** None measured, and no format changed. With syncs of up to 0.9 s, 7 of 60 still take up to 6.1 s, which is the known issue of a slow disk beside a dead node.
