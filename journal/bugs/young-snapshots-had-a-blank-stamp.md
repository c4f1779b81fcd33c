# A good set of snapshots of a young cluster was refused

**Found by** an independent test of release 0.4.

**How it showed.** With `stamp_dir`, snapshots of the block devices from just after `init` were refused for every shard. Forced, they had every write.

**Cause.** The stamp in the data directory was never synced, so the snapshots had it blank. Nothing then showed where their logs ended, and no disk had a vote.

**Fix.** A new incarnation syncs that file once, before it writes its `identity`.

**Test.** `a_directory_that_loses_power_at_once_still_shows_where_its_log_ends`.

**Cost.** One sync for each incarnation.
