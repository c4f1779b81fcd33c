# One unreadable sector could make a node refuse all writes for minutes

**How it showed.** A block of a young run failed with `EIO`. With a checkpoint each second, compaction debt was 1 after 118 s.

**Cause.** A compaction tries such a block 100 times, 3.75 s apart, since the error may pass. Nothing else in the partition was merged meanwhile.

**Fix.** Between tries, the runs after the unreadable one are merged. Giving up sooner would have marked keys as lost on weaker evidence.

**Test.** `a_block_that_cannot_be_read_does_not_stop_writers` in the engine's `hazards`. **Cost.** None.
