# Calls that a client held missed a slow sync

**How it showed.** With a dead node and a voter whose flushes took 1.2 s, a shard's first write through Go or Python took 8.2 to 9.6 s, and 6.1 to 7.3 s on a plain stream. Rust has the same rules.

**Cause.** There were two. Only a write that already waits at the winner of an election shares its first log write, and the lone scout was at the other replica half of the time.
And a write that the slow leader kept for 2 s began a new search, whose scout was forwarded, so later calls were held for as long again.

**Fix.** Once a replica has kept the scout for an election, the next leaves at once, and one small write goes to each other replica. A search ends when a replica names a leader that answers and has only kept the scout.

In three runs the worst shard then took 4.9 to 6.2 s through Go, 5.5 to 6.2 s through Python, and 5.0 to 6.2 s on a plain stream. With only the first fix, Python still took two flushes more than that.

**Tests.** `a_write_waits_at_every_replica_while_an_election_is_slow` and `a_write_that_a_slow_leader_keeps_holds_up_no_later_one`, in each library.

**Cost.** Up to three more calls a second for each shard while its election is slow. The other held calls still share only the second log write.
