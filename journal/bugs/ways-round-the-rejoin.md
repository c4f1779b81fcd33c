# Ways round the rejoin

The choice in the first section is superseded: [an emptied peer is never excused](../decisions/emptied-peers-confirm-nobody.md).

We read [the rule](../decisions/unproved-disks-wait.md) for every way in which a replica counts without having heard both peers. Two lost a write.

## An emptied node that the shard had left

A is down. B is imaged, the shard moves from C to D, and C is emptied. B and D acknowledge a write. D stops, B is rolled back, and A returns.
B takes C for a member that has lost its disk, so A's word is enough, and the two commit other entries. The model of the rule has no changes of membership, and no emptied disk.

| Option | Result |
|---|---|
| Never excuse an emptied peer | Safe, but 11 of 419 stories failed. One bad disk beside one honest reboot would need an operator |
| Excuse it only once the map is as new as the peers', and every node that it names for the shard is in reach | Chosen. D holds a stamp of B, and convicts it |

That does not help if A, B and C all have the old map and reach nobody else. They then hold the very bytes that they would hold had B only rebooted and C lost its disk, with no move.
No rule can tell the two apart, so the assumption now says that a disk which a shard has left counts until every member has caught up.

## A `stamp_dir` that was given up

B stops, is imaged, and starts without its `stamp_dir`. The stamp in memory proves it, so no peer fences the disk as it was. The image brings the old setting back, and the abandoned stamp
proves it. With real processes, B and a stale C then served the old value. The name of the stamp in memory now includes `stamp_dir`, so a change of it counts as a reboot.

A stamp that stays on a machine which a volume has left is harmless, since both peers fence the volume at its new place. A vouch skips that, and the old machine cannot know. It is now a stated assumption.

## What held

A node that is rolled back to before it had any replica has nobody to ask, and confirms itself. A paused leader that had never heard it might then make it a voter again by a snapshot.
In 317 runs, with the leader waking from 0 to 2.4 s after that boot, none answered or committed anything.

## A test that the rule had blinded

A story which demands that nobody leads after a reboot now passes for the wrong reason, since rebooted replicas wait anyway. We listed every story in which an honest node waits and nobody vouches.
One was of that kind, and no longer caught the planted bug `fence-is-not-saved`. It is now told with a stamp file too.
The stories also missed two planted bugs of the rejoin itself, since a leader steps down before it asks an unconfirmed replica about a read, and a new voter prompts a fresh report. Each now has a unit test.

## Two more, found by reading the fix for `stamp_dir`

That fix knew a `stamp_dir` by its path. A node that restarted with another device at the same path was proved by its stamp in memory, so no peer fenced the disk as it was then,
and the old device went on proving an image from that moment. Now a node with a `stamp_dir` is proved by that stamp alone.
Test: `a_restart_onto_another_device_for_the_stamp_file_is_not_proved_by_the_stamp_in_memory`.

The fix also left the stamp in memory behind, under its old name. After a vouch, which fences nothing, that stamp would have proved an earlier image. A start now deletes it.
Test: `a_change_of_stamp_dir_leaves_no_earlier_stamp_of_that_node`. A node cannot delete the stamp on a device that it has given up, so that is part of what an operator vouches for.
