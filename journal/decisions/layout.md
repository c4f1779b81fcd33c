# The layout of a shard's data

## The problem

An engine is qualified once, so the keys had to be settled before the engines were compared, for everything that a shard will be
asked to do. Four things were wrong with format 2:

- Keys had no token, so a shard could be neither split nor restored into another count without rewriting it.
- Each record had its own key. Records were 41-45% of the keys that checkpoints and merges handled (design study).
- A maximum age took a write for each log, and then a sweep that read each log and wrote it a trim mark. `chat-steady` has 10 million logs.
- Nothing could be erased, dropped or listed, no key could expire, and records had no date.

Two rules bound every choice. Appends and puts stay blind. And an answer depends only on the commands, never on what one replica has compacted.
The keys are drawn in `crates/shard/src/keys.rs`. The rivals below were weighed on paper, except where a commit is named.

## Marks are stored twice

A *mark* says that data is gone: a log's trim mark, a dropped prefix, a dropped partition. A reader wants it beside the partition's items,
so that one scan loads both. Compaction wants all the marks together, in the order of the records, to read ahead through them.

| Option | Why not |
|---|---|
| Only beside the items | Compacting records would read every item, or make a lookup for each room |
| Only in a space of their own | Loading a room's row would take two scans |
| In the stream that they condemn, like range tombstones | A mark would free nothing until it had been merged down to the data. RocksDB's filter ignores snapshots, so it would also cut holes in older views |

Marks are one write in a thousand, so the copy costs nothing that we could measure. The mark of a dropped prefix goes when the last key
that it hides has gone. That of a trimmed log or a dropped partition stays, since a subscriber must always be told.

## Packs

A pack is keyed by its newest position. So the key alone shows that it is all trimmed, trimming part of it keeps the key, and both "the
latest" and "from here on" are one scan. Only "before here" needs a second.

An append does not know the position before it, so nothing in a pack shows which pack is its neighbour. Packs are joined only among runs
that are adjacent in age. A snapshot breaks even that, since it arrives newest first and appends follow. Sending it oldest first would need
backward scans, which engines do badly. So a byte says how a pack arrived, and the two kinds are never joined.

An erasure is a mark, and compaction rewrites the pack. Rewriting the pack when the command is applied would fail, because replicas pack
differently, and a merge under way may be changing the key.

## Ages without sweeps

A record carries the shard's time, and is hidden once that time has passed its age. No command, read or mark is needed for a log, and a busy
shard needs no command at all. Sweeps are gone for a log's own age too.

| Option | Why not |
|---|---|
| Sweeps, as in `d949b89` | A read and a mark for each log, in each sixteenth of the age |
| A floor position for each rule | It needs a table from times to positions, and a header write each time that it moves. A subscriber of a quiet room would be told that it had missed records when it had not |

To tell a subscriber the truth, compaction keeps each log's newest expired record, without its value. That costs about 50 bytes for each log,
for ever, and means that a run of records cannot be dropped unread.

Raising an age must bring nothing back, so the time that the old age had reached is kept. For rules that is harder than it looks. A log that
had its own age while a rule was raised must not be expired by the old rule when it later gives that age up. So each list of rules has a
generation, and a log notes the one in which it joined. What is kept grows only with the number of different scopes whose rule was removed for good.

An idle shard must tick for its time to move. **My first version knew only the magnitude of each age, and ticked about 30 times after a
lone append.** Two stories failed, because the cluster never went quiet. A header now holds the bounds of the ages and of the latest burst of
appends, so a lone record costs one tick.

## Dates

A record's date is the wall time of its command. After a wrong clock dates do not rise with positions, so bisection alone fails. Each record
therefore has an *era*, which counts the steps back of over half a second, and a read bisects one era at a time.

| Option | Why not |
|---|---|
| Dates that never fall | A clock that was a year ahead would date a year's records wrongly |
| A list of the steps in the header | It must be bounded, and once a step was forgotten, the answer would depend on the packing |
| A table from dates to positions | An entry a minute for each of 40,000 shards is 58 million a day |
| Start after the last record dated earlier: `e774da4` | A clock that was behind hid every record before it. One that was ahead showed its records to whoever read from just after the repair |

A read now starts at the first record dated late enough, unless the shard's time proves that its clock was ahead. If the log's *newest* record
was dated by a clock that was behind, earlier ones are still passed over, until the log's next append.

## Measured

On a machine loaded by other work, so only CPU time is given. `crates/shard/examples/chat.rs`, in the shipping profile, with 3 million
writes and no reads. The two versions ran side by side, twice. It has no prefetching, so it overstates what a node pays to apply.

| µs a write, for one replica | Shards | Format 2 | Format 3 |
|---|---|---|---|
| Applying | 400 | 0.75, 0.90 | 0.91, 0.93 |
| | 40,000 | 1.25, 1.27 | 1.27, 1.43 |
| Committing to RocksDB | 400 | 0.40, 0.42 | 0.40, 0.41 |
| | 40,000 | 0.50, 0.48 | 0.50, 0.50 |

A third pair, at 400 shards, applied in 0.81 and 0.80. So applying is between unchanged and a tenth dearer. Both profiles are mostly waits for memory.

The shared parts alone, in a throwaway harness, over 2 million `chat` writes in eight checkpoints:

| µs a write | 40,000 shards | 40,000, with an age | 400, with an age |
|---|---|---|---|
| `Checkpoint::write` | 0.27 | 0.28 | 0.17 |
| One pass of the compaction rule | 0.07 | 0.11 | 0.08 |

A filter now holds a partition and not each of its items, so that it can serve a scan. With the old row cache that made a get on RocksDB dearer:
3.5 µs against 2.0 at 40,000 shards, in one run of each.

## Checked

The reference model removes data at once and has no marks. Of 15 bugs planted by hand in the new code, the shard's tests caught 13. The two that
escaped show only when some runs are compacted without the others, which the engine in memory never does. `garbage/tests.rs` now does.

## Left for later

- A restore takes its range from one wider shard. Merging several would need their shard times brought to one origin.
- The first read after a large drop or a mass expiry of keys steps over what compaction has yet to remove, as it would over tombstones. (It turned out to be every read: see [removals](removals.md).)
- The name of a dropped log or partition stays in its mark.
