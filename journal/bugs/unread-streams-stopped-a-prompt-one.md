# Unread forwarded streams stopped one that was read

**Found by** an independent test (Y3).

**How it showed.** Beside 400 unread forwarded `Subscribe` streams, a follower of another room got no record in 15 s.

**Cause.** Since [their windows became small](unread-forwarded-subscriptions.md), unread replies wait at the leader. They filled the forwarding connection's share of buffers, and nothing ended them.

**The first fix, since removed.** A call to a leader that has carried only follows is ended once a reply has gone unread for 1 s, as for `Follow`. Its follows resume from their cursors when their client reads again.

**Its tests.** `prompt_readers::unread_forwarded_follows_do_not_stop_a_follower` and the one for watches were both marked. The case that was first seen now takes 0.1 s. But with records of 20 KB on one node, the follower still had not caught up after 90 s, and the cause of that was not known.

It also [ended the follows of a reader that paused](a-pause-ended-forwarded-follows.md).

**The rest of the cause.** Every reply and page was as large as 1 MiB, whatever the room. A few dozen unread ones filled the buffers, and from then on no page fitted, so the follower's reads were refused for ever.

**Fix.** A session sizes its deliveries to 1/128 of its room, between 4 KiB and 1 MiB, and to 32 KiB for a node that forwards. A page is cut to that size, the next read asks for about as much, and a read that is refused at `buffers` asks for one item next.
An unread call is only held back by its window. It is ended, and resumed from its cursors, only if it has been unread for 1 s and another call on the same connection is refused at `buffers`.

**Tests.** The two above, with no mark, and `a_node_that_is_short_of_room_sends_and_reads_less_at_a_time`.

**Cost.** Catching up through a forwarding node takes a read for each 32 KiB, and so does catching up on a node with little room. Neither was timed.
A reply holds at least one record, so a user's unread streams can still fill that user's share with one large record each. Records over 8 KiB are then refused as `OVERLOADED`, as they are for direct streams.

**Other ways, not built.** Ending every unread call, as a pause that counts as no failure, would add a million quiet follows again after each pause of a second. Keeping the rest of a page in the session saves reads, but an unread stream then holds it.

**A mistake.** At first `Follow` got the smaller replies too, so its first reply no longer had a whole page, and two of the cluster's tests failed. It keeps whole pages, since its unread relays are ended anyway.

## Small replies slowed a reader that pauses

**Found by** an independent test. A stub that paused after each reply got a quarter of what release 0.2.0 gave it through a forwarding node, since each reply was one of the leader's 32 KiB.

**Fix.** The forwarding node reads ahead, and joins what is ready, up to the size that its own room allows a direct stream.

**Test.** `prompt_readers::a_reader_that_pauses_after_each_reply_gets_large_ones_through_a_forwarding_node`. Before, no reply had over 29 keys of 1 kB.

**Cost.** An unread call holds up to 1/128 of the room that is left, where it held one reply. Telling the leader that room instead was not built: a burst of new streams would each be told of the same room.
