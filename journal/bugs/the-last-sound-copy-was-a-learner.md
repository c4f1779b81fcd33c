# The last sound copy was a learner, and was removed

Seed 4000000000097 stalled a shard until a dead node returned. A move had just left the voters 1, 3 and 4, and made a learner of 2. Node 4 lost its power, and 1 was behind. The leader, 3, was paused, and its data was damaged meanwhile.

**Our first guess was wrong.** It looked as if a stopped leader had removed the learner, but those changed no members. Node 3 proposed the removal within half a second of waking, when it knew of no damage and still took 4 to be up.
The entry was committed four seconds later, once 1 was log-only. The gap had left 3's WAL, so the only sound state in reach was then deleted.

| Option | |
|---|---|
| Keep the learner until every voter is complete | Safest, but a decommission would wait for any node that is down. Not built |
| **Keep it until another voter is complete, and has been heard within `suspect_after`** | Built. `may_be_stale` was tried first, but ends 60 ms after waking. At first only a learner known to be complete was kept, and the story lost one whose snapshot had just arrived |
| **A stopped leader promotes it** | Built. Without this the copy is kept but unused, since only leaders send snapshots. The rules for promotion are the same, and the model now lets a leader with no state promote |

Such a leader must not also **end** the joint step. The model's long walks showed that when we first allowed both: a log-only leader has no doubt of itself, so it counts its own base as a copy, and a committed entry is left on one disk.
The code never did so. With promotion alone, 7,000,000 walks pass. The largest full searches were not run again.

A leader that had just woken also entered a joint step on the word of a voter that was gone, after which nobody can be rebased. That now asks the same of each voter that it counts on.

The shard now has a sound leader 0.3 s after the stopped one is elected.

## What remains

- Usually the removal is proposed as soon as the demotion is applied. A voter that dies then, or too shortly before for the leader to know, leaves `damage-beside-dead` as it was.
  The story first had the death and the new map at one instant, and one seed in five met this. That form is kept, under the mark.
- The same seed lost 2.6 s to another rule. Node 1 had old members, by which it and 2 could elect, so it seems to have ignored the pre-votes of 3 as a newcomer's. That is not changed.
