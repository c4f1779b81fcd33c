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

**Open.** With 32 busy loops on the four cores, the longest wait was 3.4, 4.9, 5.4, 8.6, 8.8, 11, 25 and 31 s in eight runs, and about 0.1 s before the changes. Each change took 1.4 to 3 s of CPU on the three nodes together.
Half of the runs were from before calls were charged to their users, and did no better. The waits are drawn by the clock, so a node with too little CPU falls behind them.

**What failed.** A leader drew a new wait if its node was backlogged, or if it was 250 ms late. Three runs gave 3.9, 4.9 and 5.9 s, which is still too long. It could also put a raised age off for as long as the
node is busy, while the old one deletes records. So it was not kept.

**Test.** The marked `max_ages::changes_of_long_rules_hold_up_no_write_on_overloaded_cores`, in `make known-stalls`.
