# Consumer groups stopped under the disk reserve

**Found by** an attack on groups.

**How it showed.** Once a majority of the disks of a group's shard were under `disk_reserve`, its members could neither join nor renew their leases. Yet a worker that archives and trims may be what would free the space.

**Cause.** A group's state is ordinary keys, and only deletes and trims were taken under the reserve.

| Option | Verdict |
|---|---|
| Go on delivering with no lease | Two members could own a slice, and no cursor would be saved |
| Always take a group's writes, as the directory's are | Anybody who may write to such a partition could fill the disk to its end |
| Count them as deletes | Below half of the reserve they would share the deletes' 32 KiB a second. Cursors can take more than that, so a group would starve its own trims |
| **Take them, unthrottled, until half of the reserve is spent** | Chosen. Other puts stop at the reserve, so a disk that Flotilla has filled stays in that range. Leases and cursors replace earlier ones |

**The limits.** Below half of the reserve a group stops as before, and deletes go on. If the group's shard also has a gateway's stream with a TTL, its time stands still for want of room, so by reading a lease does not run out there. A member that leaves or hangs up still hands its slices on, but one whose node dies does not.

**Test.** The story `a_consumer_group_keeps_its_state_until_half_of_the_reserve_is_spent`. On real processes, with three quarters of the reserve left, a new group got none of three records before the fix, and all of them after it.

Of 3,000 fresh seeds, 961165 failed as `not back on the fast path`: two of nine probes did not take it. It fails alike on `12ceae63`, without this change, and was not traced.
