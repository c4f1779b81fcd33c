# The standby region

## The problem

A cluster that lost its region had only its backups: hours to restore, and everything since the last one gone.
Stretching the three voters, two near and one far, does not help. It loses its majority with the near region, and once one near node is down every write of that node's shards waits for the far link.

## The options

| Option | Why not, or why |
|---|---|
| A second cluster that follows the first one's feed | It needs its own catch-up, snapshots, retention and upgrades, and a second map to keep in step |
| Five voters in three regions | Every write waits for a far link, the traffic doubles, and the proofs about three voters are open again |
| **One learner of each shard in the far region, which is never promoted** | Chosen. Catch-up, snapshots, expiry, purges and the scrub are the ones that we have |

## The rule

Nothing at home may wait for the far region.

- A standby never votes, even when it has the only other copy. It is added after a shard's voters have settled, so no move waits for it.
- Far peers are left out of what a leader concludes about itself: the medians of its links, stalls, and the wait for a witness. Otherwise a bad far link looks like a sick leader.
- An outage is judged for each region. A cut link is not the death of a third of the cluster, and must not stop repairs at home.
- When a standby changes node, the old one stays until the new one is complete. The map names it as an earlier holder for that long, which is the lesson of [the rescue onto a leaving node](../bugs/rescued-onto-a-leaving-node.md).

`promote` is `recover` with every home node lost, so it has that command's plan, gaps and guards. Between equal copies it prefers a voter's.

The far side cannot know what it has missed. So leaders report a standby that is more than five seconds behind, the map records it until the lag is under one second, and `promote` refuses such shards unless told otherwise. A link that is cut whole stops the map as well: then only the operator knows for how long it was cut.

Failing back has no mechanism of its own. The old home joins as the standby region, and the two then change roles by ordinary moves, which lose nothing.

## Measured

One run: nine home nodes and three far ones, 60 ms apart, with 40,000 nearly empty shards and `chat` at 500 requests a second. All twelve nodes, the load and the relay shared three cores of an overloaded machine.

| What | Result |
|---|---|
| Making all 40,000 far copies | 14 s |
| Catching up after a cut of about 13 s | 11 s |
| From killing home to the first write after `promote` | 36 s |
| Acknowledged writes lost | 8 of 1,699, the oldest from 24 ms before the cut |
| Median write: no standby, with one, link cut, a home node dead | 4, 12, 10 and 10 ms, with no errors |

The medians are well under the round trip, but that run cannot say what a standby costs, since the far nodes took their time from the same cores. In the simulator no write waits for the far link.

A second run, of `49e1cbe3`, had the same shape on 14 cores of its own, with `chat` at 10,000 writes/s, data in memory, and builds running on the other cores. Each load lasted 10 s, and none had an error or a wrong answer.

| What | Result |
|---|---|
| A write's p50 and p99: no standby; with one; link cut; a home node dead | 2.1 and 5.7 ms; 2.2 and 5.2; 1.9 and 6.1; 3.3 and 11.5 |
| Making all 40,000 far copies | 9 s |
| From killing home to the first write after `promote` | 28.4 s, against a target of 30 |
| Acknowledged writes lost | 9 of 1,559, the oldest from 22 ms before the cut |
| The bound that `promote` printed | 9 s. In a healthy cluster it was 7 s |

The relay between the regions was one Python thread, so no higher rate was tried. The writes beside the promotion were a few hundred a second.

## Limits

- A far node that has rebooted waits for every home voter of a shard before it trusts its copy.
- The scrub compares a standby only while it is complete.
- No purge ends while the link is cut, since the far copy still has the data.
- Standbys are shared by number and weight, not by size.

## What attacks on `promote` found

- **It took an old copy without naming its shard.** A far node came back after `dead_after` with the copies that it had kept, and the map gave it its shards again. Home and the other far node were lost before it was refilled. Eight shards went on from those copies, and 14 rooms read as absent. The leader had vouched for its best far copy, which was the other node's. Refusing a copy in quarantine would not do, since a recovery's own fence reads as a quarantine. So a shard now counts as behind while the map has an earlier far holder for it, whichever copy is left. The same script then had to name all eight.
- **A far disk with no byte free could not store the map,** so it never recorded that it was behind. With one far node and a lag of 30 s, `promote` named no shard and said 7 s. The mistake was to take the lack of a record for evidence, and to count the time from the last heartbeat. The same mistake had three more forms: a disk that hangs, a link that heals for a moment just before home is lost, and a far node that hears only one home node, which is itself cut off.

  | Option | Why not, or why |
  |---|---|
  | Ask whether the disk is full now | It may have room again by then |
  | Set room aside for the map | My first guess. It mends only the full disk, and not on a file system that copies on write |
  | Count from the date of each copy's last command | An idle shard would always seem hours behind |
  | Count from the last moment at which the node heard most of home and had stored its newest map | Built, and broken within the hour, in two ways. Far nodes that had been paused for 35 s said 4 s, since silence is measured on the awake clock, and heartbeats that had lain in a socket counted as new. And two of five home nodes that were cut from the far region and the directory went on for 44 s, while the other three were heard. I had thought of that one, and judged it too rare |
  | **Ask each shard's leader when the copy last had all that was committed, and count from the moment of asking** | Chosen (`control/in_touch.rs`). It is evidence about the copy itself, so the reason for a lag does not matter. It costs a call to each home neighbour every two seconds. A deposed leader could vouch wrongly, until [its term was confirmed](../bugs/promote-understated-its-loss.md) |

  A node also stores a map that it has only heard as soon as its disk allows. Before, it needed a live neighbour to fetch it from again. So once the disk has room, `promote` names the shards too.
- **It counted the silence of any neighbour,** and far nodes that heard each other said that home had just been heard. Only home's nodes count.
- **A change of places forgot which copies were behind,** so a recovery in the middle of it would have taken them unnamed. This was found by reading. The change is now refused while a settled shard is behind.
