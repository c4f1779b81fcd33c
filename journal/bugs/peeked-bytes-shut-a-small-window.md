# Peeked bytes kept a small window shut

**Found by** an independent test.

**How it showed.** With `net.ipv4.tcp_rmem` starting at 4 KiB, some puts of 20 KB took 2 to 6 s, and a client that does not reconnect got no answer. Release 0.3 did not have it.

**Cause.** A request that overlapped another was read with `MSG_PEEK`, to spare an acknowledgement. The node then slept until the next event, with up to 4 KiB still in the socket. Those bytes filled the window, so the rest of the request never came.

**Fix.** The peek is gone. [Its gain](../decisions/rounds-in-phases.md) was within the noise. Taking the bytes out before sleeping on an unfinished request would have kept it, but memory pressure can shut any window while bytes are queued, so no such rule is safe.

**Test.** `a_request_that_overlaps_another_leaves_nothing_in_the_socket`.

**Cost.** By the earlier measurement, 0.4 to 0.9 more empty segments for each write, or 0.5 to 1 µs. It was not measured again.
