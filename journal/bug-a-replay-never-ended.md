# A voter whose reads were slower than its checkpoints stayed log-only

**How it showed.** With `checkpoint_interval = "300ms"` and a busy disk, 10 of 12 replicas were still log-only after four minutes of light load.

**Cause.** A replay reads one segment of the tail at a time, and each checkpoint added one, however little had been written. Filling a gap made that likelier, since the whole tail is then replayed.

**Fix.** During a replay, a checkpoint leaves new entries in memory while they are few (`replica/tail.rs`). Reading several segments at once would not be enough, since the voter must also come within two checkpoints of the end.

**Test.** `a_voter_with_slow_reads_becomes_complete_under_a_light_load`.

**Cost.** A node may keep back up to `checkpoint_bytes` in all, and writes that again with each checkpoint. The segments that were stored before the replay began still take a read each.
