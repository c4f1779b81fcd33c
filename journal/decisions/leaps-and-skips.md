# Leaps and skips

**The problem.** Three known issues gave a wrong answer, and each had already been patched more than once.

| Issue | What happened |
|---|---|
| `tail-reuses-versions` | A cut-off leader logged Bob's record, and the others gave its position to Ann's. `recover` committed Bob's. Ann's cursor passed over it, and her guard passed |
| `rollback-without-recover` | Every disk went back together with its stamps. Nothing called for a skip, and version 2 was given twice |
| `foreign-position-passes` | A shard took cursors up to 2^28 past a span, or 2^22 around a skip, so that a reader of lost writes could go on. Other histories' cursors passed too |

The earlier entries proved that no fix existed, since two runs look the same to the survivor. They do only while a position is a bare count.

**The rule.** Numbers leap whenever another history may have used them, and a cursor gets no allowance. [The internals](../../docs/internals/numbers.md) describe it.
It deleted the record of an owed skip, with its three states and its place in checkpoints and votes.

## The model

`rival_histories.rs` in the shard's tests runs three Raft logs through elections, handovers, restarts, copies of all disks, returns to them, and recoveries. Each log is applied to a real shard.
Readers have seen every prefix that any history committed. It asks that no position names two records, that a cursor is refused exactly if its reader has lost something, that the place to go on from passes over nothing, and that an increment follows only a backup of this history.
The rule holds in 500,000 runs. The draws are chosen so that none fails by chance.

| Weaker rule | First failing seed | What goes wrong |
|---|---|---|
| A handover does not leap | 12,147 | The leader gives up on the transfer and logs more. Its order to stand arrives late, and the successor wins with the third vote |
| Any commit of a live leader rules out a rollback | 110 | The empty opening entry commits without the skip, and the next leader then skips nothing |
| So does a leap that is replayed from the disk | 3 | A copy has that too |
| The whole log counts as settled | 47 | Ann is told to go on from after Bob's record |

The first two were in the design that this began from. Its own model had treated a handover as one step, and had left the skip out.

**What the model found in my first version.** I forgot a leap's gap as soon as the write after it was committed, reasoning that only committed numbers reach clients.
But a recovery of a copy commits a tail that this history replaced. If the operator then goes back to this history, that tail's positions lie in the forgotten gap. A shard now keeps its last 16 settled leaps too.

A longer search found two more, each after some 50,000 runs. If no write had come between an election and a skip, that reader was refused rightly but told to go on from too late a place. What is owed now keeps the least that was settled at any of its elections.
And a log-only leader opened its term with an empty entry, which could commit a copy's tail before any skip had doubted it. Every leader now opens with its leap.

## Options

| Question | Options | Choice |
|---|---|---|
| How far does a term leap? | 2^24 is all that 4,096 batches can take, and needs no count. But forgotten gaps take foreign cursors, so each election would then add 1 in 256 to the odds after a rollback. At 2^16 a leader could have only three full batches in flight | 2^17, which adds 1 in 32,768 and allows seven |
| When? | At the election, the counter of every idle shard would move. Feeds and resumed subscriptions could then no longer see at once that nothing has changed | It is owed until the next write |
| In which entry? | One of its own costs a round trip after the probe, and a log record | The term's opening entry |
| Which gaps are kept? | All, in the engine: 90,000 rows a shard in ten years, in every snapshot and digest, and a read for each old cursor. Only the latest 64 of any kind: three days of hourly failovers would forget a recovery | The latest 16 leaps, 64 skips and 64 recoveries, each kind by itself |
| What of a cursor in a forgotten gap? | Refusing all that old would give errors and resets after plain restarts | It is taken. The manual states that limit |
| Who refuses? | Every shard would be the simpler rule. But `trim room log 42` on a new cluster would then fail | Only a shard that has skipped or been recovered, as before |
| Where does a refused reader go on? | The end of the span before passes over Bob's record. What was settled there is wrong for a cursor of a history that parted earlier and skipped further. Only 0 is always safe, and has every follower of a shard read its whole room again | What was settled, if the cursor is within 2^20 of the gap's start, and otherwise 0 |
| A new reason for the error? | Gateways of 0.3 know it by its text, and programs by `INVALID` | A new field |
| The end of an epoch | 3,650 skips need 2^44.8, which is more than an epoch. A shorter skip has worse odds | The counter runs on. The shard stores its epoch, and marks which gaps undid something |

Format 6 inferred a recovery from a jump of 2^40 or into another epoch. So a feed was reset, and a backup was whole, after about 170 restarts. That is gone.

Two logs that each begin the same epoch would have landed on the same number, whatever their terms. So the landing keeps the counter's low 32 bits.

## What else failed

- **The bit alone skipped too often.** A leader that is killed and restarts at once may win again before it has heard from any leader. The story that expects no skip after a power loss on one or two nodes failed. A continuous follower now says so when a link opens.
- **A leap in an entry of its own** shifted the timing of every simulated election, and at least nine stories that depend on their draws failed. Moving it into the opening entry was cheaper anyway. One of those failures was a real bug, which is below.
- **A restored room skipped only if its new shard was behind the backup.** An independent test restored a room into a cluster that was a few writes past that, and 34 of 50 new messages got the positions of lost ones. The shard now skips unless it is a whole skip past the backup's counter. Skipping for every room would have pushed real skips out of the list of gaps.

## The leap of terms

After a false vouch, a leader asked a returning replica about the entries where terms had leapt only while its log remembered them, for 32 terms. Each `Leap` now carries those entries into the shard's state, which keeps 16.
Test: `the_split_of_a_false_vouch_is_noticed_after_many_elections`.

The leader also asked only about entries beyond what the follower had matched. But Raft answers an append from before its commit index with that index, and compares nothing. So when the history that had been away led, the other's copy counted as matched, and a snapshot replaced it.
It now asks about all of them. Test: `a_follower_keeps_the_writes_of_a_false_vouch_if_the_other_history_leads`.

## What was kept, and why

- **Format 6's spans and allowances** judge the numbers that were given before finalizing, and old logs must replay to the same state.
- **A rescue's renewal of keys** runs only for entries from before a shard's first leap.
- **A vouched disk is confirmed only after its records are synced.** That was built for the owed skip, but the leap of terms needs it too.

## Costs

- Positions take three bytes after the first failover, and five after a restart of all nodes. An opening entry has about 30 bytes in place of none, and changes the shard's header, which the next checkpoint writes.
- After a return to copies, the new numbers may be below the lost ones, since both histories may have skipped. They differ, and that is all that guards and cursors need.
- A reader that saw lost writes now gets an error. So does one that makes positions up in a shard that has skipped.
- A backup of format 7 needs a cluster of format 7.
- Before finalizing, a shard that is idle through a node's restart skips when that node leads it again.
- A replica counts as continuous when it founds its group on a proved disk. Copies of all disks and stamps from the moment between `init`'s map and that founding would not skip. [That has been fixed since](../bugs/copies-from-the-founding-repeated-versions.md).

The ten years are a test: `ten_years_of_a_failover_each_hour_and_a_restart_each_day_use_a_hundredth_of_javascripts_numbers`.
