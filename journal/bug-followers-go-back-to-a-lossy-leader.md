# A follower goes back to a leader on a very lossy link (open)

**How it showed.** `lossy-node` and `lossy-node-followed` lose a quarter of the packets between the clients and one node. When they were added to
`make test` and repeated, a follower waited 6.3 to 7.1 s in two runs of 40 of the first, and in one of four of the second. Two of those were on idle cores.
It was Rust's once and Python's twice. Go's has the same rules. In two of three later runs of the second, a call waited too: Python's for 6.0 s on busy cores, and Go's for 7.0 s
on idle ones. That has not been traced.

**Cause,** by reading. A stream that stalls is given up after 2 or 3 s. The follower then finds the leader with a read, and opens the next stream to that
very node if its link answers at that moment, which a lossy one often does. Only attempts in which no stream says anything count toward a relay. So two or three unlucky
streams in a row make over 5 s.

**What might mend it.** The read that begins each attempt could ask for the records that are owed, and not for none. Or a node whose streams have
stalled twice could be passed over for a relay. Neither has been tried. The first makes every follower of a dead node read at once, and would hide a node that refuses follows.

**Test.** Both scenarios, marked in `faults/runs.txt`. The mark excuses only the wait.
