# First attacks on format 7

Three testers who had written none of it attacked the new rules on real processes, on `c7511277`. Each find repeated, and held with its trigger left out.
The rules had been modelled, and their authors' own tests and 3,000 seeds each had passed. The finds were nearly all where a new rule met an older feature.

| Rule | Find | Kind | Outcome |
|---|---|---|---|
| Whole snapshots | A snapshot whose WAL was salvaged short counted as proof | Loss | [Fixed](../bugs/damaged-snapshot-proved-a-shard-whole.md) |
| | A returned node's copy from before a move needed no naming | Loss | Fixed |
| | A decommission made a drained node necessary beside a down one | Outage | Fixed |
| Names | A move that was called off left its lots, so a later move drew the same name | Stale reads | Fixed |
| | Lost nodes that still run 0.3 ignore the name in plain gRPC | Stale reads | In the manual. Nothing can change a released node |
| | After a mistaken recovery, running clients with no name refuse the real cluster | Outage | In the manual. The same guard keeps them from lost nodes |
| Numbers | A room that was restored into a used cluster gave its lost messages' ids again | Wrong answer | Fixed |
| | A feed that was told of a lost trim gets no reset | Wrong answer | [Fixed later](../bugs/lost-trim-stayed-in-a-feed.md) |
| | The gateway refused the offset that its own 410 offered | Wrong refusal | Fixed |
| Restored rooms | A cursor that was refused as foreign is taken once its room is restored | Wrong answer | [Fixed later](../bugs/restored-log-takes-a-lost-cursor.md) |
| | A restored stream that had no record refuses its offset | Wrong refusal | [Fixed later](../bugs/restored-log-takes-a-lost-cursor.md#a-stream-with-no-record) |
| | A feed waits for an epoch that only a lost restore had | Hang | [Fixed later](../bugs/lost-trim-stayed-in-a-feed.md#a-feed-waited-for-a-lost-epoch) |
| | A follower from the end gets restored records | The manual was wrong | Corrected |
| Giving up damage | Acknowledged writes were replayed at new positions, so an erased record came back | Loss | [Now refused](../decisions/giving-up-damage.md) |
| | A stream that lost its keys still ended at its old deadline | Loss | Fixed |
| Imports | An earlier part overwrote a later one's keys, in three ways | Loss | [Fixed](../decisions/import-parts.md) |
| | A part was taken after one that 0.3 had left unfinished | Stuck import | Fixed |

The testers did not see the fixes. Their scripts were run on them by those who made them.
One fresh simulator seed also found [an older loss](../bugs/rescued-onto-a-leaving-node.md), which real processes then showed. It has since been fixed.

## What held

| Area | Amount |
|---|---|
| Sets of snapshots during joins, decommissions, purges and lag | 26 sets: 17 accepted with nothing missing, and 9 refused |
| `recover` killed or raced, and then the lost nodes returned | 20 runs |
| Finalizing from 0.3 beside a fault, and then a move | 14 runs, about 7,000 writes |
| Stopping a node that `/stoppable` approved, beside moves | 23 stops |
| Restored rooms against a model | 143 restores, 16,278 reads, 202 feeds compared |
| Numbers across rollbacks, recoveries and failovers | 12,375 cursors, 93 rollbacks, 118 failovers or restarts |
| Imports that 0.3 began, killed and raced | 3 runs of 270,000 lines |
| Streams of 0.2 and 0.3 through the upgrade | 96 streams |
| An independent checker of clients' records under faults | 12 runs, about 660,000 answers under about 275 faults |

## A second reading of the changed tests

A reader compared every changed or deleted test with its successor. One had gone together with the guard that it tested: `recover --lost` gave up a frozen node whose queue of connections was full. Both are back.
Four more had lost an assertion or a case, and have it again.

## Not traced

- Simulator seeds 77001281 (not back on the fast path) and 4000062740116 (a stall beside slow reads) failed on `f9259670`. They pass now, but only because they tell other stories. A third, 4000062710178, has since been traced to [a known stall](../bugs/writes-wait-for-a-catch-up.md#the-only-current-state-is-damaged).
- `a_drain_does_not_take_silence_for_leading_nothing` and `a_leader_that_missed_a_raise_during_a_restore_expires_nothing` each failed once on an overloaded machine, and did not repeat.
- The checker's `in-turn-snapshots` stalled for 7.0 and 8.9 s after a power cut, in two runs of two on a busy machine. It was not compared with 0.3. Its `recover-faults` does not know of names yet, so that data was not read back.
- One run of giving up damage left two values in the files after a purge. It did not repeat, and they may only have been lost, and not removed.
- The fault `crowd` ran out of time once, at a load average near 100. Alone it took 2.6 s to let its followers in, on this build and on 0.3 alike, and 11 s for both when two runs shared four cores.
- With one more entry in each term's log, which an early design of leaps had, six stories of moves and recoveries failed. They may depend on their draws.
- A reader that first read during a lost history, in which its room was dropped and restored, was later sent to a position above records that it had not seen. That had no control.
