# A gateway never judges which records were a stream's

It supersedes the judgement by dates in [shards-knew-nothing-of-streams](../bugs/shards-knew-nothing-of-streams.md), and the slow gateway in [dated-stream-ended-early](../bugs/dated-stream-ended-early.md).

## The problem

Under 0.2 a stream's date passed, and history with old dates was loaded into its log. After the upgrade, one `HEAD` deleted that history. An independent test showed it on real processes.

Shards of format 5 did not end a stream's records, so the gateway did, when it was next asked. It had to tell the stream's records from later ones by their dates and a log of last uses. That took about 200 lines and many fixes, and the earlier entry proves that it cannot always be right.
The same judgement also ran in format 6, for a stream whose date had passed during an outage.

## The rule

A stream with a lifetime has ended once its key `alive` has gone. If its shard knew of it, the records went at that moment. So **an ended stream that still has records is doubtful,** whatever their dates, and whatever format made it.
A gateway answers 409 for it. Only a `DELETE`, or `flotilla settle-streams` with `--keep` or `--expire`, changes it. The log of last uses is no longer written, which also takes two mutations out of every use of a stream with a lifetime.

The rule needs no record of whether a cluster was migrated, so it covers one that 0.3 finalized with such streams left, and any restore.

| What to answer for a doubtful stream | Verdict |
|---|---|
| 404 | Wrong if other clients' appends had kept it in use, and a `PUT` would then have to delete or inherit the records |
| Serve it as a plain log | Serves records that had expired |
| 409, with the remedy | Chosen |

| When the operator is asked | Verdict |
|---|---|
| Before finalizing, which is refused meanwhile | The search renews TTLs, so a refusal would no longer change nothing. And any tenant could hold an upgrade up |
| After finalizing or restoring, with exit status 1 | Chosen. A doubtful stream is safe at rest in either format |

A restore cannot tell from a backup whether its cluster ever had format 5, so it always searches. That is one scan for each partition, 64 at a time, after the cluster has begun to serve. It was not timed on a large cluster.

## A date that passes during an outage

The shard's time stands still while it is down, so `alive` can outlast the date by hours. Format 6 took an append in that time, and forgot the stream so that the record would stay. Under the new rule each of those would be doubtful.
So in format 7 the shard refuses the append, and keeps its note.

The protocol lets a `PUT` reuse the name once the date has passed, and that must remove the records.

| Option | Verdict |
|---|---|
| Drop the log | Loses what format 5 or 6 took after the date |
| Shorten `alive`, and let the shard end it | In format 6 any change to its keys makes the shard forget it, so an ordinary stream would become doubtful |
| 409 until `alive` runs out | Breaks the protocol after every restart |
| Ask the shard | Chosen. It already hides an ended stream's keys from the guards of a batch that appends. So a batch with the guards "absent" and "exists" never applies, and which one fails is the shard's verdict |

In format 6 the shard gives that verdict only within 5 s of `alive`'s end. So until an upgrade is finalized, such a `PUT` after a longer outage gets 409, and needs a `DELETE` first.

## Attacks

- *Format 7 notes any stream past its date.* A write to its keys would then make the late records of format 5 or 6 expire. So it makes no note for one that is already counting down with none.
- *A date passes between the gateway's look and its write.* With no note, the first records would be doubtful at birth. So a stream that has just got its keys is noted, whatever its date. A stream that is over already, or has a TTL of 0, is not stored at all.
- *A restore has brought `config` and not yet `alive`.* The gateway looks for a restore, and for `alive` again, before it takes the stream for ended.

`shard/tests/shard/stream_histories.rs` runs a model of the gateway on a real shard, through all 46,656 histories of five steps. No late record goes, and a stream that was made in format 7 is never doubtful.

**What I missed, and so had 0.3.** The search looked for the keys `config` and `bare`. The first test on a cluster that 0.2 had really made showed that 0.2 never wrote `bare`: a log with no type has only its producers' keys.
Such a stream was never noted, so after a drop of its log a post got 204 and was not stored. The earlier test had made its old streams with the new gateway, which is the mistake that its own entry warns of. Any key now counts.

**Wrong guess.** At first a stream past its date got a new note only from a batch that guarded its log as empty. I knew that a room which was restored after its stream's date would then be doubtful, and took that for rare.
A model of streams that ran against real processes, with restores, met it twice in three rounds: it is what happens to every dated stream in yesterday's backup. Now any copy is noted as its keys arrive, and an import may fill one, as it may a closed stream.
That would let the late records of an old stream expire in its copy, so the restore of a partition leaves out `alive` if the backup shows the stream past its date with no note. An import cannot see that. At first it wrote the lifetime that it was given, so an old stream's late records could go in the copy. Now an import's batch that changes a stream's keys after its date makes no note, and the copy is doubtful. A program that copies `alive` with a TTL of its own choosing still gets that lifetime.

The same model then found a second way to doubt. An ended stream leaves its `config` behind until a gateway is asked for it, and a copy of that key had no note. So another client's next append made the copy doubtful.
Format 7 now notes such a key, and an append that finds the log empty drops it first. `settle-streams` clears away the old streams that ended with no record, for the same reason.

## Clocks

A gateway turns a date into a TTL. It used the slower of its own clock and the shard's, so a gateway that was an hour behind made streams that lasted an hour too long. That looks just like nodes that are an hour ahead.
Now it asks the shard whether a few times around its own have come, and answers 503 if the clocks differ by over 5 s. That is two to four writes that never apply, where there was one write and a read.
Refusing only a slow gateway would have been enough for the bug, but a fast one is as ambiguous, and it would have needed a way to read the shard's clock.

## Typed mutations for closing a log and for its lifetime

They were not built, so the shard still reads three fields of the gateway's JSON. The reasons that the earlier entry gives still hold, and one is new.
A gateway must serve a cluster in format 6, so it would need both paths. The parser must stay for old commands anyway. And imports, mirrors of the feed and the restore of a partition all copy a stream as plain keys, so each would have to learn to carry the terms, or would silently make streams with no rules.
