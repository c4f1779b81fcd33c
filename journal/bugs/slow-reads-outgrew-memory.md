# A follower with slow reads outgrew its memory

**How it showed.** With 400 shards and reads of 300 ms, a node with `memory = "512 MiB"` took 1.4 GiB in a minute, and 14 times the others' disk space.

**Cause.** What waited to be applied was bounded for each shard, at 4 MiB, and not for the node. Every checkpoint saved all of it again.

**Fix.** The node sums what its followers hold while they wait for reads. From half a checkpoint on, each that holds more than an even share of that drops new
entries and tells its leader so. It asks for more when a read ends and it is within its share, or the node has room. Shards that need no reads go on as before.

**Test.** `resources::a_follower_with_slow_reads_bounds_the_backlog_of_all_its_shards_together`.
In the run above the node now takes 140 MiB, and less disk space than the others.

**What the fix broke.** A follower that dropped part of a catch-up could say that it was full, and that it had room again, in one frame. Its leader then never saw it full,
went on sending past the hole, and ignored the refusals, so the follower stayed behind for good. A simulator seed found it. The leader now ends the catch-up as soon as it
hears the first, and begins again from what was acknowledged: `resources::a_follower_that_dropped_part_of_its_catch_up_is_sent_it_again`.
That word can be lost, though, so the follower now drops nothing of a catch-up either:
`slow_disks::a_catch_up_ends_though_the_follower_is_over_its_share_of_what_waits_for_reads`.

**Cost.** Such a follower is left behind sooner. If a shard already needs it when the node fills up, writes wait until the shard is down to its share or the node has room.
A replica may exceed its share by one append, or by what is on its way of a catch-up.

## Beside a dead node

This was `slow-reads-beside-dead`. The fault `slow-applier` at 40,000 operations/s on 400 shards and four idle cores stalled shards for 7 to 11 s, in five runs of five. In the one that was read closely,
87 replicas on the slow node became log-only as the third died, and about as many shards went on. Most others stopped some 2 s later, until the fault ended.

That fits the cost above, which the simulator shows by itself: with reads of up to 4 s a write waited 13 to 21 s. A follower is rebased only if it lacks an entry that its leader has applied.
One whose backlog fills after the third has died has acknowledged every such entry, so writes wait for its reads.
Rebasing it all the same would leave what it skipped on the leader's disk alone.

**Fix.** The leader now asks for a rebase even so. The follower holds the base, and so skips nothing: it becomes log-only where it stands, and replays its own tail.
That takes no new message or record. An older follower only answers, and waits as before.

**Test.** `progress::writes_go_on_while_the_only_live_follower_applies_slowly`.

**Cost.** That follower's tail grows on its disk for as long as it cannot keep up, and it must replay that before it can serve. If the leader dies meanwhile, and the third returns far behind, the shard waits for one of them.

## That fix came too soon

**Found by** an independent test (SB2). With reads of 200 ms no write had waited over 1.1 s, yet the follower became log-only after half a second. Nothing then held writers to its pace, and a later failover took over 95 s, against 4 to 8 s before.

**Fix.** A follower with nothing to skip is asked only once an entry has waited 2.5 s to commit.

**A wrong guess.** A longer patience alone was not enough. The follower says that it is full right after each answer, so the leader seldom saw the wait end. It now goes by the commit index.

**Test.** `writes_resume_when_the_leader_dies_after_a_long_load_beside_a_follower_with_slow_reads`. In one run of the test's own case, that failover took 8.0 s, and 4.0 s without the slow reads.
The fault `slow-applier` at 40,000 operations/s passed its one run, with a longest stall of 4.0 s.

**Cost.** Writes beside very slow reads wait 2 s longer, once. Where reads do hold a write for 2.5 s, the tail still grows for as long as the load lasts: `slow-replay`.
