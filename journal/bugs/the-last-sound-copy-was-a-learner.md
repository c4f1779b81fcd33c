# The last sound copy was a learner, and was removed

Seed 4000000000097 stalled a shard until a dead node returned. A move had just left the voters 1, 3 and 4, and made a learner of 2. Node 4 lost its power, and 1 was behind. The leader, 3, was paused, and its data was damaged meanwhile.

**Our first guess was wrong.** It looked as if a stopped leader had removed the learner, but those change no members. Node 3 proposed the removal within half a second of waking, when it knew of no damage and still took 4 to be up.
The entry was committed four seconds later, once 1 was log-only. The gap had left 3's WAL, so the only sound state in reach was then deleted. Had the dead node's disk never returned, acknowledged writes would have been lost.

## When a learner may go

| Rule | Result |
|---|---|
| Another voter is complete, and not `may_be_stale` | That ends 60 ms after waking, and the removal came later |
| Such a voter has been heard within `suspect_after` | Mended the seed. A story with a paused leader still lost the learner in one run of five, and so did one in which the voter had died a millisecond before |
| Every voter is complete | Safest, but no decommission ends while any node is down. Three stories rely on that, and so may operators |
| **Every voter is complete, or a complete follower has acknowledged an entry proposed since the learner was unwanted** | Built. It rests on no clock, and costs one empty entry |

The first versions kept only a learner that was complete, or up. One whose snapshot had just arrived was lost so.

## Using it

Only leaders send snapshots, so a stopped leader now promotes a complete learner, whatever the map says, and hands over. In the seed the shard had a sound leader 0.3 s later.

Such a leader must not also **end** the joint step. The model's long walks showed that when we first allowed both: a log-only leader has no doubt of itself, so it counts its own base as a copy, and a committed entry is left on one disk.
With promotion alone, 7,000,000 walks pass. The larger full searches were not run again, and the model has no step from three voters to four.

A leader that had just woken also entered a joint step by an old map, on the word of a voter that was gone. It now first reads what has piled up.

## What remains

- A follower that dies after it has answered leaves `damage-beside-dead`, just as it would have with no move.
- The same seed lost 2.6 s to another rule. Node 1 had old members, by which it and 2 could elect, so it seems to have ignored the pre-votes of 3 as a newcomer's. That is not changed.
