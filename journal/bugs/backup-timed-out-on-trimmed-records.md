# A backup failed just after a large trim

**How it showed.** One log of 6 GB, on a disk in memory, was trimmed to ten records. Its backup took 1.8 to 2.8 s. With two busy loops on the node's one core it failed with `no answer`, twice of twice, after 35 s each. Once compaction had run it took 0.2 s.

**Cause.** A chunk ended only when it was full, however much garbage had to be read to fill it, and `backup` waits 3 s for each.

**Fix.** A chunk also ends once 4 MiB of garbage have been passed over, even if it has no entry. The reader goes on from the next key, as it does after any chunk, and reports the end only when it has been through every space of keys.
A chunk with no entry was always allowed, so no format has changed, and the program from before the fix restored such a backup. A sign of life on a timer was not chosen, since `backup` would then wait for ever on a hung disk.

**Tests.** `a_chunk_of_a_snapshot_does_not_wait_for_all_that_was_trimmed_to_be_read` counts what one chunk reads. `a_snapshot_misses_nothing_that_lies_beyond_or_amid_much_garbage` installs such chunks and compares digests.
With 3.5 GB trimmed and twelve busy loops on the node's core, a backup failed after 34 s before the fix. With it, one took 13 s, and restored every record that was left.
With the 4 MiB lowered to one byte, real nodes backed up, restored into more shards and into the older program, moved replicas and scrubbed them, and nothing differed.

**Cost.** A header and a checksum for each 4 MiB of garbage, in snapshots for other replicas too: 18 KB more in a backup over 1.5 GB of it. Each is also a step of a restore.
