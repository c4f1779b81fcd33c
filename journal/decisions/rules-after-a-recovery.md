# Rules after a recovery

**The problem.** A recovered directory may have missed the raising of a rule for maximum ages, and what expires never comes back. [The first answer](../bugs/recovered-directory-shortened-ages.md)
had shards and directory reconcile their lists. It inferred a recovery from a gap in versions, held lists back, stopped a shard's time, and gave each log the longer of two ages. Each patch opened another case,
and three were left, each with a failing test: an old copy undid a shortening, request ids piled up while time stood still, and an interrupted restore could never end.

The cause of all three is that no node can tell a raise which the directory missed from a shortening which the shard missed. Only the operator knows.

**The rule.** A recovered directory has an empty list, and keeps the latest that any node or replica knew as a proposal. Every edit is refused until an admin gives a whole list. No rule means no deletion.
A rescue commits the map's list in the same record as itself, with no time passing, so an old copy never runs under its own rules.

| Option, on paper unless it says otherwise | Why not |
|---|---|
| Reconcile with the shards | Built, and released. See above |
| Keep the rules, and stop the shards' time | Ids are forgotten by that time too, so they pile up |
| Allow edits of single rules meanwhile | A short rule for `room/` may come back without the long one for `room/legal/`. [That has lost records before](../bugs/restore-ended-under-old-rules.md#what-stays-open) |
| Ask for no confirmation if no survivor knows of any rule | The lost nodes may have had the first rule, a long one, and the next short rule would then expire what it spared. It would save one command after a rare event |

The cost is that disks grow until somebody acts, hence the alert. The earlier entry rejected dropping the rules for that reason. But a full disk refuses writes and loses nothing, and whoever runs `recover` is at the keyboard.

**What went.** `reinstate`, `reinstate_held`, `check_shortening`, `must_hold_back`, `report_lost_max_ages`, `is_leap` and `shortens`. With them went a look through every replica each second, and a survey for each change
of a rule, which a cluster paid for ever after one recovery. The history of past rules stays, since it keeps expired records expired, and backups still need `longer_ages`.

**A test that failed at first.** The new test that ids are forgotten meanwhile allowed a window of 1 s four seconds, as the marked one had. But a shard's confirmed time trails
the wall clock by as long as it was down, for up to two hours, and a recovery takes several seconds. That is [by design](clocks.md), so the test now allows for the outage too. With time stopped it would still fail.

**Restores.** A restore used to wait until every shard had taken the backup's rules, which a shard that it had already claimed never does. It needs no such wait: a shard takes its first list only from a map that has
the restore's epoch. So now it only saves the rules, and every run raises the epoch after that. A run that is repeated uses up one epoch of 65,536.

Rules never applied where the map was in an earlier epoch than the shards. `recover` now passes every replica's epoch, and `restore` that of every shard in the backup.
