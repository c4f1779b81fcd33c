# Reads kept writes out, long after an overload

**Found on** [twelve machines at the peak](../runs/format-7-on-machines.md#twelve-large-machines).

**How it showed.** A node that had been overloaded for a second served 150,000 reads a second and 500 writes, for as long as the load lasted. Its writes took 16 ms, and it used 3.3 of its 8 cores.

**Cause.** Three rules held each other in place.

1. After a long queue, a busy connection [counts as no more patient than the hastiest quiet one](patient-callers-filled-the-queue.md). Beside a caller with 100 ms, the node allows a queue of 25 ms. That lasts for as long as any write is refused.
2. The queue counts reads too, but only writes are refused. Where the reads alone fill it, most writes are refused however few there are. The node never sees an empty queue, so it never learns that a write takes that long anyway.
3. A client's [line](../decisions/lines-by-age.md) sends five calls for every four answers. So if more than a fifth are refused, it shrinks to one call for each tick.

**Wrong guess.** I first blamed only the machines, since their hosts had taken over half of their time. But one node's writes stayed at nothing after its commits were quick again, and its `flotilla_wait_limit_milliseconds` never moved.

**Fix.** The hasty caller's timeout is applied to others only while at least half of what finishes is writes. Refusing writes cannot shorten a queue of reads.

| | Without the fix | With it |
|---|---|---|
| The story `reads_do_not_keep_writes_out_after_a_flood_beside_a_hasty_caller`: writes served of 600, from 6 s after the flood | 80 | 598 |
| Twelve machines beside a hasty caller, with one starved for 6 s: runs in which a node's writes never recovered | 2 of 3 | 0 of 2 |

The machines' runs with the fix also had [another change](../runs/format-7-on-machines.md#a-starved-node-keeps-its-shards), which was not kept. With no hasty caller, starved nodes served 20 to 50% of their writes, in one run.
Of 3,000 fresh seeds one stalled, 880362, and it does so without the fix too. The planted bug is `reads-keep-writes-out`.

**Not chosen.** Counting only writes as the queue is the better rule, and would also help a caller whose own timeouts are short. But the front end admits a message before it knows what is in it, and the defences against storms are tuned to the present count.
Raising the least shared patience to 1 s would give the hasty caller nothing in a flood of writes.

**Cost.** In an overload that is mostly reads, a hasty caller of the same user is no longer helped. That is part of `patient-callers-win`.
