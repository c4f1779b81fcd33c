# Two survivors that were far apart split the vote, and took each other for dead

**How it showed.** With one node dead and 460 ms each way between the others, writes resumed after 9 to 15 s. With 1 s there was none in 16 s, and in the simulator with up to 3 s none in 200.

**Causes.** Of two rivals, each took the other's slow link for unfitness and put itself first. One that did make way waited 300 to 600 ms, which is less than a round trip.
A gap of 750 ms between frames was taken for death, however long the link. And a new leader waited a round trip for the answer to its first append.

**Fix.** A tie goes by the map's order alone. A replica that has granted a pre-vote waits for twice its rival's lag. A peer's lag is added to the silence that it is allowed.
A distant voter whose log ends where the candidate's does says so right after its vote, with an ordinary acknowledgement, so the first write goes out at once.

**Tests.** `two_survivors_that_are_far_apart_do_not_split_the_vote`, and `two_survivors_that_are_seconds_apart_resume_within_four_round_trips`.

| Longest delay each way, in the simulator | Seconds to a write, before | After, in 20 seeds or more |
|---|---|---|
| 460 ms | Up to 7.8 | 1.7 to 3.1 |
| 1 s | 6.2 to 39 | 4.5 to 6.2 |
| 1.5 s | 17 to 100 | 6.6 to 9.9 |
| 3 s | Over 200 | 16 to 23 |

**Cost.** The death of a peer that was lagging is noticed up to 1.5 s later. No format changed.

**Still open.** Three round trips and the time to notice a death pass 5 s from about 700 ms each way. Doing without the pre-vote would save one, but a replica that is merely out of touch could then depose a sound leader.
