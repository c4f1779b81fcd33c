# A review of streams holds a shard's writes

**Found by** an independent test (FE1). It came with [reviews](dated-stream-ended-early.md), so release 0.2.0 does not have it.

**How it showed.** One shard had a dated stream and three million logs that had been trimmed. The clocks went back by 2 s, and the next write waited 14 s in one run and 26 s in another. With a million it waited 2 s.

**Cause.** A step ends after 256 live streams, however many other marks lie between them.

**What made it hard.** A step must end at the same place on every replica, and each compacts its dead marks away at its own time. So no replica can count marks.

**Rejected: count only the marks that are live by the shard's state.** Replicas do agree on those. But erasures and the states of dropped logs would go uncounted, and there can be millions of either. Slices of the tokens fail too, since one room can have all the logs.

**Fix.** From format 7 on the command names the key at which its step ends. Any key gives every replica the same result, so the choice needs no agreement. Each step also looks 8,192 marks ahead, and the leader logs the end that it saw there.
A leader that has seen none, as at a review's first step, logs a step that covers nothing and only looks. So a review takes one command more, and reads its marks twice. Format 6's command does what it always did.

**Tests.** `a_step_of_a_review_is_short_beside_many_trimmed_logs`, and `replicas_agree_on_each_step_of_a_review_whatever_garbage_they_hold_and_whichever_leads`.
