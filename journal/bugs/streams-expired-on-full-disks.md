# Streams in use expired on nearly full disks

**Found by** an independent test (GC2, GC5), after the fix of G10.

**How it showed.** A gRPC writer was refused as `DISK_FULL` for 14 s, and its stream, with a TTL of 8 s, lost 22 of 27 records.
Below half of the reserve, 2,500 of 3,000 streams expired under live readers, and reads got 429.

**Cause.** A use counts only if it is written. Only a gateway wrote one after a refusal, and that came out of the ration for deletes, which allows about 100 a second.

**Fix.** A shard's time stands still while it has no room for puts and holds a stream that uses renew. That is the rule for outages: time in which nobody can prolong a thing does not count against it.
The header notes when the last such stream ends, so other shards, and this one afterwards, are as they were. A read is served though the ration refuses its renewal.

| Option | Why not |
|---|---|
| The leader logs a use for each refused append | A new command, out of the same ration. It mends only the first case |
| Longer renewals while disks are full | The first round of 3,000 still takes longer than a TTL of 30 s |
| A second clock for streams alone | Every reader and compaction compares an expiry with the shard's one time |
| Renew each stream as it falls due | A shard has no index of what expires when |
| Stop the time of every shard that has had a stream | Almost any use of a gateway makes one, and ageing is how a full cluster gets room back |

**Cost.** In such a shard nothing expires until there is room: no key, and no record by its age. If every shard has such a stream, a full cluster no longer frees itself, and an operator must trim, lower an age or add space.
The header grows by a varint, in format 6.

**Test.** `a_stream_outlasts_full_disks_that_refuse_its_writer_and_expires_afterwards`.

**Wrong guess.** The first version looked at the disks only when a node's health changed. After a restart the shard learns of its stream later than that, from its log, and the test caught it.

## A deleted stream stopped time for good

An independent test (KB3) deleted a stream with a TTL of a day, and then filled the disks. The header's note stayed, and time could never reach it, so records that would have made room never expired.

**Fix.** A write that may have removed a stream sets a flag in the header. A leader that has no room and finds the flag logs a [review](dated-stream-ended-early.md#when-the-gateways-clock-was-ahead-too), which reads the logs' states and notes when the last stream with a TTL really ends.
Time stands still until then, so no live stream can be lost.

**Cost.** On full disks, a review at most every 10 s while keys are being dropped.

**Tests.** `a_deleted_stream_does_not_stop_time_on_full_disks`, which has lost its mark, and `a_review_finds_that_the_last_stream_with_a_ttl_has_gone_and_no_sooner`.

**Tried, and undone** (`50c492304`). The leader stopped its measure only once it had refused what might be a live stream's use, and only for as long as any stream had left.
An independent test (SB3) then lost a stream with a TTL of 12 s under a writer that came every 9 s: a refusal bought only the remaining life. A new leader also forgot the refusal, so two drains did the same. The loss is worse than the delay.
A refusal would have to buy a whole TTL, and be logged.

A count of streams in the header was the other option. Expiry writes nothing, so one expired stream would have kept the count above zero.
