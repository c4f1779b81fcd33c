# `init` founded a new cluster on top of old data

**How it showed.** With `membership` deleted on every node, `init` succeeded, and acknowledged keys were then unreadable or absent.

**Cause.** Any node without a membership promised itself to an `init`. Its old replicas then took the place of the new cluster's founders.

**Fix.** A node whose directory has a log, an engine or files that were set aside makes no promise, and `init` says so before it asks for any.
A node with a log and no membership also takes only a seat that is already at its address, and only in the cluster that it founded, or if the seat was
made for this very life. Without that last test, a directory that was moved to another cluster took a seat there, and its replicas were overwritten.

That was not enough. A node whose `membership` was damaged still took its address in another cluster, a founder took a fellow founder's seat, and
a refilled node could not show that its own seat was its own. So a small file, `seat`, now names the cluster and the node a second time, and decides if it can be read.

**Test.** `one_cluster::init_refuses_directories_that_hold_data`, and the five after it.

**Cost.** One field in the internal protocol. One more file, which an earlier version ignores, and which any start with a sound `membership` writes
if it is absent. If both files are unreadable, the weaker tests above apply, and a damaged `membership` takes the seat at its address.
