# A node that kept crashing spoiled every election of two slow ones

**How it showed.** The survivors' syncs took 0.2 to 0.8 s, and the third node was up for 300 ms in every 500. No write was taken in the 40 s watched.

**Causes.** The returning node ranked first at once, won, and died before it had committed. A candidate counted it among the voters that had had time to answer, and so gave up a vote that was on its way.
A replica that had granted a pre-vote waited for less than its rival's own sync. And a leader with a slow sync handed over to a node that had been up for milliseconds.

**Fix.** A node that has been up for under 2 s gets no pre-vote from voters that were a majority half a second before it came, and is not counted on for a transfer or for a ballot that began before it came.
The wait after a pre-vote covers two of the rival's syncs, and a candidate's patience covers its own.

**What failed.** Asking that the others had been up for 2 s themselves. Just after they had started, one seed in fifteen then took over 5 s. Now none of 100 does.

**Test.** `a_node_that_keeps_crashing_does_not_win_every_election`.

**Cost.** If the two that stayed cannot elect one of themselves, as when both are congested, a returning node waits 2 s to lead.

## A stalled voter counted among those that had stayed

**How it showed.** Seed 4000170830186 took no write for over 5 s. One voter's link carried 512 bytes a second, so it was heard, but many seconds late.
Its late word that it still heard another voter's old process had that one checked again, which cost the shard its leader. The checked node had the longest log, and was now a newcomer to the third.
The third withheld its pre-vote for the whole 2 s, since it and the narrow node had been a majority before.

**Fix.** A voter whose progress has stalled does not count toward that majority. The rule's premise is that the others could elect without the newcomer, and every other rule of the kind already left stalled voters out.

**Test.** `a_node_that_returns_with_the_longest_log_does_not_wait_for_a_voter_that_has_stalled`. The fix also ended the known stall of `a_leader_that_restarts_resumes_beside_a_distant_voter`, whose mark is gone.

**What stays.** An objection that is seconds old still suspends a peer for about a second. [Ignoring it could let a clone in.](../decisions/clones.md)
