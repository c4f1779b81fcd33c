# A node that stopped reset its connections, and a proxy then had writes repeated

**Found by** an independent test.

**How it showed.** Behind HAProxy, 17 to 35 appends with no id were in their logs twice after a dozen SIGTERMs.

**Cause.** After its last reply a node closed the socket. The peer's next frame drew a reset, which discarded replies that the proxy had yet to read. The proxy called those streams refused, and grpc-go sent them again.

**Fix.** After shutting its side, a connection reads and discards until the peer hangs up, for up to 2 s. A stopping node still waits at most 1 s for all its connections. api.md now says that a write through a proxy needs an id, since no node can help after SIGKILL.

**Tests.** `a_closing_server_takes_late_frames_for_a_while_so_that_no_reset_discards_its_replies`.

**Cost.** A stop takes up to 1 s longer if a client does not hang up. The gateway's connections are closed by hyper, and were not changed.
