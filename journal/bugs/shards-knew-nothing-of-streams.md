# Other clients broke a stream's rules, since shards knew nothing of streams

What it says of streams of format 5 is superseded by [doubtful-streams](../decisions/doubtful-streams.md).

**Found by** an independent test (G23, U3, U4, OA1) and a review (H41, J24).

**How it showed.**

- After gRPC had dropped a log and begun it again, an old producer's posts got 204 and were not stored (U4).
- A stream that only gRPC appended to lost its records after a leap of the date (J24). So did one that was restored from a backup older than its TTL: 50 of 50 (OA1).
- A closed stream took appends from gRPC and `/v1/batch` (G23).
- An expired stream's records could be read until a gateway was asked for it (H41, U3).

**Cause.** Only gateways kept the rules. They could neither see nor refuse another client's write, and judged it afterwards by wall-clock dates.

**Fix.** From format 6 on the shard keeps them, in `shard/src/apply/streams.rs`. It reads the keys that gateways already write, so there is no new call, and a gateway need not know the format.
A write that changes one of those keys notes in the log's state when `alive` runs out, and the records expire at that moment as they would by an age. Any append renews `alive`, or is refused if the stream is closed.
The first append after the end drops the stream's keys, so the gateway's judgement by dates finds nothing left to judge. That judgement stays for streams of format 5.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| New mutations that close a log or give it a lifetime | A public feature, and a gateway would need a second path for clusters that refuse them. A partition's restore would have to carry them |
| A new key with the terms as one number | A gateway of 0.2 would change `config` and leave that key behind |
| Read `config` at every append | A cold room would cost a read from disk. A filter answers for the state of a log whose partition has no marks |
| Note the stream in the log's state, and read its keys only then | |

**Wrong guesses.** The first design had no dates in the shard. An outage can hold `alive` past a stream's date, and a record appended in between would have expired with it, so such an append now leaves the stream to the gateway.

**Tests.** `shard/tests/shard/streams.rs`, and five cluster tests in `gateway/` that lost their marks. One of those waited for `alive` to lapse under appends, which no longer happens, and now waits for longer than the TTL.
Four tests of the judgement by dates now run on the fixture of format 5.

**Cost.** In a shard that has ever had a closed stream, one with a lifetime, or posts to a log with no type, no append is blind: it needs its log's state. That is a fetch after each checkpoint if the partition has marks. It was not measured, and a shard's budget for reads does not count it.
Another client's append to a stream with a TTL also puts `alive`, which takes a version and shows in the feed. Such a shard's backup needs a cluster in format 6.

**What is left** is `streams-of-format-5`. Replicas of 0.2 cannot keep these rules.

## What the first fix got wrong

An independent test then broke it. Each row has a test in `shard/tests/shard/streams.rs`.

| Id | What went wrong | Now |
|---|---|---|
| GB1 | A restore's batch that read over 16 MiB stopped every replica, at each start too: the rules used facts that the fetch had left out | The limit is checked before any fact is used |
| GB2 | Any batch that was first guarded on `flotilla/restore` passed for a restore's | It must also end by changing that key |
| GB3 | After a drop of all keys the log still expired. I had thought that harmless, but reads no longer renewed it | Such a drop looks through the states of the partition's logs, however many, and frees the streams. With over 4,096 that can expire, it is refused |
| GB4 | `alive` always outlasts a date by some milliseconds, and an append in those left all the records behind | If the two agree within 5 s, that append ends the stream. Clocks that are ahead can so drop it 5 s early |
| GB5 | An import that put a closed stream's keys first could not add its records | An import's writes are not refused. A mirror of the feed must put those keys last |
| GC7 | So any import could lengthen any closed stream | Only one that guards on the stream's `config` is let in. The command does so once it has found that very line among the keys that imports gave the room. It costs a closed stream one refusal and two reads |
| GB6 | A batch that trimmed all and appended made a log with no type forget its producers, though nobody saw it empty | Within a batch, only a drop ends it |
| GB7 | An append to 4,000 ended streams held every node for up to 65 s, since each drop went through all the batch's facts | The facts of keys are kept in order |
| GB9 | A drop of an expired stream's log forgot its end, so the gateway took later records for the stream's | That drop takes the stream's keys too |

