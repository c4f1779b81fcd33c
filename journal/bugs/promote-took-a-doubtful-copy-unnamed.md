# `promote` took an old, unconfirmed or damaged copy without naming its shard

**Found by** an independent test of release 0.4.

**How it showed.** After home was lost, a far machine booted from an old image, or with a bad spot in its WAL. `promote` named no shard, and that node's rooms went back in time.

**Cause.** A standby counted as doubtful only if its state was damaged or the map said that it was behind. Only a leader can tell the map that, and there was none. Quarantine was ignored, since a recovery's own fence is reported as one.

**Fix.** One rule in `recover/gaps`: a copy is *intact* if the present incarnation of its disk made it, it waits for no confirmation, and its state is sound. A salvaged copy fails the first, whatever fences there are. Any other standby must be named. A vouch ends the wait, so an honest reboot needs no naming.

The same function let any voter's copy excuse a standby that was behind, even a damaged one with a later log. Now that copy must be intact too, and no better.

**Tests.** In `far_disks.rs`: `a_far_node_that_has_rebooted_is_promoted_only_once_it_is_vouched_for`, `standbys_on_an_old_copy_of_a_disk_need_naming` and `standbys_that_were_salvaged_from_a_damaged_wal_need_naming`.

**Cost.** One more step for the operator if a far machine reboots during the disaster.
