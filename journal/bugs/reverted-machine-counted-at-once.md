# A machine that was reverted with its memory counted at once

**Who found it.** A review, J4. The rest is open, as `reverted-with-memory`.

**How it showed.** In the model of the rule, a reverted process made a majority with a replica that had missed a write. With real processes, a data directory that is put back together with its stamp in memory counts at once.

**The cause.** The stamp comes back with the memory, and the process seems only to have been paused. Only the hypervisor knows better.

**What Linux exposes.**

| Source | Verdict |
|---|---|
| The VM Generation ID | The driver gives it only to the kernel's random number generator. Its uevent was reverted, and would have come too late anyway |
| The kernel's log line about that reseeding | It comes late too, and needs a privilege |
| A jump of the clocks | A pause shows the same, and must cost no more than time |
| `vm_generation_counter` in `/dev/vmclock0`, from Linux 7.0 | Chosen. The hypervisor changes it before the processors run again, and not for a live migration |

The first guess, from the review, was the VM Generation ID. The layout and these rules are from `vmclock-abi.h`, the driver's patches and Firecracker's manual.

**The fix.** A node maps that page. Each turn compares the counter after it has decided, and before any frame, batch or reply leaves. So whatever leaves was decided before the snapshot, and is at worst a duplicate.
At a change the node executes itself again. The counter is part of the name of the stamp in memory, so that start finds only a stamp that was left behind, and is unproved even with a `stamp_dir`. So is a node that was not running in the snapshot.

**The tests.** In `old_copies`: `a_stamp_that_came_back_with_a_snapshot_of_the_machine_proves_nothing`, and the one after it. A file stands in for the device. **It has not been tried on a real hypervisor,** nor have the unit's three lines that open the device to the node.

**The cost.** Two loads from memory in each turn. A machine that is saved and resumed from a snapshot, with no revert, counts as rebooted.

**What stays open.** Machines without that counter, for which [no fix exists](what-old-disks-can-still-do.md), and a reverted `stamp_dir` on a machine that boots.
