# An image from a leader's last moment outvoted the follower that held a write

Superseded in part by [Unproved disks wait](../decisions/unproved-disks-wait.md): a reboot is no longer trusted, and the tripwires, the stamp outside and the last-moment fetch are gone.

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

## The voter asks too, and both fetch the write

**How it showed.** Only the candidate waited. An image that could not reach B got the pre-vote of C, if C had just met both. And a B that took over 2 s to win was overtaken, though it answered at once.

**The fix** is in `replica/last_moment.rs`.

- A candidate that misses a voter asks each newcomer where its log ends, just before its request. The newcomer then holds that request, until the voters that it hears have said that their logs end no later, or for 2 s.
- A replica that learns of a later log in its own term fetches the entries, if a newcomer is about. It does so while it holds a request, from its third try as a candidate, or 300 ms after it has granted that log a pre-vote.
  B needs no sync for this, and need not be fit to lead. From then on Raft's own rule refuses the image, for good.
- A voter whose disk has hung is waited for too, until it has said that it holds nothing later.

Fetching is safe since a log that ends in term T is a beginning of the log of T's leader. To a replica that is still in T, its entries are just what a late append from that leader would bring.
They are taken by the same code, [with the lender's commit index](fetch-left-the-commit-behind.md), and nothing is acknowledged.

**The tests.** `clones::an_image_outvotes_no_write_when_the_other_follower_then_meets_both_at_once` and `an_image_outvotes_no_write_when_the_one_that_holds_the_write_is_slow_to_win`.
`an_image_outvotes_no_write_when_the_other_follower_returns_while_its_holder_is_deaf` passes too, with its 1.3 s.

**The cost.** Two small messages with each request for a pre-vote that goes to a newcomer while a voter is missing, and a round trip if the newcomer hears that voter. With the third replica dead nobody waits.
It uses `recover`'s `Borrow` and `Lent`, so no format changed. An earlier build answers them, and neither holds nor fetches.

**What failed.** A flag in the beat said at first that a node missed some neighbour. It made every such frame longer, and held requests in shards that had all their voters.
Fetching only from a voter that was known to be slow missed one whose first slow sync was that of its own vote.

## A replica that is a term ahead fetches too

**How it showed.** C had been handed the shard and cut off, so it was in a later term than the write. It would not fetch, and beside a slow B the write was lost in 25 runs of 40.

**The fix.** C also fetches if both logs end in the same term. It keeps its own term and vote. As before, it fetches nothing while it follows a leader or asks for real votes.

**Why that is safe.** Both logs are beginnings of one leader's log, so C's only grows.

- All that C has acknowledged to any leader stays true. The fetched entries are acknowledged to nobody, so the old leader cannot count them, and a ping commits only what was matched.
- A vote says that the candidate holds all that the voter has acknowledged in earlier terms. That is still so. The winner may lack the fetched entries, and then replaces them, as it would on B.
- A longer log wins no election that it should not, since B could stand with the same log.
- The lender's commit index covers only committed entries. A leader that lacks one was deposed by a majority that C was not in, and any majority that it could count has one of those.

It must not go further and replace entries: a later leader may have matched them, and its next ping would commit the wrong ones. A C whose log ends in an earlier term than B's [came later](#a-replica-fetches-whatever-its-term).

**The tests.** `clones::an_image_outvotes_no_write_when_the_only_fetcher_is_a_term_ahead`, and `a_replica_that_is_a_term_ahead_fetches_only_what_extends_its_log`.
Of 3,000 seeds, two took no write within 5 s, and did the same without the fix: 1437728396 beside two slow disks and a slow link, and 1437730893 with one replica dead, one damaged and one log-only.
In the first [large writes fill the leader's link](large-write-deposed-every-leader.md#a-run-of-large-writes). In the second the log-only voter lacks entries 41 to 44 and the damaged one has logged only from 45, so [no current state is in reach](writes-wait-for-a-catch-up.md).

**The cost.** Such a replica may sync entries that the next leader replaces. No format changed.

## The fetch is asked for again

**How it showed.** With syncs of up to 3 s on B, the write was lost in 19 runs of 160 where C lost a fifth of its frames, and in 13 of 800 where its link to A kept breaking.

**The causes.**

- A replica asked for the entries once, 300 ms after it had learnt of them. If a frame was lost, or the newcomer was not up at that instant, it never asked again. Having made way for B, it stood only when the 2 s were over.
- It remembered only one later log. If that was the image's, it fetched from the image and not from B.
- A candidate asked B only once somebody had granted it a pre-vote. C withholds its own from a newcomer, and B's refusal waits for a sync. So the image did not fetch, though it reached B. That lost the write if C could not fetch either.

**The fix.** It remembers each voter's later log, and asks every 300 ms while a newcomer is about. A candidate that has no pre-vote by its third try asks the voters where their logs end. What is taken, and how, did not change.
Those runs now lose nothing, and nor did 1,600 with the lossy link and 9,600 with links that broke.

**The tests.** `clones::an_image_outvotes_no_write_when_the_other_follower_loses_a_fifth_of_its_frames`, and the two after it.

**The cost.** While a newcomer is about, two small messages to each voter with such a try. An answer that takes over 300 ms, or that is not taken, is sent again.

**What failed.** Remembering only the latest log lost about as many writes as it saved. A C that has restarted may need the image's entries first, which B has evicted.

## A strained disk fetches too

**How it showed.** Where the syncs of C took up to 3 s too, or its disk had hung, it would not fetch: 22 runs of 320 lost the write. In compaction debt, and with the image cut off from B, it lost it in every run.

**The fix.** Both now fetch once a newcomer has asked where their log ends, as a critically full disk does. Raft cannot tell this from a disk that stalls just after a fetch.
The node's budget is the two other bounds of congestion, on what waits for a checkpoint and on what waits for a sync. None of those runs loses the write now, nor did 3,200 with a slow or hung disk.

**The tests.** `clones::an_image_outvotes_no_write_when_the_only_fetcher_is_on_a_stalled_disk`, and `..._is_congested`.

**The cost.** A node in debt takes in some entries all the same. If B then fails, it is C that must win, however slow its disk.

**It could overrun the log's cap.** Those bounds are judged between turns, and in one turn each of the 16 lanes could take `checkpoint_bytes`. Such a node is sent no entries, so it may be behind in every shard.
With 2,000 shards, and a B that was made to keep its entries in memory, a log of 8 MiB took up to 17.7. Now the lanes of a strained node share one checkpoint's worth in a turn, and what waited for a checkpoint stayed under 4.1 MiB.
Some of those runs still passed the cap once the faults had ended, as one did with no such fetch at all.
The test is `a_strained_disk_fetches_about_one_checkpoint_in_a_turn_though_every_lane_takes_part`. The rest is asked for again after 300 ms, so several checkpoints' worth may not all be fetched within the 2 s.
With up to 100 shards and about two checkpoints' worth to fetch, a node in debt lost no write in 42 runs. With no such fetch, 32 of them lost writes.
A sound node keeps the wider limit of [its appends](log-outgrew-its-cap.md#a-burst-to-many-shards), since a lost write is worse than a log that is over its cap for a time.

## A replica fetches whatever its term

**How it showed.** C was cut off as A was elected, so it was a term behind, and the image could not reach B. Or it had since voted for B, and was a term ahead with no entry of the write's term. With syncs of up to 12 s on B, each lost the write in 40 runs of 40. Now neither does in any.

**The fix, and why it is safe.**

- A C that is behind enters the term of the last entry that it takes, with no vote. That is exactly what a late append from that term's leader would do.
- A C that is ahead takes entries if they pass through its own last one, so its log only grows. The [four reasons above](#a-replica-that-is-a-term-ahead-fetches-too) need no more than that.
- Nobody fetches across a rescue, which has removed it, nor while it is quarantined.

**The tests.** `clones::an_image_outvotes_no_write_when_the_only_fetcher_is_a_term_behind`, the one after it, and `a_replica_that_is_a_term_behind_enters_the_term_of_what_it_fetches_unless_a_rescue_began_that`.
`a_replica_that_is_a_term_ahead_fetches_only_what_extends_its_log` had demanded that an extension by a later term be refused. It now demands that it be taken, and still that nothing be replaced.

**What was dropped.** Asking for what follows its own last entry, whatever its term, would spare it entries that B has evicted. But a late answer that does not follow on would pass for the end of a rescue's loan.

## What is left

**B is silent for longer than the wait.** No fix keeps the 5 s. Take two runs:

1. A sends an entry to B, and loses power before its own sync ends. Nothing is acknowledged. A returns, and B never answers again, though its beats may still arrive. A and C are a connected majority with honest disks, and must resume within 5 s.
2. A's sync ends, and the write is acknowledged. A is put back to just before. B answers only after 5 s.

A and C hold the same bytes and get the same messages for those 5 s, so they resume in the second run too. Only [a second sync in every write](../decisions/what-no-node-can-know.md#the-last-write-before-a-power-loss) could tell them apart.
`clones::an_image_outvotes_no_write_when_its_holder_is_deaf_for_longer` is expected to fail. Any wait under 5 s merely moves the limit, and is taken from the time of the election: 2 s is [already too long beside slow disks](#beside-slow-disks).
For the same reason a voter that is not heard at all is not waited for.

**B answers, but the write cannot leave it within 5 s,** as over a narrow link. The same two runs show that no fix keeps the 5 s: that B holds a later entry does not say whether it was acknowledged,
so in the first run A and C must go on without it. `clones::an_image_outvotes_no_write_when_the_write_is_too_large_to_fetch_in_time` is expected to fail.

**B answers, takes over 2 s to win, and the write is not fetched, though it could cross in time.** No proof covers this. A critically full disk was one such case, and lost the write in 20 runs of 20.
It now fetches once a newcomer has asked where its log ends, which mostly means that any leader would need that disk. It takes at most what a running lender has in memory, but a stopped one lends its tail and its WAL too: `clones::an_image_outvotes_no_write_when_the_only_fetcher_is_short_of_space`.
Nothing is fetched by a replica that is stopped, whose log is congested, or that is a term ahead and would have to replace an entry. And a running B lends only what is in its memory, so not to one that asks for entries that B has applied and evicted.
If the image reaches B it fetches the write itself. Otherwise [each of these loses the write in the simulator](#trials-of-fetching-in-more-cases).

## Trials of fetching in more cases

B's syncs take up to 12 s, and the image cannot reach it. Each figure is how many runs of 40 lost the write. Each case has a test in `clones` that is expected to fail, and the README names them.

| C | As it is | The trial | With it |
|---|---|---|---|
| Has a congested log | 30 | It fetches regardless | 0 |
| | | It fetches within half a checkpoint more, for the node | 30 |
| | | It withholds its pre-vote until it has fetched | 5 |
| Is stopped as malformed | 40 | It fetches regardless | 0 |
| Lacks 3 writes before the last | 40, or 24 if it restarts | A running B lends from its WAL, one read at a time | 6, or 0 |
| Lacks 30 | 39 | The same | 8, or 0 |
| Lacks 300 | 40 | The same, with no limit on reads | 40 |
| Is a term ahead, and would have to replace an entry | 40 | The same loan, and it enters yet another term to replace it | 0 |

None was kept: this fetch has [once broken Raft's safety](fetch-left-the-commit-behind.md) with no image about, which is worse than what it mends.

- **A congested log.** Congestion is what keeps a node's log and memory within bounds, and each of its shards would fetch at once. A small budget beyond it saved none of these runs, and a larger one would eat into the room that the log's cap leaves for a checkpoint.
  Withholding changes nothing in Raft's rule. But it has no end while the congestion lasts, and C itself then stood with the image's vote before it had fetched.
- **Stopped** is not safe as tried. It goes round `refuses_entries`, which bounds what a stopped replica holds, and the model of log-only voters has no such step. We had feared that the third would then be refused for ever, but here it led within 5 s.
- **Lending from the WAL** is as safe for Raft as a stopped lender's loan. But that lender's limit is one read for each replica, which bounds nothing for a node: each shard searches the shared WAL by itself, on the threads that catch-ups need.
  When two honest nodes of three restarted with 300 shards, one of them behind, it began 136 searches that fetched nothing, and the elections took 1.03 s where they took 0.75.
  The reads also wait for B's slow disk, so some writes were still lost. And it cannot be complete: with 300 writes the simulator's small WAL had mostly let go of the first, and only a snapshot would do.
  It would need one search for all shards, as a catch-up has. That was not tried.
- **Replacing an entry** from a new term keeps any leader from committing it by a ping. But it ends whatever ballot is under way, it saved nothing without the loan from the WAL, and it had no search for harm.

The fetch by a congested replica, that by one a term ahead and the fetch in one round trip were run together in the search below, and broke nothing in 6,500 fetches.

## A search for harm that fetching does

Seeds were biased to crash leaders beside slow disks and cuts, at each step of a move. Some also had replicas lend unasked, or stand in vain, and had old loans and refused pre-votes arrive again, late or never.
No check failed in 28,000 fetches. Of these, 13,700 raised the commit index, 5,000 came from a lender in a later term, 1,200 held two changes of membership, 1,100 came in a joint step, 900 went to a critically full disk and 225 replaced entries.
Nor did one fail in 1,400 [refusals from an earlier term](refusal-from-an-earlier-term-was-ignored.md). With the lender's commit index left out again, the same search failed 7 times in 10,400 fetches.
Another 1,500 seeds, with 1,400 restored disks and 6,400 loans by stopped replicas, passed too: 17,700 fetches and 1,300 such refusals.

Such a search was run again once replicas fetched on strained disks and in any term. In half of it they also entered later terms for no reason, and there some seeds ended early with a needless election.
No other check failed in about 2,000 seeds and 43,000 fetches: 25,000 a term ahead with no entry of that term, 2,900 a term behind, 1,300 in compaction debt, 700 on a stalled disk and 1,100 with two changes of membership.
With the commit index left out it failed 4 times in 1,400 fetches. But it did not catch a replica that replaced entries in a later term, so that rule was checked in two more ways. Neither is kept in the repository.

- An exhaustive model, in which any beginning of any leader's log may be fetched or appended at any time, with any sound commit index. With three voters, and three terms and logs of three entries or four terms and logs of two, nothing broke in 3.7 million states, nor in 55 million with four and five voters, three terms and logs of two. It has no crashes that lose data, and no changes of membership. Replacing an entry in a later term commits a wrong one there.
- Random schedules of real replicas, three to five of them, with joint configurations, late and repeated messages, loans of unsynced entries and crashes before a sync. Nothing broke in 197,000 runs and 510,000 fetches, 17,800 of them a term behind and 64,000 a term ahead with no entry of that term. They caught both that replacement and a missing commit index.

The commit index is safe to take since Raft takes it only as far as the last entry that was lent. Up to there the two logs are the same, and the lender names its index while it holds those entries.
A refusal names the entry's term too. A vote that follows a fetch waits for its sync, as it does after any append.

## Waiting longer failed

A voter whose round trips lag by `suspect_after` is not waited for. The proof covers only round trips of over 5 s, so we tried waiting the 2 s for it too, and then 4 s while any voter lags or has hung.
Each cell is of 40 runs. In the first three columns the image cannot reach B, whose frames to C take up to that long, and the write is lost. In the last two an honest leader restarts beside a third
whose frames take up to 2.5 s, and the first write takes over 5 s.

| Wait for a voter that lags | Lost at 0.7 s | At 1 s | At 1.5 s | Late with quick disks | With syncs of up to 300 ms |
|---|---|---|---|---|---|
| None, as it is | 2 | 33 | 40 | 0, at most 2.6 s | 0, at most 3.8 s |
| 2 s | 0 | 27 | 39 | 0, at most 3.1 s | 2, at most 5.8 s |
| 4 s | 0 | 5 | 38 | 20, at most 7.6 s | 37, at most 9.0 s |

Asking and then fetching takes two round trips, so each wait only moves the limit by a few tenths of a second, and breaks the 5 s at an ordinary restart. Neither was kept.
`clones::an_image_outvotes_no_write_when_the_followers_are_further_apart` is expected to fail.

**A fetch in one round trip failed too.** The trial asked for the entries after its own last together with where the log ends. That is as safe as any fetch, since the answer is judged by the same rule.
Alone it saved nothing: 1, 35 and 40 runs lost the write with it and without, since a voter that lags is not waited for. With the 2 s wait it lost 0, 14 and 28, where the wait alone lost 0, 28 and 40.
So it only moves the limit, and only with a wait that breaks the 5 s.

These runs also showed a stall. Beside a third whose frames take up to 1 s, a leader's restart took over 5 s in 5 runs of 40 with quick disks (at most 5.5 s), in 32 with syncs of up to 300 ms (7.3 s), and in 35 with 700 ms (19 s).
With neither holding nor fetching, the first two were 2 and 21. It was not traced. `beside_dead::a_leader_that_restarts_resumes_beside_a_distant_voter` is expected to fail.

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
nobody sent it again, and the next election cost two more slow syncs. A candidate now [asks again](ailing-leader-came-back.md), which left 4 runs of 200 late where 13 had been.

Without the wait the deaf voter stalls nobody, but three of the stories above lose their write. Waiting only 750 ms for a voter that is heard but not up did not
end the stall, and would rest on less evidence: until a voter hears again, nothing tells it from one that never will. So the wait stays.
