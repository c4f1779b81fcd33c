# A search for stalls

Stalls had been mended one trigger at a time. The simulator's check of the 5 s excused much, and timed a write only once the faults held still.

**Five excuses are gone:** a member's full disk while the others have room, damaged data, a move that has a true majority, a needed node that is
mildly slow, and a distant leader. 1,500 seeds passed without them. A leader that loses frames, two clocks that are far behind, and a needed node
whose disk is into its reserve are still excused.

**Seeds now end in an ordeal** (`scenario/ordeal.rs`). One node is gone, or has up to three faults that may come and go, compaction debt and a
single long link among them. Each other disk and link has a speed of its own. A seed with large values narrows the bad node's link, so frames
arrive in pieces. No write may wait 5 s. It comes last, so that what a seed did before is unchanged.

Over 6,000 ordeals, with the needed nodes as slow as 40 to 700 ms, showed [a catch-up that never ended](../bugs/slow-reads-outgrew-memory.md), and four
other causes that could be mended. None changes a format.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A leader that refused every write kept its shard for as long as was waited | Each transfer went to the same successor, whose link kept breaking | The last one that failed goes last | `a_leader_that_refuses_every_write_tries_another_successor_after_one_has_failed` |
| The followers of a hung leader split the vote, in 60 runs of 150 and for up to 7.7 s | A pre-vote needs no sync, so the hung node granted one to each | For a second only nodes that can sync count, if they are a majority. Then 0 of 150 | `followers_do_not_split_the_vote_on_the_word_of_a_hung_leader` |
| A new leader on slow disks handed over at once | The 250 ms for applying what it inherits ran from its election, and its first commit took longer | They run from its first read | `a_new_leader_does_not_hand_over_for_the_time_that_its_first_commit_took` |
| A handover took up to four terms | The leader gave up and proposed again while its successor synced its vote | It waits 500 ms from telling it, and up to 1 s more for a slow one | `a_leader_does_not_spoil_its_own_handover_while_the_successor_syncs_its_vote` |

**Cost.** Where a stalled node's vote is needed though the others seem a majority, as when one is rejoining, the election begins 1 to 2 s later.
Where a successor dies as it is told, writes wait up to 1.5 s from then.

## What remains

An election and a write take three round trips and up to six syncs, one after another. With disks and link both at up to 450 ms, 2 ordeals of 600
with a node gone took over 5 s. In one of them that node kept returning, and a ballot was given up while the slow voter's answer was on its way.
At 700 ms, and before these fixes, 64 of 1,500 did.

At 280 ms, one of over 1,200 did. A leader hung after it had been cut off from one follower, which then needed a rebase, and the hung node's later term
deposed its successor once. None of these was mended. So the seeds draw no more than 150 ms.

A leader whose checkpoints take 1.4 s under heavy load is backlogged nearly always, but seldom for the 2 s that make it hand over. A write that is
retried can miss each short opening, and waited 5.2 s in one run of 20. Counting the backlog across its breaks would mend that, but would also move leaders about in a cluster that is
overloaded everywhere. It is [now counted so](../bugs/ailing-leader-came-back.md) while the other nodes have room. The seeds draw only checkpoints of 4 s and more.

Seed 77120396 showed the same with checkpoints of 4.8 s, before that change. The first handover went to a follower behind a cut that came and went, and a
break in the backlog then began the 2 s again. It passes now, though by other timing. In 160 runs with such faults no write waited over 2.4 s.

## A half-alive leader beside a slow disk

These have [since been mended](../bugs/ailing-leader-came-back.md), but for a hung leader beside two slow disks. A leader under load got one of seven ailments, with or without a cut from a follower or a follower's restart. Of 210 runs
whose followers' syncs took up to 250 ms, none had a write wait 5 s. With 600 ms on one or both, 47 of 315 did. Without the last three changes to elections
and handovers, 45 did. The runs were not traced.

Two of those changes have a cost here. Each row is 90 runs with such followers.

| The leader | Over 5 s | Worst | The change | Over 5 s without it | Worst without it |
|---|---|---|---|---|---|
| Its disk hangs, behind a cut | 13 | 5.9 s | Only much quicker disks replace a slow leader | 2 | 5.4 s |
| Its reads take up to 3 s | 43 | 33 s | A stalled leader does not hand over to a disk that is just as slow | 29 | 21 s |

Both stay, since without them slow disks pass leadership round for as long as they are slow.

Seed 731550977 stalls a shard whose leader has checkpoints of over 8 s that come and go, and is 2 s from one follower. The other is 150 ms from that one, and its syncs take up to 150 ms.
The distant follower gives up on the leader after 1 s, but the near one only 3.6 s later, which leaves too little for the election and a write. Why it waits so long is not known.
The seed passes since [nodes ail](../bugs/ailing-leader-came-back.md), but also with that change's remedies switched off, so its timing has probably only shifted. The issue stays open.

## A leader on the edge of too slow

This is open, and no fix has been tried. In seed 9042117999 a leader's frames took up to 512 ms and 2% were lost, so its lag kept crossing `suspect_after`. One follower granted the other's pre-vote,
heard the leader 12 ms later, followed it again, and so ignored the request for a real vote. The candidate's higher term then deposed the leader, which won again over its slow links, too late.

With 90 shards, some shard took over 5 s in 2 runs of 100 at 512 ms, and as many at 560 ms. None did at 450, 620, 700 or 800 ms. Those runs were not traced.
`slow_nodes::a_leader_whose_links_are_on_the_edge_of_too_slow_stalls_no_shard` is expected to fail.

