# One reader's unread follows shut other users' relayed follows out

**How it showed.** A reader left 400 follows unread at each of two nodes that did not lead. Another user's follow through one of them was `OVERLOADED` each time.

**Cause.** The leader charged what waited to the relaying node's credential and its one connection for follows, which all users shared.

**Fix.** Each credential's follows are relayed on a connection of their own, which gets only a share of that room. A relay also ends its call to the
leader once its client has taken nothing for a second, so that many relays together cannot keep the room either. It calls again when the client reads.

**Tests.** `security::open_calls::relayed_follows_that_a_reader_leaves_unread_leave_room_for_others`, and
`follow::a_relayed_follower_that_stops_reading_lets_go_of_the_leader_and_misses_nothing`.

**Cost.** A connection between two nodes for each credential whose follows pass between them. A follower that takes over a second to read one reply
waits about 50 ms longer for the next.