An independent test (LB2) showed that GB3's fix refuses a drop that 0.2 makes, even one that matches no key, and blamed guards for it. 
Now only the streams under the prefix count, and they are freed from the states that the search has read, with no read of their keys. Each counts 128 bytes and its names against 16 MiB, which is about 120,000 with short names.
The tests are `all_keys_can_be_dropped_beside_thousands_of_streams_that_can_expire` and `a_drop_frees_only_the_streams_under_its_prefix_and_keeps_what_else_its_batch_did`.

Beyond that the drop is made, and the shard's time stands still until [reviews](dated-stream-ended-early.md#when-the-gateways-clock-was-ahead-too) have freed the logs, at most 2,000 a second. Other TTLs in the shard are late by that time.
The test is `all_keys_can_be_dropped_beside_streams_whose_names_come_to_megabytes`. Neither of these was built:

| Option | Why not |
|---|---|
| No limit | The drop writes a state for each stream at once, on every replica and at each replay. Millions would take a small node past its memory at each start |
| One mark that readers apply to the states | A stream is freed only by a drop between its note and its end, so every such drop's time would have to be kept. Reads, compaction, the feed and snapshots would all need them, and a mistake in any loses records |

## What can be done for streams of format 5

`streams-of-format-5` has two parts.

**Until the upgrade is finalized, no fix exists.** A replica of 0.2 must reach the same state from the same entries, so no shard can refuse, renew or expire by a stream's keys. A gateway can only read afterwards, and these pairs of runs read the same:

| Run | The other | They need |
|---|---|---|
| A stream with a TTL of 100 s is made at 0 s. gRPC appends at 120 s, the shard is down from 125 to 175 s, and a gateway is asked at 180 s | The outage is from 25 to 75 s. Dates, keys and the shard's present time are the same, and no call shows a record's own shard time | The first records gone, or kept |
| gRPC drops a log with no type, and appends | It appends, and trims all that came before | A repeated post stored, or taken for a duplicate |

An append to a closed stream is acknowledged by a leader of 0.2 before any gateway can hear of it.

**Afterwards the streams are noted.** `upgrade --finalize` waits until every node has the format, lists all partitions, and changes a key of each stream that has rules (`gateway/src/stream/adopt.rs`).
A stream with a TTL gets all of it again, since other clients' appends had not renewed it.
The first version took a dated stream's `alive` at its word, though a gateway of 0.2 with a fast clock makes it too short. The second worked it out afresh, which shortened a right one if the clocks were ahead just then (TE4). Now the shard lengthens a short one as it notes it.
At first it also cleared away the streams that had surely ended, as a gateway would. An independent test (TE5) had loaded history into such a log, with its own dates, and finalizing removed it. Now it removes nothing.
A gateway that is asked still does, as that of 0.2 did: with no `used`, an early date cannot be told from an early record. That is marked, in `history_that_follows_a_dated_stream_of_0_2_outlasts_finalizing_and_a_gateways_look`.
The test is `finalizing_holds_every_client_to_the_rules_of_the_streams_of_format_5`.

It passes over a stream that has ended, and one with a record that may have come after its end. That is the first pair of runs above, and a note would make those records expire.
**Wrong guess.** My test made its streams with this release's gateway. An independent test (TE1) used that of 0.2, which writes no `used`, so every stream with a record is passed over once `alive` has gone.
No fix exists for those. In a quiet shard, a stream that was made with a record has the same keys, versions and dates as one that was made empty, expired, and then took an append. The record must go in the first, and stay in the second.
A producer's key proves that the stream was alive at that version, but a restore or an import gives keys new versions, so that was not built. The command now names them, and the marked test is `finalizing_clears_away_an_expired_stream_that_a_gateway_of_0_2_made`.

It costs a scan of each partition, 64 at a time, and the rules hold for a stream only once it has got there. The time for a large cluster was not measured. A restore does not run it.

A shard could have done it alone, but that is a seek in each partition of every shard at one moment, and a shard cannot judge by dates as a gateway does.
Reading `config` for each append to a log with no note would hold at once, but makes every append to a cold room wait for the disk, for good, in each cluster that was ever in format 5.

