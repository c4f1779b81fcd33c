# A voter whose reads were slower than its checkpoints stayed log-only

**How it showed.** With `checkpoint_interval = "300ms"` and a busy disk, 10 of 12 replicas were still log-only after four minutes of light load.

**Cause.** A replay reads one segment of the tail at a time, and each checkpoint added one, however little had been written. Filling a gap made that likelier, since the whole tail is then replayed.

**Fix.** During a replay, a checkpoint leaves new entries in memory while they are few (`replica/tail.rs`). Reading several segments at once would not be enough, since the voter must also come within two checkpoints of the end.

**Test.** `a_voter_with_slow_reads_becomes_complete_under_a_light_load`.

**Cost.** A node may keep back up to `checkpoint_bytes` in all, and writes that again with each checkpoint.

## Beside a busy disk

With `memory = "128 MiB"`, a log of 32 MiB and 300 MB in 12 shards, 9 shards were still a replica short after 90 s of load, and gaining nothing. There were three causes.

1. [The log outran each snapshot](busy-shard-was-never-refilled.md). With that mended, all snapshots had come after 54 s.
2. Seven replicas then replayed their tails more slowly than they were written to. Each read of a tail opens every run of the engine's that holds some of it, and loads a whole segment from each, to return one.
   A replay now takes as many consecutive segments in a read as its share of memory allows. In the next run every replay ended under the load.
   The test is `a_tail_is_replayed_in_far_fewer_reads_than_it_has_segments`. The cost is [memory](#reads-for-replays-took-a-quarter-of-memory).
3. Snapshots go at about 3 MB/s there. Two shards were still short after 90 s. [The sender read its disk many times over](snapshots-read-the-disk-many-times-over.md).

Each figure is from one run, on a busy machine.

## Reads for replays took a quarter of `memory`

**How it showed.** By reading, and then in the simulator: with a replica replaying in every lane, their reads held four times `checkpoint_bytes`. No share of `memory` allowed for that.

**Cause.** Each lane gave its replicas a quarter of `checkpoint_bytes`, whatever the other fifteen did.

**Fix.** A node counts what those reads hold or may bring, and the replicas that replay share what is left of one `checkpoint_bytes`. A read still ends with a whole segment, so each can overshoot by one.

**Test.** `reads_for_replays_take_no_more_memory_than_starts_a_checkpoint`.

**Cost.** When many replay at once, each read is a quarter as long or less. One that is alone reads as much as before.
In the simulator, with 16 to 300 shards and reads of 200 to 900 ms, such replays took two to nine times as long. With 16 shards, checkpoints of 256 KiB and a record of 6 KB for each every 200 ms,
they had ended after 18 s, and now had not after 80. So [a replay that is slower than its writes](snapshots-read-the-disk-many-times-over.md#what-remains) is met sooner.

## Writes waited for those shorter reads

**How it showed.** In the simulator, the leader died while 16 replicas replayed with reads of 400 ms, and the third voter came back without their tails. Writes resumed after 10.2 s, where they had after 3.6.

**Cause.** The replaying replica wins the election, and writes resumed only when its replay had ended.

**Fix.** A replica that leads, or knows no leader, reads as much as it did before. Writes resume after 4.0 s.

**Test.** `replays_that_writes_wait_for_are_not_held_to_their_share_of_memory`.

**Cost.** Such replicas can again hold four times `checkpoint_bytes` between them, which is up to a quarter of `memory`. In that story they held 960 KiB with checkpoints of 256.
No real node has been seen to pass `memory` for it, but the shares allow that. So it is a known issue, whose test is `replays_that_writes_wait_for_take_no_more_memory_than_starts_a_checkpoint`.
Keeping both promises would need the other shares to give way meanwhile, and only the row cache can.

The wait still grows with the tail and the disk's slowness: with reads of 900 ms it is 7.2 s, and was 6.6 before either change.
That is a known issue, whose test is `writes_do_not_wait_for_a_slow_replay_when_the_leader_dies`.

## One bound for buffers and replays

In `1b7edd95` the two share five times `checkpoint_bytes`: reads shrink as the buffers fill, and nothing is applied beyond the sum. With checkpoints that take 0.5 and 3 s, the story above then held 6.4 and 5.7 times, against 7.0 and 7.0.
Writes resumed in time, but the buffers still grew once the bound had been passed, which was not traced. So it was not kept.
The rows now give up their last sixteenth before a node passes `memory`, which covers a third of the excess.

## A replay that kept pace never ended either

**Found by** an independent test, as a lead. On full cores a replica stayed log-only for 50 s after its catch-up, until the load stopped. The simulator then showed it; that run itself was not traced.

**Cause.** A replay ended only in a moment when nothing committed was left to apply. If most writes need a read, more commit during each, and that moment never comes, however close it stays.

**Fix.** It ends once the rest is in memory, changes no members, and is no more than 1,024 entries and a chunk. The replica applies those as any follower does.

**Test.** `a_voter_that_keeps_pace_with_writes_that_all_need_reads_becomes_complete`. **Cost.** None known.

A second independent test showed it on real processes, with reads of 400 ms. In one run each, side by side, the old code stayed log-only for 55 s, until the load was stopped. The new was complete after 35 s, under load.

## Only spare memory is lent

**Fix** of `replay-memory`. The node tells its host ten times a second how much it could take before all but the rows reach seven eighths of `memory`. Replays that writes wait for read more than their share only out of that.

**Test.** `replays_that_writes_wait_for_take_no_more_memory_than_starts_a_checkpoint_if_none_is_spare`. The marked test that it replaces asked for both bounds at once, which nothing can give: over 3 MB, at 256 KiB for each read of 400 ms, is 5 s before the election is counted.
The stories with memory to spare keep the 5 s. No real node was run in this state.

**Cost.** On a node whose memory is full, such writes wait as they did before the larger reads: 10.2 s in that story. The figure that the host has can be as old as the allocator's last look, which is shorter the less room there is.

**Not taken.** A fixed share for these reads would cost every node that wait, or smaller checkpoints.
