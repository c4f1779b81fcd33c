# `release` approved a set of snapshots that `recover` then refused

Fixed. It was the known issue `release-misses-replaced-disks`.

## The problem

Each of three nodes was copied in turn under a hold, and the first two were emptied and refilled just after their copies. The last snapshot then knew only the successors of the other two disks, so no majority could show it to be whole.
`release` had approved the set, since it went by the map alone, and the map never learns that a node has a new disk.

## The options

| Option | Why not, or why |
|---|---|
| Each node reports a new incarnation to the directory, which drops the hold | The report can come after the release, and one replaced disk would void a set that is whole |
| The ticket carries a hash of the disks | It cannot tell one replaced disk from two, or a replaced one from a node that is restarting |
| **The hold records each node's incarnation, and `release` asks again** | Chosen. It costs ten bytes a node in the map |

## The rule

A release needs, in every shard, two nodes that answer with the disks that were recorded. Those two snapshots are a majority of any membership that the shard has had during the hold, joint ones included, since no replica has moved.

- If too few answer, but enough may yet, the verdict is "ask again". A restart at that moment should not cost the operator a set.
- A node that was down when the hold began has no record, and counts as replaced.
- A second `hold` that finds other disks begins a new hold, which voids the earlier tickets. Our first sketch kept the first record. A hold that nobody had released would then have failed every later set, once two disks had been replaced.
