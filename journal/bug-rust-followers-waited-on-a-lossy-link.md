# A Rust client's followers waited for over 5 s on a lossy link

**How it showed.** With about twenty followers of a node whose link lost a quarter of its packets (`lossy-node-followed`), 11 of 42 Rust clients had
one that waited over 5 s, and up to 10.4 s. Go and Python had none.

**Cause.** Only eight followers of a node shared the connection that is pinged. The rest had one that was dialled lazily, with TCP's own backoff, and
waited out their silence limit there while the pings said that the node was well.

**Fix.** 240 share it. In four runs of that scenario the Rust client's longest wait was then 2.0 s.

**Test.** `fifty_followers_of_a_node_share_the_connection_that_is_pinged`.

**Cost.** None was measured.

**What is left.** Each follower that stops reading can hold 4 MiB of the connection's window of 1 GiB, so more could stall the client's calls. Those beyond 240
still have the other connection, which is a known issue. The cure is to end the stream of a follower that is not read, as a relay does. That was not tried.
