# Earlier connections pushed out a new one

**How it showed.** On busy cores, a health check that came after 150 idle connections was reset, once in 41 runs of `a_node_that_is_full_of_connections_still_takes_links_and_health_checks`.

**Cause.** A connection became provisional only when its thread got to it. After a burst, those on a late thread counted as newer than the last to arrive, and evicted it.

**Fix.** A connection becomes provisional as it is accepted.

**Test.** `greedy::a_new_connection_is_not_pushed_out_by_those_that_came_before_it`, which failed in 6 runs of 10 without the fix.

**Cost.** The thread that accepts does that work, and a connection's 3 s of right of way begin there.
