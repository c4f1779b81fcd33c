# The last sound copy was a learner, and was removed

Seed 4000000000097 stalled a shard until a dead node returned. A move had just left the voters 1, 3 and 4, and made a learner of 2. Node 4 lost its power, and 1 was behind. The leader, 3, was paused, and its data was damaged meanwhile.

**Our first guess was wrong.** It looked as if a stopped leader had removed the learner, but those change no members. Node 3 proposed the removal within half a second of waking, when it knew of no damage and still took 4 to be up.
The entry was committed four seconds later, once 1 was log-only. The gap had left 3's WAL, so the only sound state in reach was then deleted.

**It is open.** That seed passes now only because other changes moved its timing. Nothing is lost if the dead node returns. If its disk never does, the writes in the gap are only in the damaged state, though the learner had them.

## What was tried

None of it is in the code.

| Rule | Result |
|---|---|
| A stopped leader promotes a complete learner, whatever the map says, and hands over | Works: the seed had a sound leader 0.3 s later, and 7,000,000 walks of the model pass. Without it a kept copy is of no use, since only leaders send snapshots |
| The same leader may also end the joint step | **Unsafe**, by the model's long walks. A log-only leader has no doubt of itself, so it counts its base as a copy, and a committed entry is left on one disk |
| Keep the learner until another voter is complete, and not `may_be_stale` | That ends 60 ms after waking, and the removal came later |
| Keep it until such a voter has been heard within `suspect_after` | Mends the seed, but a story with a paused leader still lost the learner in one run of five, probably on a heartbeat that had waited through the pause. It also cannot know of a voter that has only just died |
| Keep it until every voter is complete | Not tried. It rests on no timing, so try it next. A decommission would then wait for any node that is down |

The same seed lost 2.6 s to another rule. Node 1 had old members, by which it and 2 could elect, so it seems to have ignored the pre-votes of 3 as a newcomer's.
