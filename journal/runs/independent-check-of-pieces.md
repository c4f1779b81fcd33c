# An independent check of pieces, replays and respites

This repeats [the check of 0.2](independent-check-of-0.2.md), which predates the purge's fix `d06ef0f1`, and follows the changes up to `ab46f832`. Whoever ran it had written none of the store.
**No acknowledged write was lost or applied twice, and no answer was wrong. 13 of 106 rounds failed: one by a crash that is fixed, and the rest on time.**

The rounds took 237 minutes in all, two or three at once, mostly with fresh seeds and `-rooms 6 -rate 1500 -loops 2,3,4`.
They shared 20 cores with builds and the simulator, at a load average of 20 to 280. So they say little about time.

| Build | Rounds | Faults | Answers checked | Rounds that failed |
|---|---|---|---|---|
| `9fe974ab` | 22 | 223 | 2,214,396 | 3 |
| Twelve builds from `bcaa3a3c` to `deb8527b` | 66 | 601 | 6,121,530 | 7 |
| Two drafts of pieces, and one of the replay | 7 | 26 | 142,623 | 3 |
| `ab46f832` | 11 | 79 | 1,106,874 | 0 |
| In all | 106 | 929 | 9,585,423 | 13 |

The record also had 2,118,823 deliveries, 751,690 followed records, 8,541,657 changes of the feed and 5,807 listings. 181,334 answers came through gateways. No search after a purge found a removed byte.

## What failed

| Seed and build | What the record showed | Cause |
|---|---|---|
| 1, `5885630c` | `crowded-ids`: **all three nodes exited, at every start,** with "keys are out of order" | A checkpoint misordered the ids of an overfull millisecond. `ab46f832` fixes it. The same run passes there, and on `9fe974ab` |
| 164884423 and 530377871, `9fe974ab`; 253637510, `b26ddcd3` | A purge had not ended after a minute. Given longer, the first seed's three ended after 73, 58 and 236 s | The first two had large values, and a purge [waits for a scrub](../decisions/purging.md), which here runs every 20 s. The third had none, at a load of 200, and was not traced |
| 835467426, `9fe974ab` | A subscription had nothing new for 5 s | `subscriber-told-late`, within its narrowed mark. It did not show on `ab46f832` |
| 267460525, `b26ddcd3`; 404820840, `7c6f4381` | `crowd` outlasted its minute | Adding followers one by one took nearly all of it, at loads over 130. Side by side, `7c6f4381` took 10.9 s and `9fe974ab` 10.4 |
| 730862767, `afc14894` | `status` did not name `vouch` within 5 s | The emptied node took 5.2 s to start, at a load of 250 |
| 451571503, `0a343aef`; 743633086, `d1cbb59c` | The shards were not whole after a minute | Catch-ups were still going, at 1 to 3 MB/s, at loads of 170 to 240 |
| 90994521, a draft | Writes resumed 6.5 s after a power loss on all. A watch got heartbeats for over 5 s without an expiry | Probably the load of 200. The watch's node could send its peers only 500 kbit/s. Later rounds with `crawling-link` did not show it |
| 340014065 and 340014066, a draft | Stalls of up to 15 s with a majority, two late subscriptions, and shards not whole after a minute. **The first round's rooms were not all read back** | At a load of 250, the judge's own drives stalled for seconds. For 50 s nearly every read at one leader missed its second, while it served writes. **That was not traced, and has no marked test** |

No limit of the judge was changed.

## What the judge lacked

| Gap | Now | Can it fail? |
|---|---|---|
| No storm of plain calls was judged on its answers | `write-storm` | A client that called each timeout "not applied" was caught 502 times |
| Large values went to one shard at a time | `large-in-churn` | One that changed a large write's id at each retry was caught 5 times |
| No fault harmed the senders of an emptied disk's refill at random | `refill-in-churn` | Not shown |
| No millisecond had many ids | `crowded-ids` | It shows the crash above. **A reading of the code found that first,** after rounds without this fault had missed it |
| An id that a gateway called too old passed for any unknown outcome | It is recorded as expired | A test, with a real gateway's text |

Still not judged: all that [PROMISES.md](../../faults/PROMISES.md) lists as such, memory limits among them. Whether `write-storm` is strong enough to cause a respite is not known.
Fifteen faults of `runs.txt` were not dealt, mostly the slow and erratic ones, which judge time.

## The clients, and the second judge

On `5885630c`, the command line and the Go and Python clients passed ten scenarios with cuts, balancers and large calls. The longest wait was 3.4 s.

The second judge ran from a copy, with the Go module's new path, named fields in `Guard`, and a record's time left out of its model. Before that last change it called every record wrong, on `9fe974ab` too.

| Build | Scenarios | Found |
|---|---|---|
| `b26ddcd3` | `doctored`, `narrow-1mbit` | Held |
| `5885630c` | Ten, with large values, narrow links, log-only voters, a restore and a recovery | Held. `in-turn-snapshots` stalled for 1.6 s |
| `deb8527b` | `deep-power` and `deep-snapshots`: 40,004 calls against an exact model | No wrong answer. In the second, a follower got a heartbeat 5.03 s after a record that it lacked, just as a node woke from a pause of 5 s. That fits `subscriber-told-late` |
| A draft of pieces | `secured`: 415,640 answers | None wrong. At a load of 250, with 294 stalls of its disks, writes waited up to 13.5 s, moves outlasted 90 s, and `backup` failed at least six times with "no answer" |

## On the final code

Eight such campaigns ran side by side on `9e768d46`, with two to four loops on each node. All 14 rounds passed, with 124 faults and 1,121,063 answers, in 34 minutes between them.
