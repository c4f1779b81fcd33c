# A log-only voter that restarted fell back to its last checkpoint

A voter was rebased, and restarted before its next checkpoint. Then both other disks were lost. `recover` went on from the voter's last checkpoint, and so lost
writes that it had synced and applied, and that were still in its WAL. `recover` is to lose only what had not reached the survivor.

Replay rebuilt the log since the checkpoint, met the record of the rebase, and emptied the log before any of it had been applied.

Replay now keeps the entries that are known to be committed: those up to the logged commit index, or all if the last is of the base's term. The voter applies them
as the start of its gap, and asks for an early checkpoint. A rescue does nothing until that has been written. That costs one checkpoint after such a restart, and changes no format.

Test: `recover::a_log_only_voter_that_restarts_keeps_what_its_wal_has_from_before_its_rebase`.

## Three more cases

The commit index was logged only with entries. So if the leader had changed, a restart left out the last ones that the voter had applied. Such a voter now logs
its commit index just before the rebase, in a record of no entries. Replay takes that as any other, and scans and salvage pass over it.
Test: `recover::it_keeps_the_last_entry_of_an_earlier_leader_too`.

Even with no restart, a rebase dropped committed entries that waited for a slow read. They now begin the gap, at the cost of an early checkpoint.
Test: `recover::a_rebase_keeps_entries_that_waited_for_a_slow_read`.

A second rebase dropped what the first had kept, if that still waited for the read. It now keeps it, within the same room.
Test: `recover::a_second_rebase_keeps_what_the_first_had_kept`.

## What stays open

- **A large backlog is still dropped.** The entries that are kept may fill only half of the node's room for gaps, shared evenly among its lanes. Keeping all was tried.
  With 64 shards and slow reads it filled 78% of that room, and nothing bounds it there. While the room is full the node grants no catch-up, even one
  that writes wait for. The test is `recover::however_large_they_are`.
- **A checkpoint that begins before the voter has applied all that it kept** lets go of the rest, which a restart then lacks.
  Holding checkpoints back was tried. With slow reads, a write then went unanswered for 7 s in three seeds of five, against 6 ms without.
- **An entry that is not known to be committed** may have been replaced, so it cannot be applied to a state that the gap will go on from. The voter
  mostly hears of the commit before its rebase, but not from a later leader that has forgotten that entry's term.
  The test is `recover::a_rebase_keeps_an_acknowledged_entry_that_its_voter_did_not_know_to_be_committed`.
- **Replay keeps nothing for a voter that its disk shows as log-only already,** as when it is rebased again before a checkpoint has saved it as complete.
  That is known only from reading the code.
- **A salvage does not keep what replay would,** if the rebase came before the bad batch. Undoing every rebase that no refill follows was tried, and kept those entries.
  But it gives up the tail, which the copy could lend to another, so it was not kept. To have both, the salvage would have to apply entries, which it never does.
  The test is `recover::a_salvage_keeps_what_a_log_only_voter_had_before_its_rebase`.

To close them all, the old log would have to be stored apart, for a rescue alone, which needs a new format. That was not tried. Nor was having `recover` read the WAL,
which may have recycled those entries by then.
