# A far node gave up the last copies of its shards

**Found by** an independent test of release 0.4.

**How it showed.** With home lost, a far node was started once without `state/`, or met a read error that passed. It logged that every shard was held by other nodes, took a new incarnation, and a second later deleted the files that it had set aside. A third of the shards had no replica left.

**Cause.** The map had two questions whose names promised more than they gave. `possible_holders` and `shards_on` named only voters, so a far node seemed to hold nothing. `dispensable.rs` then found that no shard needed it, and `gate.rs` that it was whole.

**Fix.** They are now `possible_voters` and `shards_voting_on`, beside `all_holders` and `shards_held_on`, and every caller was read again. Four meant copies: those two, [the wait of `recover`](recover-passed-over-a-silent-standby.md), and the check that a move to new addresses leaves no dead node's replicas behind unasked. A far node is whole once it has a replica of each of its standbys, which is made from a leader's snapshot.

**Tests.** The three stories of `far_disks.rs`. Each fails with release 0.4.

**Cost.** A far node that lacks a folder now waits while the link is cut, as a node at home waits for its peers.
