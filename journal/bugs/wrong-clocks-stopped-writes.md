# Wrong clocks stopped writes

## Two clocks that are behind

**How it showed.** While two of a shard's clocks were 2 minutes behind, every write from a right client failed as `FUTURE_REQUEST_ID`.

**Cause.** A leader refused an id that was over a minute ahead of the median clock. That refusal only bounds how long ids are kept.
Taking effect at most once rests on the forgotten dates, and not on it.

**Fix.** One voter's clock is enough to vouch for an id, up to an hour beyond the median. That of a voter which is down counts too, carried on from its last beat. Stamps
still go by the median, so nothing expires earlier.

**Tests.** The stories `beside_dead::two_replicas_whose_clocks_are_behind_resume` and `clocks::an_id_that_only_one_clock_vouches_for_takes_effect_once`.

**Cost.** One clock that is up to an hour ahead now lets in ids that are as far ahead, such as those that its own node makes. They stay on disk until
their dates have passed, at about 40 bytes each.

**What failed.** With no such limit, one node whose clock was a day ahead had its ids kept for a day, which a cluster test rightly forbids.
Two clocks that are far behind look just the same.

**What is left.** Two clocks that are over an hour behind. If no clock that the leader has heard is right, as when the two restart while the third is down, it sees just what it
sees when a client is fast. The API promises to refuse that client, or anyone could have ids kept for ever.

## Dates that come a second time

**How it shows.** After all clocks step back by more than `request_id_window`, or have been ahead together for long, fresh ids are refused
as `EXPIRED_REQUEST_ID` while dates that the shard has forgotten pass again. All clocks agree meanwhile.

**No fix in the servers is safe.** Take runs in which a shard applies the same puts, under different ids with the same dates, and then the clocks go back.
Until the step, each looks like a cluster with right clocks, whose memory of ids must not grow for ever. So after long enough there are more sets of ids that
it may have applied than states that it can be in, and two different sets, A and B, leave it in the same state. Let *x* be in A and
not in B, and let the step be to its date. Then *x* arrives: in one run as a retry that was held up on the way, and in the other as a fresh write. The shard, its
clocks and the request are the same in both, so it gives the same answer. To apply *x* runs a write twice in the first run. So it must refuse in both.

| Option | Why not |
|---|---|
| Keep ids for longer | That is `request_id_window`, and any step beyond it does the same |
| A filter of forgotten ids | It fills, and then refuses everything as now |
| The client says that an attempt is its first | That attempt may be the one that was held up, behind its own retry |
| The refusal names a date that is free, and the client makes a new id with it | Safe after a first attempt only. It changes the protocol and every client, and does nothing for ids that callers make |

The marked test is `fresh_ids_are_taken_after_every_clock_has_stepped_back`, in `shard`.

## Clocks that stay ahead

A shard believes a step forward of most of its voters' clocks once it has lasted an hour. A right client then looks like one whose clock is slow, and its ids
were refused as expired.

**Fix.** One voter's clock vouches for old ids too. The leader lengthens the window in its stamps by as much as the slowest voter is behind, unless that is over an
hour more than the window. The window has always been part of the stamp, so replicas agree and no format changes. The forgotten dates still refuse every retry that they did.

**Tests.** The stories `clocks::a_right_client_writes_while_two_clocks_stay_ahead_and_its_retries_take_effect_once` and `clocks::one_clock_that_is_far_behind_keeps_no_id_for_longer`.

**Cost.** One clock that is up to 70 minutes behind has its shards keep ids for that much longer, at about 1 GB of disk an hour for 15,000 writes/s on a node (projected). In memory that is only the engine's 200 bytes for each MiB.

**Rejected on paper.** With no limit, a machine that boots in 1970 would have its shards forget nothing. Stamping the slow clock's reading does that too, and misdates records.

**What is left.** All clocks ahead, or two by more than that limit, or a leader that has not heard the right one. That is also so for a moment while the right node links again, and a write
stamped then makes the shard forget every id that is past the others' window. The marked test is `right_ids_are_taken_while_most_clocks_stay_ahead`, in `shard`, where no voter is right.

## The shard names a date

A review proposed the last option of the table above for all three cases.

**Fix.** Both refusals carry `usable_date_ms`: the shard's clock, or the end of the forgotten dates if that lies among them. A leader takes an id of just that date however far ahead it is.
The three clients, the commands, imports, restores of a partition and the gateway then send the write again with a new id, if they made the old one and none of its attempts is in doubt.
A forwarding node leaves the date out once an attempt of its own is in doubt, and nodes of 0.2 never pass it on. What a command does is unchanged, so no format is.

**Why no write runs twice.** Every attempt with the old id has been answered with a refusal, and the last one took no effect either. Nobody else has that id. An attempt that was given up unanswered counts as in doubt.
This assumes that nothing between a client and a node repeats a call by itself. A proxy that did could hide an attempt, if the first copy was applied and the second refused for its date.

**Tests.** `clocks::a_shipped_client_writes_though_every_nodes_clock_has_always_been_wrong`, `a_write_gets_a_new_id_only_if_no_attempt_can_take_effect`,
`no_date_for_a_new_id_is_passed_on_after_an_unknown_outcome`, one each in Go, Python, `shard` and the gateway, and three stories in `clocks`.
In the simulator's seeds from 4,000,062,000,000 clients redate too. The history keeps one record for all of a write's ids, so the judges see a doubled one.

**Cost.** While clocks are wrong each write takes two round trips, and an expired one takes two entries of the log. Ids that are dated by clocks which are ahead are forgotten in their turn, so those dates repeat for callers' own ids once the clocks are set.
While dates repeat, the new ids all have one date, and stay on disk until it has passed. Each write then costs a read, and the speed of that was not measured. Rust's `Error` has a further variant, which no call returns.

**Changed in review.** The first version made only one new id. But a date that the log named may not suit a leader whose clocks disagree, so it now makes up to three.
And Python's pipeline took an id for its own unless told otherwise, so one forgotten argument would have replaced a caller's.

**Not taken.** Keeping the offset in the client saves the round trip, but shards differ, and it would go on dating ids wrongly after the clocks were set. Searching for a date by halving needs no new field, but a node of 0.2 can hide an attempt behind `EXPIRED_REQUEST_ID`.

## No fix exists for a caller's own id

Nobody but the caller knows whether such an id was sent before, so no client may replace it. The shard must then take it or refuse it, and in each case two runs look the same:

| Entry | It must be taken | It must be refused |
|---|---|---|
| `clocks-behind` | The id is right, and every clock that the leader has heard is an hour behind | Those clocks are right, and the id is an hour ahead |
| `clocks-ahead` | The id is right, and every clock has been an hour ahead since the founding | The clocks are right, and the id is a retry of an hour ago, whose outcome is forgotten |
| `dates-repeat` | The id is fresh | It is a retry, [as above](#dates-that-come-a-second-time) |

In the first, taking both would double no write. It would let any client have ids kept for as long as it likes, which the API promises to refuse.
A write whose earlier attempt is in doubt fails likewise, but only that one write. A plain stub can use the date as the shipped clients do.
