# How the client routes, batches and retries

**The problem.** A user judges a failover by how long their write waits, and that is decided as much in the client as in
the servers. The client must also be cheap: a load generator has to offer 600,000 requests a second from four cores.

[client-faults.md](client-faults.md) has what changed when every client was put under the same faults, and [Writing a client](../../docs/using/writing-a-client.md) the present rules.

All figures here are measured unless marked otherwise. They come from one 32-core virtual machine that was busy with other
work throughout (load average 35 to over 400), so they show sizes and not limits.

## One owner, and nothing for each call

A call is a row in one table, owned by one task. It has no task, timer or lock of its own. Deadlines are found by a scan,
made only when the earliest may have passed: about every 2 s in steady running. `Client` is a thin handle over that.

A call leaves at once if its node has fewer than 8 in flight, and otherwise at most one message goes each millisecond.
Small virtual machines manage only a few thousand frames a second (design study), so the cap matters more than the bytes.
The 8 and the millisecond are first guesses; no others were tried.

The first version kept each call as its generated message, and cloned it for each attempt. Cloning and dropping
buffers was 17% of the profile. Now a call is encoded once, into one buffer. One thread, offered more than it can do:

| Kept as | Puts/s, four runs | CPU for each |
|---|---|---|
| The generated message (commit dcd9898) | 337,000-383,000 | 2.3-2.8 µs |
| Encoded bytes | 443,000-662,000 | 1.5-2.1 µs |

That includes making up the request and checking the reply. Four threads sent 600,000 requests/s of either workload on
2.2-2.8 cores. To repeat it, with a server that stores nothing:

```sh
cargo run --release -p flotilla-bench --example sink &
flotilla bench --workload puts --rate 2000000 --threads 1 --warmup 500ms --duration 2s --timeout 3s
```

Two faults of the generator turned up this way, and both would have been blamed on the servers. First touches of a 48 MiB
table put threads up to 160 ms behind at the start of a run. And a thread that was behind always found its timer ready,
so it made up requests instead of sending them, and completed only 40,000-130,000 a second.

## Silence is judged for the node

A timeout for each attempt was the obvious design. We rejected it by argument, without building it: a short one fires on
every slow call, and so adds load just when the cluster has too much, while a long one misses the target for failover.

Instead a node that owes replies is pinged after 100 ms of quiet, and given up 300 ms later. A busy node still answers
pings. That is sooner than the servers' 750 ms, so the client is already asking the followers when they elect. A tick that
is itself late judges nobody, since the silence may be the client's own. A 2 s limit on each attempt remains, for a node
that answers pings and nothing else.

No call is sent until a stream's first ping is answered. It costs one round trip for each connection, and means that a
node that is down, or belongs to another cluster, never makes a write's outcome unknown.

## One scout for each shard

Between our verdict and the servers', the followers still name the silent leader. If every waiting call polled them, the
polling would grow with the load. So a shard's calls are held, and only one goes round the replicas, with pauses of up to
50 ms (more with thousands of shards). The first answer from a leader releases the rest. The price is that they wait for
the scout's write before they start their own.

Requests that the two survivors turned away during one SIGSTOP, with 3 nodes and 400 shards:

| `chat` writes/s | Turned away | Longest stall |
|---|---|---|
| 5,000 | 3,862 | 974 ms |
| 50,000 | 5,791 | 960 ms |

Ten times the load made one and a half times the refusals. With 40,000 shards, at 10,000 writes/s, there were 54,641.

## Failover as a client sees it

`flotilla bench --workload chat --rate 10000 --duration 8s`, with one node signalled in the middle. Every run is here. None
had an error or a wrong answer. Each cell is the run's longest stall in ms, at any time, and so includes the machine's noise.

| Nodes, shards | SIGKILL | SIGSTOP | SIGTERM | Load average |
|---|---|---|---|---|
| 3, 400 | 75 | 871 | 42 | 120-200, falling |
| 9, 1,200 | 27 | 825 | 27 | 57-93, falling |
| 3, 40,000 | 287 | 1,076 | 154 | 54-59 |
| 9, 1,200, three more runs | 1,132; 184; 240 | 1,570; 926; 854 | 868; 308; 222 | 96-437 |
| Target | 500 | 1,500 | 50 | |

The last runs miss the targets, but they stalled for 100-1,130 ms before any signal too. These are far below the rate that
holds, and do not replace a measurement on a quiet machine at full load.

## Overload

After `Overloaded` a call pauses for 10-500 ms, and such retries are limited to a tenth of the successes plus 100 a second.
Beyond that the call fails at once as not applied. Retrying everything until a 10 s timeout would keep a cluster buried
long after the load had dropped. Writes whose outcome is unknown are exempt. This is reasoning and a test against a fake
node; the shares were not tuned on a real overload.

[overload.md](overload.md) has what a real overload then showed.

## A leader that only this client cannot reach

Its followers rightly keep naming it, and the stream is not forwarded. After 2 s without a word from it, by when a node that
had really failed would lead nothing, each call goes to a follower as a unary call, which nodes do forward. That is slow,
but needs nothing new on the wire and ends by itself. It is tested against scripted nodes only, and `follow` not at all.
