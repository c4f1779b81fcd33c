# A subscriber was sent a record seconds after its erasure

**Found by** an independent test (F6).

**How it showed.** A stream with a busy watch began to follow a log. A record came 2.7 s after its erasure was acknowledged.

**Cause.** A page waits until the backlog is empty, and its subscription hears of no edit yet. It was read again only if one delivery had been blocked for 0.1 s.

**Fix.** A page of records is also read again if it may have waited for half a second behind other deliveries.

**Test.** `a_page_that_has_waited_behind_other_events_is_read_again_but_a_slow_read_is_not`.

**Cost.** More reads on a stream that is behind.

**Tried, and left.** Counting from the read's beginning is simpler, but a disk that takes over half a second would then never serve a follower.

## A relayed `Follow` did the same

**Found by** an independent test, as a lead.

**How it showed.** A stub read a forwarded `Follow` at ten replies a second. It was sent a record 3 s after the erasure was acknowledged.

**Cause.** Replies waited in the 64 KiB window of the call to the leader. That call was ended only after a whole second with no read.

**Fix.** It is ended, and made again from the cursor, once its replies may have waited for half a second, which is since it was last found empty.

**Test.** `follow::a_relayed_follower_that_reads_slowly_is_not_sent_what_was_erased_meanwhile`.

**Cost.** A follower that stays behind waits about 50 ms in each half second, and the leader reads up to a window and a page again.
