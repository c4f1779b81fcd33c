# Nodes that were given up served callers with no name

**Found by** independent tests. Release 0.3 passed them, and 0.4 did not.

**How it showed.** Two stopped nodes were declared lost, and started again behind a cut. They acknowledged 17 writes of a client with no name, which were lost. In another test, two nodes that the survivor had never known served old values while it was in reach.

**Cause.** [Names](../decisions/names-of-histories.md) replaced 0.3's guards, since those let a mistaken recovery stop the real cluster. But a name protects only the caller that has one, and an address with none is the default.

**Fix.** The guards are back, and now bind only callers with no name.

| The node that was given up | Guard |
|---|---|
| Reaches a survivor, or a neighbour that does | It meets a name that it has never had, stores that, closes its clients' connections and refuses those with no name. At a start it asks before its replicas run |
| Is on the machine where `recover` runs | `recover` leaves a mark in `/dev/shm`. The node then refuses them until every other node has answered as one of its own history |
| Is on another machine, which is on | `recover` refuses, unless it is given `--disks-are-gone`. A machine that was off has lost its stamp, so its node waits for the survivor |

The scripts run all nodes on one machine, so the first test passes by the mark. On several machines it meets the refusal instead.

**The model** is `control/src/rivals/tests.rs`. It tries every order of questions, marks, restarts of all, and the emptying of the survivor, whether the recovery was meant or named live nodes by mistake. Two simpler rules fail in it. If doubts are kept only in memory, a restart serves again. If a node passes on hearsay, two nodes keep each other in doubt for ever.

| Other options | Verdict |
|---|---|
| Refuse only for a *descendant* of the node's name | That takes the other's whole map. Two histories that both descend from a third leave a nameless caller just as unsure |
| Refuse with `RENAMED` | It is final for such a caller. One old disk in a sound cluster would fail calls that other nodes could serve |
| At every start, refuse until all nodes have answered | It closes the case of a restart behind a cut. But two nodes of three could then never serve the default address after a plain restart of all, which breaks the promise of a majority |

**Tests.** In `histories.rs`: `nodes_given_up_by_mistake_serve_only_named_callers_until_the_survivor_is_emptied`, and the three tests of lost or unknown nodes. Those used a nameless read to show that the nodes ran. They now read by the old name, and require that a nameless caller is refused. The fault `lost-nodes-return` failed on the fix for the same reason: the client that it meant to give the old name had none. It now has both clients.

**Cost.** After a mistaken recovery, the real cluster refuses callers with no name until the recovered node has been emptied or decommissioned. In format 6 that is every caller. A node that starts while some nodes are silent and no neighbour runs waits 2 s for them, where it waited 0.5 s. While a node is dead, each of the directory's nodes asks one dead node every 2 s. `recover` fails beside a machine that is on.

## What remains

**Nodes that hear nothing** (`lost-nodes-return`). If their machines were only cut off, `recover` finds the same silence as when they are destroyed, and the nodes see the same as when the others are dead. [The earlier entry](lost-nodes-returned.md#what-remains) has the two runs. Only the third option above would help, and only for nodes that restart.

**A client with the old name** is still served by them, even after the survivor has refused it. Take this run: nodes 2 and 3 stop, node 1 is recovered alone, it refuses the client with `RENAMED`, it stops, and nodes 2 and 3 start and answer under the client's name. If the recovery was meant, the client must refuse them. If it was a mistake, they are the real cluster, and the client must be served. Every message, disk and mark is the same in both, and only the operator's mind differs, so no rule in a client or a node can serve one and refuse the other. The same is so when the real cluster consists of nodes that node 1 never knew: the client again sees one `RENAMED`, and then answers under its own name. The operator settles it by handing out an address, and a client that has been handed the new one is safe.
