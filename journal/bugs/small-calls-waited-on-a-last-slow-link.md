# Small calls waited on a client's last, slow link (open)

**How it showed.** `slow-link-and-cut` cuts the clients off from two nodes of three, and leaves 4 Mbit/s with a queue of 50 ms to the third. Each client then writes,
follows and reads 1 MB. It passed in the suite, but once took 4.2 s where 2.1 is usual, so it was run 43 times at `9a48c7a`, four at a time on four cores that had no other work.
In one run four of the Rust client's waits were over 5 s, the longest 6.6. Its longest was 3.7 to 4.4 s in 19 more, and so was that of a Python client in 4. No answer was wrong.

**Cause.** We traced waits of 4.2 s. That of 6.6 did not come again in 264 traced clients, so its cause is inferred. There are three steps of about 2.1 s:
until the leader counts as out of reach, while the record comes to its follower, and while it comes to its reader. A large reply holds up all that is behind it on its connection.
A call for a leader that is out of reach needs two round trips, one for the hint and one to be forwarded, and each can fall behind one of those replies.
A forwarded write is also given up after 2 s, just before its answer would come, and begins again with the hint. Most calls that began with the cut get through in the tenth of a second
between the first two steps. One that does not can wait for all three. This is as old as forwarding (`13263df`), and the later changes to large calls play no part in it.

**Trials,** in the Rust client, with ten clients to a cluster and four clusters on four cores. No wait was over 4.4 s.

| | Clients of 240 that waited over 3 s |
|---|---|
| As it is | 24 |
| A forwarded write is waited for until its deadline | 21 |
| That, and a shard's calls are forwarded at once while its last known leader is out of reach | 1 |

The last is the way to go, but was not kept. As tried, a forwarded write that finds no majority is no longer sure to hear "not applied" before it is taken back, and a shard whose leader has died
can stay on unary calls for good. Both are by reading. One client still took two steps, so we could not show that none takes three.

**Test.** That scenario, unchanged, on a marked line of its own in `faults/runs.txt`. The mark is for the Rust library alone, and for answers that come within 9 s.
So [the older, longer waits](../decisions/client-faults.md) still fail it: we saw that with the Go client of `c1f23eb`, and with a Rust client that does not take bytes for a sign of life.
One that never forwards waited 7.2 s in one run, which the mark excuses, but it fails `a_leader_that_only_the_client_cannot_reach_is_reached_through_a_follower`.
Python took two steps in 10 of 192 clients, and never three. Go took one in each of 160 clients.

**Not yet tried.** A node interleaves its answers frame by frame, but the kernel then queues all of a large one. `TCP_NOTSENT_LOWAT` on clients' sockets would let a small answer pass a follower's.
It would also slow wide links when the node's threads are late, and hold more of what slow readers leave unread.
