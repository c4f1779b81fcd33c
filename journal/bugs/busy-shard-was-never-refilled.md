# A large, busy shard was never refilled

**How it showed.** A snapshot took longer than the leader's WAL lasted. When it had been installed, the entries that follow it were gone, so another was sent, and so on for as long as the load ran.
With the defaults that takes about 80 GB at 64 MB/s. With `memory = "128 MiB"` and a log of 32 MiB, shards of 25 MB were enough.

**Cause.** Only the leader's WAL kept what was written during a snapshot.

**Fix.** A follower whose snapshot has been outrun is rebased, so that its own tail keeps those entries. For a voter the rules were already there. For a learner they are new, and went into the model first,
which loses data without any one of them: `DoubtedLearnerIsPromoted`, `InheritedLearnerIsTrusted` and `LearnerSkipsToAnEarlierTerm`.

That was not enough. A log-only follower that dropped a few entries was sent no more until its snapshot had ended, and by then the WAL had lost them. It is now fed from the WAL beside the snapshot.

At first only a group of three voters rebased its learner, so a busy shard that `recover` had left with one copy kept just that one. Rule 8 does not depend on how many voters there are.
The model now has worlds that grow from one voter and from two, and the test is `a_busy_shard_that_the_log_outruns_is_refilled_after_a_recovery_too`.

**Not chosen.** Slowing the writers. The WAL is shared, so one narrow link would have slowed every shard of the node.
Rebasing every follower that needs a snapshot. Most need only one, and a log-only voter that dies [can stall its shard](writes-wait-for-a-catch-up.md).

**Tests.** `catch_up::a_busy_shard_that_cannot_be_copied_before_the_log_wraps_is_refilled`, and the two after it.

**Cost.** One snapshot, or a part of one, is sent in vain first. The follower's disk holds that state, the next and the tail until it is complete. A move whose leader has changed takes one more round trip.
No format changed. A learner of an earlier build ignores the rebase.
