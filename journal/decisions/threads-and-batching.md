# Threads, wake-ups and when to flush

Superseded in part: the one host thread became [several loops](hand-over.md), and the timer has [longer periods](periods.md).

A lone write must leave at once. Under load, frames and syncs must be shared among many writes. An idle node with 16
neighbours may use 0.01 core, so that 300 fit in three. All three come down to how often a thread is woken.

Every figure here was measured on one 32-core virtual machine that was busy with other work, at load averages of 35 to
135. That is enough to see a factor of three or four. It is not enough to rank designs that differ by less, and each
section says which case it is.

## The threads

One host thread owns the sockets to its neighbours, through `epoll`. The async runtime only dials, shakes hands and
serves gRPC. A frame therefore costs its receiver one wake-up, where a task for each link would cost two. We did not
build the second design: the count of wake-ups decided it.

The log has one thread, which syncs whatever gathered during its last sync. Short reads, scans, fetches, checkpoints and
catch-up each have a pool whose threads start on demand and end after five idle seconds. A finished read goes back
through the host thread, so that it shares a gRPC message with the turn's other replies. An idle node on 32 cores has 20
threads.

Big turns run their lanes on a `rayon` pool. At first (3209801) the host thread handed out one task for each helper and
waited for them all, so it waited for a helper to be given a core even when no lane was left. It is now a member of the
pool, and takes unstarted lanes back. That change came from reading, not from a measurement. We also compared one thread
against four for the lanes, on four cores a node, and the runs differed among themselves more than the designs did.

## When to flush

A turn sends its frames and hands over its batch when it ends, so the only question is when the next turn starts.

- **At once**, whenever there is input. This is `batch_delay = "0s"`.
- **On a timer**: never sooner than a fixed gap after the last turn. This is `batch_always = true` at a1cf217, and has
  since been removed.
- **Adaptively**: no gap with up to 4 requests in flight, rising in proportion to the full gap at 64.

The full gap was 1 ms with 2 neighbours and 2.5 ms with 16. Each cell gives two runs of
`flotilla bench --workload puts --rate R --duration 6s --probe-interval 1h`, with 400 replicas a node.

| Nodes, writes/s | Figure | At once | Timer | Adaptive |
|---|---|---|---|---|
| 3, 100 | p50, ms | 3.2, 2.8 | 4.6, 5.0 | 3.6, 4.4 |
| | mean sync, ms | 1.8, 1.2 | 2.2, 1.8 | 2.0, 2.0 |
| 3, 20,000 | frames a write | 0.22, 0.34 | 0.21, 0.19 | 0.22, 0.22 |
| | syncs a write | 0.075, 0.138 | 0.090, 0.083 | 0.046, 0.071 |
| 3, 100,000 | frames a write | 0.020, 0.015 | 0.030, 0.021 (overloaded) | 0.033, 0.017 |
| 18, 54,000 | frames a write | 0.58, 0.77 | 0.90, 0.92 | 1.26, 1.16 |
| | p50, ms | 57, 40 | 28, 29 | 18, 20 |

**These runs do not rank the three under load.** We expected "at once" to send the most frames. In the last rows it sent
the fewest, at two to three times the latency. The likely reason is that on a starved machine the scheduler does the
batching: a thread that waits milliseconds for a core finds a large turn when it gets one. The first row is as expected:
the timer is slowest for a lone write, where the adaptive rule sets no gap at all.

So the choice rests on arithmetic. Unbatched, a write costs at least four frames. A node with 16 neighbours that leads
5,000 writes/s would send 20,000 frames/s, and the design study found small virtual machines in trouble at a few
thousand. A gap of 2.5 ms caps it at 6,400 (projected). Only the adaptive rule has that cap and also leaves a lone write
alone. It counts requests in flight, and not their rate, because one client in a tight loop has a high rate and nothing
to batch. The thresholds and the default gap are still to be tuned on quiet machines, and so is the lone write's budget
of one sync, two round trips and 0.3 ms still to be shown.

The gap has since been tuned on separate machines, and frames no longer leave in every turn: see [scale.md](../runs/scale.md).

## Not waking for beats

We guessed that owning the sockets would be enough for the idle budget. It was not: 300 idle nodes used about 6 cores.
The profile was flat, apart from a third in switching and waking. Each node woke 128 times a second, with cold caches, to
read a few dozen bytes.

Dozing on a timer would delay a lone write. Instead each socket has a low-water mark of 256 bytes, below which the kernel
wakes nobody, and every frame but a mere beat is followed by that much padding. Beats are picked up when the node wakes to
send its own. The padding comes after the frame so that its last fragment can never be left below the mark.

| 100 idle nodes, 13,333 shards | Cores in all | Times a thread was run, each second |
|---|---|---|
| Waking for each beat (fd5348c) | 1.77 | 14,900 |
| Low-water mark | 0.42 | 2,700 |

The price is 260 bytes on each frame, and that an idle node may take up to one beat longer to notice a silent neighbour.

## Huge pages

`mimalloc` asks for transparent huge pages. An idle node with 400 replicas held 34 MB of private memory with them and
8 MB without (the mean of 18 nodes). A node now starts without them, at 11 MB. At first it turned them on once it passed
80 MiB, but [that stalled virtual machines](../runs/scale.md#stalls-at-checkpoints-were-huge-pages), so now it takes 16,000 replicas.

## How long a queue to admit

The first limit (3209801) was 50 ms of the node's recent throughput. At 250,000 writes/s it refused 16% of the writes
while the nodes used 4.8 of their 12 cores, though other work was competing for those. The flaw is there in any case: one
slow sync fills such a queue, and turns late requests into failed ones. A queue may now be five times as long, until it
has stood for a second.
