# The JVM and Node rounded times up

**Found by** an independent test.

**How it showed.** A read since a moment just before an append missed that append about half the time, and an append dated `Instant.now()` was refused as being in the future.

**Cause.** Times went through the function for durations, which rounds up so that nothing expires early. Nodes, Go and Python round a time down.

**Fix.** Times are rounded down. `clients/durations.json` has a table of times.

**Tests.** The Go, Python, Node and JVM suites each read that table.

**Cost.** None.
