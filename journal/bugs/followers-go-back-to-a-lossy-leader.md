# Clients go back to a leader on a very lossy link (partly open)

**How it showed.** `lossy-node` and `lossy-node-followed` lose a quarter of the packets between the clients and one node. When they were added to
`make test` and repeated, a follower waited 6.3 to 7.1 s in two runs of 40 of the first, and in one of four of the second. Two of those were on idle cores.
It was Rust's once and Python's twice. Go's has the same rules. In two of three later runs of the second, a call waited too: Python's for 6.0 s on busy cores, and Go's for 7.0 s
on idle ones.

**Cause,** by reading. A stream that stalls is given up after 2 or 3 s. The follower then finds the leader with a read, and opens the next stream to that
very node if its link answers at that moment, which a lossy one often does. Only attempts in which no stream says anything count toward a relay. So two or three unlucky
streams in a row make over 5 s.

**Fix, for followers.** After a stream has failed, the read that finds the leader asks for up to 100 of the records that are owed, and not for none. It does not after
`OVERLOADED`, so a node that has no room for follows is still reported. With 35% lost for 40 s, and old and new Go and Python clients side by side on busy cores, 3 of 16 old ones
had a follower that waited over 5 s, and up to 8.0. Of 16 new ones, the longest wait was 2.6 s.

**Tests.** `a_follower_whose_streams_keep_breaking_gets_each_record_once_by_its_reads`, in each library.

**Cost.** After a failover, each follower's first page comes on the stream of calls, where small calls wait behind it.

**What is left.** Calls, and so also a follower's read. Traces of Python's slow ones, with 40% lost on the way out, show two causes that add up:

- A node that was lost for 1 to 3 s is heard again just before it would be out of reach, and all held calls go back to it.
- The way out then stalls in TCP's backoff, while followers' heartbeats still arrive. They count as signs of life, so the node is never lost, and a read stays where it is.

A read that moved after 2 s, as a write does, would still have taken over 5 s in those traces. Not counting those bytes would take a slow link for a silent one again.
A node that was lately lost would have to be passed over for a relay, at the cost of relaying after every short pause. That has not been tried.

**Test.** Both scenarios, marked in `faults/runs.txt`. The mark excuses only the wait.
