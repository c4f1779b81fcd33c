# A thread that could not start crashed the node

**Found by** `truncated_files_of_any_kind_heal_unaided`, which failed once in eleven runs on crowded cores. A front-end thread had panicked with "Cannot drop a runtime in a context where blocking is not allowed".

**Cause,** by reading. The front end starts another runtime from a task when connections are many. If Tokio cannot start that runtime's thread, it drops the runtime, which panics inside a task. The warning that was meant for this case could never be reached.
The test's node was probably executing itself anew at that moment, when the kernel refuses new threads. A limit on threads would do the same.

**Fix.** The runtime is built on a plain thread of its own.

**Test.** None makes a thread fail to start, so the cause is not confirmed.

**Cost.** One short-lived thread for each front-end thread.
