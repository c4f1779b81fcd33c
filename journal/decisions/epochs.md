# Epochs

*Superseded in part. The date no longer orders anything, and an epoch begins at a random offset: see [Histories without dates](histories-without-dates.md).*

`recover` and `restore` both lose history, and both moved the shard's counter on by 2^40. A review took a backup, recovered the old
cluster and restored the backup: both clusters then handed out position 1099511627778. Looking further, a shard that lost every
replica twice began at 2^48 both times (measured: the tests in `epochs.rs`). A leap from a number that both histories share, or from
nothing, cannot tell them apart. Something must count the leaps, and outlive the shard.

| Option | Why not |
|---|---|
| A larger leap for `restore`, such as 2^52 | It mends the review's case alone. A restored shard that then loses every replica would go *back*, to 2^48 |
| A random leap | Positions would differ but not rise, so a cursor from the other history would still skip records |
| The wall clock in the high bits | It orders even two restores of one backup. But any clock may be wrong, and one wrong year would use up the range. Every position would also pass 2^53 |
| The highest counter among the shards that are left | The shards that were recovered last time may be the ones that are lost now |
| **A number in the map** | Chosen. Every node has the map, and `recover` already changes it before it rescues a shard |

The epoch is the top of the counter: 16 bits above 44. `recover` raises it by one. A backup records it, and `restore` raises the new
cluster's map to 32 more before it claims a shard. The old leap of 2^40 stays as a minimum, so a shard never goes back, whatever
epoch it is given.

The 32 is a compromise. A larger gap allows for more recoveries of the old cluster, and brings positions sooner past 2^53, where
JSON readers that use floating point go wrong. With 32 that takes 16 restores in a row.

At first only rescued shards began the new epoch. A check then stopped a cluster, copied it, wrote, and restored every node. No copy
convicted another, so `recover` found nothing to rescue, and the next append got position 2 again (measured: the last test in
`epochs.rs`). Nothing on such disks shows that history was lost. So now every leader follows the map's epoch, with one small entry for
each shard, and `recover` waits for that. Jumping only before a shard's next write would spare those entries, but puts a check on the
fast path, and leaves an idle shard to a later leader that may have an old map.

A restore raises the map's epoch before it claims a shard, so a blank shard must stay blank when it jumps. It goes to the epoch's base,
and a used one to one above that, which needs no new field.

Two restores of one backup share no state, and a backup may be read-only, so nothing can order them but the operator. `--epoch` is
for that. [Operations](../../docs/internals/numbers.md#epochs) says exactly what is promised. The date has since come to [order them in most cases](../bugs/second-restore-reused-positions.md).
