# After `recover`, clients could not reach a survivor that was being decommissioned

**How it showed.** The only node that was left had been leaving. `status` showed no shard without a leader, and every read timed out.

**Cause.** The routes say where a shard is going, and so named only nodes that had been removed. Those have no address, so no link to one was ever
out of reach, and the client saw no reason to ask a gateway.

**Fix.** In all three clients, a replica with no address counts as out of reach.

**Tests.** In each client, the test of a shard whose routes name only removed nodes.

**Cost.** None.
