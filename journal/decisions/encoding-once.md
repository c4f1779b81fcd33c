# Encoding each multi-append once

This design is in the model, `crates/multiraft/tests/model`. The host has its first two rules, in the simpler form that [the manual](../../docs/internals/replication.md#one-encoding) gives.

## The problem

A write is encoded for each follower, copied into three replicas' logs, and encoded again for each of three WALs. It touches a replica about ten times.
The design study put that at 8.3 of 29.5 µs. Its prototype sent the same bytes everywhere, touched a replica only to apply, and saved a fifth of the CPU.
But it went round the Raft log, and answered wrongly whenever a leader moved. So we modelled the design before building it, under [the same faults and checks](multi-append-model.md).

## The design

The [seven rules](../../docs/internals/replication.md#why-it-is-safe) stand. These are added.

1. **An append names a recipient on each of its shard's nodes, or none.** Shards with the same nodes share a multi-append, and each of those nodes gets the same bytes.
   A follower that lags is named by none, and passes over the append without a word. The mark of rule 7 belongs to the recipient. An acknowledgement counts only for a recipient.
2. **A node logs a multi-append whole, in one record with the positions that it did not accept.** Those are its exceptions and what it passed over. Every reader of the WAL skips them.
3. **Entries stay *loose* in their multi-append, and are applied from there.** The row still has the term, the last entry, the commit index and the followers' progress.
   A replica *gathers* its loose entries before `raft` runs, before a checkpoint saves it, and before a multi-append that holds an unapplied one is freed.
   Numbers die with a session, and loose entries do not.
4. **A multi-append with a large value travels in pieces.** Each piece has the number and its place. The follower joins them in memory, and checks, logs and acknowledges only the whole.
   Other shards' multi-appends pass it, and its own shard's wait behind it. Pieces die with the session at both ends.

## Options

| Question | Chosen | Not chosen, on paper |
|---|---|---|
| Where is a follower's progress? | In the row, raised by each acknowledgement. That is two prefetched lines for a write: about 30 ns of 13 µs, by the study's cost of a line | Implied by the multi-appends that are still unanswered, as the study proposed. Every way of dropping one would then have to correct the row, or a follower would be credited with entries that it never had |
| How are followers named? | One recipient for each node. A learner that replaces an emptied voter stays on the fast path, so a rebuild does not make every write dear | Not at all: `CheckIgnoresReplica` loses a write. Only the two voters: a rebuild would put all of a node's shards on the ordinary path |
| What does a returning node get? | The bytes, with no recipient | Exceptions, which would cost a visit and a reply for each write while the node is busiest |
| What does a follower log? | The whole, with the skipped positions | A copy without them, which is the second encoding that we want to be rid of |
| Where are large values cut? | On the link alone | In the log too. Replay, catch-up and `recover` would each meet half a value |

## The run (measured)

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

## Wrong guesses

- **We took it for harmless if a catch-up's scan read skipped appends,** since an entry is sent only if the log holds it. 2,000 runs agreed, and the long run did not.
  Nothing was lost, but a shard did not return to the fast path in time. Its leader had refused many appends as a follower and then taken them by the ordinary path, so the scan would find each twice.
- **The first check of pieces could not fail.** With three pieces, the last left in the same frame as the shard's next append, so nothing overtook it and `AppendOvertakesOwnShard` escaped 200,000 runs. There are now four.
- **`UnsentPiecesOutliveSession` took 108,396 runs** until it had a story: an old piece's number confirms a deposed leader's new read.

## What the code must settle

The model has one shard, no sizes and no checksums, so it says nothing of these.

- `Outstanding::on_reply` takes a reply as proof that earlier lists were lost. Multi-appends in pieces are answered late, and need a list of their own.
- A follower that refuses appends for lack of room must not log their bytes. If it accepts none of a multi-append it can log nothing.
- A skipped append may be one whose checksum failed. Replay, `recover` and `inspect` must not call that damage.
- One slow shard must not pin whole multi-appends: they are freed at a bound, by gathering.
- A checkpoint notes where each replica's entries lie in the WAL, and which replicas have changed. Both must come from the row.
- Proposing still reads the leader's state, to join a retry and to stamp the time. That must move to the row or to the worker.
