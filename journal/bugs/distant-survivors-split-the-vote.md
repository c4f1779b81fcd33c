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

## More round trips than three

Traces of real nodes and of the simulator showed five more waits. None changes a format.

| The wait | Now | Test |
|---|---|---|
| Under load the voter's log is shorter, so the probe still took a round trip | Two logs that end in one term are both beginnings of that term's leader's. So a distant voter acknowledges its own end with its vote, and the probe is withdrawn | `survivors_in_two_regions_resume_in_time_though_their_logs_differ`, `a_vote_is_acknowledged_only_as_far_as_the_candidate_must_hold_our_log` |
| A silent leader was allowed twice its lag before the pre-vote began | The pre-vote runs meanwhile. If the leader is heard first, it is followed again | `survivors_in_three_regions_*`, `a_distant_leader_that_is_heard_again_during_the_pre_vote_is_kept` |
| Each survivor made way for the other, because of a request from before the death | The one that wins a tie goes on as soon as the other's grant comes | `two_replicas_with_a_round_trip_of_over_a_second_resume` |
| A rebase and its entries went again every 500 ms. At 1 s each way the copies kept a vote in the queue for 4.6 s | It is repeated twice the lag later | `a_rebase_over_a_long_link_is_not_repeated_until_its_copies_fill_the_link` |
| So did every unacknowledged bulk frame: 3.5 MB in 5 s, for a catch-up of 0.5 MB | Likewise, and the wait doubles twice while none arrives | `a_frame_is_not_sent_again_before_it_can_have_been_acknowledged` |

Also, a replica that votes for another gives up its own pre-vote, and a candidate keeps its parked requests though its one link is slow.

**Cost.** A gap of a round trip more than `suspect_after`, at both followers, now deposes a distant leader. With delays drawn up to 1 s, ten minutes had 4 elections where they had 2.
A pause of 500 ms does so in 2 runs of 60, and in none if the pre-vote waits. The unit test above does not show that, so the story that it replaced is back, marked: `a_distant_leader_that_pauses_for_half_a_second_is_kept`.
Two remedies failed. Counting no pre-vote until the silence had lasted `suspect_after` and the lag left 3 such runs of 200 where there had been 4, and made 27 failovers of 200 late at 700 ms where 18 had been.
Refusing pre-votes from the moment that the leader is heard again changed none of 600 runs. In those that were traced, both followers missed the leader at once.
A bulk frame that really was lost is sent again after up to 2 s, where it was 0.5.

**What failed.** Doing without the pre-vote, where a replica's near leader had hung up and only a distant voter was left. It saved most of a round trip: real nodes 460 ms apart resumed after 2.2 to 5.2 s in eight runs.
But a pre-vote also keeps an image from the leader's last moment from outvoting the follower that holds the write. The candidate's useless term delayed that follower,
and 7 runs of 40 lost the write, where none had. It was undone, and `clones::an_image_outvotes_no_write_when_the_followers_are_far_apart` stands guard.
Forgetting a leader for good at each gap failed too: two followers' gaps then added up to an election.

## What remains

**Beyond a round trip of 2.1 s there is no fix.** Silence takes 0.75 s to notice. A survivor must then learn that the other has promised to refuse the old leader, or both could acknowledge writes, and that is one round trip.
A write must then reach the other's disk and be acknowledged, which is a second. With the pre-vote, which has to stay, the limit is 1.4 s. A shorter `suspect_after` can raise the two only to 2.5 and 1.7 s.

**With real nodes under load the 5 s is still missed at a round trip of 1 s.** At 460 ms each way, ten runs that shared four cores seven at a time resumed after 4.3 to 5.2 s, and two were late. One at 500 ms took 8.2 s.
At 1 s it took 9.9 s, where it was 16.6. With a replica that was far behind, 460 ms took 10.3 s.

**TCP adds to it.** Every ten seconds BBR lets a connection drain, and then sends four packets for a round trip. In the traces that held a vote or the first entries for 1.4 to 1.8 s at a round trip of 1 s.
With Reno instead, four runs at 460 and 500 ms each way resumed after 3.1 to 3.8 s. A link that suddenly carries more must also wait for its window to open. The node leaves the choice to the operator, since BBR copes far better with loss.

**Callers add to it.** The Go and Python clients took up to 3.2 s longer than the shard. A plain call that is sent to the distant node is forwarded over the same link.

**A new link adds four round trips and a half.** Two are TCP's and the handshake's, and the rest the witnesses' check, which keeps an old disk from voting. Two nodes that restart 550 ms apart still need 9 s or more.
At 2.5 s each way they had a leader only after a minute, as even their beats filled TCP's first window.
