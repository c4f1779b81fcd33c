# A batch's time ran before its worker had it

**Found by** an independent test. A worker took 3 s for a batch, and did something else for 4 s before it asked for the next.

**How it showed.** The same five records came four times in 40 s, and no acknowledgement was confirmed.

**Cause.** A node sends the next batch straight after a confirmation, and begins its 6 s then. The clients handed it over however old it was.

**Fix.** The Rust, Python and Go clients renew a batch that may have waited for over 0.1 s before they hand it over, and join again if that fails. Node and the JVM have the Rust client's. Having the node wait until it is asked would change the protocol for every plain stub.

That alone would starve a worker that asks less often than every 6 s. It joins anew each time, and a member's first batch was always empty. The first batch now waits until the feed has changes or has caught up, for up to a second.

**Tests.** `a_worker_that_comes_back_late_gets_a_batch_that_it_can_acknowledge`, in each of the three languages.

**Cost.** One more round trip for a batch that comes over 0.1 s after the last acknowledgement, so none in a busy group.
