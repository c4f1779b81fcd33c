# A stranger could delay a stop

**Found by** an independent test.

**How it showed.** By reading: a `GET` of `/stoppable` needed no credential, and its 200 made the next SIGTERM wait for its turn.

**Cause.** The chart's hook has no credential, so the request was open to all.

**Fix.** On a secured node it needs an admin, unless it comes from the node's own machine, as the hook's does.

**Considered.** Answering a stranger without making the stop wait. A script that relied on that yes would then have stopped two nodes of a shard at once, with no error.

**Tests.** `only_an_admin_or_the_nodes_own_machine_can_make_its_next_stop_wait`.

**Cost.** A script on another machine needs a token.
