# A large write went from node to node until it timed out

**How it showed.** The command line had a link of 400 kbit/s to each of three nodes. A write of 1 MB needs 21 s there. With queues of 4, 17, 50 and 100 packets, it took 28 s once and
timed out at 30 s in the other three. With one link for all three nodes it took 21 s.

**Cause.** The write filled the link to its node, which then seemed lost. Another node forwarded a probe, and so passed for the leader. The write started again there, and filled that link.

**Fix.** In Rust, a large call stays while its own connection has brought bytes within 0.9 s. A node gives such signs of life as it takes a call in. The first three queues now take 21 s.

**Test.** `a_large_write_stays_with_a_node_only_while_that_is_taking_it_in`.

**What failed.** At first the answers to pings counted too. With many calls on a connection they come every second, so 40 calls stayed for 20 s with a deposed node that sat on them.
Now a ping counts as a pause. Test: `many_large_writes_leave_a_node_that_sits_on_them`.

**Cost.** A large call leaves a node that has stopped, or sits on it, up to about a second later.

## A pause in its own connection

**How it showed.** A write of 800 KB on a link of 1.2 Mbit/s met a cut of 1.2 to 2 s when it was over half way. It began again at another node, and timed out.

**Fix.** If another node has just named its node as the leader, a large call waits for as long as it has been seen to flow. On a quick link that is no time at all.

| Go clients, with CUBIC | Timed out, of 15 | 1 MB on a quick link that is cut for good |
|---|---|---|
| Before | 9, 8 and 10 in three runs | Up to 5.5 s, on busy cores |
| It stays while its node is named | 0 | Not run. By reading, it waits 6 s for a connection that never opens |
| It waits for 2 s more | 4 | Up to 6.1 s, and most were a second later |
| It waits for as long as it has flowed | 3, all with the cut of 2 s | Up to 6.0 s, and no later on the whole |

**Test.** `TestALargeWriteWaitsOutAPauseWhileOthersNameItsNode`. Rust and Python have the same rule, and no test of it.

## What stays open

A connection that is silent for 3 s is given up, as one that has died must be. TCP's backoff makes that of a cut of 2 s.
With 100 packets, which is a queue of 3 s, the write still times out. Go and Python each timed out in one run of `narrow-link`, and got the same rule later. Against a scripted pair of nodes,
Go had moved the write after 1.5 s, and Python timed out. With offloaded packets of 64 KB on one shared link, Rust also started again once, apparently for 3 s of silence.
