# Leader capacity

[docs/internals/leadership.md](../../docs/internals/leadership.md) has the rules. Figures are measured, one run each, with three nodes of two cores, 400 shards, `chat` and data in memory.
**The cores were oversubscribed three to ten times by other work,** so stalls are upper bounds and no p99 means much.

## The problem

Eight triggers moved leadership, steered by ten flags, three detectors of slowness and three guards for "unless all are slow". Yet a leader whose link crawled kept
its shards: any beat counted as life, a transfer needed the same link, and with few commits the node thought itself quick. An election never ended if a vote took
over a second. And near saturation a slow node gave its shards to neighbours as full as itself.

## The choices

| Question | Chosen | Not chosen |
|---|---|---|
| How does a follower see a crawling link? | Each frame echoes the clock of the last one received. It needs no writes and no queue, and costs about 14 bytes a frame | Commit times: the follower has none. One-way delay: clocks drift. A probe at a time: its age starts again with each answer. All on paper |
| Is a late peer down? | No. It is only replaced as leader, and only by a prompt majority | Calling it down would take away the quorum of a cluster that is slow all over. On paper |
| How long is a ballot? | As long as the voters that it needs say that they wait | Doubling it each time: 43 to 55 s in the review's trial |
| Who has room? | The median neighbour's cores, its host's time in turns, its storage pressure and its own capacity | The host thread's processor time, in "multiraft: choose leaders by leader capacity, and replace one that makes no progress". A starved survivor looked idle, and was given 389 of 401 shards |
| How long is capacity held down? | 2 s, and 40 s after a relapse | 2, 8, 32 s, in the same commit: 431 moves in a minute at 10 Mbit/s, against 309. Longer than 40 s would break the promise that leadership is back in a minute |
| A follower that applies slowly | It asks for no more entries, and is rebased if it is needed | Making itself log-only: both followers could, and leave one copy of the state. Slowing the leader: one slow follower would cost every write. On paper |

A slow voter needed two more changes. A granted pre-vote no longer waits for a sync, and a slow follower tells a new leader at once how far their logs agree.
The simulator's story took 8.9 s without them, with syncs of up to 1.2 s, and under 6 s with them.
Real clients still waited for six syncs, 7.1 s, since they held a shard's calls until its scout had committed. The Rust client now sends them once a node has kept the scout for 1.1 s, and waits 4.7 s.

## Results

`python3 benchmarks/drills link-1-mbit link-10-mbit link-loss slow-voter rolling-restart`. Before is `22cc793`. The slow node leads 133 shards, and each fault lasts a minute.

| Fault | Writes/s | Longest stall before | After | Moves after |
|---|---|---|---|---|
| Sends at 1 Mbit/s | 200; 2,000 | Over 40 s; over 40 s | 1.9 s; 2.0 s | 134; 141 |
| Sends at 10 Mbit/s | 10,000 | 3.9 s, 123,000 errors | 1.5 s, none | 309 |
| Loses 15% | 60 | 1.0 s, 222 moves | 0.9 and 1.3 s | 125 and 171 |
| Sends at 1 Mbit/s | 40,000 | 28 s | 3.1 and 1.7 s at the fault, **then 55 and 7 s** | 537; not counted |
| Sends at 10 Mbit/s | 40,000 | 5.0 s | **65, 29** and 2.7 s | 668, 389; not counted |
| Loses 15% | 40,000 | 11 s | **45 s** | 143 |
| One dead, one slow to sync (48 shards) | 200 | No leader after a minute, with 400 shards | 6.4 and 6.5 s, where a commit's two syncs took 2.9 s | |
| Rolling restart | 12,000 | Not run | 72 ms; **7 and 11 s** in runs beside test suites | |

With steady syncs of 1.21 s that slow voter cost 7.1 s, or six syncs, with 48 shards or 400. Each of three steps reached it just after a sync had begun,
and so took two. The log's thread now waits a thirty-second of a sync after one that took over 0.5 s, and the stalls were 3.7 and 5.0 s with 400 shards.

At 40,000 writes/s the long stalls came while the slow node led few shards or none. In the runs that were watched, the hosts' threads waited for a core about as long as
they ran, so we take the cause to be the machine. **That is not proven:** these rows need a run on quiet cores.

That guess was wrong, at least in part. On quiet cores 1 Mbit/s at 40,000 writes/s still stalled for 9.5 and 10.1 s, though the shards had new leaders after 2 s. Reads on the fast path went on waiting
in the old leader for confirmations, and kept its budget of requests full. Clients took each refusal for a busy leader's, and stayed. Turning away parked requests alone left 6.3 and 7.7 s.
With the reads let go too, two runs of 20 s stalled for 2.0 s.

On `d9aebb6`, with the machine about half as busy, the longest stalls were 2.4 and 2.9 s at 10 Mbit/s (10,000 and 40,000 writes/s; 216 and 158 moves), and 1.4 and 2.6 s
with 15% loss (60 and 40,000; 172 and 266 moves). The three heavier runs had 24,000 to 71,000 errors. 1 Mbit/s was not run again.

Beside other work: in `read-flood --holds 40000` no leader moved for slowness, and two hot shards moved and came back. With the machine three times as busy, 32 moved.
A kill stalled 58 to 177 ms and a pause 811 to 846 ms (`--holds 10000`, three runs each). An idle node took 0.005 to 0.008 core, against 0.004 to 0.006 before.
A rolling restart with 40,000 shards stalled 2.6 s before its transfers were spread over a second, and no run since has finished.

## Wrong guesses and misses

- **There is more code, not less.** Without comments and tests, the files that decide transfers had 631 lines, and have about 790. Of those, 60 name and count the reasons,
  which is new. Elections and liveness went from 317 to 388. What fell is the number of rules: one function, one controller, one guard.
- A node first stepped down as soon as its own links were late. But its neighbours' beats are as old as the delay, so when all links slow together each node
  takes itself for the only one. It now waits twice as long as its followers do. Links overloaded more than about twice over can still cause one wave of elections.
- Making a replica wait out a whole round trip after granting a pre-vote did not help on a link that flaps: both ends then waited. It was taken out.
- Commit time was not every sign. In the simulator a node that ran for 10 ms in every 510 committed quickly whenever it ran. With another node dead, its
  neighbours waited for it, took themselves for slow, and gave it more: it went from 19 shards to 27. Time that a node loses is now a sign, a node's
  slower half-second is left out while a neighbour is down, and nobody yields to a node that is twice as slow.
- A node must lead something to learn that it has recovered. So a link that stays slow is tried once after 2 s and then every 40 s or more, and a lossy one keeps a sixteenth of its shards.
- The "no majority" errors at 480,000 writes/s were not reproduced at that rate. The client gave that error to every call that expired while it looked for a leader,
  whatever the nodes had said, which would explain them. It no longer does.
