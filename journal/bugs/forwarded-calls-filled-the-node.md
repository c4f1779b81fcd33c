# Calls that were forwarded to a slow leader had other shards refused

**How it showed.** Of five nodes under 100,000 writes/s, one was dead and another ran for 10 ms in every 510. A client that used only shards with two sound
replicas got thousands of refusals at the limit `requests`.

**Cause.** Clients that cannot get an answer from a leader have another node forward their calls. That node charged each to its own budget for as long as the
leader took. The ledger, which moves what waits for a slow copyset out of the way, never sees a forwarded call. A trace showed 3,600 requests charged to
a node whose host held about 20.

**Fix.** Forwarded calls are counted in a budget of their own, which refuses as `copyset`. Each leader has a share of it, and each connection a share of that.
Their bytes are still charged to the node, through shares of the same shape.

**What failed.** The first guess was that calls which wait for an election stay on the node's budget. The simulator, which has no forwarding, could not show
that. Then a limit that followed the throughput, as the others do: once it fell below what waited for the slow leader, calls to sound ones were refused too.
Then the shares were nested the other way, leaders within connections: a second connection's calls to the silent leader shrank the first one's share below what it held,
and its calls to sound leaders were refused.

**Test.** `front_end::calls_that_are_forwarded_to_a_silent_leader_leave_room_for_other_shards`, and the two in `admission::tests`.

**Cost.** The new limit is fixed, at about half of the calls that the node has room for, and at least 4,096. So more can wait for a slow leader than before, and on a
node with under 8 GiB a sudden burst of forwarded calls is refused sooner. No format or protocol changed.
