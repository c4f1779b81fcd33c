# After a power loss, shards waited for a hung disk

**Found by** an independent test, R3, and a review, J14. It was `best-log-on-hung-disk`.

**How it showed.** All three machines rebooted, and one disk hung just after its node had confirmed the others. No shard had a leader 46 s later, and nothing said why.

**Cause.** A rejoining replica votes only for a log as good as the best reported, since it may have forgotten those very entries. Only a leader could send them, and their owner could not sync its own vote.

**Fix.** A confirmed replica with no leader asks a stalled or congested owner for the rest of its log, which that sends from memory. It takes only entries that follow on from its last, and acknowledges none. Its rejoin then ends by the usual rule. The two messages need format 6.
While a replica waits for the report or the log of a node whose sync has taken over 2 s, its errors and `status` name that node.

**Tests.** In `second_faults`, `a_shard_resumes_after_a_power_loss_though_the_disk_with_the_longest_log_then_hangs`, its twin with a congested node over 200 seeds, and `a_rebooted_node_says_that_it_waits_for_a_peer_whose_disk_has_hung`. The witnesses' model has the step, as `TakeRest`. The script of R3 passes.

**Cost.** None while disks are sound.

**Not chosen.** Ignoring the hung node's report could lose a write. Sending entries with every report would cost each reboot thousands of needless tails. Cutting the asker's log to make the entries fit is unsafe, since a leader may remember a match with what is cut.

**A wrong guess.** The first story took a node that campaigns to have confirmed both peers. In seed 122 one question had been dropped, and the disk hung before it was asked again.

**What remains** is `reboot-waits`: the owner hangs before it has reported, or dies before its entries are fetched. The shard also waits, and says so, if no rejoining log ends within what the owner has in memory.
The marked `open_outages::a_shard_resumes_after_a_power_loss_though_no_log_joins_that_on_a_disk_which_then_hangs` shows that. One log there would have to be cut, and the other needs entries from the hung disk.

**A review of the fix** found a gap, by reading. A sole voter leads before its term is synced, so after a crash it could give other entries the same ids as those that it had sent this way.
It now answers only once its vote is synced. No test stages that.
