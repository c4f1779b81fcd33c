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

## Calls

**Cause.** Traces of the Go client, with 40% lost on the way out, showed that nearly every long wait was a read's. The way out stalls in TCP's backoff while heartbeats still arrive, so the node is never lost.
The read stays, and its probes are forwarded by another node within a second. But that node's hint makes the leader the best guess again at once, so the read never saw anywhere else to go, even for 10 s.
And a call that had been held got its full 2 s again when the node was heard.

**Fix.** A client remembers, for a second, which node has forwarded round a shard's leader. An overdue call goes the same way, for a retry token, as does an old one that this leader has ignored before.
A read stays while its link brings 32 KiB a second, which may be its reply. Its first 2 s count from when it began.

| Go clients, for 50 s with 35% lost both ways or 40% on the way out | Waited over 5 s | Longest |
|---|---|---|
| Before | 8 of 20 | Timed out at 10 s |
| A node that had ignored the call got only 0.5 s more, and a read then moved | 9 of 40 | Timed out |
| The fix, but for old calls that were ignored before | 0 of 20 | 4.9 s |

**Wrong guess.** The second row. It followed earlier traces of Python, which had blamed calls that went back to a node that was lately lost.

**Tests.** `a_read_goes_round_a_leader_that_answers_only_pings`, and the same in Go and Python.

**Cost.** A read that a slow leader keeps, with a probe behind it, for over 3 s is sent a second time.

**What is left.** A large write stays on such a link for as long as some bytes pass, and can time out: about two of six did, before and after, with a quarter lost. The client would have to compare the pace of its bytes with its deadline.
And waits that are each under 2 s can still add up, so both scenarios keep their mark in `faults/runs.txt`.
