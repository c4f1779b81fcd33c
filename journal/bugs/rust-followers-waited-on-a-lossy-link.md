# A Rust client's followers waited for over 5 s on a lossy link

**How it showed.** With about twenty followers of a node whose link lost a quarter of its packets (`lossy-node-followed`), 11 of 42 Rust clients had
one that waited over 5 s, and up to 10.4 s. Go and Python had none.

**Cause.** Only eight followers of a node shared the connection that is pinged. The rest had one that was dialled lazily, with TCP's own backoff, and
waited out their silence limit there while the pings said that the node was well.

**Fix.** 240 share it. In four runs of that scenario the Rust client's longest wait was then 2.0 s.
That alone let followers that were not read use up the connection's share of the node's buffers: 56 of them, at `memory = "512 MiB"`, had the client's
own read of a large value refused as `OVERLOADED`. So a node now gives a connection's follows a share apart, as they had on a connection apart.

**Tests.** `fifty_followers_of_a_node_share_the_connection_that_is_pinged`, and `follow::a_clients_followers_that_are_not_read_leave_room_for_its_calls`.

**Cost.** One connection that both follows and calls can hold as much of the buffers as two could.

**Beyond 240.** Each follower that stops reading can hold 4 MiB of the connection's window of 1 GiB, so at first the rest kept the other connection. Now they are on the pinged one too,
and a task reads each one's replies as they come. If 4 MiB are left unread it ends the stream, and the follower later starts again where it was. That costs those followers a task each, and one that
is slower than its link a new stream for every 4 MiB. The tests are `a_thousand_followers_of_a_node_share_the_connection_that_is_pinged` and
`follow::a_late_one_of_many_followers_misses_nothing_though_it_is_not_read_for_a_while`.
