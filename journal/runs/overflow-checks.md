# The first run with overflow checks

The tests and the simulator now build in the profile `checked`, which is the release profile with overflow checks and debug assertions, for this workspace and for `raft`.

The first run of every test but those on real processes found one overflow, in a test. `no_commit_writes_a_large_manifest_again_even_after_a_restart_or_for_a_purge` required that a commit made the store grow. The store shrank both times, by 24 and 8 KiB, and the difference wrapped, so that check could not fail.
It now counts what the commit writes, which is 80 and 104 KiB beside a manifest of 1.4 MiB.
