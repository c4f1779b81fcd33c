# A copy began again and again, and never ended

**Found by** the simulator, after [an independent test](../runs/independent-check-of-format-6.md) had seen clusters that were not whole 90 s after the last fault.

**How it showed.** A shard of 8 MB was sent to a node over a link of 400 kB/s. After 80 s and 28 MB it had begun six times, and ended never.

**Causes.** A snapshot cannot be taken up where it stopped, and two ordinary events gave it up.

1. The receiver was taken for dead for a moment, after a pause or a burst on its link. The connection was sound, and the receiver had kept its part.
2. The shard went to its preferred leader, or left a node whose capacity was cut.

So a copy that took longer than the time between two such events never ended.

**Fix.** A snapshot that has been captured outlasts 10 s of silence, and its sender makes no transfer that could wait.

**Tests.** In `catch_up`: `a_node_that_pauses_now_and_then_is_refilled` and `a_copy_ends_though_leadership_could_keep_moving`.

**A wrong guess.** Both stories first passed without the fix, since the pause was too short and the cut in capacity backed off. Once mended, the first showed that a new learner's snapshot was still given up:
its leader took any silence for a change of process. It now goes by the link alone.

**Cost.** A sender keeps a snapshot's files for up to 10 s after its receiver has died silently. A slow leader keeps the shards that it is copying.

**What remains.** A broken connection, an election, and a leader that must leave still begin the copy again.

## The scenes of the independent test

Both were run at `a3e3e539`, twice each, with the judge and its FUSE disks on the same four cores as the nodes.

| Scene | Whole after | What the metrics show |
|---|---|---|
| Nodes away in turn, at 6 MiB/s | 35 s, and over 90 s | The copies went on steadily at 3 to 7 MB/s for each of two nodes, which is about the budget's floor. Each lacked 300 MB. The cores were full, and the threads that read snapshots waited for one four times as long as they ran |
| Bursts of faults, with checkpoints of 512 KiB | 25 s at most | Checkpoints could just keep up with the load, and leaders moved every second. A node was sent 12 MB for seven shards of 0.8 MB |

The first is slow by design, since a catch-up gives way to clients on full cores. The second fits the second cause. Neither run fell to that test's 40 KiB/s, so that is not shown to have been this bug.
