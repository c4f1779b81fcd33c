# A search for stalls

Stalls had been mended one trigger at a time. The simulator's check of the 5 s excused much, and timed a write only once the faults held still.

**Five excuses are gone:** a member's full disk while the others have room, damaged data, a move that has a true majority, a needed node that is
mildly slow, and a distant leader. 1,500 seeds passed without them. A leader that loses frames, two clocks that are far behind, and a needed node
whose disk is into its reserve are still excused.

**Seeds now end in an ordeal** (`scenario/ordeal.rs`). One node is gone, or has up to three faults that may come and go, compaction debt and a
single long link among them. Each other disk and link has a speed of its own. A seed with large values narrows the bad node's link, so frames
arrive in pieces. No write may wait 5 s. It comes last, so that what a seed did before is unchanged.

Over 6,000 ordeals, with the needed nodes as slow as 40 to 700 ms, showed [a catch-up that never ended](bug-slow-reads-outgrew-memory.md), and four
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
overloaded everywhere. It is [now counted so](bug-ailing-leader-came-back.md) while the other nodes have room. The seeds draw only checkpoints of 4 s and more.

Seed 77120396 showed the same with checkpoints of 4.8 s, before that change. The first handover went to a follower behind a cut that came and went, and a
break in the backlog then began the 2 s again. It passes now, though by other timing. In 160 runs with such faults no write waited over 2.4 s.

## A half-alive leader beside a slow disk

These have [since been mended](bug-ailing-leader-came-back.md), but for a hung leader beside two slow disks. A leader under load got one of seven ailments, with or without a cut from a follower or a follower's restart. Of 210 runs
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
The seed passes since [nodes ail](bug-ailing-leader-came-back.md), but also with that change's remedies switched off, so its timing has probably only shifted. The issue stays open.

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
The seed failed in the same way before [the fetch was asked for again](bug-last-moment-image-outvoted-a-write.md#the-fetch-is-asked-for-again).
