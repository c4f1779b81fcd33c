# Large values in pieces

Nothing could pass a frame on its link. So beside writes of 1 MB on links of 8 Mbit/s, the slowest 1% of other shards' small writes waited a second, and at 2 Mbit/s over 5 s.
[An earlier model](encoding-once.md#what-was-not-built) left three questions: what sets the pace, what must wait behind a value, and how a narrow leader is still replaced.
[The manual](../../docs/internals/replication.md#large-values) says what was built.

## Options

Only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| What is cut? | An ordinary message. Raft already allows those to be lost or reordered, so no rule of safety is added | A multi-append, as first modelled. Replies would come out of order, and "settled" would pass what it covers |
| When? | Only if the link has no room. On a wide link a value goes whole, on the fast path | Always. Each large write would cost two more copies and a visit on every replica |
| What sets the pace? | The bytes that the local socket has yet to send. The allowance doubles when it runs dry with more waiting, and otherwise follows what left in 20 ms | Receipts from the peer: a busy node would look like a narrow link, and a long link would take seven round trips to open. `TCP_NOTSENT_LOWAT`: a loop that rests for 5 ms would starve a wide link |
| What waits behind it? | That shard's appends and pings | All its messages: a deposed leader's vote would wait for a value that nobody needs |
| How is a narrow leader replaced? | Each piece says how long its queue has waited, and [the limits for large frames](../bugs/large-write-deposed-every-leader.md) apply to that | Only in the shards that wait. Every frame would have to list them |
| May its own shard's writes pass? | No | Send the value ahead, and propose it once a majority holds it. Followers would keep values that no log names, and writes would change order |

A link's queue has the same limit as its socket's, and beyond that drops and resyncs. A follower holds one partial message for each link, of at most 8 MiB. `flotilla_piece_bytes` counts both.

## Measured

`9fe974ab` against `d70e2d3c`, which also has [the replica's parts](replica-parts.md). Plain builds without link-time optimisation, three nodes of two cores, data in memory, three runs of each on a quiet host.
The builds took turns, except on the three narrowest links, where they ran at once on shared cores.

`benchmarks/compare/beside_large.py` writes 200 B to 1,024 shards, and 1 MB to two of them. Each link has a queue of 50 ms, under BBR. Times are in milliseconds.

| Each link | Large writes a second | Small p99, before | After | Large p50, before | After | Elections, before | After |
|---|---|---|---|---|---|---|---|
| 2 Mbit/s | 0.15 | 5,374-6,292 | 1,057 | 4,227-4,260 | 4,686-4,719 | 342-417 | 290-323 |
| 8 Mbit/s | 0.5 | 983-999 | 32-44 | 1,073 | 1,122-1,131 | 0-22 | 0 |
| 100 Mbit/s | 5 | 80-82 | 42-43 | 90-91 | 91 | 0 | 0 |
| 1 Gbit/s | 60 | 11.6-11.8 | 11.2-12.2 | 11.5-11.9 | 11.6-12.2 | 0 | 0 |
| Loopback | 50 | 4.8-5.9 | 4.9-5.1 | 4.6-5.2 | 4.5-4.7 | 0 | 0 |

A large write costs 5-11% more on a narrow link, which now carries other frames meanwhile. On loopback its p99 rose from 8.9-9.6 to 10.5-10.9, perhaps since each link's first value opens the allowance.
At 2 Mbit/s a value takes over 2.25 s, so one leader is still replaced in all its shards, in case another's link is wider. That is probably the second that remains.

Where nothing should change, in µs of CPU for a write:

| Case | Before | After |
|---|---|---|
| `chat`, 40,000 shards, 130,000/s | 32.0, 32.9, 31.1 | 32.1, 32.2, 30.8 |
| `puts`, 12 shards, 300,000/s | 18.6\*, 14.8, 15.3 | 15.5\*, 14.8, 15.9 |
| One hot room, 100,000/s | 18.0, 14.9, 14.0 | 15.7, 15.9, 14.3 |
| 256 KiB, 300/s | 9,894\*, 5,548, 5,581 | 5,152, 5,720, 6,792\* |
| 256 KiB, 900/s | 4,589\*, 3,650, 3,688 | 3,633, 3,665, 3,317 |

\* The run missed 25 ms.

## Checked

The model's 20,000 runs pass, and it catches all its bugs. Eight more are planted in the code, and each was seen to be caught.
The 198 seeds with large values among the 20,000 from 4,000,036,601,000 pass, as they did before. Of 6,600 from 4,000,050,000,000, nearly all of which send pieces, two stalled:

- 4000050003384 has values of up to 1 MiB in one shard, and its only useful link carries 256 KiB/s. That is what remains of `large-write-blocks`.
- In 4000050006017 a node whose links carry 2 KiB/s wins an election. It looks like `crawling-candidate`, and was not traced further.

## Wrong guesses

- **That a piece is its frame's last section.** Confirmations of reads may follow it, and the follower then dropped what had come. No seed or story showed it, so it has a unit test.
- **That only a replica which has ceased to lead says `NotLeading`.** A leader that the map no longer wants says it too, to ask if it was removed, and would have withdrawn its own value every 3 s.
- **That `tc` on loopback is a narrow link.** It dropped whole bundles of 64 KiB from a queue of 50 KB, and both builds held hundreds of elections. The benchmark now limits the bundles.

## What remains

A shard's own writes wait for its large ones. The allowance shrinks only once a socket has backed up, so what was sent whole just as a link narrowed holds up everything, as before.
Catch-up frames are not cut, and share the link from their own connection.
