# A seed with a new disk never rejoined, and advised an `init` that founded a second cluster

**How it showed.** A seed that named itself by another name than it advertised, or seeds that were all emptied together, asked only each
other for ever. Their logs asked whether `init` had been run. It succeeded, and clients read acknowledged keys as absent.

**Cause.** A node dropped its neighbours' invitations if `--join` held any other string. So `init` never heard of them either. And nobody
invited a node whose replicas had been rebuilt elsewhere.

**Fix.** A node follows an invitation when no seed names a cluster, if the inviter's map has every seed. The directory's nodes
invite dead seats. A node shows its inviter to `init`, which finds a member there and refuses. `init` waits until each node has run long enough
to be invited. The messages now say that `init` founds a cluster with no data.

**What failed.** A first version asked that only of silent seeds. New nodes that were meant for a new cluster, one of them at an address where a
running cluster had a seat, then all joined that cluster and were given its replicas.

**Test.** The first six of `one_cluster::`.

**Cost.** `init` takes up to 1.25 s longer. Invitations go out twice a second, not every two. A new cluster cannot be founded at the address of a
seat that a running cluster still has. Two fields were added to the internal protocol, which older nodes ignore. `init` can still found a second
cluster on emptied nodes that no member can reach.
