# Two distant nodes closed each other's connections for ever

**How it showed.** With 550 ms each way, two nodes that dialled each other after a cut or a restart made and lost their link up to 21 times, and took no write in 60 s.

**Cause.** Both should keep the connection that the lower id dialled, but the other one lost only if it came within 500 ms. It comes up to a round trip later. Each end then
kept the connection that the other had just closed, and both dialled again in step. Beyond a round trip of 2 s there was a second cause: a dialler hears
nothing for the first round trip, and took that for silence.

**Fix.** The rule has no time limit. While a process holds the lower id's connection, the same process's other one loses. If the peer has really given the first up,
it ends by a reset or by silence, and the peer's next dial is taken. The limit on silence is longer by the time that the handshake took.

**Tests.** `distant_nodes_that_dial_each_other_settle_on_one_connection` and `a_new_connection_is_not_given_up_before_a_distant_peer_can_have_answered`, in `link/tests.rs`.

**Cost.** A peer whose closing of the favoured connection was lost may wait up to 2 s for a new one.

## Beyond a round trip of 4 s there was no link at all

Each step of a dial was given 4 s. Those attempts stay, since they find a peer that has returned soonest. After 4 s a patient dial now runs beside them, and gives each step 30 s. The listener still wants the greeting
within 4 s, as that takes no round trip, and then waits as long for the confirmation. The limit on silence also grows by twice the round trip that the kernel has measured, so a link that becomes long is not dropped for a gap.
Test: `nodes_get_a_link_though_a_round_trip_outlasts_the_usual_patience`. Real nodes with 2.5 s each way were linked after 14 s, and kept the link.

**Cost.** Up to eight more sockets for each neighbour whose packets vanish. The longest round trip is now 30 s, or 10 s under TLS, which is how long a stranger may take to show a certificate.

## A new connection could carry frames of the old session

While the host holds frames for a sync, it takes turns without reading its links. A connection that was adopted in such a turn carried what the host sent for the session before.
No harm was seen, since the peer's gate drops frames until it has been greeted, but an old greeting could have gone too. Frames are now dropped until the host has been told of the session,
as they are when there is none. Test: `frames_of_an_old_session_are_not_sent_on_a_new_connection`.
