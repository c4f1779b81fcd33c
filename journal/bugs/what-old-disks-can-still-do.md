# What old disks and bad memory can still do

**Who found them.** Reviews: J4, J5, J7, J23, J33, J42, H9 and H17. All but J42, which [is fixed](stray-file-stopped-a-refill.md), are [known issues](../../docs/known-issues/disks.md) with marked tests.

For the first four, two runs look the same to the nodes that must decide, and the promises ask for an answer in one of them. A and B have acknowledged a write that C missed, and A is away.

| Issue | The run in which B and C must answer | The run that looks the same |
|---|---|---|
| `reverted-with-memory` | B was paused before the write, which never happened | B was reverted to that moment, with its memory |
| `two-disks-forget` | All lost power before the write, and all are back | A and B were booted from images of that moment |
| `false-vouch` | B rebooted before the write, and is vouched for | B was booted from an image, and is vouched for |
| `stamp-on-another-machine` | B's process was stopped before the write, and is started again | B ran elsewhere meanwhile, and its old copy is started in the old place |

Each could still be narrowed. A hypervisor's generation id would show many reverts. A stamp that lapses, with a vouch that waits as long, would end the last, but a vouch could then not take effect within 5 s,
and a process that was down for long would count as rebooted.

`unchecked-memory` has no whole fix, since a bit may flip before the first checksum. Keys and outcomes could have checksums.
A purge could withdraw the readers that it waits for, but under a short `erase_within` a long snapshot would then never end.
A new incarnation could move only its own files, and leave a stray one where it is, but it would lose the single rename that makes that step safe in a crash.

## A second reading

A review that had not written the above checked it against the code. It ran no new experiment.

| Issue | Verdict |
|---|---|
| `reverted-with-memory` | It holds, provided that C was paused or cut off too, so that it has no later stamp of B's, and that B's clocks go back with it |
| `two-disks-forget` | It holds, though A is not away in this pair. All three are back, and C has no later stamp of either |
| `false-vouch` | It holds. The operator's word is the only input that could differ, and it does not |
| `stamp-on-another-machine` | It holds for a start that reaches only C. But the second run needs an earlier choice: B was let in elsewhere by a vouch, while C was away. So it is the price of `vouch`, and no law. To refuse that, a node would have to tell another machine from its own after a reboot, and an image copies whatever names a machine |
| `unchecked-memory` | It holds only for a flip before the first checksum. The marked test flips a key after it, and that can be fixed, by a checksum over each buffer's keys that a miss verifies |
| `purge-beside-a-copy` | It holds only for a copy that takes longer than `erase_within`, which must then keep what was removed after it began. A shorter one could be withdrawn and begun again. That would throw away hours of a refill, while a shard has two copies, to meet a deadline, so it was not built |

What the first review called still fixable:

| Narrowing | Outcome |
|---|---|
| Checksums in packs that mix old and new records | Built. Such packs are no longer joined: `a_pack_with_checksums_is_not_joined_to_one_with_old_records`. It costs one more pack for each log from before 0.2. Those already mixed stay so |
| Checksums of keys and outcomes | [Built later](../decisions/checksums.md#keys-and-outcomes-before-their-checkpoint), up to the checkpoint |
| A hypervisor's generation id | [Built later](reverted-machine-counted-at-once.md) |
| A new epoch whenever no replica is proved | Not built. It saves no write, and only makes stale guards and cursors fail. Every power loss on all machines would then look like a recovery |
| Keeping A's copy when it returns after a false vouch | [Built later](split-shard-stayed-down.md) |

## Forged dates

`forged-dates-hide-records` was [left open](../decisions/incremental-backups.md#fuzzing) because honest dates may fall after an expired record. That reason is too strong. A snapshot keeps only one expired record of a log,
its oldest, and keeps it as erased, so any other fall could be refused. But a forger could instead lower the later date too, or leave the record out, and that backup looks just like an honest one.
Only a signature tells them apart. A check would thus stop no forger, and one date that bad memory had altered would make a whole backup useless. None was built.
