# A log-only voter that restarted fell back to its last checkpoint

**Partly superseded** by [what `recover` keeps](../decisions/what-recover-keeps.md): the failed read is now tried again, and the other open case is a stated limit.

A voter was rebased, and restarted before its next checkpoint. Then both other disks were lost. `recover` went on from the voter's last checkpoint, and so lost
writes that it had synced and applied, and that were still in its WAL. `recover` is to lose only what had not reached the survivor.

Replay rebuilt the log since the checkpoint, met the record of the rebase, and emptied the log before any of it had been applied.

Replay now keeps the entries that are known to be committed: those up to the logged commit index, or all if the last is of the base's term. The voter applies them
as the start of its gap, and asks for an early checkpoint. A rescue does nothing until that has been written. That costs one checkpoint after such a restart, and changes no format.

Test: `recover::a_log_only_voter_that_restarts_keeps_what_its_wal_has_from_before_its_rebase`.

## Three more cases

The commit index was logged only with entries. So if the leader had changed, a restart left out the last ones that the voter had applied. Such a voter now logs
its commit index just before the rebase, in a record of no entries. Replay takes that as any other, and scans and salvage pass over it.
Test: `recover::a_log_only_voter_that_restarts_keeps_the_last_entry_of_an_earlier_leader`.

Even with no restart, a rebase dropped committed entries that waited for a slow read. They now begin the gap, at the cost of an early checkpoint.
Test: `recover::a_rebase_keeps_entries_that_waited_for_a_slow_read`.

A second rebase dropped what the first had kept, if that still waited for the read. It now keeps it.
Test: `recover::a_second_rebase_keeps_what_the_first_had_kept`.

## A large backlog

What a rebase kept counted against the node's room for gaps. While that is full the node grants no catch-up, even one that writes wait for, so a backlog of over
half a lane's share was dropped. It now counts as it did before the rebase, among the entries that wait for reads, and all of it is kept. So the bounds that held it then still do.

The cost is that a rebase no longer frees that memory, and the node's other slow followers are held to their share for longer. With 64 shards, checkpoints of 1 MiB and reads
of up to 20 s, the backlog peaked at 5.3 to 5.4 MB in five seeds, and no higher once every shard had been rebased. None of it took room for gaps, and every write was answered.
Tests: `recover::a_rebase_keeps_large_entries_that_waited_for_a_slow_read`, `recover::a_backlog_that_a_rebase_keeps_takes_none_of_the_room_for_gaps`.

## Two rebases between checkpoints

Replay kept nothing for a voter that its disk showed as log-only already. So one that became complete and was rebased again, with no checkpoint written in between, restarted
with only its snapshot. Replay now keeps the entries unless the voter's tail began beyond its state.
Test: `recover::a_restart_keeps_what_a_voter_had_between_two_rebases`.

## Storing them apart

What was kept lay only in memory and in the WAL. So it was lost by a restart after the next checkpoint, by a salvage, and by a failed read. A voter that was rebased while it replayed its tail kept none of that.

That checkpoint, or the salvage, now writes what is not yet applied as segments before the tail. A second rebase leaves the old tail there anyway, so no format has changed.
A voter with a gap looks there for the entry after its state, once it has restarted or been rebased again, and a rescue waits for that. It costs each such voter one read at a start, on the threads of scrubs.
If that read itself fails, it is not tried again before the next restart or rebase.

Tests, all in `recover`: `a_checkpoint_does_not_let_go_of_what_a_log_only_voter_has_yet_to_apply`, `a_salvage_keeps_what_a_log_only_voter_had_before_its_rebase`, `a_salvage_keeps_the_last_entry_of_an_earlier_leader_too`,
`a_failed_read_does_not_cost_a_log_only_voter_what_it_had_kept`, `a_voter_that_is_rebased_while_it_replays_keeps_its_tail`, `a_voter_that_is_rebased_while_it_replays_waits_for_the_tail_that_a_checkpoint_is_writing`.

A review found three faults in that, each mended with its test:

- A voter that ran again after a failed read looked for the entries while a slow checkpoint was still writing them, found none, and was rescued without them (`a_failed_read_during_a_slow_checkpoint_does_not_cost_a_log_only_voter_what_it_had_kept`).
- A replay waited for the read at the start, which may wait behind scrubs (`a_replay_does_not_wait_for_a_read_of_what_came_before_the_rebase`).
- A voter that gave up a damaged tail waited for the entries that had gone with it, and refused every rescue until it restarted (`a_rescue_does_not_wait_for_entries_that_went_with_a_damaged_tail`).

It also ran 1,800 seeds that were bent towards rebases, slow reads, restarts and lost disks. Voters took 91,051 entries from their earlier logs, 37,783 of them from the engine, and each equalled
what a running replica had applied at that index. The faults for log-only voters passed on real processes, as did four of them with each start choosing between this version and the one before.

A second review found that the first of those mends missed a voter that had restarted, with part of the entries in its engine and the rest in its WAL. It could not tell that the two parts met, so it did not wait
for the checkpoint that was writing the second, and a rescue lost that. It now waits once its state has reached that part (`a_restarted_voter_waits_for_that_checkpoint_too`).
That story was then told with 300 random sequences of restarts, failed reads and slow checkpoints. Each rescue ended and kept every write, where 12 failed without the mend.

That read could also fail late, once a snapshot had come and the replay had begun. The voter took it for a read of its tail, and gave the tail up as damaged, so a rescue lost what followed the snapshot.
Its failure is now an event of its own, at no cost. Test: `recover::a_late_failure_of_that_read_does_not_cost_it_its_tail`.

## What stays open

- **An entry that is not known to be committed** may have been replaced, so it cannot be applied to a state that the gap will go on from. The voter
  mostly hears of the commit before its rebase, but not from a later leader that has forgotten that entry's term.
  The test is `recover::a_rebase_keeps_an_acknowledged_entry_that_its_voter_did_not_know_to_be_committed`.
- **A failed read of the earlier log** is not tried again before a restart or a rebase. So a rescue goes on without those entries, though the sector could be read again two minutes before.
  The test is `recover::a_log_only_voter_tries_again_to_read_back_what_it_had`.

## Trials

**Putting off the rebase** until there is nothing to drop turns a loss that takes both other disks into a stall that takes one absent node.

| The voter refuses while | What came of it |
|---|---|
| Committed entries wait for a read | With reads of 200 ms, writes waited 6.8 s, where the story allows 2. With reads of minutes they timed out, so three stories that pass without it failed |
| Its state is not saved, and it asks for a checkpoint | The salvage's test passed, but writes waited 6.7 s in the same story |
| It holds an entry that is not known to be committed | Its test still failed, as did seed 77. Only the catch-up that the rebase was to cut short can end that wait |

**Holding checkpoints back** left a write unanswered for 7 s in three seeds of five with slow reads, against 6 ms without.

**Undoing in a salvage every rebase that no refill follows** kept the entries, but gave up the tail, which the copy could lend to another.

**Storing the entries that are not known to be committed,** under indexes that no log reaches, made their test pass, also after a checkpoint. Only a rescue used them. It committed those that followed on from the
state, as it would have with no rebase. That takes 80 lines and adds to the format, and the trial neither bounded their memory nor covered a salvage.

Two ways were not tried, since storing the entries makes them needless. Having `recover` read the WAL would pin it for as long as a voter is log-only, for all of the node's shards.
A salvage that applied the entries itself would read a condemned disk for each, and hold all their effects in memory.
