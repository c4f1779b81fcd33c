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

**That loan still dropped writes that a disk held,** in four ways.

- Only a quarantined replica borrowed. If C was the one in quarantine, A went on without 451 of 551 records. A now fences itself, unless it
  has a leader, and then borrows: `recover_keeps_a_quarantined_tail_that_follows_on_from_a_voters_state`.
- What a damaged replica had already applied was only in its WAL. A lender now searches that too, 4 MiB at a time:
  `recover_keeps_what_a_damaged_replica_logged_after_a_quarantined_state`, and
  `last_copy::a_quarantined_copy_takes_what_two_damaged_replicas_logged_in_its_absence`.
- Only one lender was asked, whose entries might begin too late. Each is now asked in turn, the latest last:
  `recover_keeps_what_a_damaged_replica_logged_though_a_tail_ends_as_late`.
- Nothing was lent to a copy that its group had removed, or that an earlier rescue had passed over for one whose damage was still hidden. It
  now takes entries as far as the leap of terms that marks a rescue: `recover::a_copy_that_its_group_has_removed_takes_what_the_damaged_members_logged_since`,
  and `recover::a_copy_that_was_passed_over_is_kept_in_case_the_chosen_one_cannot_be_read`.

No format changed. `recover` takes 5 s longer for each round of lenders in which some entries do not follow on. Entries that the WAL has
recycled are in no log, and cannot be borrowed.

**Still open.** `recover` cannot tell a loan whose entries do not follow on from one that is only held up, and goes on after 5 s in both
cases. A borrower that restarts forgets its loan, and one that is stopped or still knows a leader never begins it. No fix has been tried.
`recover::so_does_a_loan_that_stands_still_for_a_while` and the three after it are expected to fail.
