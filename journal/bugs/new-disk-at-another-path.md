# `init` took a seed for new if its new disk was at another path

**Found by** a review (J8).

**How it showed.** A seed lost its disk while the other nodes were off, and was started on another path. `init` founded a second cluster, which called acknowledged keys absent.

**Cause.** A machine's record of its cluster is named by the address and the data directory together.

**Fix.** If a directory has no record, `init` is told of the latest one for the same address. It then refuses, and names `--abandon`, as for the same path.
If the old directory still has its membership, its owner has set it aside, so nodes of that cluster on the same machine are not missed. Trials that take turns with a port therefore go on working.

**Test.** `init_misses_the_same_nodes_if_the_new_disk_is_at_another_path`.

**Cost.** Reusing an address for a new cluster needs `--abandon` if the old one's other machines are off.

Joining still looks at its own record alone: a removed node is told to come back on another directory, and must be let in. A blank machine [has no fix](what-recover-cannot-know.md#wholly-new-seeds-j8).
