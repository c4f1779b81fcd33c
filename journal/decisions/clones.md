# Clones, and machines that are reverted with their memory

Superseded in part by [Unproved disks wait](unproved-disks-wait.md): a reboot is no longer trusted, and the tripwires, the stamp outside and the last-moment fetch are gone.

A review cut A off from C, left B linked to both, and started an image of A's disk on C's side. C and the clone made a majority
beside A and B. `make faults DURATION=0 FAULT_FLAGS='-only clone-across-a-cut'` tells that story. At `d949b89` it failed in three runs of
three (measured): two of them lost acknowledged writes, and all three convicted the true A and left shards without a leader.

B knew better all along. The missing principle was that **a witness spoke only to the suspect**, and a clone need not be able to hear it.

## Options

| | Steady cost | Why not |
|---|---|---|
| Every frame passes on the sender's stamps of common neighbours | Projected: about 11 bytes for each of up to 15 neighbours, on a prefix of 12 | A clone of an idle node honours every stamp, and splits the brain just the same |
| The same, once a beat | Projected: 165 bytes a beat on each link | The same, and C may act before the beat arrives |
| Always rejoin strictly | None | Two nodes no longer resume a shard without the third |
| A lease on each node id, from the directory | A renewal for each node | A restart would need the directory, and a clock would be trusted |
| **Ask the other neighbours when a session opens** | None | Chosen |

A node asks two things: the witness's stamp of the peer, and whether it hears *another boot* under that id. The first exposes an image
of a node that has stopped, and the second a clone of one that runs. Two witnesses that meet different copies each ask after meeting
their own, so one at least learns of the other's. A witness whose copy is silent lets the asker go ahead, and stops acting on that copy
until it has passed again: it may only be paused.

Frames and batches keep their bytes, and an idle node sends and syncs nothing more. By count, a session now opens in five one-way
trips instead of two, and a node with 16 neighbours sends 240 questions of about 21 bytes when it starts. If a neighbour has only just
fallen silent, a new session waits for it, for at most a second.

## Choices within it

- **Nobody is convicted at second hand while two copies run.** The one that came later is kept out, and its peer logs an error. We
  meant to have it exit. But a dead process's frames can trickle in over a slow link, and an honest restart must not die of that.
- **Relayed stamps are never saved.** A witness keeps one stamp for each life. One from another fork could displace its own, and a leader
  must always be able to convict a follower that it has counted.
- **A copy that is kept out leaves no stamp.** The clone's stamps, held by C, were what convicted the true A.
- **The peer must confirm that it honoured the stamps** before its frames count. Otherwise a paused original that woke after
  its clone had gone would be heard again for one round trip before it convicted itself.
- **An objection outlives its witness only after four seconds.** Sooner, it may be about a process that has just died, and holding
  on to it would keep a restarted node from a majority.

## What is left

A leader sends an entry before its own sync, and tells of that sync only with its next frame. If it stops in between, an image from just
before honours every stamp, although a follower that is up holds the write. An honest power loss leaves the very same bytes, so no stamp
can convict it. The documents had said that a rollback loses a write only if the other copy is unavailable, and that was wrong here too.
[docs/operating/disks.md](../../docs/operating/disks.md#clones) lists every case.

## A witness that falters

In the independent check at `03b29f0`, B restarted or paused while a clone ran, and the original was convicted in 9 rounds of 29. Once, with the default settings, writes were lost,
and 8 shards were still leaderless two minutes after the clone had gone.

**The conviction is sound.** While B is silent, C cannot tell the clone from an honest restart beside a dead node, which [it must admit](what-no-node-can-know.md). From then on each copy lacks what the other has promised.
The original does not hold what C saw its disk hold, just as if it had been rolled back, so it must not vote. It keeps its data in quarantine. Under `strict_rejoin` the clone
has not voted and the conviction is needless, but a stamp does not say so, and it costs only a refill: `under_strict_rejoin_such_a_clone_costs_only_a_refill_of_the_original`.

**The outage does not end by itself.** C and the clone had elected C in a later term, and committed entries where B had committed others. Only C can win, and B never gives up a committed entry, so C commits nothing more.
Either history holds acknowledged writes, so going on means dropping some, which only an operator may order. `recover` sees two voters and does nothing, since reports do not show that their logs conflict.
It does rescue the shard once C's disk is emptied, as [the runbook](../../docs/operating/disks.md#clones) now says. Having it find the conflict itself was not built.
The marked test is `a_shard_serves_again_unaided_once_a_clone_that_split_it_has_gone`, and the one after it takes the way out.

**With real processes** under load, the way out brought every shard back in eight runs of eight, on three nodes and on five, twice with the directory split too. The first step had said to wait until no node is catching up,
but B can show a catch-up at 0 B/s for as long as the split lasts. In two more runs B returned while the clone still ran. No shard then stayed down, and over a third of the original's last writes were lost.

## Reverting a machine with its memory

The reverted process keeps its boot id. It could write new batches under the numbers that it had lost, and then honour a stamp of the
old ones. A test of the gate showed that.

Its connections do not survive, though. So a node now notes how far its log was synced when each session ended, and honours no stamp
from that witness beyond there. That costs nothing while links are up. Only what it writes before it notices that they are dead still counts.

Closing that too would take a stamp that hashes the log, and a hash kept for every batch that a peer might hold. We built [a cheaper form of it](../bugs/witnesses-in-reach-missed-an-old-copy.md) later, and narrowed the leader's gap above.
