# A moved volume left a stamp that proved the old copy

**Who found it.** An independent test, O3. Reviews had it as J5 and H7.

**How it showed.** With node 3 down, node 2's data was copied to another path, and truthfully vouched for. Started at the old path later, it counted at once, and writes were lost.

**The cause.** The stamp in memory is named after the address and the paths, and a start removed only stamps of the same data directory.

**The fix.** Once its disk is judged, and before it links to anyone, a node deletes every stamp of its address that no process holds. It does so even if it could not claim its own.
A start that finds such a stamp, and none of its own, is unproved whatever its `stamp_dir` says, since that may be one that the node has given up.

**The test.** `the_copy_that_a_moved_volume_left_behind_is_not_proved_by_its_old_stamps`, with and without a `stamp_dir`.

**What was rejected.** One stamp for each address. Two clusters that take turns on a developer's ports would each look restored. Deleting the others at once, since a mistaken start that exits would cost the right one its proof.

**The cost.** A change of path counts as a reboot even with a `stamp_dir`. A stamp on another machine, or in another user's folder, is out of reach: that is `stamp-on-another-machine`.

## Stamps that a start cannot see

That left other machines, other users, another `RUNTIME_DIRECTORY` and a former `stamp_dir`.

**The fix.** The data directory lists where it has had stamps, with each machine's id, until peers have confirmed it. A vouch first deletes the others. It is refused if one is on another machine, cannot be deleted, or is held by a running node.
The operator then deletes the stamp and the list. Release 0.2 ignores that file.

**What that missed.** An independent test (DC1) left a `stamp_dir` unmounted, and the vouch took its stamp for deleted. Mounted again, it proved an image. A vouch is now refused if a listed stamp on a disk is not found, or if a start had to make it anew.
The same test found that `flotilla local` exited on a folder from another machine (DC2).

**Not chosen.** Deleting them at the start would let a clone that never counts cost the original its proof. A stamp that lapses after some time, with a vouch that waits as long, would end the bug everywhere.
But a vouch must take effect within 5 s, so the stamp would have to lapse sooner, and any process that was down for 5 s beside a dead peer would stop its shards.

**The tests.** `a_vouch_leaves_no_proof_in_a_former_stamp_dir`, the one after it, and those in `stamp_places`. The other machine is only a line in the list.

**The cost.** One more step before a vouch for a volume that has changed machines. `flotilla local --nodes 1` takes that step itself, as it does the vouch.

**Since then** [the host name counts too](machine-id-leaked.md), and [other rules were tried](../decisions/witnesses.md#another-rule-for-the-moved-volume).

**What stays open.** Two machines with one id, or none, and one host name, and a volume that last ran under 0.2. At the vouch, the move then looks just like a reboot, which must be vouched for. At the old copy's start, it looks just like a restart, which must count at once. So nothing can refuse either.

## The chart's pods

This is from reading the chart, and was not run. Two pods of one node have the same host name, and the image gives them no id of their own, so the node cannot tell them apart.
But the stamp is in an `emptyDir`, which lasts only as long as its pod. So a stamp is left behind only by a pod that was deleted by force while its host was cut off, and whose container that host keeps starting. That pod also needs a disk that it can still sync, which means that the new pod was given a copy of the volume.
That is a vouch for a clone whose original may be running, which the manual forbids. Telling the hosts apart would catch it, but would also refuse the vouch for every pod that has been rescheduled, until its list of stamps is deleted. It was not built.
