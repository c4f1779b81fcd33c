# The last seeds, and what each failure was

## Four that had been left unmarked

None lost a write or gave a wrong answer.

| Seed | Cause | Known issue |
|---|---|---|
| 4000013010573 | All three disks take 250 to 370 ms for a read. The leader applies about ten entries a second, and stays 20 or more behind its commit index. It hands over after 5 s, to a follower that is further behind | `slow-reads-on-all`, which is new |
| 4000013011351 | It passes now, by timing alone, and was not replayed on the older code. [Then](../decisions/straight-to-segments.md) it looked like the one above | None |
| 4000014003210 | The leader's frames take up to 500 ms. One follower grants the other's pre-vote, hears the leader 0.2 ms later, and so ignores the real vote. The higher term deposes the leader, which wins again over its slow links | `borderline-leader`, step for step |
| 4000021006880 | A checkpoint of up to 16 s outlives the fault that slowed it. Its node's buffers fill 2.9 s after the last fault has healed, and it refuses writes. It hands over 2 s later, as it should. The check counts from the last fault, so its probe had only those 2 s | `slow-checkpoints` |

In the last one no write waited 5 s, so the check asks for more than the promise does. We did not loosen it.

## The model, through four voters

[A stopped leader now promotes a learner](../bugs/the-last-sound-copy-was-a-learner.md), so the model of log-only voters gained a second change of members: from three voters to four, and on to either three.
At first only 4 walks in 6,000 ended that change with a replica still log-only. We guessed that writes used up the short log, and kept entries free for the changes, which made no difference.
Walks now shun refills, and changes while all are complete, and 215 in 6,000 get there. The test fails if none does.
