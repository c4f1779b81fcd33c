# A set of disk snapshots is whole, or is refused

It supersedes the last section of [the bug](../bugs/snapshots-missed-a-move.md).

## The problem

Nine new nodes' disks were copied as they joined, and the three old ones' after the moves and a purge. All twelve were restored, `recover` succeeded, and 8 of 24 rooms were empty.
The manual had promised every write from before the first snapshot. `recover` did print that some shards "lose everything", but `--accept-data-loss` covered that as it covers a lost last second.

There are two needs, at two times. At the restore, the operator must not get a partial set unawares. When the snapshots are taken, they need a way to get a set that will not be refused, since a refusal in a disaster is little comfort.

## The options

| Option | Refuses a bad set | Prevents one | Why not, or why |
|---|---|---|---|
| Keep moved replicas for an hour, as in 0.3 | No | Mostly | A purge, a short disk or a decommission defeats it. It stays, since sets taken by the old manual rely on it |
| A hold whose id is synced on every disk, and `recover` requires one id on all | Yes | Yes | Our first design. It refuses every set that was not announced, sound or not. It needs every node up at the hold, and a release that reaches every disk before anything may move |
| A hold that only keeps moved replicas longer | No | Mostly | It fights purges and full disks, and a removed node exits |
| Refuse whenever the best copy is not a current member | Yes | No | It refuses the sets that the hour was built to save |
| **Judge the disks by an election, and let a hold only put off moves** | Yes | Yes | Chosen. Neither half needs the other, and no node does anything for a hold |

## The election

A copy is whole if a majority of the voters that it knows have no later log. That is Raft's condition for a leader, and the proof carries over: every disk is from after the first snapshot, and so still has what it had acknowledged by then.

The one new thought is who may vote. A disk that was copied before it got its replica has acknowledged nothing, so it is an honest voter with an empty log. A disk that deleted the replica, or was emptied, looks just as bare and has forgotten.
The tombstone tells the first from the second, and the incarnation from the third. But a restored disk is soon convicted and takes a new incarnation, so `identity` now keeps the one before, unless files were given up with it. Release 0.3 ignores those bytes.

**That rule was first applied only to disks with no copy,** and [a damaged snapshot then proved a shard whole](../bugs/damaged-snapshot-proved-a-shard-whole.md). Now every vote needs it, and "no files were given up" has become "salvage reached the stamp".

That is what lets both of these hold with no flag, though the copies are the same in both:

- The new nodes' snapshots are from before the move, and the old nodes still keep their copies. `recover` goes on, as the old manual says.
- The new nodes were emptied half an hour after the move. `recover` refuses until the shard is named.

Most survivors of a lost majority cannot win that election, and naming thousands of shards would teach operators to script the flag. So a copy that is not whole must be named only if a move has overtaken it, by a tombstone or by the map. `--snapshots` asks for the proof in every shard, and so also catches a set that lacks two of a shard's disks.

**Wrong guesses.** We first meant to go by the map alone. But while a shard is moving the map names its old and new nodes alike, and a node can delete its copy before it has stored that map.
We also meant to let only replicas with a state vote. Comparing each voter's whole log with the part of the best copy that can be used says the same, with no case for log-only voters.

## The model

`control/recover/gaps/tests.rs` moves one shard among nine nodes with the real membership steps and the real choice of survivor. Followers lag and learn of commits late, maps are stored late, and copies are deleted at random. The disks are copied in the worst order.

| World | Runs | Result |
|---|---|---|
| Moved copies are deleted | 10,000 | 39 sets had no copy, and 65 only one that lacked an earlier write. All 104 were refused |
| They are kept | 5,000 | Every set was whole, and none was refused |

With the disks copied in random order only 5 sets in 20,000 lost a write, which showed little, so the test now fails if too few do. The model has one term and no log-only voters or damage.

## The hold

`flotilla hold` sets one field of the map, and gives a ticket once no shard is moving. The directory then puts off joins, returns and decommissions. `release` succeeds only if the field is still there.

- **Applying any move, epoch or recovery of the directory drops the field.** So no list of the changes that void a hold has to be complete, and a wrong clock can only change how long joins wait.
- **A repair is never put off.** A dead node's replicas are rebuilt, and a join goes ahead while any replica has nowhere to go. A set can be taken again, and a second disk may die meanwhile.
- **It records each node's incarnation.** At first it did not, and [`release` approved sets that `recover` refused](../bugs/release-missed-replaced-disks.md).
- **The directory gives the verdict.** Our first sketch had the command compare versions after the release, where a join that had been waiting would have voided a good set.

The fault `held-snapshots` takes such a set under load while a node waits to join and others crash, then grows, purges, restores and checks every earlier write.

## What remains

- A disk that had gone back before its snapshot was taken, or whose WAL and stamp are both older than the rest, is a snapshot of that earlier time. Nothing on it says otherwise.
- Without `--snapshots`, a set that lacks two of a shard's disks is recovered as any lost majority is.
- The hour is still there, with its cases in `recover`, purges and capacity. It can go once operators have had a release in which to adopt `hold`.
