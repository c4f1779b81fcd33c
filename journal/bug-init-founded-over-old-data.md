# `init` founded a new cluster on top of old data

**How it showed.** With `membership` deleted on every node, `init` succeeded, and acknowledged keys were then unreadable or absent.

**Cause.** Any node without a membership promised itself to an `init`. Its old replicas then took the place of the new cluster's founders.

**Fix.** A node whose directory has a log, an engine or files that were set aside makes no promise, and `init` says so before it asks for any.
A node with a log and no membership also takes only a seat that is already at its address, and only in the cluster that it founded, or if the seat was
made for this very life. Without that last test, a directory that was moved to another cluster took a seat there, and its replicas were overwritten.

**Test.** `one_cluster::init_refuses_directories_that_hold_data`, and the two after it.

**Cost.** One field in the internal protocol. The directory's format is the same, so a node that has been refilled cannot show which cluster it
is of once its membership is deleted. It then exits, until that file is put back or `identity` is deleted too. If the file is only damaged, it takes the seat at its address.
