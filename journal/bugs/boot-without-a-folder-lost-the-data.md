# One boot without `state/` or `wal/` lost the data for good

**How it showed.** Every node started once with one of the two folders empty. When the folders were back, untouched, `recover` found no
data at all (`state/`), or only the last checkpoint (`wal/`).

**Cause.** A node that missed a folder ended its life at once, with no evidence that anybody else had the data. The next life wrote to what
was left, and then took the returning folder for a stranger's.

**Fix.** Before it opens either, the node looks whether one is missing or empty. If so it waits until each of its shards has a majority
elsewhere, or a sound replica on every other voter. The second case is for peers that rejoin strictly, and so wait for this very node.

**What was rejected.** Exiting when a folder is empty. That leaves a missing folder as fatal as before, and needs an operator for one
emptied folder, which the node can mend by itself. A first version took any leader for evidence, but one may lead on for a moment after both its peers have gone.
It also let a waiting node say that it had returned, which called off the rebuild of its other shards. And the data was still lost if an old
copy stood in for the folder, as under a mount point, or if the stamp had gone with the log. A start that finds an old or foreign folder now waits
too. And an engine with no log counts as incomplete once a tripwire has fired.

A missing `wal/` was then still known only by the stamp, which is not synced. After a power cut early in a life, every node made a fresh log and
carried on. Syncing the stamp once did not do, since a power cut can garble both its pages. Now `identity` says whether the life has made its log.

**Test.** `mishaps::one_boot_of_every_node_without_its_engine_loses_nothing`, and those after it.

**Cost.** A survey before such a node is refilled. If its folder really held a last copy, an operator must delete `identity` before
`recover` can use the rest. A log that ends before the directory's stamp for another reason, such as damage to several pages of its last write, waits in the same way.
`identity` has one more byte, which may be absent, and is written once more in each life.

**The first start after a copy was an exception,** and lost the data as before if a folder was old just then. The node holds the same bytes as one restored from a copy
that was taken file by file while it ran, and that one was to start unaided. No node can tell the two apart, so one of them must give way. Going on cannot be undone and waiting
can, so now both wait: `mishaps::one_boot_with_an_old_log_just_after_every_directory_was_copied_loses_nothing`.

That costs a step when several nodes are restored from such copies: the operator must delete `identity` on each that waits, before `recover`.
`copies_whose_folders_are_of_different_moments_are_recovered` now does so. One such node is still refilled unaided, and a whole copy of a stopped node or of a snapshot never waits.
`rsync` can mix two moments too, by skipping a file that was last written in the second of its copy. That made one run in fifteen of `disks::a_disk_restored_by_rsync_makes_no_majority_with_a_stale_one` wait
in vain for a link. It now accepts a node that waits instead, and `a_disk_whose_restore_skipped_the_stamp_makes_no_majority_with_a_stale_one` always has one. The fault `restore-all` deletes `identity` on such a node.
Both allow that only after a restore that can mix two moments. At first they allowed it after any, and would have missed a whole copy or an image that waits.
