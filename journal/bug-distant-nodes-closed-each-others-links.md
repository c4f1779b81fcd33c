# Two distant nodes closed each other's connections for ever

**How it showed.** With 550 ms each way, two nodes that dialled each other after a cut or a restart made and lost their link up to 21 times, and took no write in 60 s.

**Cause.** Both should keep the connection that the lower id dialled, but the other one lost only if it came within 500 ms. It comes up to a round trip later. Each end then
kept the connection that the other had just closed, and both dialled again in step. Beyond a round trip of 2 s there was a second cause: a dialler hears
nothing for the first round trip, and took that for silence.

**Fix.** The rule has no time limit. While a process holds the lower id's connection, the same process's other one loses. If the peer has really given the first up,
it ends by a reset or by silence, and the peer's next dial is taken. The limit on silence is longer by the time that the handshake took.

**Tests.** `distant_nodes_that_dial_each_other_settle_on_one_connection` and `a_new_connection_is_not_given_up_before_a_distant_peer_can_have_answered`, in `link/tests.rs`.

**Cost.** A peer whose closing of the favoured connection was lost may wait up to 2 s for a new one. A handshake is still given 4 s, so that is the longest round trip of a link.
