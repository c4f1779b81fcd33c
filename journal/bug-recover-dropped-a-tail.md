# `recover` dropped a tail that a surviving disk held

**How it showed.** A's directory was moved, so it rejoined strictly. B and C, a log-only voter, acknowledged writes meanwhile. B's disk died,
A waited for B for ever, and `recover` carried on from A. Every write since A left was lost, though C held it.

**Cause.** `recover` counts no rejoining replica toward a majority, so it chose a rescue, and a rescue keeps only one replica's state and log.

**Fix.** If a rescue would drop later entries, and the group could serve were nobody rejoining, `recover` instead tells the rejoining
replicas to wait for no more reports. The tail is then passed on as usual. The plan lists such shards, as `resumed` in JSON. If the tail
does not reach back far enough, the leader says so, and the next run rescues the shard.

**Tests.** `one_lost_disk_loses_no_write_though_the_third_directory_was_moved` and `one_lost_machine_loses_no_write_under_strict_rejoin`,
in `crates/sim/tests/repair.rs`. **Cost.** One more field in the rescue order.

**If A is in quarantine,** and not merely rejoining, the first fix did not help: the group has no majority, so nobody leads. A now *borrows*
C's entries before its rescue, from C's tail and memory, where they follow on from an entry that it holds. `recover` waits until that
ends, or has stood still for 5 s. See `recover_keeps_a_tail_that_follows_on_from_a_quarantined_state`. It costs two new messages,
`Borrow` and `Lent`, and another field in the rescue order.

**Still open.** What a damaged replica had applied before it stopped is only in its WAL, which is read only for a leader's followers. A fix
is yet to be tried. `recover_keeps_what_a_damaged_replica_logged_after_a_quarantined_state` is expected to fail.
