# Clients stayed with a starved node that had been deposed

**How it showed.** Beside a node with almost no CPU, the Go client waited 8.7 s in one run of seven, while other callers were served within 1.7 s. Scripted nodes show the same in Rust and Python.

**Cause.** A call waited for as long as its node answered some older call every 2 s, so that a queue would not be sent twice. Nothing asked whether that node still led. That this caused the 8.7 s is inferred.

**Fix.** While such calls wait, a probe asks another replica once a second. If a new leader answers it, they move. Moving them on a hint alone would let a replica with stale news send the queue twice.

In two more runs beside such a node, Go waited up to 2.7 s and Python 2.0 s.

**Tests.** `a_write_leaves_a_node_that_answers_only_old_calls`, in each library.

**Cost.** One probe a second for each shard that has calls over 2 s old in a queue, out of the retry budget.
