# A large call waited on a dead connection

**How it showed.** Under random faults, calls of 140 KB failed as unknown after 10 s, long after the last fault had ended, while small ones were served. All three libraries did so
when a firewall forgot their connections.

**Cause.** A large call has a connection apart, which no ping watched. It stays there when the node is lost, since it may be the cause of the silence. The stream was dialled again
after 2 s and the probes succeeded, so nothing moved it.

**Fix.** While a call is on that connection, it is pinged after a second without a byte, and given up after three. A node that is receiving sends a byte every 50 ms, so a call that only
fills a slow link is left alone, and one that is slow to commit is kept by the answers. The calls are sent again with their ids.

**What failed.** At first it was given up only once the stream's had broken too. But a firewall that forgets idle connections spares the stream, which is pinged, and the call still took its whole timeout.
Then Go and Rust gave a new connection's handshake only those 3 s. With a round trip of 1.6 s, a write that had taken 20 s started again until its timeout. Now the first byte may take 6 s.
Python counts only from the end of the handshake.

**Tests.** The scenarios `large-and-forgotten` and `large-alone-forgotten`, and Rust's `a_large_write_that_is_slow_to_commit_is_sent_once`.
In Rust and Go, `a_large_write_outwaits_a_handshake_of_several_long_round_trips`.

**Cost.** A large call starts again if its connection stalls for 3 s, as happens at 20% loss. One that waits for over a second causes a ping every two.
