# A busy watch silenced a follow on the same forwarded stream

**Found by** an independent test (Q10).

**How it showed.** A plain stub read its stream a little more slowly than a watched prefix changed. Its follow got no record and no `ended` for 45 s.

**Cause.** A forwarding node discards records while its streams may be stale, and only empty streams ended that. A watch's events were never discarded, so they never were empty.

**The first fix, since removed.** Once a record has been discarded, live watches pause until the streams are empty, and then resume from their cursors. The record now comes as the watch passes its moment.

**Tests.** `crowded_rooms::a_busy_watch_does_not_silence_a_follow_on_a_forwarded_stream_that_is_read_slowly`.

**Its cost.** Such a watch got `reset` and its state again.

**Other ways, and wrong guesses.** A watch that is still being sent its state is not paused, since it would begin again for ever. So a follow still waits for that state to be read.

## A short pause then reset the watch

That cost was a bug of its own, `pause-resets-forwarded-watches`: a steadily slow reader's watch was incomplete for 17 s.

**Fix.** Follows and watches have separate calls to each leader, and take turns. So stale records are discarded without touching a watch.
Each call has a task that reads one whole reply ahead, and notes how long it has waited. Before, a large reply that came a window at a time, between a slow client's reads, could pass for fresh.
While a discarded record is read again, watches wait, for at most half a second. Otherwise a slow reader would be handed a watch's event each time, and the record would go stale again.

**Test.** `prompt_readers::a_short_pause_does_not_reset_a_forwarded_watch`.

**Cost.** A stream with both kinds is charged 80 KiB twice for a leader. Each forwarded reply changes tasks once more, which was not timed.

## A direct stream had it too

**Found by** an independent test, as a lead from F6. It was reproduced in a session against a played host, and not on a real node.

**Cause.** A page was read only when the client had nothing to take, and sent only when the backlog was empty. A live record waited behind the watch's events until it was too old to send.

**Fix.** The backlog has a lane for follows, which goes first once the watches are 0.1 s behind. If a follow is joining and watches have had events each time that the client asked for half a second, they are held back for up to half a second.

**Tests.** `a_follow_joins_and_goes_live_beside_a_watch_that_keeps_the_client_busy` and `a_record_overtakes_a_watch_only_once_that_is_behind`.

**Cost.** On a stream that is behind, a record can come before a key's change that was committed earlier. That was never promised, and forwarded streams did it already. While a follow cannot join, such a stream's watches get half of the time.

**Wrong guesses.** Lanes alone do not serve a client that takes over half a second for a reply: whatever is fetched meanwhile is stale. Nor did turns, at first, since the follow was added to the host just as such a wait began. That add now waits for the turn.
A watch that is reading its state still waits until the other watches' events are sent, or one of them is ended for its backlog.
That was [mended later](new-watch-was-never-served.md).
