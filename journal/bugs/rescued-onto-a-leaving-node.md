# A leaving node is removed while it has the only copy of a rescued shard

**Open**, as [`rescued-onto-a-leaving-node`](../../docs/known-issues/recovery.md#rescued-onto-a-leaving-node). Release 0.3 has it too.

## The problem

Simulator seed 4000050710115 failed with "shard 0 has 8 records after its recovery, but a disk held 9". Shard 0 was rescued on node 1, which was leaving, and which the map no longer listed for it. A second later the last moves settled, and node 1 was removed. The seed still fails.

The simulator has a stand-in for the controller, but `policy::departed` follows the same rule: a leaving node goes once the map names it for no shard. A rescue can put a shard on a node that the map does not name, and it does not mark the shard as moving.

## On real processes

Four nodes had eight shards and a `catch_up_rate` of 2 MiB. One shard held 5 MB and another 26 MB, so that the second was the last to leave node 1 in its decommission. Its keys were then deleted, and the other three nodes were killed, emptied, and started with a rate of 1 MiB. `recover` rescued the shards from node 1, and clients wrote to every shard.

| Build | Runs | A shard was left down once node 1 had gone | A second `recover` found no replica of it |
|---|---|---|---|
| 0.4 | 3 | 3 | 1 |
| 0.3 | 2 | 2 | 2, and it went on without the shards being named |
| 0.4, with `resume 1` just after the first `recover` | 1 | 0 | It was not needed |

With shards of equal size it is a race: two runs of six on 0.4 left a shard down.

We had expected to lose writes that were acknowledged after the first recovery. No run showed that: the shards that lost everything had acknowledged none during their refill. What they lost was the data that had just been rescued. Nothing shows that later writes are safe, though.

## Options, none of them built

- **Ask the leaving node before removing it.** The controller takes no survey for a `Settled` change, and would need a new occasion to remove the node later. A node that is down cannot answer, and must still be removable. The marked test, `a_leaving_node_stays_while_it_leads_a_shard_that_the_map_has_moved_away`, assumes this design.
- **Have `recover` call off every decommission.** It is small, but by our reading an operator who repeats the decommission at once meets the same rule.
- **Have `recover` record each rescuer in the map as an earlier holder of its shard.** The shard then counts as moving until its leader confirms the target, and `departed` is right as it stands. This looks best. It changes what a delta carries, and the simulator's recovery must do the same.
