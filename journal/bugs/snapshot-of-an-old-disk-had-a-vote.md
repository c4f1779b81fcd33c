# A snapshot of a disk that had been found old had a vote

**Found by** an independent test of release 0.4. The manual had made it an exception.

**How it showed.** A disk was put back, and a peer convicted it. Snapshots were then taken, and that of the only other node with the write was missing. `recover --snapshots` succeeded, and the old value was served.

**Cause.** A restored snapshot is usually convicted too, so a salvaged disk may vote for its last incarnation. That right was stored in `identity`, and so was copied with the disk. A disk that only its own stamp had shown to be old kept its vote likewise.

**Fix.** The right lasts as long as the process that found the disk old. Any later start may be from a snapshot that was taken since. The field has left `identity`, where earlier releases' bytes are ignored.

**Not chosen.** The kernel's boot id, or the time. A volume can be restored without a reboot, and nothing on the node says when the snapshot was taken.

**Test.** `a_snapshot_of_a_disk_that_had_been_found_old_proves_nothing`, for both kinds.

**Cost.** A node that is restarted between the restore and `recover` may lose its vote. The operator then puts its snapshot back again, or names the shards.

**What is left.** A disk that had gone back with nothing to show it, and a snapshot from the instant between a conviction and the salvage that follows it.
