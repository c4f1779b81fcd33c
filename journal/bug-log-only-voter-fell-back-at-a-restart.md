# A log-only voter that restarted fell back to its last checkpoint

A voter was rebased, and restarted before its next checkpoint. Then both other disks were lost. `recover` went on from the voter's last checkpoint, and so lost
writes that it had synced and applied, and that were still in its WAL. `recover` is to lose only what had not reached the survivor.

Replay rebuilt the log since the checkpoint, met the record of the rebase, and emptied the log before any of it had been applied.

Replay now keeps the entries that are known to be committed: those up to the logged commit index, or all if the last is of the base's term. The voter applies them
as the start of its gap, and asks for an early checkpoint. A rescue does nothing until that has been written. That costs one checkpoint after such a restart, and changes no format.

Test: `recover::a_log_only_voter_that_restarts_keeps_what_its_wal_has_from_before_its_rebase`.

## What stays open

- A rebase still drops the entries that the voter had not applied.
- The commit index is logged only with entries. So if the leader has changed, a restart leaves out the last ones that it had applied.
- A checkpoint that begins before the voter has applied all that it kept lets go of the rest, which a second restart then lacks.

An entry that is not known to be committed may have been replaced, so it cannot be applied to a state that the gap will go on from. It could only be stored
apart, for a rescue alone, which needs a new format. That was not tried. The test is `recover::it_keeps_the_last_entry_of_an_earlier_leader_too`.
