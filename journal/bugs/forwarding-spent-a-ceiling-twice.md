# Forwarding spent a ceiling twice

**Found by** an independent test.

**How it showed.** A user with a ceiling of 100 sent one node 180 writes, of which each of three nodes led 60. About 80 were refused at the limit `quota`.

**Cause.** A call first goes to the local replica, and was counted there even if that only named the leader. A long answer to a forwarded read was counted twice at its leader.

**Fix.** For a user with a ceiling, the front end first asks the loop who leads, and keeps the answer for a moment (`api/ceilings.rs`). A call that a replica turns away after all is given back.

**Considered.** Giving the call back, and asking who leads only once the ceiling is spent. A burst still spent it before any call came back, and 60 of the 180 were refused.

**Tests.** `security::shares::a_ceiling_counts_a_call_only_at_the_node_that_runs_it`.

**Cost.** For such users, a question to a loop for each shard in use: once a second where the node leads, and up to ten times where it does not.
