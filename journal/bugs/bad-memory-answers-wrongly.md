# A replica with bad memory answers wrongly until the scrub

Superseded by [a checksum from the first node to the reply](../decisions/checksums.md).

**How it shows.** A node's memory alters a record after the link's checksum was checked and before the log's was made. The replica stores
it, later leads, and serves it. The scrub finds that within a day.

**Why it stays.** A checksum on each entry, from the leader to the state machine, would move the gap and not close it: the same bit can
flip in a write buffer, in the row cache, in a reply, or in the leader's copy before the checksum is made. The only evidence against a
process that computes wrongly is another that computes the same answer. So every read and every write's outcome would have to be worked
out by two replicas, and compared by the client. That breaks promise 4, since a shard must resume with one complete replica and one
[log-only voter](../../docs/internals/log-only-voters.md), which has no state to answer from. With two that disagree it could only refuse.

**What was narrowed.** [`recover` no longer prefers such a copy](recover-could-not-use-a-diverged-copy.md) to a sound one, once it is known.
ECC memory removes the cause, and a shorter `scrub_interval` shortens the time.

**Test.** `recover::a_replica_whose_memory_has_altered_a_record_does_not_serve_it`, among the simulator's stories, is expected to fail.
