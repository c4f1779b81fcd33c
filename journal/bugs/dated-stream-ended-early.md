# A stream with a date ended early, and a DELETE left an ended one's records

Its choice between two clocks is superseded by [doubtful-streams](../decisions/doubtful-streams.md#clocks).

**Found by** an independent test (RB1, GC3).

**How it showed.** Two clocks were 59 minutes ahead for 3 s, as eight streams were made. All eight lost their records 3,535 s before their date. Release 0.2 did not.
And after an outage had held a stream past its date, `DELETE` said 404 and left the records.

**Cause.** The fix of G6 turned the date into a TTL by the shard's clock alone, where 0.2 used the gateway's alone. `DELETE` took "not found" for "nothing to do".

**Fix.** The TTL is the longer of the two. `DELETE` clears an ended stream away first, as `PUT` does.

**Cost.** Behind a slow gateway's clock, the records stay that much longer. A `DELETE` reads the stream twice.

**Tests.** `a_stream_that_is_made_while_the_nodes_clocks_are_ahead_lasts_until_its_date`, and `a_name_is_free_once_its_date_has_passed_but_no_read_drops_records_on_the_word_of_clocks`.

## When the gateway's clock was ahead too

Nothing can tell that when the stream is made. It shows when the clocks are put right, and a review pointed out that the shard then knows enough.

**Fix.** The header notes by how much the clocks must lead the shard's time for no dated stream to end early. A stamp that would break that counts only so much of its time.
The leader then logs a *review* (`shard/src/stream_review.rs`), which reads all the logs' states and lengthens `alive` for the streams that fall short. Time goes on once it has been applied.

The clocks that went back may be the wrong ones. So a review lengthens only what ends within five minutes, and by ten at most, and the next one does so again.

| Option | Why not |
|---|---|
| End a stream only once both its TTL and its date have passed | The date can pass and come again, and what has expired must not return. Reads, compaction, the cache, the feed and the gateway would all need a history of the clocks, and `alive` would be gone meanwhile |
| Take the TTL from the confirmed time of request ids | That lags by every outage, and by all the idle time that a restart loses. Streams made then would last that much longer, with no wrong clock at all |
| Stop the shard's time for as long as the step | Every other TTL would be late by an hour, or a year |
| Lengthen within the command that shows the step | That command may then need a fetch, and a shard must not have changed when it asks for one |
| Lengthen all the way at once | Clocks that were a year behind for a second would keep every dated stream for a year |

**Wrong guess.** The first design went by the review's own stamp. With two clocks that disagree, writes are stamped by one and reviews by the other, so time would have stood still and no review found anything. The header now keeps the reading that held it.

An independent test (TE2) then restored such a stream's room, from a backup that was taken while the clocks were ahead. Its `alive` came back too short, with no step to show it.
I had let only steps hold time up, so that no writer could. Now the write that leaves `alive` too short lengthens it as a review would.

**Cost.** After a step back of over 500 ms, everything in such a shard expires later by the time that one command would have counted, and by the wait for the review. That repeats every five to ten minutes while a stream is being lengthened.
At first a review was one command, and an independent test (TE3) had writes wait for it: 7 s beside 10,000 streams, and 20 s beside 30,000.
Now each command takes 256 streams, and the header keeps the place and what has been found, in which writes between the steps are noted too. Time may stand still for all of them. Clocks that were wrongly behind prolong a stream's records by up to ten minutes beyond their error. The header grows by four varints.

**Tests.** `shard/tests/shard/stream_reviews.rs`, and `a_stream_that_is_made_while_every_clock_is_ahead_lasts_until_its_date`, which has lost its mark.

**What is left** is `date-is-set-by-wrong-clocks`, and no fix exists. If every clock stays ahead until it shows the date, the run is the same to every machine as one with right clocks, in which the stream must end.

An independent test (KB4) showed the other side: a gateway that is an hour behind makes streams that last an hour too long. That looks just like nodes that are an hour ahead, in which the records must stay. Both sides have marked tests.
