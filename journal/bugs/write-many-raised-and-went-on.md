# `write_many` raised and went on writing, turned its own writes away, or took many timeouts

**Found by** an independent test.

**How it showed.** In Python, one partition that was `None` raised `TypeError`, and the other 19,999 writes were applied afterwards. The blocking client ran the caller's generator on its own thread. In Go and Python, half of one fan-out failed as overloaded under a ceiling that had room for it. In Rust, a shard with no majority cost one timeout for each 4,096 writes.

**Cause.** `write_many` had been written beside `read_many`, and lacked what that had learnt: to repeat calls that found no room, to give a dead shard up, and to make the list on the caller's thread. It caught only the client's own errors.

**Fix.** In each language both now run on one piece of code, `many`. A part that cannot be encoded fails by itself as `INVALID`, in Node and on the JVM too. Go and Python keep at most 32 MiB in flight. A write that is given up was never sent, so it is never called unknown. Only a failure to serve counts against a shard: before, a slow refusal of one read could have become the error of others.

**Tests.** `clients/python/tests/test_write_many.py`, `many_writes_give_up_a_shard_that_has_timed_out_twice`, and a test of a bad part in Node and on the JVM. Go's repeats of writes are shown only by the independent test.

**Cost.** Under a lasting overload with some progress, a `write_many` now runs until all of it is done, where it used to return refusals.
