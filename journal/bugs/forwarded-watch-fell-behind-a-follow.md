# A forwarded watch fell behind beside a follow of large records

**Found by** an independent test (CD2). Release 0.2.0 did not have it: it came with the [separate calls](a-busy-watch-silenced-a-follow.md) for follows and watches.

**How it showed.** A plain stub read 1 MB/s of 300 kB records. After 45 s its watch of 1 kB/s was 41 s behind, and had missed an expiry for 30 s.

**Cause.** The two calls took turns by the reply. A record filled a delivery, so the watch got one change for each record.

**Fix.** A turn lasts until its call has nothing ready, or the delivery is full. A call keeps up to 512 replies ready where it kept 32, within the same bytes, which now include each reply's overhead.

**Test.** `crowded_rooms::a_forwarded_watch_keeps_up_beside_a_follow_of_large_records`.

**Cost.** None was measured. A record can wait behind one delivery of changes, where it waited behind one reply.
