# The change feed

**The problem.** Nothing could feed a search index. A feed must give a consumer an exact copy from a cursor of any age, and hold back no writer and no garbage. The WAL cannot serve it: that has commands without
outcomes, and is gone in minutes. The state can, but three things leave no trace there: a deleted key, the time of a trim, and expiry. [The manual](../../docs/internals/changes.md) has the design that was built.
Each rival below was weighed on paper.

## Going live

| Option | Why it lost, or won |
|---|---|
| Poll each shard for what is new | At 40,000 shards that is about one confirmed read for each write, which doubles `chat`'s reads |
| Hold a snapshot, as an incremental backup does, and queue changes behind it | It keeps garbage at the consumer's pace, and sends bytes that were erased meanwhile. Its records come newest first, and it cannot resume on another replica. Only its test for "the same history" is shared |
| Walk in pages, and repeat until a walk is short | Never ends for a busy shard, and each round reads the whole shard if the change lists do not reach back |
| **Listen from the first page, and put pages and changes in one queue** | One walk is always enough, and nothing is held between pages |

We first thought that every change ahead of the walk had to be dropped. Only records do. Any other change is true at its moment, and harmless early.

## Keys that have gone

| Option | Why it lost, or won |
|---|---|
| Keep tombstones | They would be garbage kept for consumers, or cursors would expire |
| "Forget this range", and then send its keys again | **Wrong.** A consumer crashes after the forgetting, and resumes at a leader whose change lists call the range quiet. The keys are lost for good |
| Send every key between a begin and an end, and let the consumer sweep | Right, but each resumption sends all values again, and the consumer keeps state across batches and crashes |
| **List the versions that are left** | A few bytes for an unchanged key, one SQL statement for the consumer, and true by itself |

The price is that consumers must keep each key's token and version. With 10 million rooms, thousands of pairs share a token. So a page that ends inside a token ends at a key's name, across all its partitions.

## Expiry

Leaving ages to the consumer cannot be exact, since they run on each shard's own time. Tracking each key and log in the leader's memory has no bound. So a leader sweeps, at 2 MiB/s for each feed.
That is seconds for a small store and two hours for 13 GB. This is the feed's weak point: an index of expiry times in the engine would end it, at a cost to every write.

## One search for leaders

Go and Python call any node, which runs the Rust client. Each is about 200 lines, where their subscriptions took 400 to 700. It costs a decoding and an encoding on that node.
The node may hold a reply for a consumer that has stopped, while its bytes are erased. Hanging up on the leaders would have let a slow consumer hear only the nearest. With one credit at a time, it can
throw one reply away and ask again.

## What the checks found

| Found by | What |
|---|---|
| The independent check, once in 230,000 changes | A key was overwritten with a short TTL while the consumer was away. The walk passed over it as expired, and called the consumer caught up with the older value. Our own checks compared copies only after a sweep |
| A test with 116 unread feeds on nodes of 512 MiB | Forty writes of 1 MiB took 35 s. The test passed, since the client retried, and only its length gave that away. Each feed was allowed one change and one reply of any size. It now writes with a stub that does not retry |
| Planted bugs | Two of twelve escaped at first. In one story the paused leader learnt of its successor before the consumer read. In the other test a heartbeat had spent the credit before the secret was written |

Of 6,000 simulator seeds with a consumer, 5,999 pass. Seed 4000016004701 stalls as `damage-beside-dead`. Ten had failed at first for a fault in the check, which took a replacement for the record itself.

## Measured

`benchmarks/changes/run.py`, three rounds in turn, on 32 cores, with neither LTO nor a profile. "Before" is `0374204e`. The feed was timed on top of that commit alone, so that no other change counts.

| `chat` at 100,000 writes/s for 12 s, 40,000 shards, nodes of two cores | CPU for each write, µs | Write p99, ms |
|---|---|---|
| Before | 40.3, 42.1, 38.8 | 11.5, 12.7, 9.1 |
| No consumer | 39.4, 40.4, 38.1 | 10.2, 10.9, 8.4 |
| A live feed of everything, in Rust | 40.2, 42.0, 40.9 | 10.6, 12.9, 11.5 |

So a live feed costs 2%, 4% and 7% of CPU, and an absent one nothing that shows. The highest rate that holds was not searched for, and a live feed through a node that forwards was not timed.
All 40,000 empty shards are live in 0.53 s. A cursor for as many busy ones took 519 KB.

| Copying 740 MB of `chat`'s names and values from three nodes of four cores | MB/s in all | Changes/s |
|---|---|---|
| One Rust consumer | 354, 390, 498 | 2.2 to 3.1 million |
| Six | 385, 460, 498 | 2.4 to 3.1 million |
| Go, for 4 s | 124, 93, 151 | 0.7 to 1.0 million |
| Python, for 4 s | 17, 15, 16 | 0.3 million |

**That is 128 to 166 MB/s a node, and misses the 300 that was wanted.** From a profile we had guessed 500. The data had just been written, so the disk was not the limit. Keys come first and are small, which lowers the last two rows' bytes.

Six consumers do little better than one, so the nodes are the limit. In that profile the walks took about two thirds of their time and the front end one third. Much of both went on the counted references of each change's three slices.
Having a walk write the wire's bytes directly is the next thing to try.

## One buffer for a page

A page and a delivery now keep their changes' bytes in one buffer, and the reply is written straight from it (`8cd73a4f`). A walk does not write the wire's bytes itself,
because it turns each log round, takes changes back when a token does not fit, and may have a record erased while the page waits.

In a profile afterwards, on a busy machine and without LTO, no counted reference was among the nodes' 36 costliest functions. The walks had 54% of their time, much of it in comparing
the keys of unsorted buffers, and the front end 23%. In the Rust consumer, the counted references of prost's decoding are now the largest cost.

## Reading the replies by hand

The Rust client now reads a reply's changes itself, with one counted reference for each slice (`d2513228`). A walk merges the buffers' pages by their keys' first 16 bytes as a number (`100c4cec`).
`run.py behind ... --rate 250000 --seconds 14` copied 437 MB, with `fa2efa54` and `0f45116e` in turn, both with LTO:

| MB/s, from three nodes | Before | After | A node, after |
|---|---|---|---|
| One Rust consumer | 618, 604, 545 | 702, 880, 885 | 234 to 295 |
| Three | 790, 806, 764 | 808, 894, 954 | 269 to 318 |
| Six | 839, 869, 654 | 780, 934, 946 | 260 to 315 |
| Go, through one node | 165, 160, 147 | 150, 162, 136 | 45 to 54 |

**So 300 a node is reached only in some runs, and only by several consumers.** The two changes were not timed apart. But one consumer had been the limit, and now does nearly as well as six,
so its gain is the client's. With six the nodes are the limit, and the ranges overlap, so the merge's gain is not shown. Each copy lasts half a second, which includes the consumer's start.

In a profile before both, on a busy machine and without LTO, a node spent 1.3 to 1.7 µs on a change of 153 bytes: 42 to 51% in the walks, 24 to 30% in the front end, and a quarter in the loop. At 300 MB/s that is three of its four cores.
The cost is for each change, and only comparing keys and copying have over 7% of it.

Go gained nothing. In three copies each on a busy machine, its consumer took 1.5 to 1.9 µs of CPU for a change, and Rust's 0.31 to 0.35. It decodes one stream on one goroutine, which fits its million changes a second.
The node that forwards took another 0.4 to 0.5 µs, in one task, so that would be the next limit. The three nodes together took 1.0 to 1.4 µs for Rust's.
