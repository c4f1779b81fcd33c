# A review of streams holds a shard's writes

**Found by** an independent test (FE1). It is open, as `review-holds-writes`. It came with [reviews](dated-stream-ended-early.md), so release 0.2.0 does not have it.

**How it showed.** One shard had a dated stream and three million logs that had been trimmed. The clocks went back by 2 s, and the next write waited 14 s in one run and 26 s in another. With a million it waited 2 s.

**Cause.** A step ends after 256 live streams, however many other marks lie between them.

**No fix was built.** A step must end at the same place on every replica, and each compacts its dead marks away at its own time. So it could count only marks that are live by the shard's state, and a mistake there would make replicas differ. Reviews were not undone, since without them a stream loses its records early.

**Test.** The marked `a_step_of_a_review_is_short_beside_many_trimmed_logs`.
