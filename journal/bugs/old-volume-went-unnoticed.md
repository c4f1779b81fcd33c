# An old data volume went unnoticed, and acted as the group

Superseded by [Unproved disks wait](../decisions/unproved-disks-wait.md), which removed the stamp outside.

**How it showed.** Twice, with real processes and no witness in reach.

- C was down while A and B acknowledged a write. A stopped, and B was restored by `rsync -rc --inplace`, or from a volume snapshot. B and C read the write as absent.
- Two volumes failed to mount, and `recover` carried on from the third. At the next boot they mounted, served old values, and acknowledged writes that were later lost.

**The cause.** The seal's date was set with every sync, and that `rsync` leaves it alone, but nobody read it. And by default nothing
outside the volume said how far the log had gone, or that a later life had served at that address.

**The fix.** Once the log is recovered, its end is compared with the seal's date, and with a stamp that the node now keeps
outside the data directory. Either fires a tripwire. A conviction would cost every node its votes when an operator
restores them all, and would stop a cluster of one for good.

- Neither can lead an honest log, since both are written after the sync. When a new life replaces the stamp, that one write is synced, or a power loss could bring the old life back.
- The name holds the cluster, the address and the path. Clusters that reuse an address on one machine never meet each other's files.
- A thread of its own writes the stamp. Written by the log's thread, it would let a busy root disk stall every shard.
- At first it was left to the kernel to save, so a power loss could take back half a minute of it. Another thread now syncs it, with 100 ms between
  syncs: `outside_stamp::tests::the_stamp_soon_outlasts_a_power_loss`.

**The tests.** In the cluster tests' `disks`: `a_disk_of_which_rsync_rewrote_only_what_differs_makes_no_majority_with_a_stale_one`,
`a_volume_rolled_back_without_its_machine_makes_no_majority_with_a_stale_one`, `two_volumes_that_are_rolled_back_together_wait_for_the_third` and `volumes_that_return_after_a_recovery_do_not_act_as_the_old_group`.
The older tests and the fault runs now roll back the whole machine, so that they still try the witnesses and the settings.

**The cost.** One thread wakes and writes 24 bytes to the page cache after each sync. Another syncs them, up to ten times a second while the node writes, and a node that is killed ends only once that sync has. At most 1,024 small files for each user of a machine.
A volume that returns after the node has served without it needs both peers of each shard once. `identity` has 8 more bytes, which a reader takes for 0 if they are missing.

**What failed.** The stamp is set back with a restored log, so at first a second, later snapshot passed for honest, and served an old value. The directory now
draws a number when it finds itself outrun, and the stamp's name for its life includes that: `a_later_snapshot_tried_after_an_earlier_one_makes_no_majority_with_a_stale_disk`.
A snapshot from before the first write then passed for a new life, and a founder made voters out of it. So a founder takes a stamp of any other name
for a later one: `a_first_snapshot_tried_after_a_later_one_makes_no_majority_with_a_stale_disk`.

**What is left.** The stamp is gone with the machine, and after a power loss it may trail by a tenth of a second. If it cannot be reached when a new life
begins or a volume is restored, and can be at a later start, it raises one needless suspicion. See [what no node can know](../decisions/what-no-node-can-know.md).
