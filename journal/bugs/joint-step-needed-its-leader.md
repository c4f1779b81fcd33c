# A shard that had just got its third voter could not outlive its leader

**Found by** the simulator, in seeds 4000030138046 and 4000016518718. A review showed that every refill passes through it. It was `growth-cut-short`.

**How it showed.** The leader committed the end of a joint step, and was cut off. The other two held that entry, and elected nobody until it returned.

**Cause.** A membership takes effect when it is applied. The followers had not heard of the commit, so they still needed a majority of the old voters. In a refill or a growth from two, that includes the leader.

**Fix.** Such a leader sends the closing entry only once it has synced it, with a message, `Synced`, to each follower that is a majority with it. That follower commits the entry on its own sync, and logs the commit. The message is new, so this begins once format 6 is in force.

**Tests.** `second_faults::a_refilled_shard_outlives_its_leader_from_the_moment_that_it_has_three_voters`, and its twin for growth, of 200 seeds each. In half of them both survivors also restart. The model of log-only voters has the new step, and loses a copy if the leader's sync is left out.

**Cost.** For that one entry, and writes that overlap it, the two syncs run one after the other.

**What else was tried.** The review let a leaderless follower commit the entry unasked, and the simulator caught a commit that no majority had synced. Its second trial had the follower assume that the leader had synced. That passed, but a leader of 0.2.0 makes no such promise, hence the message.

**What remains.** Until a follower has the closing entry, the shard has two voters' worth of safety, and `status` counts it as under-replicated.

**A review of the fix** found a soft spot, by reading. Entries that a replica keeps through a snapshot count as durable before their batch is synced, so it could have committed the closing entry early.
It now waits for that batch too. No harm to a client was found, and no test stages it.
