# Witnesses in reach missed an old copy

A rollback is meant to be caught whenever a neighbour that has heard from the node since is in reach. In three cases it was not.
Each had been written down as a limit.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| A block-level copy from when the cluster had one node answered at once | It names no neighbour, so its gate waited for nobody | A node without neighbours gives others a second to dial in at every restart | `sole_voter::a_cluster_of_one_that_is_rolled_back_unseen_gives_nodes_that_have_joined_since_a_second` |
| With C away, a leader acknowledged a write and stopped. An image from before the write was taken for honest, though B held it | A leader sends entries before its own sync, and told of that sync only with its next frame, up to 125 ms later | While any neighbour is away, a node that has sent something ahead of a sync sends a frame once that sync ends | `clones::an_image_that_lacks_only_the_last_moment_of_a_stopped_leader_is_convicted` |
| A machine that was reverted with its memory wrote as many batches as it had lost before it noticed that its links were dead, and then honoured every stamp | It keeps its boot id, so the new batches had the old ones' names | Half of a stamp's boot id now carries the microsecond at which the batch was made. The node remembers that for its last 65,536 batches | `a_reverted_machine_cannot_count_past_a_stamp_before_it_notices_that_its_links_are_dead`, in `crates/witness/src/gate.rs` |

**The cost.** A cluster of one node takes a second longer to restart. While a neighbour is away, a node sends up to one more frame to each peer for each sync.
The marks take 256 KiB of memory. Stamps keep their size, and only their owner reads the mark. A boot is now told from another by 32 bits, not 64.

**What failed.** We also sent that frame after every sync, with no neighbour away. The image was then convicted. But nothing waits for the
frame, so the gap would remain whenever it is lost, and every write would pay a frame to each follower. Two stories of other matters failed with the new timing. We left it out.

**What is left.**

- The frame leaves with the reply, and not before it. If the leader dies between the two, or the third replica is up but has not received the entry, an image from
  just before still passes. The witness then knows what it would after an honest power loss in the middle of that sync. To close this, the reply would have to wait
  until the witness had saved the stamp, which puts a second sync and a second round trip into every write. [Elections now defer to the witness](last-moment-image-outvoted-a-write.md) instead.
- A reverted machine that restarts, or makes 65,536 batches, before it meets a witness has forgotten its marks. It has then run
  [with no witness in reach](../decisions/what-no-node-can-know.md).
- A clone of a running machine has the original's boot id. It is convicted once a witness holds a stamp of the original from after the copy, and not before.