## A hung leader beside long or lossy links

These are open. No fix has been tried, and the runs were not traced. In both the leader's disk hangs as it is cut from one follower.

With up to 500 ms between the followers, about 25 runs of 40 took over 5 s. The worst took 13.4 s, and 15.5 s in another such story. It was much the same before
a voter that refuses a shorter log asked again at once. `distant_followers_replace_a_hung_leader_that_is_cut_from_one_of_them` is expected to fail.

With a fifth of both followers' frames lost, it depends on how long frames take. Each figure is how many runs of 100 took over 5 s.

| Frames take up to | 100 ms | 150 ms | 200 ms | 300 ms |
|---|---|---|---|---|
| With the cut | 0 | 2 | 4 | 14 |
| Without it | 0 | 0 | 0 | 1 |

`followers_on_lossy_links_replace_a_hung_leader_that_is_cut_from_one_of_them` has the cut and 200 ms, and is expected to fail.

## A deposed leader on a crawling link

This is open, and no fix was tried. In seed 6619342197 the leader's links drop to 2 KiB/s, with seven entries that only it has. The other two begin an election, and one of them restarts before its vote arrives.
The old leader has the longest log and stands again. Its request takes over a second to cross, the others ask for its entries in vain, and nobody leads within the 5 s.
The seed failed in the same way before [the fetch was asked for again](../bugs/last-moment-image-outvoted-a-write.md#the-fetch-is-asked-for-again).

## Seeds that failed in the last runs

Each was replayed on `9020e31d`, and on `648c088` ("Before"). A time is from the last fault to the answer of a probe, and was found by letting the run go on. "No end" means none within a minute more, while the faults lasted.
Those from 1100000000 on are of [the last long run](../../docs/internals/testing.md). None lost a write or gave a wrong answer. A seed that passes before may only have taken another course there, so that does not show its cause to be new.

| Seed | Before | Cause | [Known issue](../../docs/known-issues/README.md) |
|---|---|---|---|
| 884411254 | Fails | A follower restarted, so its leader stepped down. The third voter, up to 915 ms away, got the pre-vote first, won 3.5 s later and stepped down at once. 5.1 s | Slow disks beside a voter that is half alive |
| 980002956 | Fails | Two voters restarted. The third, at 512 bytes a second, still heard one's old process, and as a witness kept the two apart for 2.8 s. It had the longest log, and won. 5.3 s | A deposed leader on a crawling link |
| 980002983 | Fails | The leader was cut off and the next replica was damaged. The third had committed 50 entries of 89, and the WAL no longer reached back to the rest. No end | A damaged replica beside a dead node |
| 980003744 | Fails | The leader's reads took up to 1.9 s, but some kept ending, so it seemed prompt. It handed over 2 s after the tick that saw the backlog. The shard took writes until then, and the probe waited 2.6 s, where the check allows 2 | A slow leader that is not replaced |
| 1000024419 | Fails | The leader's link carried 4 KiB/s, in frames that each crossed in under a second, so it was kept. It committed a few entries a second, and the probe waited 2.3 s | The same |
| 1100006016 | Passes | Three writes of 0.5 to 1 MiB were queued on the leader's link of 2 Mbit/s. It was kept, since another node's link had just been narrower. 12.6 s | A large write on narrow links |
| 1100007866 | Passes | [A lost acknowledgement](../bugs/log-only-leader-missed-an-acknowledgement.md). No end | None: it has been mended |
| 1100021514 | Fails | One disk hung and the leader's data was damaged. Its WAL began at 176, and the third's log ended at 166. No end | A damaged replica beside a dead node |
| 1100023886 | Fails | Beside a dead node, writes of 1.5 MB in all crossed the only link, of 2 Mbit/s, and the leader stepped down during the largest. 6.6 s | A large write on narrow links |
| 1100026466 | Fails | One voter's link carried 2 Mbit/s and another's 8 KiB/s, and large writes came faster than that. Entries went on committing, but the probe had no answer after 65 s | The same |
| 1100045093 | Passes | A voter asked for pre-votes just as its links fell to 1 KiB/s. Its repeated requests kept arriving, and the other two made way for it. Its request for a vote took 3.3 s to cross. 6.5 s | A deposed leader on a crawling link |
| 1100045698 | Passes | The leader restarted. A witness at 512 bytes a second went on receiving its old process's frames, and so kept it from the third for 4.1 s. 6.4 s | A witness on a crawling link |
| 1100051855 | Passes | In an ordeal, the leader's link carried 1 KiB/s and overflowed, so that entries and acknowledgements were dropped. Another fault came and went, and each time the simulator let the queue through at once, so the leader seemed prompt | A slow leader that is not replaced |
| 1100062034 | Passes | One node lost power and the leader's data was damaged. The third became log-only with its state at entry 18, and the leader's WAL no longer reached back to there. No end | A damaged replica beside a dead node |

In these the check is wrong. The first four still fail, since no excuse was added to it.

| Seed | Before | Why |
|---|---|---|
| 77310487, 1000004034 | Fail | A group was growing from two voters to three, and one of the two was cut off before the end of the joint step was committed. So it had no majority. `lacks_an_old_voter` is meant for that, but counts a voter that is cut off as present |
| 1000021247, 1100052557 | Fail | The only voter lost power, or ran out of space, before any other node had a replica. The check learns the voters from running replicas and the map, so it saw a majority among nodes that the map had only planned |
| 77310135 | Fails | [A rebase was judged twice](../decisions/simulator.md#a-rebase-that-was-judged-twice), when a copy of its disk was restored. That has been mended, and the seed passes |
