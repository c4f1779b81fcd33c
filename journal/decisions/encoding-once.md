# Encoding each multi-append once

Four rules were modelled. The host has the first two, [in a simpler form](#what-was-built). The third was built and removed, and the fourth [was built later, in another form](pieces.md).
The study expected a fifth of the CPU, and [the gain is much smaller](#what-each-part-gained-measured).

## The problem

A write is encoded for each follower, copied into three replicas' logs, and encoded again for each of three WALs. It touches a replica about ten times.
The design study put that at 8.3 of 29.5 µs. Its prototype sent the same bytes everywhere, touched a replica only to apply, and saved a fifth of the CPU.
But it went round the Raft log, and answered wrongly whenever a leader moved. So we modelled the design before building it, under [the same faults and checks](multi-append-model.md).

## The design that was modelled

The [seven rules](../../docs/internals/replication.md#why-it-is-safe) stand. These are added.

1. **An append names a recipient on each of its shard's nodes, or none.** Shards with the same nodes share a multi-append, and each of those nodes gets the same bytes.
   A follower that lags is named by none, and passes over the append without a word. The mark of rule 7 belongs to the recipient. An acknowledgement counts only for a recipient.
2. **A node logs a multi-append whole, in one record with the positions that it did not accept.** Those are its exceptions and what it passed over. Every reader of the WAL skips them.
3. **Entries stay *loose* in their multi-append, and are applied from there.** The row still has the term, the last entry, the commit index and the followers' progress.
   A replica *gathers* its loose entries before `raft` runs, before a checkpoint saves it, and before a multi-append that holds an unapplied one is freed.
   Numbers die with a session, and loose entries do not.
4. **A multi-append with a large value travels in pieces.** Each piece has the number and its place. The follower joins them in memory, and checks, logs and acknowledges only the whole.
   Other shards' multi-appends pass it, and its own shard's wait behind it. Pieces die with the session at both ends.

## The model's options

| Question | Chosen | Not chosen, on paper |
|---|---|---|
| Where is a follower's progress? | In the row, raised by each acknowledgement. That is two prefetched lines for a write: about 30 ns of 13 µs, by the study's cost of a line | Implied by the multi-appends that are still unanswered, as the study proposed. Every way of dropping one would then have to correct the row, or a follower would be credited with entries that it never had |
| How are followers named? | One recipient for each node. A learner that replaces an emptied voter stays on the fast path, so a rebuild does not make every write dear | Not at all: `CheckIgnoresReplica` loses a write. Only the two voters: a rebuild would put all of a node's shards on the ordinary path |
| What does a returning node get? | The bytes, with no recipient | Exceptions, which would cost a visit and a reply for each write while the node is busiest |
| What does a follower log? | The whole, with the skipped positions | A copy without them, which is the second encoding that we want to be rid of |
| Where are large values cut? | On the link alone | In the log too. Replay, catch-up and `recover` would each meet half a value |

## The model's run (measured)

```sh
FLOTILLA_MODEL_RUNS=1000000 cargo test --release -p flotilla-multiraft --test model -- --nocapture --test-threads 1 design
```

No check failed in 1,000,000 runs of 269 million actions. In 250,302 of them the faults ended, and a busy shard had to return to the fast path, with and without large values. In some of those a node stayed dead.

| Reached | Times |
|---|---|
| Writes answered | 21,732,292 |
| Appends passed over | 5,358,522 |
| Entries applied while loose | 24,655,499 |
| Gatherings before `raft` | 20,227,440 |
| Large values joined | 4,545,060 |
| Multi-appends that a later one had passed | 4,401,693 |

All 55 earlier bugs are still caught, and so are 14 new ones.

| Rule | Bugs, with the first seed that fails |
|---|---|
| 1 | `AckCoversPassedOver` 0 |
| 2 | `PassedOverIsLogged` 0, `ReplayTakesSkipped` 0, `ScanTakesSkipped` 69,221 |
| 3 | `OrdinaryAppendDoesNotGather` 0, `CheckpointMissesLooseEntries` 13, `EvictionTakesUnappliedEntries` 20, `LooseEntriesDieWithSession` 1 |
| 4 | `PieceIsAcknowledged` 0, `PieceIgnoresNumber` 13, `PieceIgnoresPlace` 1, `PiecesOutliveSession` 21, `UnsentPiecesOutliveSession` 16, `AppendOvertakesOwnShard` 0 |

## Wrong guesses in the model

- **We took it for harmless if a catch-up's scan read skipped appends,** since an entry is sent only if the log holds it. 2,000 runs agreed, and the long run did not.
  Nothing was lost, but a shard did not return to the fast path in time. Its leader had refused many appends as a follower and then taken them by the ordinary path, so the scan would find each twice.
- **The first check of pieces could not fail.** With three pieces, the last left in the same frame as the shard's next append, so nothing overtook it and `AppendOvertakesOwnShard` escaped 200,000 runs. There are now four.
- **`UnsentPiecesOutliveSession` took 108,396 runs** until it had a story: an old piece's number confirms a deposed leader's new read.

## What was built

**One encoding** (`9ba306f0`). An append names its recipients by node, and depends on no other append. So its bytes can be cut and joined anywhere between two appends, and two of the model's rules fall away.

| The model | The host | Why |
|---|---|---|
| A follower that lags gets the bytes, and passes over them | Appends share a multi-append only if they go to the same workers of the same nodes. A link's list is several multi-appends joined | A returning or congested node would have been sent, and have logged, what it could not use |
| A follower logs the whole, with the positions to skip | It logs each stretch that it accepted, as a slice of the frame. That is no second encoding, as we had feared | No reader can forget to skip. An append that was refused for want of room takes none, and one whose seal failed is never on disk |

The same commit makes one append of a shard's writes in a firing, and judges the members' clocks and disks once for them. A lone write's record is about eight bytes longer.

**Fetching in groups** (`69bf7eb3`). The fields that the fast path uses lie together, a leader's one proposal needs no buffer, and each stage of prefetching is done for 32 replicas at once.

**Loose entries** (`a1770e78`, removed by the next commit). A replica's cache was a counted slice of the frame until it had to change. Readers could not tell, so nothing had to gather before `raft` or a checkpoint.
In a profile of the host alone, taking and dropping the references cost about as much as the copy that they saved.

## What each part gained (measured)

Four builds ran side by side on a quiet host, three times, with `benchmarks/compare/side_by_side.py`. Each had three nodes of two cores, a plain build and data in memory. Each column includes those before it.
Figures are µs of CPU for a write over all three nodes, or the median ratio to that, with ranges.

| Case | Before | One encoding | Fetching in groups | Loose entries |
|---|---|---|---|---|
| `chat`, 40,000 shards, 140,000/s, 20 s | 30.0 (29.9-30.2) | 0.99 (0.99-1.01) | 0.99 (0.97-1.00) | 0.99 (0.98-0.99) |
| `puts`, 12 shards, 300,000/s, 10 s | 15.4 (15.1-22.7) | 0.93 (0.88-0.94) | 0.92 (0.84-0.94) | 0.93 (0.82-0.95) |
| The host alone: `examples/turns 40000 1 100`, 18 figures each, in µs | 6.7-7.9 | 6.5-7.4 | 6.8-7.5 | 6.7-7.9 |

Every build held `chat` three times. Every build missed the first run of `puts`, which was the machine's first. The old one held one of the other two, and the rest held both.

A second series offered more, so that nodes rested nearly all that they could. **No build held any of these.** The last column is a later build, with that day's work on snapshots and the front end.

| Case | Before | Both that were kept | With loose entries | Later |
|---|---|---|---|---|
| `chat`, 200,000/s, 15 s. All was served | 24.1 (23.3-25.7) | 0.97 (0.95-0.99) | 0.98 (0.98-1.02) | 0.97 (0.94-0.98) |
| `puts`, 12 shards, 420,000/s, 10 s | 15.5 (14.7-15.9) | 0.84 (0.78-0.90) | 0.83 (0.81-0.95) | 0.91 (0.83-0.98) |
| Thousands served a second | 343-366 | 388-418 | 382-391 | 366-395 |
| `puts`, 400 shards, 420,000/s, 10 s | 14.6 (14.1-15.8) | 0.83 (0.82-0.87) | 0.88 (0.83-0.88) | 0.85 (0.83-0.87) |
| Thousands served a second | 357-403 | 415-420 | 418-420 | 412-420 |

The old build refused more writes, and refusing takes CPU, so these ratios flatter `puts` somewhat. The targets, 13 µs for `chat` and 600,000 `puts` a second, are far off.

## Wrong guesses in the code

- **That Raft's share, 8.3 µs, could nearly all go.** The prototype had no deadlines, ticks, marks, retries or clocks to judge. In our profile all of Raft's bookkeeping took 29-32% of the loops, spread over twenty functions.
  Encoding and copying took about 6%. The rest of the loops is applying (19%), reading (12%), parsing and replies (12%), sockets and ticks.
- **That fewer cache lines would be cheaper.** A follower's append went from about 14 lines to 7, and its prefetch took 2.9% of the host where it had taken 2.7%. One line cost nearly half as much as seven.
  So the price seems to be paid for each page. This machine has no counters to confirm that.
- **That fetching in groups saved 15% of the host.** It did on a machine that a hundred other threads were using: 6.0-7.1 µs against 7.2-8.0, in single runs. On the quiet host it saves nothing. It stays, since it is the shorter code.
- **That CPU at a fixed rate is the steadiest figure.** It is steady because a node [rests](periods.md) less as soon as it has CPU to spare. In the runs above that kept up, every build used 68-77% of its cores, so a saving there goes into more turns.

## What was not built

**Dense rows, apart from the replicas.** Fetching the replicas themselves takes 3-4% of the loops now, and a row would still have to be fetched. Every fact would have two homes between gatherings,
and every report would have to know which was current. This was decided from profiles, and not by building it.

**Large values in pieces.** The model has no sizes, so it did not show three things that the host must settle.

- A piece in each frame is no pace at all. Frames leave faster than a narrow link takes them, so the pieces would queue in the socket ahead of small writes, as the whole does.
  A fixed window would slow large values on a long, wide link. The pace must come from the transport, which knows when its socket has room.
- A ping that passes the pieces is answered, and `raft` then sends the whole value again by the ordinary path. So that shard's ordinary messages must wait behind its pieces too.
- Followers replace a leader whose link alone is too narrow for a large write, because its heartbeats are held up. With pieces they would pass, so that rule needs a new signal.

Replies to such lists also come late, and `Outstanding::on_reply` takes a reply as proof that earlier lists were lost.

## The planted bugs

Of the model's 14, the ten of rules 3 and 4 have no code to be planted in, and the other four cannot be written as they are. These eight stand for them, and each was seen to be caught.

| Caught by | Bugs |
|---|---|
| One of the first 24 seeds | `exception-is-logged`, `accepted-stretch-is-cut-short`, `multi-append-is-not-logged-by-its-leader`, `replay-skips-accepted-appends`, `scan-misses-appends` |
| A unit test | `ack-covers-another-recipient`, which escaped 24 seeds; `recipient-takes-anothers-mark`, which escaped 300; `append-goes-to-a-node-that-it-does-not-name` |

The older `check-cuts-tail` escaped 1,000 seeds afterwards, and now has a test of its own.

## Tests that the new lengths disturbed

- Seed 1100045093 now shows `crawling-candidate` on a link of 16 KiB/s, and is marked. Its stall is in an election, with no multi-append in it.
- The story of crawling checkpoints wrote about what its slow disk could take. The node now became congested one batch sooner, refused nothing after 1.4 s, and led on. With writes twice as large it gives way in ten seeds of ten.
