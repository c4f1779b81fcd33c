# What `recover` cannot know

Superseded in part by [A history has a name](../decisions/names-of-histories.md), which keeps two histories apart by one rule.

Each of these has a marked test, and an entry in [the known issues](../../docs/known-issues/recovery.md). Four others were first weighed here on paper, and later fixed as far as they can be:
[lost nodes that return](lost-nodes-returned.md), [a tail's versions](tail-reused-versions.md), [a log-only survivor](log-only-survivor-dropped-its-tail.md) and [snapshots that miss a move](snapshots-missed-a-move.md).
A review found J9 and J21.

## A stale node is recovered (J9)

All the nodes that the node knows are gone. Its disk and all that it hears are the same whether they were destroyed, or replaced by nodes that are out of reach. Only the operator can know which.
An independent test (V9) showed the other side: nodes that it never knew exit only if they ask it, and [nobody asked a dead node](nobody-asked-a-dead-survivor.md). They now do, and serve only until it answers (`unknown-nodes-serve`).
At first they asked one dead node at a time, and gave it 2 s. They now ask 16 at once, and give each 10 s, so neither silent ones nor a slow link hide the survivor.

## Every node goes back (J21)

Once all the machines have rebooted on their copies, nothing that any of them holds differs from a power loss at the moment of the copies. So a shard now [skips versions after both](rollback-reused-versions.md).

## Nodes that the survivor never knew (V9)

They are a majority, and a node that they take for dead is silent. In one run it is dead, and they must serve. In the other it has been recovered behind a cut, and they must not. They hear the same in both.
`recover` cannot look at their machines, as it does at lost ones, since no disk that it can read names them.

## Wholly new seeds (J8)

A blank machine hears from nobody, and is told to `init`. In one run there never was a cluster, and it must found one. In the other the cluster's remaining nodes are off. It holds and hears the same in both.

## Disks of an abandoned history (V1)

Two histories part at Monday's copies, and each is recovered. Later, disks of both are started. The operator gave up the first in one run, and the second in the other, and every disk is the same in both.
So no node can know which to empty. The same goes for a node with replicas that missed a `recover`: its testimony that the others went back is right if they were restored by mistake, and wrong if they were restored on purpose.

A disk of a higher epoch used to show as up, and `recover` went on from its map. Nodes now report every epoch of their history, so a survey counts such a node as down, and `recover` refuses addresses of both histories
(`a_disk_from_a_later_epoch_that_was_given_up_does_not_pass_for_a_member`). A client that meets both has the same two runs before it as a node has.

`recover` could take the operator's word that a rollback was meant, and have an absent node's replicas given up. That was not tried: `--lost` already says so, at the price of that node's seat.
