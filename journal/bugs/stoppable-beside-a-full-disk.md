# A node was called stoppable while a peer had a full disk

**How it showed.** One peer was below `disk_reserve`, and writes worked, since two of three had room. `/stoppable` and `drain` said yes. Once the node had stopped, every write that needs space was refused.

**Cause.** A peer fell short only below a quarter of the reserve, while writes need a majority above the whole of it.

**Fix.** A peer below the reserve does not count, as [the guide](../../docs/operating/operations.md) always said.

**Test.** `a_node_is_not_stoppable_while_a_peer_has_a_full_disk`.

**Cost.** A rolling restart, or an automatic refill, waits while a peer's disk is full.
