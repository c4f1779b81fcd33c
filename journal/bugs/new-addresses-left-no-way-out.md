# If every address changed there was no way out, and the message advised emptying the disks

**How it showed.** Every node exited, and said to advertise the old address or start with an empty directory. The second destroys the data.

**Cause.** A seat is tied to its address, and replacing a node needs a majority. The message was written for a clone.

**Fix.** [The guide](../../docs/operating/operations.md#when-addresses-change) now has a way out that loses nothing: the old addresses in a network namespace, a backup and a
restore. The message points there. Every other message that advises `init`, a restore or a new directory now says what that gives up.

**Test.** `mishaps::a_cluster_whose_every_address_has_changed_is_moved_as_the_guide_says_and_loses_nothing`, with loopback addresses in place of the namespace.

**Cost.** None. Seats still cannot be given new addresses, so the way out copies all the data, and the cluster is down meanwhile. That is a
[known issue](../../docs/known-issues/README.md).

**Why a node cannot take a new address unaided.** Clone every disk of a running cluster, as for a test, and start the clones at new addresses where they cannot reach the
originals. They hold the same bytes, flags and silence from the old addresses as a cluster that has moved. If the second serves, so does the first, as the same cluster in the
same epoch, and any client that reaches both is given two histories. Today the address is what refuses every such clone. So a move needs an operator's word,
in a command that does not exist yet, and that must rewrite the map without the directory. We have not written it.
