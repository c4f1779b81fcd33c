# `recover` dropped a tail that a surviving disk held

**How it showed.** A's directory was moved, so it rejoined strictly. B and C, a log-only voter, acknowledged writes meanwhile. B's disk died,
A waited for B for ever, and `recover` carried on from A. Every write since A left was lost, though C held it.

**Cause.** `recover` counts no rejoining replica toward a majority, so it chose a rescue, and a rescue keeps only one replica's state and log.

**Fix.** If a rescue would drop later entries, and the group could serve were nobody rejoining, `recover` instead tells the rejoining
replicas to wait for no more reports. The tail is then passed on as usual. The plan lists such shards, as `resumed` in JSON. If the tail
does not reach back far enough, the leader says so, and the next run rescues the shard.

**Tests.** `one_lost_disk_loses_no_write_though_the_third_directory_was_moved` and `one_lost_machine_or_disk_loses_no_write_under_strict_rejoin`,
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

No format changed. Entries that the WAL has
recycled are in no log, and cannot be borrowed.

**A loan that was only held up was taken for one that had ended.** `recover` watched the borrower's log, and went on once that had stood still
for 5 s. So a link that was down, a borrower that restarted or awaited an upgrade, or one that had yet to miss its leader lost writes that a disk held,
and the command said `Done`.

Now only the lender's answer ends a loan: it has no more, or what it has does not follow on. The borrower reports that once all it took is synced.
`recover` repeats the order if the borrower has forgotten it. It leaves a shard down whose loan is not over, rescues the rest, and fails, unless it was
given `--abandon-later-entries`. A voter fences itself unless its leader is of a later term than the plan, which is the rescue's own rule.

A failed read of the lender's tail, or an I/O error in its WAL, holds the loan up too, since either may pass. A batch that fails its checksum is passed over.
It used to end the search of the WAL, though it might hold only another shard's entries.

**Tests.** `recover::a_loan_that_stands_still_for_a_while_keeps_every_write` and the four after it. Two older stories relied on `recover` giving up by itself, and now give it the
operator's word: `recover_gives_up_a_tail_that_cannot_be_read`, and `two_damaged_replicas_that_were_passed_over_never_act_as_the_old_group`.

**Cost.** Two fields in a shard's report, one in the order, and a flag. A tail with a bad block takes a second run. A node of an earlier version never
reports the end of a loan, so upgrade the borrower or give the flag. Entries that do not follow on no longer cost 5 s.

## A loan outlasted the WAL

**How it showed.** A first run left a shard down, and brought the others back. Their writes pushed the entries out of the lender's WAL. The second run said `Done` without them.

**Fix.** Before it rescues the others, `recover` tells the lenders of a shard that it leaves down to keep their WALs. Such a node lets go of nothing, and lifts `log_cap`,
until the first checkpoint after that replica has been refilled or removed. **Test.** `recover::a_loan_that_stands_still_while_others_fill_the_wal_keeps_every_write`.

**Cost.** One more field in the order, which an earlier version ignores. The WAL can exceed its cap, up to a third of the disk's room or 2 GiB, and still gives way before writers would be slowed.
The simulator excuses the cap only on a node that was given the order.

**That order was too easily lost.** A restart forgot it. It was not sent if `recover` was interrupted first, and a failure to send it was not reported. And if the room ran out, the next run said `Done` all the same.

Now `recover` gives it to every lender before it brings anything back, and fails if it cannot. The node saves it in a checkpoint at once, and opens its WAL with the cap lifted.
It lasts until the replica is gone, or runs in a group with a leader and a second voter. Merely running is not enough, since a restart forgets damage.

With the order goes the first entry that the replica could then lend. If it can no longer lend that one, it says so, whether the cause was the room, a bad batch or a new life.
A shard whose borrower is still behind such a lender is left down until the operator gives `--abandon-later-entries`. No disk can keep a WAL for ever and take other shards' writes too, so what is left is a loss that the operator has to ask for.
Entries that were gone before the first run were in no usable copy, and the plan says that they are lost.

**Tests.** `recover::a_loan_keeps_every_write_though_others_fill_the_wal_and_its_lender_restarts`, `a_shard_whose_lender_has_run_out_of_room_stays_down_until_its_entries_are_abandoned`, and with real processes
`last_copy::damaged_replicas_keep_what_a_quarantined_copy_lacks_through_a_restart_in_mid_recovery`.

**Cost.** One more record in the engine while there are lenders, which an earlier build ignores, and two fields in a shard's report. Every lender lifts its cap until it is refilled, even if its loan ends at once.
A bad batch among the entries that are lent now takes a second run, with the flag.

## Shrinking back holds up writes

**How it showed.** The cap returned all at once. A log that is over its cap deletes before it makes a spare, and a group that stretches its file waits until
the log is under the cap. On a simulated disk, one large write waited for 321 of 336 files to go. With small writes, the first that needed a spare waited for 2,654 of 2,670.
Each delete takes a sync of the directory. It was not timed on a real disk.

**Fix.** What the log has beyond its cap when that returns counts as part of the cap, so no writer waits for it. The housekeeper deletes it a file at a time, whenever the spares are ready,
and the allowance falls with each file.

**Tests.** `slow_housekeeping::no_write_waits_for_a_log_to_shrink_back_to_its_cap`. It counts every delete that begins before the write ends, the housekeeper's too, and makes each slow so that few go by unless the write waits for them.
The excess does go: `recover::a_lender_returns_to_its_cap_once_its_loan_is_abandoned` and `a_lender_that_keeps_running_returns_to_its_cap_once_it_is_refilled`.

**Cost.** Under load the excess goes later, and may first grow by two files. A node that restarts before it has gone deletes the rest as it starts.

## The cap is broken meanwhile

The independent check saw logs of 36 to 38 MiB under a cap of 32, after `recover` beside a log-only voter. Two of its runs were repeated on nodes that recorded whether their cap was lifted.
It was, at every sample above the cap. One log reached 63 MiB, where the refill ended 50 s after the first `recover`.

It stays open. While the other shards take writes, keeping to the cap means letting go of the only copy of acknowledged writes, or refusing theirs.
Copying those entries out of the WAL would keep both promises, and was not tried. The test is `recover::a_lender_keeps_to_its_cap`.
