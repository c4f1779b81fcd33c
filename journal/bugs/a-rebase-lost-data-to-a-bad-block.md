# A rebase turned a dead disk and one bad block into lost data

**How it showed.** C was being caught up from B's WAL when A's disk died. C was rebased, and so needed a snapshot. Reading that met a bad block in old
data, and B stopped. The shard was down for good and `recover` kept 1 record of 101, though B's WAL had all that C had skipped.

**Cause.** Only a snapshot could give a log-only voter a state.

**Fix.** The voter tells its leader where its old state stands. While the WAL reaches back that far, the leader sends the gap as an ordinary catch-up,
and the voter applies it to its old state (`replica/gap.rs`). A leader that is stopped does so too, a log-only leader makes way for one that can,
and `recover` waits for both. The gap is not logged, so the voter is complete only after a checkpoint, which it asks for. Its tail then lies
in the slot of its state, and that checkpoint's successor drops the tail alone. The model has gaps too, and a way to lose data for each half of this.

At first one failed read made the voter give up its gap until a restart. Beside a damaged leader no snapshot could come, so the shard stayed down, and `recover` would have dropped the tail.
The voter now reads its old state again, as any stopped replica does (`replica/reread.rs`): `a_voter_goes_on_with_its_gap_once_a_read_error_has_passed`.

That missed a read that failed just before the rebase. The voter was then log-only as damaged, which is saved, and only one that had skipped nothing was read again.
Now one that has a gap is too, and then asks for that gap: `a_voter_takes_its_gap_once_a_read_error_from_before_its_rebase_has_passed`. With lasting damage and no donor it reads as far as the bad block once a minute.

Storing the gap as more of the tail was weighed. It writes everything once more, and needs a new record of how far it has come.

**Tests.** `a_voter_that_the_log_can_bring_up_to_date_outlasts_the_loss_of_both_other_states`, the stories of gaps in `stories/log_only.rs`, and the planted `log-only-gap-*`.

**Cost.** `Stopped` has two more fields in version 4 of the link protocol, which version 3 refuses. Nothing on disk changed.
While gaps are being closed, checkpoints may follow each other by 400 ms. A node grants no catch-up while 8 MiB of gaps wait to be applied.
A part of a gap that the voter drops, as while it tries to replace its leader, is sent again after 5 s. Most rebases no longer cost a snapshot.
A gap can be larger than a snapshot, though. Where a log-only voter dies and the third replica has missed 200 MB, at 200 Mbit/s, writes waited 10.2 s, and had waited 7.4.

**What is left.** If the WAL has lost the gap too, the shard still depends on one readable state, as it would with no rebase.
