# Two survivors that were far apart split the vote, and took each other for dead

**How it showed.** With one node dead and 460 ms each way between the others, writes resumed after 9 to 15 s. With 1 s there was none in 16 s, and in the simulator with up to 3 s none in 200.

**Causes.** Of two rivals, each took the other's slow link for unfitness and put itself first. One that did make way waited 300 to 600 ms, which is less than a round trip.
A gap of 750 ms between frames was taken for death, however long the link. And a new leader waited a round trip for the answer to its first append.

**Fix.** A tie goes by the map's order alone. A replica that has granted a pre-vote waits for twice its rival's lag. Twice a peer's lag is added to the silence that it is allowed: up to 1.5 s, or 4.5 s while any neighbour is down.
A distant voter whose log ends where the candidate's does says so right after its vote, with an ordinary acknowledgement, so the first write goes out at once.

**Tests.** `two_survivors_that_are_far_apart_do_not_split_the_vote`, and the two stories `two_survivors_that_are_seconds_apart_*`.

| Longest delay each way, in the simulator | Seconds to a write, before | After, in 20 seeds or more |
|---|---|---|
| 460 ms | Up to 7.8 | 1.7 to 3.1 |
| 1 s | 6.2 to 39 | 4.5 to 6.2 |
| 1.5 s | 17 to 100 | 6.6 to 9.9 |
| 3 s | Over 200 | 16 to 23 |

With real nodes under load, 460 ms each way now gave 4.5 and 4.6 s, though the Go client once waited 7.7 s.

**What failed.** Adding the lag only once, and at most 1.5 s. Real nodes 1 s apart still took each other for dead.

Sending that acknowledgement whenever Raft's last message was a grant. Raft does not answer a request from an earlier term, so one that was read just after
another's was acknowledged in the present term, and its sender, if it led by then with other entries, could have committed them alone. No run showed it.
The voter now checks that its vote is for that candidate in that term: `an_old_request_for_a_vote_is_not_acknowledged_because_another_was_just_granted`.

**Cost.** The silent death of a peer that was lagging is noticed that much later. Prompt followers replace such a leader as soon as before, since its lag goes on growing. No format changed.

**Still open.** Three round trips and the time to notice a death pass 5 s from about 700 ms each way in the simulator, and from about 500 ms with real nodes under load.
At 1 s those took no write for 17 s, since the far one had fallen behind and TCP carries little at first. Two nodes that restart 550 ms apart need 9 s, with their handshakes. Doing without the pre-vote would save one, but a replica that is merely out of touch could then depose a sound leader.
That was tried, where a near leader had hung up. The candidate's useless term delayed the follower that held a write, and an image from the leader's last moment then lost it in 7 runs of 40, where none had. It was undone.

## What remains

**Beyond a round trip of 2.1 s there is no fix.** Silence takes 0.75 s to notice. A survivor must then learn that the other has promised to refuse the old leader, or both could acknowledge writes, and that is one round trip.
A write must then reach the other's disk and be acknowledged, which is a second. With the pre-vote, which has to stay, the limit is 1.4 s.

**TCP adds to it.** Every ten seconds BBR lets a connection drain, which fits the holds of 1.4 to 1.8 s that traces showed at a round trip of 1 s. With Reno instead, writes resumed over a second sooner.

**These can be mended.** A voter whose log is shorter still costs a probe's round trip. Each of two rivals can make way for the other. A rebase and every unacknowledged bulk frame
are repeated each 500 ms, and at 1 s each way the copies kept a vote in the queue for 4.6 s.
