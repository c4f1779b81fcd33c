# Stops that take turns

**The problem.** The manual advised a StatefulSet in each zone, and one `kubectl apply` rolls all three at once. Three pods asked `/stoppable` together, all heard yes, and all stopped.
With six nodes in three racks, and pods that took 20 s to return, 56 of 100 rooms took no write, in five runs of five.

## Where a reservation lives

| Option | Verdict |
|---|---|
| A field of the map | On paper. Each stop would cost two versions of the map on every node, would need the directory and a new format, and could not help during the upgrade that brings it |
| A lock that the caller holds, such as a Kubernetes lease | On paper. It knows nothing of shards, so it allows one stop in the whole cluster, and it helps nobody who runs systemd |
| **The flag by which a node already says that it is retiring** | Built. A damaged node has long used it before a refill: it raises the flag, and then asks again. No byte between nodes changes, and nodes of release 0.3 honour it |

Two nodes that share a shard each raise the flag before they ask. So at least one hears of the other. Often both do, and both step back for a random time of up to 2 s.
Nodes that share no shard do not meet, so a whole rack can still hold reservations together.

A node that is only about to be given a shard is not among that shard's voters, and is not asked. So a node's report says that it is about to stop, and the check of planned moves reads that.

## What SIGTERM does

| Option | Verdict |
|---|---|
| It never waits, and callers must reserve | Every existing hook and script would stay unsafe. A pod's hook also has no admin credential, and a reservation that anyone could take would let anyone block all stops |
| It always waits until the node can be spared | A node cannot tell three racing pods from a full stop of a cluster of three. A full stop would hang, and a limit short enough for that is too short for a third pod, which must outwait two others |
| **It waits only if the node has just said yes, or holds a reservation** | Built. Whoever asked first wanted a safe stop. Whoever did not gets what release 0.3 did |

A later no does not cancel a yes, since somebody else may have asked. The price is that anyone who can reach the HTTP port can make a SIGTERM wait while the node is needed. SIGINT and SIGKILL never wait.

The systemd unit still kills a node 30 s after SIGTERM, since a machine that is shutting down must not hang. So its documented procedure takes the reservation first.

## Moves ignored reservations

An attack found that two nodes which shared no shard could both hold reservations while a decommission put shards on both. At SIGTERM each waited for the other, since a reservation that could not be renewed stood, and systemd killed both after 30 s. None of 24 rooms took a write.

A decommission now treats a node that is about to stop as it does a drained one, and the rebalancer waits. A rebuild must not wait, so the standoff has to end too.
Giving a reservation up at its first failed renewal was the simplest rule, and is wrong: a neighbour's attempt that is about to fail also raises the flag for a moment, and the rightful holder would lose its turn just as it got SIGTERM. So it is given up only after 10 s beside a neighbour that is stopping.
