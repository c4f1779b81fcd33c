# A later member counted the original of a moved disk

**Who found it.** An independent test.

**How it showed.** Node 2's data was copied to a second machine, and both peers confirmed it there. While node 2 was down, node 3 was replaced. While the new node was down, nodes 1 and 2 acknowledged a write.
Node 1 died, and node 2 was started on its first machine, which still had the original and its stamp. The old value was served, two leaders acknowledged writes in one term, and `status` was healthy. Nobody had vouched for anything.

**The cause.** The original is proved by its stamp, so only a peer's stamp of a later boot can refuse it. A peer had such a stamp only from the disk itself.
So the fence was missing on any member that had not met the copy: a node that joined later, a peer that was emptied and refilled, or a learner that had no part in the confirmation.

**The fix.** From format 8 on, [fences go with frames](../decisions/fences-travel.md). Each stamp that a node holds when the upgrade is finalized becomes a fence, so moves that were made before then are covered too.

**What it does not do.** Until format 8 is in force, nothing is passed on. And a move from before then is forgotten if every node that had met the copy has left or been emptied.

**The tests.**

- The stories in `moved_disks.rs`: a newcomer, with and without a `stamp_dir`, a refilled peer, a learner, two newcomers in a row, and a fence of format 7.
- A family of seeds that moves a disk, replaces a peer and goes back to the original.
- `witness/tests/rule` now has moves and replacements. It loses a write if a fence stays with its witnesses, and holds otherwise.
- The gate's own tests lose a frame, restart the receiver, and keep the original running.

**Tests that changed.** In `an_image_from_when_a_node_was_a_spare_makes_no_majority_with_a_deposed_leader`, the leader now convicts the image before it can send it a snapshot. The story keeps its assertions in format 7, and is told again in format 8, where it demands the conviction.
The transcripts' greetings now list fences.

**The cost.** Each restart of a node adds up to 80 bytes to a frame or two on every link of the cluster, and to one batch of each node. It adds no frame and no sync. A catch-up pauses for one exchange of frames when its sender learns of a fence.
The first frames of a link carry one fence for each disk that the cluster has had, and so does each checkpoint. None of this was timed.
