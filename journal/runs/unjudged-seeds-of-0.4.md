# The seeds that 0.4 left unjudged, two tests that failed by chance, and the stories with several loops

None of the failures here was found to be a lost write or a wrong answer. One is a bug that costs speed, and is still open.

## Judging the histories

Twenty-seven seeds had failed at some time with their history unjudged or their cause untraced. All were run on `a6a1a624`, which is release 0.4.0.

| Outcome | Seeds |
|---|---|
| A stall, and a pass once stalls are excused | 880362, 7300650669, 7300703499, 4000034660118, 4000034702028, 4000050660089, 4000050662252, 4000050700287, 4000050701517, 4000062660733, 4000080650038, 4000080650238, 4000080703102 |
| The same, once the check of a log-only voter took the excuse too | 1007300661276 |
| Not back on the fast path. Their histories are judged before that is reported, and are sound | 961165, 77001281, 1007300702828 |
| A pass. They tell other stories now, so that says nothing of their old failures | 86202414, 4000016007455, 4000034062193, 4000034732489, 4000034772138, 4000050007846, 4000050007867, 4000050710429, 4000050720279, 4000062740116 |

The simulator could leave a history unjudged in three ways. The check of a log-only voter took no excuse. A late feed, a late purge or a slow settling ended the run just before the history was checked.
And a cluster that never settled was passed over with no word about its history. The first two are mended. In every case that is left, a failed run says how many of its operations were `NOT JUDGED`.
The test is `a_run_that_fails_early_says_that_its_history_was_not_judged`. As a side effect, a marked seed's excuse now covers the wait for a log-only voter too.

## The stalls

| Seed | What the trace shows | Known issue |
|---|---|---|
| 7300703499 | Node 2's disk hangs. The leader is damaged and its WAL begins at entry 8, while the third voter has only entry 1 | `damage-beside-dead` |
| 4000034702028 | Node 2 is cut off. The leader is damaged, and finds that the third voter, at entry 38 of 45, needs a snapshot. Its report says that its WAL may still have entry 39, and why that was not sent was not traced | `damage-beside-dead` |
| 4000050700287 | The shard takes 9 MB of large values in 2.3 s, at the pace of its quick follower. That one's link then narrows to 4 kB/s. The other's carries 1 MiB/s, and it is still working through them 5 s later | `large-write-blocks` |
| 4000050701517 | The leader's link narrows to 2 kB/s. Two entries of 3 kB take 2.2 and 2.3 s to commit, and the probe waits behind them. Heartbeats pass between the pieces, so nobody campaigns | `slow-leader-kept` |
| 4000080703102 | The directory's leader has 512 B/s, and a link to one follower that is 3.3 s long now and then. The other keeps hearing its pings and gets no entry after 53, of 66. The leader's catch-up connections are slow most of the time too | `slow-leader-kept` |
| 1007300661276 | The leader had gone on with the log-only voter, which left the sound follower 17 entries behind. When it is cut off the log-only voter wins, and can pass those on only over the catch-up connection that the seed holds up | `catch-up-first` |

## Open: a clock that is ahead keeps its node's shards off the fast path

All three seeds that were not back on the fast path have this cause. Each has one node whose wall clock is ahead by more than the window for request ids, and only that node's shards miss the fast path.

Its `ProvenDate` is ahead too: by 4.7 s with a window of 4 s, by 30 s, and by 13 years. That date is raised to any shard's confirmed date, and only the node's own clock lowers it. In each seed the clock was wrong
in the first two seconds, so it probably gave a new shard its first stamp, which is believed at once. That step was not traced.

`has_outlived_its_window` then holds for every fresh id. So each write takes the ordinary path, behind an entry that confirms a date. That date is held to the slowest voter's clock, so no write is refused wrongly.
The cost is two entries for each write, for as long as the clock is wrong.

**A fix that was tried on 0.4.** `has_outlived_its_window` also asks that the id's expiry be before `WallBounds::of(group, env).slowest`, since no later date would be confirmed anyway. All three seeds then pass.
It is not in the code, since there was no time to give it a story and to run fresh seeds.

## `a_leader_that_missed_a_raise_during_a_restore_expires_nothing`

It failed once in 143 runs, with up to 28 tests on two cores, and it did find a record gone. The test was wrong. It gave itself the 5 s of a paced restore in which to stop that restore, and then raised the age.

In the failed run the restarted node logged "this replica missed part of a restore", which only the last step of a restore can cause. That was 5 s before the node led, and so before the restore was let go on.
So the restore had begun to finish before the raise, under the rule of 1 ms. Stopping the restore after 7 s on purpose gave the same failure, and after 2 to 5.6 s it did not.
Pausing the test for 9 s at the restore's start made it wait in vain for the claims, in two runs of two.

The test now begins the restore at a rate at which it cannot finish, kills it, and runs it again after the raise. It also checks that the node did miss the raise. It passed 143 runs of 143 under like load, and two with that pause.
With the check of other members' maps taken out of `max_ages_to_take`, it fails in four runs of four.

## `a_drain_does_not_take_silence_for_leading_nothing`

It passed 263 runs of 263 beside those. The message of its one failure is not recorded, so it is still untraced.

## The stories with several loops

With `FLOTILLA_SIM_LOOPS=1` on `3564292e`, 12 of 643 stories fail. The random seeds were left out, since they choose their own workers.
None failed in a judge of histories or of Raft. But a story that fails stops there, so the rest of its run is not judged.

| Story | How it fails | Traced |
|---|---|---|
| `the_node_that_was_away_keeps_the_writes_that_a_false_vouch_gave_up` | "Its copy has gone" | It has not. The node wins one election before the split is noticed, so its log is its old 105 entries and an empty one. The story asks for the same last entry |
| `a_retry_that_has_joined_a_write_which_is_then_overwritten_is_not_acknowledged` | Two retries joined, not one | The write that comes before the story's was retried too, and is counted |
| `the_retry_of_a_finished_write_is_answered_without_the_log` | The retry after 300 ms is logged | It gets the first outcome, so the write takes effect once. Why it needed the log was not traced |
| `a_slow_node_that_restarts_before_the_election_makes_the_leap_of_its_vouch_all_the_same` | Its case arises in 3 seeds, not 5 | All 20 histories are sound |
| `two_slow_replicas_resume_beside_a_voter_that_loses_frames` | A stall of over 5 s, in seed 73 | No |
| `large_values_on_a_slow_disk_that_is_needed_starve_no_write_of_a_few_kilobytes` | A stall of 7.2 s | No. Its history is sound |
| `a_successor_takes_over_at_once_just_after_a_change_of_membership` | No new leader in 300 ms | No |
| `leaders_stay_put_while_every_nodes_reads_queue` | Twelve moves | No |
| `one_bad_block_costs_only_its_own_shards_and_no_restart` | Two bad blocks are counted, not one | No |
| `a_scrub_that_a_replica_has_no_room_for_accuses_nobody_and_the_next_one_ends` | No more scrubs end afterwards than meanwhile | No |
| `a_rebuild_adds_a_learner_only_when_its_snapshot_is_among_the_next` | 275 of 600 learners wait | No |
| `the_nodes_of_a_rack_that_return_together_share_one_reading_of_the_wal` | Three nodes cost 2.1 times the reads of one | No |
