# Writes waited for a catch-up while a learner was added

**How it showed.** One follower was far behind. The other died while the leader was adding a learner. No write was taken until the catch-up ended.

**Cause.** A leader rebased nobody with any change of members unapplied.

**Fix.** That condition was not in the model, whose learner is always there. Only a change of voters now prevents a rebase.

**Test.** `writes_resume_though_a_learner_is_being_added`.

**What failed.** Writes also wait if the third disk is known to be lost, and a rebase was allowed there too. But the voter's tail is then of no use without the leader's disk.
When that was lost before the gap had been filled, `recover` dropped writes that had been acknowledged since the rebase, in five runs of five. With no rebase they would not have been
acknowledged, so the change was undone. `a_write_that_is_acknowledged_beside_a_lost_disk_outlasts_the_loss_of_another` keeps it so.

## A catch-up that writes waited for was treated as background work

A peer is sent one snapshot at a time. One that a shard's writes needed queued behind a large one that had begun, for as long as that took. After a second, which is time for a rebase,
the large one is now given up. A need also became urgent only at its leader's next tick, up to a second late, and now does at once.
The test is `a_snapshot_that_writes_wait_for_does_not_queue_behind_a_large_one`. The cost is that the large snapshot begins again.

At first two large snapshots could displace each other for ever. Each counted as awaited while its shard's other follower was congested for a moment, and a node that needed 4 MB had neither shard after 20 MB.
Now a learner's snapshot is never awaited, and the second doubles each time that it has passed in vain, until some snapshot has been sent in full. So after such stalls a real one can queue for longer.
The tests are `a_learners_snapshot_displaces_no_other` and `two_snapshots_do_not_displace_each_other_for_ever`.

`catch_up_rate` still holds. Its default is beyond most links, and a lower one is the operator's word.

## Nobody was rebased beside a congested third

A rebase was put off while the follower's disk was slow and the third's was not twice as slow. But a congested third takes no entries, however quick its disk. It is no longer waited for on that account.
The test is `writes_resume_though_the_third_is_congested_and_the_followers_disk_is_slow`. The cost is more rebases when slow disks and congestion come together.

## What still waits

| When | Why |
|---|---|
| The disk is new, emptied or restored, and the third node is away | No fix is safe. The lost disk and the absent node may have acknowledged a write, and the two that are left cannot tell that from a run in which they did not |
| The absent replica is log-only, or has not said that it is complete | A second skip leaves entries on one disk, as the model shows: `LeaderIgnoresItsDoubts` and `FollowerIgnoresItsDoubts`. See below |
| The absent replica's disk is known to be lost | A rebase would acknowledge writes that one more lost disk takes away, as above |
| The voters are changing | The model shows that a rebase then loses data: `RebaseWhileMembersChange`. The second copy of what is skipped may be on the voter that is leaving |
| The two are overloaded | A congested leader or follower takes no entries, rebased or not. If one is about as slow as a third that still takes entries, the rebase's own two syncs cost as much as waiting |
| Neither has the current state | A write's outcome needs the state, and the tail that must be applied first has no bound |

When the absent replica is log-only, the wait is the time to send what the other lacks: 85 MB took 4.2 s at 200 Mbit/s. It grew when gaps came to be filled from the log, probably since one scan
fills all gaps together, where snapshots had made some shards complete early.

That case has a fix on paper, which was not built. What the second voter would skip is in the absent one's tail. So it could skip once a checkpoint had saved its state beyond that tail's base, if a gap could
be filled from a peer's stored tail, and `recover` could join a state and two tails. All three are new ways to lose a write. A follower's stale doubt could also be ended by the leader, if that kept each peer's last
`Complete` and passed it on. That is safe, but takes a new message, and so a new version of the link protocol.

## A leader with slow reads and no successor

In seed 1536 a leader's reads took up to 2 s, so it committed writes but applied them too slowly. One follower was log-only, and the other
had been paused and had entries of an earlier term. The leader's WAL no longer had what either lacked, so both waited for snapshots, which need the same slow reads.
It stepped down once, and was elected again. The two followers held every entry between them, but a replica catches up only from its leader.
It now [hands over to the log-only voter](ailing-leader-came-back.md), if that one's tail has what the other lacks. If not, they still wait for a snapshot.
The test is `writes_resume_though_only_a_leader_with_slow_reads_has_the_current_state`, and the next one in its file, which is expected to fail, shows the wait.

## The only current state is damaged

In seed 960014866 one replica was cut off at entry 96. The leader ran out of space at 185, and the other follower's data was damaged. Its WAL began at 151.
The two that were left elected it, and the one that was behind became log-only, but nobody could fill its gap. Seed 77310027 told the same story, with entries 234 to 241. So did 4000062710178: one replica was cut off, the next was log-only from entry 145, and the leader's data was damaged.

Entries 97 to 150 were in no log in reach, and what they did was only in the damaged state. So no fix is possible while the third is away, if a committed entry needs what is damaged.
A replica also stops for a bad block that no entry needs, if it has a leader to refill it, and stays stopped when that leader goes. It could then serve its other keys, which was not tried.
A larger `log_cap` makes it rarer. The test is `writes_resume_though_the_only_current_state_in_reach_is_damaged`.

## Nothing said for whom a shard waited

**Found by** a review. A shard with a majority could take no writes while `status` showed it as merely under-replicated, or as leaderless with no reason.

**Fix.** Each leader, stopped or not, reports which node its shard waits for and why: a catch-up, a checkpoint, room, a stalled disk, or the return of the only sound copy. `status` adds those up, and gives the remedy.

**Test.** `a_shard_that_has_a_majority_and_takes_no_writes_says_for_whom_it_waits`. **Cost.** A pass over each leader's voters for each report.

**What remains.** A caller's error still names no node. A write that waits in the log ends as `INTERRUPTED`, or its caller gives up first. Naming one takes a new case of the error in the forwarder and three clients, for which there was no time.
