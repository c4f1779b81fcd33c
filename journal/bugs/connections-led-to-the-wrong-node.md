# Clients and forwarders stayed with the wrong node

**Found by** two independent tests (K17, Q1).

**How it showed.** Two nodes came back with each other's IP addresses. Half a minute after the cluster was whole, a third of the rooms still took no write from any running client, or through the third node.
And when another cluster's node took a dead node's address, plain puts and the feed failed as `INVALID`.

**The cause.** Nothing said which node a call was meant for. The wrong node answered pings, so it was never dialled again, and its hints named the node that it was taken for.
Another cluster did refuse, but as `INVALID`, which feeds and forwarders took for the verdict on the call.

**The fix.** Whoever dials by a map sends `flotilla-node-id`. Any other node refuses as `NO_QUORUM`, before it looks at the credentials, and every caller already goes elsewhere on that.
A client's stream is then dialled again like any that ends. A forwarder's connection outlives its calls, so it hangs up when it sees the trailer `flotilla-misdirected`.
A caller that sends only the cluster's id still gets `INVALID`.

**What was not taken.** Hanging up on a node whose hint names the node that it was taken for needs no header. But it is a guess, and does nothing about another cluster.

**The tests.** `wrong_nodes` for Rust and forwarding, `TestANodeWhoseNameFirstLedToAnotherNodeIsReached` and `test_wrong_node.py`.

**The cost.** A header on each call. Nodes of 0.2 ignore it, so the bug stays until the node that answers has been upgraded. A tunnel from one node's advertised address to another node is now refused.

## Backups and the operator's commands

A review found that their calls named only the cluster. Exports and imports now name the node too, and dial again when they reach another. So do a restore's calls between replicas,
and the calls by which `recover`, `upgrade` and `top` ask one node. Surveys and purges already checked who had answered.

`a_backup_leaves_the_node_that_had_the_leaders_address_for_a_while` tests the first of those. The others have no test.
