# A doubted disk keeps its replicas

## The problem

A node that found its disk old or damaged moved all its files to `set-aside/` and carried on as if empty. That is right
for one node, and ruinous for several. A review restored nine nodes from snapshots taken within 1.4 s. Each later snapshot
held stamps that convicted its earlier neighbours, so eight nodes set their data aside. `recover` could not see that data,
and emptied 43 of 64 shards. 125 of 200 keys that every snapshot held were gone, and the nodes then deleted `set-aside/`
(all measured, by the review).

The missing principle: a disk that may have forgotten things must not *vote*, but what it still holds is a true copy.

## Options

These were weighed on paper. Only the last was built.

| | How | Why not |
|---|---|---|
| Let `recover` read `set-aside/` | Open each old engine and WAL beside the live ones, and import the best shard as a snapshot | A second engine in a running node, a second path for snapshots, room for two copies of everything, and one more copy for each conviction |
| Keep the life, and rejoin strictly | As after a tripwire. A restored cluster would resume by itself | A leader that has counted the replica panics in `raft` when it turns out shorter. After a late conviction the replica may have voted, and its committed log may have diverged. Every peer would have to forgive the old stamps. And the loss of acknowledged writes would be nobody's decision |
| A start-up option that forgets stamps | The operator says beforehand that all disks were restored | It does not help whoever learns of it afterwards, nor with damage |
| **A new life over the same data** | A member of a group already names its life. So a new life makes every replica on the disk a stranger to its group, with no mark to write | |

To its peers such a node looks exactly like one with an empty disk, so the argument for promise 7 is unchanged. The snapshot
that refills a shard replaces the old replica as it replaces any other, which gives "delete nothing until the shard is whole"
shard by shard. The node needs room for the snapshots in flight, and no longer for two copies of everything. A second conviction
is just another life. `recover` sees the old replicas in the ordinary reports, and a rescue gains one step, which changes the member's life.

The price: a restored cluster does not resume until an operator runs `recover`, and then every shard is copied twice more.

## Salvage

A damaged WAL cannot be appended to. We first meant to copy its readable batches into a new one. That needs a WAL that
starts at any batch, padding up to what the checkpoint expects, and rewritten batches when `state/` is old. Replaying in memory and
saving the result as a checkpoint needs none of those, and serves for every kind of doubt. It takes two commits, with the WAL
moved away in between, so that a crash never replays old batches onto their own result.

Replay stops at the first unreadable batch. A record does not name the entry before it, so later ones cannot in general be proved
to follow on. That loses at most the batches since the last checkpoint, and the WAL is kept in `set-aside/`.

An engine that does not open is not repaired. It is set aside, and kept for good if `recover` goes on without it.

## Which copy

Raft's rule, the latest term and then the longest log, would choose a replica that an earlier `recover` began afresh, whose term
is 2^28 higher. So a log must first reach every index that any copy knows to be committed. The rescue then leaps from the highest
term and serial of any copy. Otherwise the one passed over would take the survivor for removed, and refuse its snapshots.

Two copies can hold different committed entries, if stale replicas elected a leader before a witness reached them. No choice then
keeps both. `recover` names the node when it can tell, and otherwise says that this may be so.

Damage is known only once it is met, so the chosen copy may fail during the refill. A sound replica that was passed over used to be
deleted when it campaigned, since that was the only way to silence it. It is now *fenced*: silent, and kept until the group is whole.
At first that was not durable, which was [a bug](../bugs/passed-over-replicas-acted-as-the-old-group.md).

A damaged replica may have the longest log, and a sound one an older state. If the first can be elected and its log reaches back far
enough, the group joins the two by itself, and `recover` leaves it alone. Otherwise the later entries are lost, and `recover` says so.
Joining them there would mean taking entries from a replica outside the group, which nothing else does.

## The map could fork

The same review suspected this, and a test with real processes proved it. A rescued directory went on from the newest map that it
could see. A node that was merely down could hold the next version, and would then apply later deltas to a different base for ever.
The version now leaps by a million, and no delta crosses the gap. Two rescues from the same map could still meet, if a node
that heard only of the first stays down through the second.

## Wrong guesses

- **A replica can go once the map says that its shard has settled elsewhere.** After a restore the map may come from a later
  snapshot than the shard's new nodes. Only a group that has a leader and all its voters may say so.
- **Counting voters by node tells whether a group can elect.** During a refill one node is in the group twice, so `recover` would have
  left some groups waiting for a majority that they did not have. It now works from the exact membership.

## How it is checked

`last_copy` in `crates/cli/tests` has the nine nodes, a damaged WAL that holds the last copy, an engine that cannot be opened,
and the fork. All four failed before. In the simulator, 15% of the seeds with three nodes or more end in a disaster (`sim/src/disaster.rs`).
The fault runs have no such fault: their judge demands every acknowledged write, and a restore of all nodes loses the latest by design.
