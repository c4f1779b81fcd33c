# An image from a leader's last moment outvoted the follower that held a write

**How it showed.** In the simulator. A led, and acknowledged a write that had reached B and not C. Its machine was at once put back to just
before, and started again. C won the election with A's vote, and overwrote the entry on B, which was up and in reach of both.

**The cause.** A leader sends an entry before its own sync, and tells of the sync later. So B's stamp cannot convict the image: an honest power loss
leaves the same bytes. We had tried only to convict it. But that is not needed, since B and C can elect a leader without A.

**The fix.** For its first 2 s, a node's pre-vote counts only together with those of all the other voters that are heard and make progress. To a node that
has just started, every peer is that new. A voter already ignored a newcomer's own requests, if it had known the third for longer.

**The tests.** `clones::an_image_that_no_stamp_exposes_does_not_outvote_the_follower_that_holds_the_write`, and the four after it.

**The cost.** After a restart of several nodes, the best log in reach wins, which can take another round of pre-votes. If a voter is heard but can
neither grant a pre-vote nor win, an election that needs a newcomer waits up to 2 s. With the third replica dead nothing changes. Those 2 s come on top of the syncs of an election,
so beside such a voter, two that return with syncs of up to 300 ms can take about 5 s, where they took 3.

**What failed.** Waiting only for voters that were up missed one whose link was a few milliseconds younger. And at first the candidate did not ask again
when the 2 s were over, but at its next try, up to 1.2 s later: `newcomers_wait_no_longer_than_two_seconds_for_a_voter_that_cannot_hear_them`.

**What is left.** If C has itself just started or returned from a cut, and the image cannot reach B, C grants its request. And nobody waits for B beyond 2 s. Waiting for as long as B is heard
would let a voter that is half alive stop a sound majority. To convict the image would take [a second sync in every write](what-no-node-can-know.md#the-last-write-before-a-power-loss).

## Beside slow disks

This is open. Two replicas whose syncs take up to 700 ms return, after a kill or a cut, to a third. Each row is 360 runs of the simulator, timed from their return to a write.

| The third | Over 5 s | Worst | Over 5 s without the wait | Worst without it |
|---|---|---|---|---|
| Is dead | 0 | 4.7 s | 0 | 4.7 s |
| Cannot hear them | 8 | 5.8 s | 0 | 4.6 s |
| Loses 30% of its frames | 31 | 12.5 s | 21 | 9.1 s |

After later changes to elections and handovers, the last two rows were 10 runs and 5.5 s, and 26 runs and 9.4 s.
With syncs of up to 300 ms and the lossy third, none took over 4 s. Sound replicas beside a third with syncs of up to 3 s once took 5.8 s, but in 7,000 later runs at most 4.3 s, with or without the wait.

The lossy voter stalls them even without the wait. Its disk is the quickest, so it gets their votes or is handed the shard. If a request or a vote is then lost,
nobody sent it again, and the next election cost two more slow syncs. A candidate now [asks again](bug-ailing-leader-came-back.md), which left 4 runs of 200 late where 13 had been.

Without the wait the deaf voter stalls nobody, but three of the stories above lose their write. Waiting only 750 ms for a voter that is heard but not up did not
end the stall, and would rest on less evidence: until a voter hears again, nothing tells it from one that never will. So the wait stays.
