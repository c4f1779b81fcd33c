# One damaged disk lost an acknowledged write

**Found by** an independent test, on real processes, with ext4 on loop devices whose page cache was dropped.

**How it showed.** `disk_never_restored` was set, truthfully. Node 3 was down for one write. Nodes 1 and 2 lost power, and the first two pages of that write were destroyed in node 2's WAL. Nodes 2 and 3 started, node 2 vouched for itself, and the old value was served for good.
With small writes, one bad page in each of the last two groups did the same, though the parity of both was intact.

**Causes.** There were two.

1. A destroyed last group looks like one that was never begun. Only a record of the log's end can tell them apart, and the stamp in the data directory was not synced.
2. Recovery rebuilt one group behind the last intact one, and never looked behind that.

**Options for the first.**

| Option | Verdict |
|---|---|
| Void the setting when a slot of parity belongs to no group that was read | It narrows the hole again. A slot shares the log's sync, so it can never show that a write was *not* acknowledged, and honest torn writes would wait more often |
| Sync the stamp together with the log | A stamp one batch ahead of the log is then the usual result of a power loss under load, and proves nothing |
| **Sync the stamp after the log, and before the acknowledgement** | Built. It is the only one that is a proof |

**Fix.** Under `disk_never_restored` the directory's own stamp is synced each time. A log that ends short of it is damaged, so the node waits to be refilled and cannot be vouched for. A log that reaches it is whole, so the wait after an honest torn write is gone.
The same power loss may destroy the stamp's newer page, and the older then agrees with the shortened log. So with one page left the log must go beyond it, or the declaration is deleted before the stamp is written anew.
Release 0.4 does not sync the stamp, so the declaration now begins with "2", and each release deletes the other's.

Recovery now rebuilds groups until one fails, and writes them all again as one group. Calling the second a sign of damage would have been simpler and as safe, but a cluster of one would then exit with both writes recoverable.

A node without the setting has no such proof. If it finds part of a group, it keeps the file `torn-log` until it is confirmed, and `status` and `flotilla vouch` without `--yes` say so. A group whose header cannot be read or worked out still leaves no sign, which stays under `false-vouch`.

**Tests.** In the WAL, `one_bad_page_in_each_of_the_last_two_writes_loses_nothing` and `a_power_cut_at_any_step_of_the_repair_of_two_writes_loses_nothing`. In the witness, `a_synced_stamp_in_the_directory_outlasts_a_power_loss_and_shows_where_the_log_ends` and the two after it. On real processes, the last six of `never_restored`.
Three of those had put an earlier stamp back, to stand for one that was not synced. With a synced stamp that scene is an honest torn write, so it is now a test of its own, and the three leave the stamp alone.

**Cost.** Under `disk_never_restored` each write waits for two syncs in a row, as under `stamp_dir`. At 500 puts/s on three local nodes, in three turns of 4 s on a shared machine, the median went from 0.91, 0.79 and 1.01 ms to 1.08, 1.03 and 1.46. The cost at a high rate was not measured. The default is unchanged. The first reboot after the upgrade is not covered unless the node has run this release before it.
