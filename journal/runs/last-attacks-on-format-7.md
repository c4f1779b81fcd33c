# Last attacks on format 7

A tester who had written none of it attacked what had landed last, on real processes. It began on `12ceae63`, and went on to `c0d9640a` once the code was frozen.
It found four bugs. Each repeated, and held with its trigger left out. All four came from reading the code, and the long random runs found none.
No write that a shard had acknowledged was lost, and no read was stale.

| Find | Trigger | Kind | Outcome |
|---|---|---|---|
| A group passed over ten messages that were appended after `groups NAME --reset --from-now` had returned | A delay of 5 s on one link, so that the first attempt came after its retry. A deletion did the same | A group's loss | [Fixed](../bugs/late-reset-skipped-a-groups-messages.md). On `c0d9640a` the reset holds in 3 runs of 3, and the deletion in 2 of 2 |
| A unary write was called `NOT_APPLIED`, and its record was there | Its leader died within a second of a change of its user's rights | Wrong answer | [Fixed](../bugs/write-in-doubt-was-called-not-applied.md). It holds in 12 runs of 12 on `c0d9640a` |
| `groups NAME --delete` said "not applied", and the group was deleted a little later | A delay of 8 s, and a retry that was refused for a member who then stopped. The first fix had left this | Wrong answer, and then a group's loss | It shows in 3 runs of 3 on `c0d9640a`. [Fixed](../bugs/late-reset-skipped-a-groups-messages.md#a-refusal-spoke-only-for-its-own-attempt) in `374f1cb9`, and holds in 3 of 3 on a build with that fix |
| One of an encrypted backup's keys did not open it | An increment's key file had more keys than the base's, or fewer | A backup that fails when it is needed | [Open](../bugs/increment-took-other-keys.md), as `increment-with-other-keys` |

Three of them have one shape: an attempt whose outcome was unknown was forgotten, and a later attempt's answer was given for both.
The clients' writes, the search for a leader and the changes of the map had that rule already. The new calls of groups, and the new way into the search, did not.

## What held

Most runs used an exact model. Each room has one owner, which makes one call at a time, so every answer is known but for the moment of an expiry.
Each attempt at a write drew its way anew: a stream, a unary call through any node or `WriteMany`, and a plain call or a batch. Checkpoints were small, so that history was sealed within a minute.
The faults were kills of one node or of all, pauses, emptied disks, drains, joins and decommissions, full disks, spoilt blocks, floods, and changes of the caller's rights and ceiling.

| Area | Amount |
|---|---|
| Every kind of read and write against the model, with the guard on a number | 20 runs, of which 6 were on `c0d9640a`: 866,000 calls, 9.9 million records and about 310 faults. Nodes held up to 1.4 GB |
| Writes that were given up after "not applied" | 8,802, and none showed |
| Watches against the model, new or from a cursor of any age | 26,497. Of those, 1,477 resumed with deletes and no `reset` |
| Rooms that were dropped, restored at their old positions, and then edited, trimmed and sealed | 61 restores |
| A purge, and then a search of one node's files for removed values, with each chunk decompressed | 46 purges |
| Increments that were restored in slices, in any order, into more shards, and compared whole | 10 restores of up to 865,000 keys and records. Eight were encrypted |
| A slow feed's copy and a slow group's, compared whole | 6 runs |
| From 0.3, with nodes going back and forth, and then finalized under load | 4 of those runs |
| TLS through a proxy that cut records into odd pieces, stalled and hung up | 2 of those runs |
| Groups whose workers came, went and dawdled: each log in order, and each record given or `missed` | 3 runs, 1,056,000 records |
| A watch's old cursor, a group and a revocation, across `recover --lost` and `recover --snapshots` | Each once on both builds |
| A lone node that gave up spoilt chunks and blocks: nothing came back, and only what was listed was lost | 12 runs |
| The Node client: aborted and retried writes, slow watches and follows, a feed and a group | One run, 16,301 records, 1,525 aborts and 12 faults |
| The JVM client: cancelled and retried writes, a follow and a group | One run, 32,752 records, 9,707 cancels and 11 faults |
| Calls beyond a user's rights, by each new way and through each node, and streams after a revocation | 1,464 calls and 16 streams, on both builds |
| Nine commands as a user with a ceiling of three calls a second | The same answers as an admin's |

The model raised three alarms, and each was its own mistake. One was an old date after an edit's marker, which is allowed.
Several further runs ended early for mistakes in the scripts, and are not counted. The two clients were built from `12ceae63` with little optimization.

## Users' files

On `12ceae63`, 182 variants were made of settings, users' files, imports, key files, lists for `read --many` and workloads, as other editors and systems would save them. None caused a crash.
Users' files, imports and keys were read rightly, or refused with the line or the cause. Of settings and workloads we saw only whether each was taken, and not the values that were read.
Names are exact bytes, so a name with quotes or spaces around it is another name. `read --many` then prints nothing for that line, and `import` fills another log.

## Not traced

- In one more run of giving up damage, ten rounds did not end the purge, which said that replicas had yet to be repaired. At most seven places had been spoilt. Its log was not kept, and the next eleven runs ended within four rounds.
- Under a load that overloaded storage, with `log_cap` at 32 MiB and shards of 200 MB, a returned node still had a log-only replica after 90 s, in two runs of two. In a third, replicas stayed log-only for over 30 s after their snapshots were in, and then caught up under the same load. `status` showed no catch-up meanwhile.
- A slice that has no shard, as the third of three for two shards, exits with 1 if the others have completed the restore.

## Leads that were not tried

- No machine was rebooted, no power was cut, and no link between nodes was cut or slowed. One run treated each restart as a reboot. So rounds that send before they apply met only kills and pauses here.
- The TLS peers never updated their keys, and no connection lasted until a node updates its own.
- Backups went only to directories. The gateway, a standby region and Go's groups were not run, and the JVM's watches and feed were only read.
- A group may get no `missed` for restored records that expire while it is behind. `feed/logs.rs` and `Position::may_miss_by` compare a shown position with the shard's counter there.
- After all three disks go back to copies and nobody runs `recover`, a watch whose cursor is older than its last events may resume with no `reset`, and keep keys that were lost. That breaks the first assumption.
- The inbox example delivers a message only to members whose keys are older than it. A restored room's keys are newer than all its records, so its undelivered messages would reach nobody.
