# Replication by node pair

At `d949b89` a `chat` write cost 31 µs outside the engine, and 14 of those ran Raft and ReadIndex once for each shard (*design study*).
Frames and syncs were shared, but the work was not. [docs/internals/replication.md](../../docs/internals/replication.md) says what we built. This page says why.

Figures are CPU for one write and its read on all three replicas, at 40,000 shards. They are **measured** unless marked, in single runs
of 10 to 30 s on shared virtual machines, so compare them only within a table. [performance-earlier.md](../runs/performance-earlier.md) has the repeated runs.

## Shared state, or none

The design study kept each shard *in sync* with each follower. An append then needs only its shard and its bytes, a read needs nothing
at all, and one cumulative number acknowledges everything. The price is that two nodes must agree on who is in sync, through lost frames,
elections and restarts. That took 44 rules, and the study's own first ten lost writes.

We send what AppendEntries sends, for each shard, and let a number vouch only for the one list that it names. Nothing is then entered,
left or restored, a lost frame is only some lost Raft messages, and returning to the fast path needs no protocol. Seven rules remain.
[The model](multi-append-model.md) checks them under the study's faults.

| | In sync (*design study*, not built) | Whole appends (built) |
|---|---|---|
| An append's header | Its shard | About 15 bytes |
| A follower's work for a read | None | One cache line |
| WAL records | The frame's own bytes, with refused entries blanked | Ordinary records, so recovery and scans did not change |
| Encodings of an entry | One | One for each follower and one for each WAL |
| A gap in frames | Takes the link out of sync, and a list of offers returns it | Loses the lists in the gap |

The study's steady-state prototype, which has no elections, admission, deadlines or TLS, cost 8.2 µs on its one loop where our host's and
front end's threads cost about 20, at 150,000 writes/s on the same machine. Copies and encoding are about 1 µs of ours, so the simpler protocol is not what
costs. The rest is below.

## Where the time goes now

At 120,000 writes/s on three virtual machines of two cores, from `perf` on one node:

| Cause | µs | Budget (*design study*) |
|---|---|---|
| The host's thread in user space: parsing, both paths, applying, reading, encoding replies | 10.5 | 5.5 |
| The host's thread in the kernel: links, wake-ups, fresh pages | 2.7 | 3.0, with the next row |
| The front end's thread: HTTP/2, sockets, 1,000 subscriptions | 3.3 | |
| The WAL's thread, nearly all in the kernel | 3.0 | 1.0 |

The last three rows are mostly paid for each turn, and shrink as the rate rises. Nearly half of the first is waiting for memory: a write and its
read reach a replica nine times, and each finds it cold. A replica takes 904 bytes, and by our count the nine fetch about 220 cache lines. A row of 32 bytes in an array, as the prototype had, would save 2 to 3 µs (*projected*).
[A closer profile](host-cost.md) showed that to be too hopeful.

| Tried | Result |
|---|---|
| Prefetching 16 replicas at a time, lane by lane (`c095b91`) | The host's thread was saturated at 150,000 writes/s on 3 nodes of 4 cores: p50 16-21 ms |
| A rolling pipeline of four stages over one list for the whole host (`0c99086`), and varints without a loop | p50 3.2 ms at the same rate, and 15.7 µs on that thread |
| Not returning parts of huge pages | 1.2 µs less |
| Remembering the size of a quiet shard's last buffer, and fetching the lines that a write will fill | 7.6 to 6.9 µs in the `turns` example |

**Wrong guesses.** That a replica touched a millisecond ago is still in the cache: a virtual core sleeps between turns, and wakes cold. That
the allocator hands back what was just freed: it does not, which is why replicas borrow buffers from a pool. That ten seconds are enough to measure: page
faults in fresh memory were up to a sixth of the host's thread in such runs.

## At once, or once for each timer

Only requests wait for the timer. Everything after it can happen at once, but each frame and sync then costs a turn.

| | At once (`8cca101^`) | One turn for each firing | `d949b89` |
|---|---|---|---|
| 3 nodes of 2 cores, 120,000 writes/s: µs; p50; p99 | 29.3; 2.3; 12.5 | 25; 5.2; 12.6 | |
| 17 nodes of 1 core, 16 neighbours, 5,000 writes/s each: µs; p50; p99 | 106 | 51; 11.3; 15.4 | 75; 10.9; 21.5 |

At once is right for a node with cores to spare, and in the customer's own shape it was dearer than what it replaced. So neither won. A node *rests*
between turns, for a share of the period that grows as its cores fill from 55% to 75%, or as its neighbours outnumber its cores.
During a rest nothing can wake the host, so what arrives costs no system call.

## More cores

At first only applying and reading were forked. Checking and proposing stayed on the host's thread, with parsing and replies, and that was 8 of its
14 µs. Now a big turn is dealt into parts of adjacent lanes, and each thread does all of the fast path for its part (`35d19b1`).

| 350,000 writes/s offered to 3 virtual machines of 8 cores | Served | Refused | µs on the host's thread; on its helpers |
|---|---|---|---|
| Only applying forks (`35d19b1^`) | 311,000 | 1,151,000 | 8.9; 5.6 |
| Everything forks | 348,000 | 154,000 | 7.5; 7.9 |

Parsing, admission and encoding replies are still on one thread. A loop for each core would spread them too, and cost 9 µs more in the design study.

## After a failure

With a node away for 60 s at 100,000 writes/s, the others stayed on the fast path and fed it 1.6 GB in multi-appends in 41-48 s, with no snapshot. But it then took
13,000 shards back in three seconds with an empty cache, was judged slow, gave most of them away again, and refused 176,000 requests. Leadership now returns at a limited rate of
*load*, which took 25 s and refused nothing (`9963a11`). A limit on the count of shards would have made an idle cluster wait too.

**Catch-up still shows in the tail.** It ends and refuses nothing, but p99 is over 25 ms for as long as it lasts. One profile of a survivor, at 70,000 writes/s after 30 s away, found no overload of
its host, which was at most 65% busy. Scanning the WAL took up to 78% of its other core in bursts, since only the bytes that are *sent* are paced. A pass also serves only the shards that lagged when it
began, and the first began with 342 of 40,000, so the WAL is scanned several times. Whether that or the shared disk makes the tail is not known. It turned out to be [mostly something else](catch-up-pacing.md).

`d949b89` was once seen to burn 1.3 cores on nodes that were cut off. We could not reproduce that. One of three machines, cut off under load, used 0.01 cores in both
builds. A node that had lost both peers, while clients went on sending it 60,000 requests a second and retrying them, used 0.3 to 0.5 in both.
