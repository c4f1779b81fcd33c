# `WriteMany` passed `memory` and the wait limit

**Found by** an independent test.

**How it showed.** With no leader, 300,000 writes in calls of `WriteMany` took a node of 512 MiB to over 700. In an overload about 40% of the writes that were taken timed out.

**Cause.** Each write waits in a search of its own, whose future takes about 3 KiB, and was charged a tenth of that. No write was put to the wait limit.

**Fix.** Each is charged the size of its future, and so is each group of a `ReadMany`. Each write is put to the same function as a unary one.

**Tests.** `many_writes::writes_that_wait_for_a_leader_stay_within_the_nodes_memory`.

**Cost.** A call of 1,000 writes holds about 4 MiB of its connection's buffers, so a small node takes fewer at once.
