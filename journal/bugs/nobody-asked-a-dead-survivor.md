# Nodes that the survivor never knew did not ask it, since they took it for dead

Superseded in part by [A history has a name](../decisions/names-of-histories.md), which keeps two histories apart by one rule.

**Found by** an independent test (V9).

**How it showed.** Node 1 was down past `dead_after`, while nodes 4 and 5 joined. Nodes 2 and 3 were destroyed, and node 1 was recovered alone. Nodes 4 and 5 then started, with no cut, and never exited.
A client with every address read old values, and lost acknowledged writes in 9 of 24 rooms.

**Cause.** Such a node learns its fate only by asking. It asked its seeds at its start, and its silent neighbours later. A dead node is nobody's neighbour.

**Fix.** A node also asks the dead seats before it starts to serve, and one of them at random each second after that.

**Test.** `abandoned::nodes_that_take_the_survivor_for_dead_stop_once_it_answers`.

**Cost.** One call a second from each node while any seat is dead. Beside a dead machine that is silent, a start or the end of a long pause takes half a second more, as it did beside a silent neighbour.
A dead node that is recovered by mistake now stops the real cluster's newer nodes even if it is not their seed. Their disks are kept.

**Still open.** Until the survivor answers they serve, and what they acknowledge is lost: `unknown-nodes-serve`. They see what any majority sees beside a dead node, as [lost nodes that return](what-recover-cannot-know.md) do.

**Turned down,** by reasoning. A verdict in the answer to an invitation would reach only the directory's nodes, since only they invite the dead.
