# Edits, markers, and calls that older programs never see

## The problem

A trial as a new user kept a chat's messages in keys, with two indexes of its own, because a record could not be edited, erased or dated. The state machine
could already erase, drop, list, expire a key and read from a time, but no call reached any of it, and it could not replace a record or take a date.
Two things constrain the calls. A released node ignores a field that it does not know, also when it forwards: an unknown guard passed as "absent". And a released client takes
any record for data.

## Where a replacement's bytes live

A log's records are packed, up to 4,000 bytes to a key. An erasure is a small mark under its own key, which readers lay over the pack until compaction blanks the record.

| Option | Verdict |
|---|---|
| The marker at the log's end carries the new bytes | Subscribers would need no second read. But erasing the record must then find and erase every earlier marker, and a trimmed or expired record would live on in its markers |
| The mark carries them, and compaction folds them into the pack | The first plan, given up before it was written. A pack can hold about 800 tiny records, and each may be replaced by 1 MiB, so one value could reach 800 MiB. Compaction cannot split a pack, since the new keys may lie beyond the range that it was given, and a snapshot's chunk ends only between keys |
| **The mark carries them for as long as the record lasts, and the pack only ever loses bytes** | Chosen. Nothing is stored twice, and erasing a replaced record overwrites the one copy |

So snapshots and backups now carry those marks, and whatever reads marks in bulk is bounded by bytes too: compaction's window, and the erasures that a page reads ahead.
`operations::edits_drops_times_and_ttls_outlive_a_restart_a_refill_and_a_restore` replaces 17 neighbours with 1 MiB each.
The price is that a subscriber reads the record again after a marker.

## Hiding edits from old calls

| Option | Verdict |
|---|---|
| Filter the page in the front end | "The latest 10" would give fewer, and a page could be empty with more behind it. The released command takes an empty page for the end of the log |
| **The shard passes over them, and counts only data** | Chosen. Its memory is bounded, since it reads erasures 1,024 at a time. Its time is not: the first read walks every erased record in its way. It leaves each stretch of 1,024 or more in the row cache, and later reads jump over those |

`Follow` had a second way to leak. A node kept the newest records of a followed log in memory, so a follower that joined after an erasure, and was not shown the marker, would have
been sent the old bytes from there. It was found by reading, and `read_and_follow_never_show_an_erased_record_or_a_marker_at_any_node` has such a follower.

By hand, the released command, Go client and Python client read and followed a log with two erasures and a replacement, and saw only its data.
The new command against released nodes got `INVALID` for each new call or kind, and nothing was applied.

## New calls, and not new fields

`ReadLog`, `ReverseScan` and `BatchIf` repeat older calls, which looks wasteful. A flag on the old ones would have been ignored by an old node: a scan in the wrong direction, or a guard that means
"absent". New mutations are new kinds of one `oneof`, which an old node refuses, so they need no calls of their own. Replies only gain fields.

A plain `Read` gives the log's end only with the latest records, where it is free. Elsewhere it can cost a lookup, and clients' probes, which are reads past the end, must not touch the disk.

**A wrong guess:** that the new calls were done once they passed on an open cluster. On a secured one, a list names the methods that each role may call, and a method that is not on it is for
nodes alone. That default is safe, but for a quarter of an hour no user could make them as unary calls (`e3d3ad1e`).

In Python, `Record` and `Page` are tuples that programs unpack. New fields would have broken `for position, value in page.records`, so they are attributes of a subclass.

## Saying what a command did

`delete` printed "deleted" for a log's name, because a delete reads nothing. The command now guards it with "exists", which is atomic, and the same on a retry. Looking first was the other option, but a retry
of a delete that had worked would then report nothing. A failed guard names no shard, term or leader, which the JSON has always had, so with `--json` a second write that changes nothing supplies them.
A drop has no such guard, so `drop` does look first, and says only what it found.

## Listing

There is no catalogue, since keeping one would make appends and puts read. A page seeks through the names, and ends after 65,536 steps, even inside one partition that has a million dropped keys.
The cursor must then say where it was, and must not give away another user's partition. A name is put in it only if it has one of the caller's prefixes. Beside any other it is a bare token, and the roundest between
the two neighbours, because the token of a name would confirm a guess at that name. The node narrows the prefixes before it forwards, since the leader sees only that node's certificate.

Tombstones are passed over inside the engine, where the steps are not counted.

## Dates that a record brings

Reading from a time bisects each *era* of a log, and an era begins whenever the shard's clock is set back. `append_at` takes the era of the log's last record, and refuses an earlier date. Three cases needed more.

- The last record was dated in the future by a wrong clock. It would have refused every right date, so it binds nothing.
- All records have expired, and older ones are imported. The newest expired record keeps its date, and was bisected with the rest, which are now earlier. It is looked at apart.
- An earlier era's records were judged by the newest record's date, less the shard's time between them. An old date on the newest record then made them all seem earlier than they were, and a read skipped them.
  The first record of the newest era must now agree.

## A late retry dated its record

Superseded by [a second time in the stamp](../bugs/record-times-fell.md).

The independent check saw one record in 4.5 million answers whose time was 5 s before that of the record before it, with every clock right. It was exactly the time in its request id. A command's stamp has one wall time,
for ids and for records, and where the voters' clocks disagree the id decides between them. A leader that had just woken from a pause took its peers' old beats for disagreement. That was harmless while nobody saw the times.

| Option | Verdict |
|---|---|
| A record's date never goes back to that of its own id | With one node down the id nearly always decides, so a clock that was put right would not be believed |
| A stamp never goes below the last one, while the leader's clock is past that | A leader with a wrong clock would hold the reading ahead until the shard believed it, and ids would expire early |
| A second time in the stamp, for records alone | The cleanest, and it would also cover beats that a slow link delays. Not built: it adds bytes to every command |
| **While the other clocks are stale or unheard, an id that may be a retry's does not overrule the leader's** | Chosen. Commands with no id already used that reading, so nothing new is asked of the expiry of ids |

## A full disk

A drop of a partition leaves a mark for good, like a trim, and no bounded read shows whether there was anything to drop. So once a full shard has spent half of its reserve, it refuses those, and still drops keys and logs.

## Checks

The simulator's seeds from 1,000,000,000,000 on add these operations, in rooms of their own, with a model that keeps every state whole. Adding them to all seeds would have changed the story of each seed that a test names.
Of 100 seeds, a snapshot without replacements failed 44, markers in old reads 98, a halved TTL 72, and dates out of order 75.

6,000 fresh seeds gave no wrong answer, and five stalls of over 5 s. Two had a crawling link, and one very slow reads. At `199d655a`, seed 1000000202160 has a shard that waits for an election after four nodes restart, and
1000000201240 a damaged replica that stays stopped while a second node is off. None of the five was traced further.
