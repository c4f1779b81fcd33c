# A compaction's memory grew with the store, so a node was killed at every start

**How it showed.** A node with 256 MiB and 30 million small keys peaked at 604 MiB. Under a limit it was killed seconds after each start, as the
same compaction came due again. With values of 1 MiB, 213 runs that had piled up did the same.

**Cause.** The filter's builder kept eight bytes for each key and group of the output, and then copied them. And a compaction held a block of
each of its runs, however many.

**Fix.** When the output has as many hashes as a share of the memory allows, the compaction ends the run and begins another. It then splits the
partition between them, or they would be a tier that is due again. Partitions with that many keys are not joined. A compaction also takes only
so many runs, the smallest stretch first.

**What was rejected.** Sizing the filter in advance takes under two bytes a key, but still grows with the partition, to 260 MB for 10-byte entries.

**Tests.** The engine's `memory` and `memory_of_large_values`, and `a_compaction_of_very_many_keys_splits_its_partition_for_good_and_loses_none`.

**Cost.** A store of very many small keys has more partitions, about one for each two million keys at 2 GiB, and each checkpoint writes a run to
each. A node with under 1 GiB merges ids and records 24 runs at a time, not up to 40. The format is the same.

**Measured.** One partition of 1.5 GiB and 39 million keys raised the process's peak by 2 MiB. The node with 256 MiB peaked at 193 MiB, and
at 198 with values of 1 MiB on one core. Those are resident sizes, with no cgroup.

**Under a real limit.** In a cgroup of 292 MiB, from which the default `memory` of 256 MiB follows, a node took 5 GiB of records and then 40 million small keys
without being killed. Its resident memory peaked at 189 MiB, and at 252 MiB with records of 1 MiB.
