# `init` founded a new cluster on top of old data

**How it showed.** With `membership` deleted on every node, `init` succeeded, and acknowledged keys were then unreadable or absent.

**Cause.** Any node without a membership promised itself to an `init`. Its old replicas then took the place of the new cluster's founders.

**Fix.** A node whose directory has a log, an engine or files that were set aside makes no promise, and `init` says so before it asks for any.
A node with a log and no membership also takes only a seat that is already at its address, and not in another cluster than it founded.

**Test.** `one_cluster::init_refuses_directories_that_hold_data` and `one_cluster::replicas_without_a_membership_are_given_no_other_seat`.

**Cost.** One field in the internal protocol. The directory's format is the same, so a node that founded nothing, and has lost its membership,
cannot tell its own cluster from another that has a seat at the same address.
