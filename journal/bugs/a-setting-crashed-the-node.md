# A slip in a setting crashed the node at its first write

**How it showed.** With `memory = "4096 GiB"`, meant as MiB, the nodes started, were founded, and all panicked at the first write. With the longest
`disk_stall_after` that can be written, they panicked when a neighbour died.

**The cause.** The row cache maps its stripes when it is first used, and there were more than Linux allows. The duration overflowed when it was doubled.

**The fix.** Both are refused when the file is read: `memory` above 1 TiB, and `suspect_after` or `disk_stall_after` above ten years.

**The test.** `config::tests::a_value_that_would_crash_the_node_later_is_refused`.

**The cost.** A node with a larger setting does not start until it is lowered. A `memory` that is merely more than the machine has is still accepted.
