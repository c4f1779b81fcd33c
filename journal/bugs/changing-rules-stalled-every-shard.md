# Changing the maximum ages stalled every shard

**How it showed.** With 40,000 shards on three nodes and busy cores, eight changes to 4 KiB of rules made another user's puts wait 8 to 12 s.

**Cause.** Every leader proposed the whole list as soon as it heard of it: 160 MB on each node, for each change, outside admission.

**Fix.** Each leader waits for a random time, chosen so that a node's lists come to one checkpoint in 4 s, and at most 5 s. It then proposes
the latest list, and skips those between. Refusing a change while shards are behind would have let one shard that is down keep all rules from being raised.

**Test.** The story `long_lists_of_ages_are_taken_a_few_shards_at_a_time_and_hold_up_no_write`.

**Cost.** A long list takes longer to reach every shard, which goes by the old rules until then: about 4 s for 4 KiB, with 13,000 leaders and 1 GiB on a node.

**What failed.** A wait of up to 30 s. On one node with 40,000 shards, a change then took longer than the command waits by default.

**Measured again.** On four cores shared with four busy loops, the longest wait was 0.3 to 0.4 s in three runs. With 15 to 20 runnable threads for each core it was from 0.4 to 3.8 s in nine runs, 5.7 s in one and 14 s in another.

## On overloaded cores

**How it showed.** With 32 busy loops on the four cores, the longest wait was 3.4, 4.9, 5.4, 8.6, 8.8, 11, 25 and 31 s in eight runs, and about 0.1 s before the changes. Each change took 1.4 to 3 s of CPU on the three nodes together.
Half of the runs were from before calls were charged to their users, and did no better. The waits are drawn by the clock, so a node with too little CPU falls behind them.

**What failed.** A leader drew a new wait if its node was backlogged, or if it was 250 ms late. Three runs gave 3.9, 4.9 and 5.9 s, which is still too long. It could also put a raised age off for as long as the
node is busy, while the old one deletes records. So it was not kept.

**Cause.** No function took over 12% of the time, which went on visits to replicas and on copying. The three nodes had 0.65 of a core between them, and each turn proposed all the lists that had come due during the last.
So turns grew longer, until links dropped frames and shards lost their leaders, whose successors proposed again. Writes were held up before there was any pressure on storage.

**Fix.** A lane proposes 16 KiB of long lists in a turn, or less with small checkpoints. The other leaders queue, oldest first, so lists go only as fast as turns do. A list that is too short to be spread out never queues.
The time in the queue is left out of the shard's own, as an outage is, so the old age deletes nothing more for it. Writes to such a shard leave the fast path, which would count it.
A new leader cannot know how long its predecessor had a long list queued, so it drops all the time since the last command.

**Tests.** `a_turn_takes_few_long_lists_of_ages_and_the_wait_of_the_rest_ages_nothing` and `a_new_leader_does_not_count_the_time_for_which_a_list_of_ages_may_have_been_queued`, in `multiraft`.
And `max_ages::changes_of_long_rules_hold_up_no_write_on_overloaded_cores`, in `make known-stalls`. Beside 32 loops, the longest wait fell from 28 s to 0.8 s.

**Cost.** On those cores the last shard had the list about 13 s after the last change, so the command can time out. Records expire later by a shard's time in the queue, and
a user who keeps changing long rules on such cores slows that time for as long. A shard that changes leader before it has a long list loses up to an hour of idle time, as in a restart.

## A change of leader in the queue

**How it showed.** In the simulator, with the queue held shut for 45 s, an age of 8 s was raised to an hour just after an append. After four changes of leader the record was gone in 42 runs of 60.

**Cause.** Each new leader drew a wait of its own, of up to 5 s, and counted it. The queue leaves time for any number of them.

**Fix.** A leader that takes over a shard which lacks a long list counts no time until it proposes the list. No record was then lost in the same runs.

**Test.** `a_new_leader_does_not_count_its_own_wait_to_propose_a_list_of_ages`, in `multiraft`.

**Cost.** For up to 5 s more, such a shard's records do not age and its writes keep off the fast path.
