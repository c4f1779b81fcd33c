# A tail was passed on one tiny segment at a time (narrowed)

**How it showed.** In the independent check at `03b29f0`, on overloaded cores with reads that stalled, the only complete replica of three shards was stopped.
One of the others was log-only, and the third was far behind. The shards took no writes for 279, 417 and 426 s, and for four minutes no node showed a catch-up.

**Cause.** Nothing was stuck. The log-only voter led, as it must, and was passing on its tail from the engine. That goes as ordinary appends, so it is counted as no catch-up.
In those four minutes the follower logged about 80 MB more than its leader. Then the estimate of what it lacked fell by only about ten entries a second, and each shard was handed over as it neared 0.
Each append was one segment, and cost a read and a round trip. A checkpoint adds a segment however little has been written, so under a light load a tail took about as long to pass on as it had taken to write.

**Fix.** A leader joins segments up to a chunk, as a replay already did.

**Test.** `a_tail_is_passed_on_in_far_fewer_reads_than_it_has_segments`. With reads of up to 500 ms, a minute of light writes took 70 to 75 s to pass on. Writes now resume within 2.6 s.

**Cost.** None known. An append can be two chunks and an entry, where it was one chunk and an entry.

## What remains

A large tail still goes a chunk at a time, which is 256 KiB at most, and that was probably most of the first four minutes. No pace would keep the 5 s, since [a tail has no bound](writes-wait-for-a-catch-up.md#what-still-waits).
Reading ahead would shorten the wait, but needs a bound on memory across all of a node's shards, and was not built. The marked test is `writes_resume_though_a_large_tail_must_be_passed_on_through_slow_reads`.
