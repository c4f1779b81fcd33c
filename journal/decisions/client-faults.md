# Every client under the same faults

**The problem.** Promise 4 is kept or broken at the client, and the fault runs used only plain stubs. Reviews of `d949b89` found that Go lost a
node's shards while it alone was cut off, stalled while a leader stuttered, and could not send 1 MiB over a slow link; that Python stalled
when a rack fell silent; and that through a port-forward the command line reported a lost majority. Three clients had three policies.

All figures are measured, on 16 cores of a machine whose load average was 80 to 130, unless it says otherwise.

## The suite

`make client-faults` ([faults/README.md](../../faults/README.md#the-shipped-clients)). Each client is in a network namespace of its own, and its packets pass
through the suite by a pair of tunnel devices. The kernel had no `netem`, and a TCP proxy cannot lose a packet or leave a dial unanswered.
So one small function gives cuts, loss, delay, rates and dead connections, for each client apart, and all the clients share one cluster.

It was written first. The longest wait in seconds, with a fault held for 12 s before and 10 s after; **bold** failed.
The last column is the final policy, with faults of 20 s, at a load average of about 200 on 32 cores:

| Scenario | Rust | Go | Python | Command line | After, all clients | The same, starved |
|---|---|---|---|---|---|---|
| `cut-from-one`, `no-requests`, `no-replies` | 1.9 | **10** | 0.7 | 2.2 | 1.4 to 2.3 | 1.5 to 2.5 |
| `stutter` | 1.3 | **9.9** | 0.6 | 3.1 | 1.2 to 1.3 | 1.5 to 2.3 |
| `flap` | 2.0 | **10** | 0.2 | 2.2 | 1.4 to 2.2 | 2.2 to 3.3 |
| `silent-rack` | 0.7 | 0.8 | **7.2** | 0.7 | 0.9 to 1.8 | 1.0 to 2.0 |
| `start-in-silent-rack` | 0.8 | **6.3** | 1.6 | 0.8 | 0.6 to 1.8 | 0.7 to 1.7 |
| `cut-from-most`, `cut-and-isolated` | **10** | **10** | 2.2 | **10** | 2.0 to 3.5 | 2.4 to **5.6** |
| `lossy-node` | 1.8 | 4.0 | 0.4 | **5.9** | 0.7 to 1.9 | 1.7 to **6.2** |
| `distant` | 3.0 | **10** | 1.0 | **a follower gave up** | 1.0 to 2.7 | 1.3 to 3.5 |
| `forgotten-connections` | 4.5 | 0.8 | 2.0 | 2.4 | 1.9 to 2.3 | 1.9 to 2.4 |
| `slow-link` | 1.0 | **10** | 0.6 | 0.2 | 0.3 to 0.6 | 0.9 to 1.2 |
| `large-batch` | **10** | **10** | **10** | Not run | 0.5 to 0.6 | 0.9 to 1.4 |
| `crawling-link` | **10** | **10** | **10** | **10** | 1.2 to 2.1 | 1.5 to 2.7 |
| `slow-link-and-cut` | 4.2 | **10** | **no answer in 20** | 2.7 | 2.1 to 2.2 | 2.4 to 3.3 |
| `port-forward` | **10** | **10** | 0.3 | **10** | 0.4 to 1.0 | 1.0 to 1.9 |
| `balancer-and-pause`, `balancer-and-isolated` | **10** | **10** | **10** | **10** | 2.1 to 4.1 | 2.9 to **6.6** |
| `unreachable` | **No address** | **No address** | **No address** | Passed | All name one | All name one |
| `overloaded`, retries a second | 0 | 2 | **1,581** | | 0 to 3 | 0 to 12 |
| `no-quorum`, retries a second | **10,041** | **9,802** | **1,628** | | 522 to **1086** | 460 to **974** |

No client gave a wrong answer in any run. `oversized` passed from the start, since Go had been given its check of the number of operations.
The old Python client only stalled in `silent-rack` when its first node was in the rack, so libraries are given just that one.

**Starved of CPU, the suite does not pass.** At a load of about 200, 7 of 33 scenarios failed, and at 250 to 380, 6 did. All were late, by up to 3.7 s, but for
one large call that timed out and one count of retries. Two causes were the suite's own, and were corrected: it counted its queue for starting commands, and
the time that a driver took to make its calls. One was Python copying an oversized batch. The rest are put down to starvation, which is inferred:
the scenarios with two faults take 3 to 4.5 s at best, and so have little to spare. They are in `make test` all the same, on cores of their own. The short form can fail too: in one run at a load
of 165, `silent-rack` was late for the command line, and `large-batch` and `oversized` for Go. A starved suite probably carries less than a link's rate.

Python is now slower when it alone is cut off from a leader: 2 s, where it used to forward everything. That is the price of routing.

## The policy

[Writing a client](../../docs/using/writing-a-client.md) has the rules. Go and Python now have Rust's structure too, a table of calls with one owner, so that a
change to one can be read across to the others. The failures came from four missing principles.

**Silence is a reason to look elsewhere, not to destroy work.** Go hung up after 400 ms, and so threw away the answer that a stuttering
or distant node was about to give. Now the stream stays for 2 s, late successes count, and a node that has been slow is given longer.

**Slow is not silent.** A ping waits behind the data in both directions. Going out, large calls now have a connection apart. Coming back,
any byte counts as an answer. We considered a second stream for large calls, but a large call that misses its leader would be sent once
for each hint, and a unary call is forwarded by the node. A time limit that grows with the size cannot work for replies, whose size is not known.

**Any node will do.** Rust forwarded only through a replica. Now any node or seed that answers is a stop on the scout's round. Forwarding on
the stream would be cheaper than unary calls, but puts work on every node's hot path for the sake of a fallback. It was not built.

**A retry must be cheaper than what it retries.** Scouts slow down after 2 s, and a probe goes in place of anything large. Our first guess was
to charge scouts to the retry budget. By arithmetic a light client then runs out within one failover, so the limit is on their rate instead.

What the first version of this policy got wrong, and the suite found:

| Scenario | Cause | Before, after |
|---|---|---|
| `cut-and-isolated` | A node with no replica names the preferred leader, as a guess. That was the isolated node, so nothing was ever forwarded | 10 s, 3 |
| `balancer-and-isolated` | A read that was itself the scout waited for a probe, which is never sent during a search. Inferred: the two were fixed together | 10 s, 3 to 4 |
| `crowded-link` | Calls that were only queueing were taken back and sent again, behind their own first copies. The link alone needs 3.4 s | 5 to 10 s, 3.5 to 4.6 |
| `no-quorum-under-load` | The oldest call is the scout, so under a lasting load scouts keep expiring, and each new one began its backoff afresh | 4,000 retries a second, 525 |

## A node that is cut off

Two nodes of three were paused under `chat` at 10,000 writes/s, and the third was measured for 12 s. The server is the same in each pair of runs.

| Shards | Refusals a second, before and after | Its cores |
|---|---|---|
| 400 | 24,900 (another run: 37,900); 1,060 | 0.20 (0.28); 0.08 |
| 40,000 | 132,000 (167,000); 57,700 | 0.35 (0.49); 0.25 |

The floor is one scout a second for each shard that has calls waiting. A circuit breaker for each node would go below it, but one shard that recovers among
thousands would then wait for its turn for far longer than 5 s. Nodes in practice have some 400 replicas, so it was not built.

## Python

One unary call for each operation cost 250 µs, and two threads for each follow. The client now runs on asyncio, and the blocking one is a
wrapper with one thread. Three transports were considered:

| | |
|---|---|
| `grpcio` | Says nothing until a whole message has come, so it cannot tell a slow link from a silent one. On paper |
| `grpclib` | By its source, it cancels the caller's own task when a connection breaks, and reconnects unasked. On paper |
| `h2`, with gRPC's framing on top | Chosen: 250 lines, as callbacks |

`clients/python/tests/speed.py`, against 3 nodes and 400 shards, in µs of the client's CPU for each call:

| Callers | Before | After |
|---|---|---|
| 1,000 tasks | | 12.4, as the review's sketch without retries |
| 32 tasks; one | | 37; 227 |
| 32 threads | 304 | 120 to 209; 58 on one core |
| One thread | 395 | 396 to 409 |
| 1,000 quiet follows | 0.78 cores and 2,003 threads, by the review | 0.07 cores, and no thread |

Threads cost what they do because they fight for the interpreter's lock. Handing work over with `run_coroutine_threadsafe` cost 75 and 83 µs on
one core, against 59 and 58 for a list and a bare lock. On 16 cores the noise hid the difference.

Go went from 19.8-20.3 µs a call to 12.4-12.6, with 1,000 goroutines, since a call no longer has a context and a timer of its own.
Rust's cost did not change: 1.35-1.56 s of CPU for 300,000 puts before, and 1.32-1.50 after.

## Not solved

- A large reply holds up the small ones behind it on the stream, for as long as it takes to arrive.
- If only the link to one node is too slow for the load, calls queue there, though another path would serve them.
- A Rust follower, on its own connection to a node that loses a quarter of its packets, can wait for over 5 s. `flotilla follow` waited 1.4 to 7.2 s in eight runs of `lossy-node`, and failed two.
  So the first eight followers of a node now use the connection that is pinged, as in Go and Python: 1.2 to 3.2 s in eight runs. Any beyond those are as before.
- A follow that is refused tries again every 250 ms until its timeout, outside the retry budget.
- `backup` and `restore` dial leaders themselves, so they do not work through a port-forward.

## Python calls on overloaded cores

In 11 runs of the independent check on overloaded cores, Python calls took over 13 s with a timeout of 10. That judge times a call from before it writes it to a pipe.
A driver reads the pipe, and starts a thread for each call in turn. We timed the parts, through 35 s without a majority, with the nodes, the judge and the driver on one core. These are the longest of each, in seconds, from one run a row.

| Busy loops on that core | As the judge saw it | Before the driver called the client | In the client |
|---|---|---|---|
| 0 | 10.1 | 0.0 | 10.1 |
| 8 | 10.3 | 0.3 | 10.2 |
| 24 | 12.3 | 2.2 | 10.9 |
| 60 | 18.7 | 11.5 | 11.9 |

The last run failed as those 11 had, and no call spent 13 s in the client. What it did spend beyond 10 s grew with the wait for the core.
Nor did we find a wait that the deadline does not bound: one task ends every call that is overdue, wherever it is, and itself waits only for a timer. So nothing was changed. The first runs' records had not been kept.
