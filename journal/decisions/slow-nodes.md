# Slow nodes give leadership away

These rules are now part of [leader capacity](leader-capacity.md), and the files named here are gone.

Every figure here was measured, on [shared virtual machines](../runs/scale-with-one-loop.md#on-separate-machines), under `chat`. Each is one run of
16 or 20 s unless it says otherwise. *Stolen* is the CPU that a machine's host took from it, in cores.

## The problem

On 30 machines at 1.5 million writes/s, the two with the most stolen made 70% of 1.3 million refusals. They had not failed: their beats
arrived, and their disks answered. A slow follower costs nothing, since the other two commit. But a slow leader serves 3% of the
requests, and so sets the p99.

## The design

A node knows the mean time that its writes take from proposal to reply, and puts it in its beats. That one figure covers its turns and its
links, though not a request's wait before it is proposed. If it is over 10 ms, and 1.5 times the median neighbour's, for two seconds running, the node yields some of its
sixteen *lots* of shards, and says so in its beats. Its leaders hand those shards to a quicker follower, and nobody hands them back. It
keeps one lot to measure by, and takes back one each second once it is within 1.25 times (`pace.rs`).

A handover delays only the few requests that meet it. So moving thousands of leaders costs less than leaving them, and the rule can be
quick.

| Weighed on paper | Why not |
|---|---|
| A flag in the node's health, as for a stalled disk | All or nothing. A node that leads nothing cannot tell when it has recovered |
| Reading stolen time from the kernel | It is one cause of many |
| Timing each link's round trip | It needs no leaders to measure by, but a new field in every frame. The commit time fits in bits that older nodes ignore |

## How eager?

The trial is ef36592, whose variables choose the rule. First, twelve eight-core machines at 600,000 writes/s:

| Rule | Turns every | p50 / p99, ms | Refused | Stolen, median / most |
|---|---|---|---|---|
| None | 1.5 ms | 15 / 200 | 2,974 | 0.5 / 4.4 |
| 1.5 times the median | 1.5 ms | 16 / 48 | 0 | 0.4 / 4.4 |
| 1.3 times the lower quartile | 1.5 ms | 16 / 36 and 18 / 45 | 0 | 0.7 / 1.6 and 0.8 / 3.2 |
| None | 0.4 ms | 16 / 400 | 188,733 | 0.9 / 3.4 |
| 1.3 times the lower quartile | 0.4 ms | 12 / 26 and 16 / 52 | 0 | 0.4 / 1.8 and 0.8 / 4.3 |
| 1.5 times it, with long commits weighing more | 0.4 ms | 13 / 37 | 0 | 0.5 / 4.1 |

We took the eager rule to 30 machines at 1.5 million writes/s, with turns every 0.5 ms, and **that was a wrong guess**.

| Rule | Load generators | p99, ms | Nodes yielding | Stolen, median |
|---|---|---|---|---|
| None | 10, on 7 machines | 38, 51, 45 | | 0.7, 0.7, 0.5 |
| 1.3 times the lower quartile | | 3,600, 200 | 18, 18 | 0.9, 0.8 |
| 1.5 times the median | | 58, 300 | 5, 6 | 0.7, 0.8 |
| None | 15, on 15 machines | 41 | | 0.5 |
| 1.3 times the lower quartile | | 30 | 12 | 0.3 |
| **1.5 times the median** | | 41, and 30 with turns every 1 ms | 7, 3 | 0.8, 0.3 |

The worst results came mostly from machines that ran two generators. Each generator loads the shards of three nodes, and once
those shards have scattered it talks to their neighbours too. Our reading is that their tunnels could not carry the packets. So yielding has a price
where clients are routed by room, and the eager rule pays it on most nodes at once. It also put 80,000 writes/s on the good ones.

With generators enough, p99 follows the stolen time and does not rank the rules. About half the machines lost a core or more at some
time, changing from second to second, and no choice among three replicas escapes that. We kept the cautious rule for what it clearly
does: it takes a really slow node out of the way. Over three minutes, refusals fell from 0.24% to 0.002% and p99 from 82 to 41 ms, on
other machines and with [other changes](../runs/scale.md#returning-memory) too.

## What it costs three nodes

With two neighbours, what one node yields is a large load on the others. Ten clusters of three two-core machines and 400 shards each ran
with the rule and without, half in each order (e48021f, and `yield_when_slow = false`).

| Writes/s offered | Clusters in which a node yielded | With | Without |
|---|---|---|---|
| 60,000 | 3 | Their p99: 58, 41 and 67 ms | 76, 45 and 200 ms |
| 90,000 | 7 | 107,000 refused, in five clusters | 333,000, in three |
| 150,000, an overload | 5 | 135,200 served on average | 136,700 |

So it helps where there is room to spare, and near the limit it helped three clusters and hurt two.

## When everything is slow

300 nodes on one machine and one disk were offered 8,000 writes/s, four times what they hold. p99 was 696, 148 and 48 ms with the rule, and 111, 66
and 45 without, though other work shared the machine in the second of each. The worst run had slow syncs, 496 elections and a stall of 2.2 s. We did not catch the cause, and in the other two hardly any node
yielded. But a handover takes about four commits, and is abandoned after 500 ms. So no node now yields if its median neighbour takes over 50 ms.
That is a precaution, not a measured gain.

The `hot-shard` drill does not rank the two. The other shards' p99 was 89, 17, 21, 12 and 12 ms with the rule. Without it, it was 17 and 12, and in a
third run 175,000 requests were refused.

## A node that refuses has no commits to time

A fault run gave one node 209 ms a flush. Its checkpoints fell behind, so it refused every write for 6 s. No sync took long enough to be a stall,
and there was no commit to be slow, so it kept its leaders. Now a node that has spent two seconds refusing gives them all away, to followers that are not
falling behind themselves (`host/vitals.rs`). Under overload there are none, and nothing moves.

We first let each good second cancel a bad one. In the simulator a node then refused 60% of its writes and kept its leaders, so it takes four. That in turn kept
leadership away for too long after one hung disk, so time in a stall does not count. The price is that for up to 8 s such a node is no successor for one
that is stopping or whose disk hangs.

## A bug that it exposed

The first trials had up to 594 elections, and stalls of 0.4 to 1 s. A successor answers a read's question in its new term at once, but
asks for votes only after a sync. The answer deposed the old leader, which was first in rank and so campaigned against its own successor.
Going home had hidden this, since there the old leader is never first. It now waits for the ballot, and the next four runs had no election.
