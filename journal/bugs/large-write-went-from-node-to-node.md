# A large write went from node to node until it timed out

**How it showed.** The command line had a link of 400 kbit/s to each of three nodes. A write of 1 MB needs 21 s there. With queues of 4, 17, 50 and 100 packets, it took 28 s once and
timed out at 30 s in the other three. With one link for all three nodes it took 21 s.

**Cause.** The write filled the link to its node, which then seemed lost. Another node forwarded a probe, and so passed for the leader. The write started again there, and filled that link.

**Fix.** In Rust, a large call stays while its own connection has brought bytes within 0.9 s. A node gives such signs of life as it takes a call in. The first three queues now take 21 s.

**Test.** `a_large_write_stays_with_a_node_only_while_that_is_taking_it_in`.

**What failed.** At first the answers to pings counted too. With many calls on a connection they come every second, so 40 calls stayed for 20 s with a deposed node that sat on them.
Now a ping counts as a pause. Test: `many_large_writes_leave_a_node_that_sits_on_them`.

**Cost.** A large call leaves a node that has stopped, or sits on it, up to about a second later.

## What stays open

With 100 packets, which is a queue of 3 s, the write still times out. Go and Python each timed out in one run of `narrow-link`, and got the same rule later. Against a scripted pair of nodes,
Go had moved the write after 1.5 s, and Python timed out. With offloaded packets of 64 KB on one shared link, Rust also started again once, apparently for 3 s of silence.
