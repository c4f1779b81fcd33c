# A leaving node was removed while it had the only copy of a rescued shard

Fixed. It was the known issue `rescued-onto-a-leaving-node`, and release 0.3 has it too.

## The problem

Simulator seed 4000050710115 failed with "shard 0 has 8 records after its recovery, but a disk held 9". Shard 0 was rescued on node 1, which was leaving, and which the map no longer listed for it. A second later the last moves settled, and node 1 was removed.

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

## The options

| Option | Why not, or why |
|---|---|
| Ask the leaving node before removing it | The controller takes no survey for a `Settled` change, and would need a new occasion to remove the node later. A node that is down cannot answer, and must still be removable |
| Have `recover` call off every decommission | An operator who repeats the decommission at once meets the same rule |
| **Have `recover` record each rescuer in the map as an earlier holder of its shard** | Chosen. The shard then counts as moving until its leader confirms the target. Every rule that asks the map what a node may hold is then right as it stands |

## The fix

The missing principle was that **the map names every node that a shard depends on.** Moves kept to it, and `recover` did not. The removal of a leaving node was only one of its readers: so are `drain`, the check before a damaged node gives up its files, `--moved-from`, and a node that forwards a call.

A delta now has a list of holders. `recover` submits it once the shards are fenced and before any is rescued, and the directory refuses a node that it has just removed.
The record raises the map's version of moves, so a report from the lost leader that was still on its way cannot settle the shard. For that reason a rescuer is recorded even if the map already has it as a previous replica.

## The same mistake elsewhere

| Case | What happened | Now |
|---|---|---|
| A shard with no replica begins afresh on any node that answers | That node could be leaving | It is recorded like any rescuer |
| The directory is rescued outside its target | Only the command knew where, and a decommission did not wait for it | The map from which it goes on names the node |
| A group on restored disks resumes by itself, on nodes that the newest map has moved it away from | Nothing is rescued, so nothing would have been recorded | Each run asks every node about every shard, and records the voters that the map lacks |

`crates/cli/tests/cluster/rescuers.rs` has the first story and the last, with the decommission begun after the recovery and the copy slowed to a crawl, so that neither is a race.
