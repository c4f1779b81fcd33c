# Histories without dates

**The problem.** Two recoveries or restores that know nothing of each other were put in order by the wall clock: a million map versions and 8,000 positions for each second
since 2026. Three tests showed it failing. A clock that was a minute behind used a map's versions twice. Two runs that overlapped put an old map over a new one, with right
clocks: the epoch fell from 20. And a second restore handed out the first one's positions. [The earlier entry](../bugs/second-restore-reused-positions.md) had already shown that
no order can exist, since the second run may have the very same bytes and readings as the first. So the question was what can be promised without one.

**The promise.** No map forks, no stale guard passes, and a cursor from another history is refused or skips nothing.

## The map

A run of `recover` takes a ballot a million above all that the nodes know of. Each node promises it durably, and refuses earlier runs' orders. The ballot is the recovered map's version.
The directory needs the promise of every node that is not declared lost, so any two recoveries share a node, or each has given up all of the other's.

All of these were weighed on paper.

| Option | Why not |
|---|---|
| A random identity in the map, and a refusal on mismatch | It finds a fork after it has happened. Somebody must then give up one side's writes |
| The promises of a majority | Two runs may declare different nodes lost, so their majorities need not meet |
| Promise, and go on with the plan that was made before | My first design. An earlier run may rescue the directory between the plan and the promise. That directory then commits while the later run leaps from an older map, which is the very bug |
| A promise that also freezes the node's map | It closes that, but a run that dies after its promises leaves a healthy directory unable to commit |
| **Promise first, and then plan again** | Chosen. After the promises no earlier run can act, so what the run sees stays true. A promise alone changes nothing, so a dead run leaves nothing to clean up |

The cost is that a rack which is merely off now holds up a recovery of the directory. Before, the directory came back and that rack's shards waited. Each run that gives orders also costs
every node one synced small file, and a second survey.

## Positions

*Superseded in part. Format 7 has no allowance for lost writes: see [leaps and skips](leaps-and-skips.md).*

Each epoch starts at a random offset of 43 bits, which the directory draws and the map keeps. Positions keep their size: under 2^53 until epoch 512.

**Two wrong guesses, both in the design that this began from.**

1. *The cluster's id and the epoch's number name a history.* They do not: two recoveries from the same copies share both. The epoch's random start does, so that is what a cursor carries.
2. *It is enough to refuse a cursor beyond the next position, since a lower one skips nothing.* Restore Monday's backup, read to a cursor in epoch 32, and then restore Tuesday's. If that starts higher,
   the cursor is below its next position and skips all of Tuesday, which is in epoch 0. The same happens to a higher cursor once the second history is recovered into epoch 33.

So a shard keeps the spans that its history has used, and takes a cursor only within one. `a_cursor_or_trim_from_another_history_is_refused_wherever_it_falls` has both cases.

A reader that had seen writes which a recovery lost holds a cursor a little past the end of a span. It skips nothing, and refusing it would end every follow at each recovery.
So 2^28 positions past each end are taken too. That is 84 days of an average shard of the target load (37 writes/s) and a day of its busiest room (3,000). It adds 1 in 33,000 to the chance that a bare
foreign position is taken. The 2^40 that a rescue skips would have made that 1 in 8. These chances are computed, not measured.

| Also weighed | Why not |
|---|---|
| An offset for each shard | Clients would have to carry one value for each cursor, where now one serves a whole connection |
| A new reason among the errors | Released clients would not know it. `INVALID` is already final in all of them |
| Forgetting spans in which nothing was written | A trim mark there is a cursor too |

An epoch's start is a new kind of command, and only it makes spans. So old logs replay to the same state, and the dated skip stays in `Header::enter_epoch` for them alone.
A shard that has never been recovered checks nothing, and stores no more bytes. The header grew by a pointer, which broke the test that holds an idle shard to 256 bytes. Packing the origin of a restore gave that back.

## A restore that said "already holds data"

It had been seen once, after a hand-made claim and a recovery. A shard counted as blank only while its counter stood at an epoch's base. The map had gone back to before the claim, so the rescue's
skip of 2^40 did not end at a later base, and the blank copy seemed used. Now a shard is blank while all its spans are empty, and `recover` passes the epoch of every replica as well as the map's.
Test: `a_blank_shard_can_still_be_restored_after_any_rescue_and_a_used_one_cannot`. The cause was found by reading. The original run was not repeated.
