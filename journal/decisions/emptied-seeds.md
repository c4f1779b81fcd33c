# Emptied seeds

**The problem.** A seed lost its disk while the other nodes were off, and somebody ran `init`. It founded a second cluster, whose clients were told that the old keys were absent
(`seeds_that_lose_their_disks_while_the_rest_are_down_found_nothing`). [The earlier entry](what-no-node-can-know.md#emptied-seeds-that-no-member-can-reach) called that impossible to close:
a cluster that was taken down for good looks the same to the seed. That is true of the seed alone. But the two cases differ in the other nodes, if only the seed knew whom to ask.

**The rule.** A machine records its cluster's addresses outside the data directory. `init` there must find all of them without that cluster, or be given `--abandon` with its id. Silence is no answer.

| Option, all on paper | Why not |
|---|---|
| A cluster's name in the configuration | It survives the disk, so the emptied seed would found a namesake |
| A flag that lets a node be founded | It stays in the unit file |
| A manual act on each node | It breaks every script |
| Refusing whenever there is a record | It breaks every script that wipes all nodes and starts again |
| A record for each address alone | Tests that take turns with a port, in different directories, would refuse each other. So `init` falls back on [the address's last record](../bugs/new-disk-at-another-path.md) only for nodes that may still count on it |

**A case that the rule as first written missed.** A script runs five nodes on one machine, deletes their folder, and runs three. Nodes 4 and 5 never answer again, so `init` would be refused, and so
would `flotilla local`. Each record therefore names its data directory, and a node that ran on the same machine counts as empty if its directory holds no membership, log or engine. A volume that is
not mounted looks the same. To be misled by that, every absent node must be on the seed's own machine, with its volume away.

My first version also refused at once. A script that empties thirty machines and runs `init` without `--nodes` would then have raced with the slowest of them, so `init` waits until its timeout.

**What is left.** A wholly new machine has no record, nor has one that cannot write its cache directory. The record is written just after a node takes its seat, not before, so that a slow cache disk holds up nothing.
A second cluster destroys no data, and clients that send `flotilla-cluster-id` refuse it.

**Cost.** One small synced file for each start and each change of the cluster's addresses, and one more call to each node in `init`.
