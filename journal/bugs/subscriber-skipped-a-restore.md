# A subscriber of a blank cluster could skip what was then restored

A subscription's cursor moves on with its shard's counter, even when it is sent nothing. A restore first moves every shard to its epoch,
and then claims them one by one. A subscriber that heard of progress in between held the start of that epoch. The restored records lie below it, so on resuming
it skipped them all, and a watch was told that nothing had changed. If the cursor was of an earlier epoch, as after an interrupted restore, it was refused for good.

It was found by reading. The tests show the skip on one shard, and the refusal with real processes.

| Option | Verdict |
|---|---|
| Start the restored span a little later, so that the cursor is refused | A follower that asked for the whole log would have to be told to start again |
| Claim every shard before the epoch rises | The map must go first, so that a later recovery begins above the shard |
| A shard that is still blank reports its progress as 0 | Chosen. Only such a shard can be restored, and a cursor of 0 skips nothing |

With that alone a follower would never catch up, since it would stay far behind the stored counter. So a blank shard also takes any cursor as up to date.

Tests: `the_progress_of_a_blank_shard_passes_over_nothing_that_is_then_restored` and `a_follower_of_a_blank_shard_that_has_begun_an_epoch_gets_what_is_restored`.
