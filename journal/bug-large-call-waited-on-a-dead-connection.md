# A large call waited on a dead connection

**How it showed.** Under random faults, calls of 140 KB failed as unknown after 10 s, long after the last fault had ended, while small ones were served. All three libraries did so
when a firewall forgot their connections.

**Cause.** A large call has a connection apart, which no ping watches. It stays there when the node is lost, since it may be the cause of the silence. The stream was dialled again
after 2 s and the probes succeeded, so nothing moved it.

**Fix.** Once the stream's connection has broken, the one for large calls is given up after a second without a byte. A node that is receiving sends one every 50 ms, so a call that only
fills a slow link is left alone. The calls are sent again with their ids.

**Test.** The scenario `large-and-forgotten`.

**Cost.** A large write that takes over a second to commit is sent twice if its stream breaks meanwhile.

**Not covered.** If that connection alone dies without a word, the call on it still waits for its timeout, and later ones get a new connection.
