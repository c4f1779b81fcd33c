# A damaged snapshot proved a shard whole

**Found by** an independent test.

**How it showed.** One node had missed the last writes, one had no snapshot, and the third's had one bad byte in its WAL. `recover --snapshots` named no shard and succeeded, and 10 of 120 earlier writes were gone.

**Cause.** [The election](../decisions/whole-snapshots.md) asked whether a disk had forgotten anything only if it had no copy. A copy that salvage had cut short voted with what was left.
The journal even listed that, as a limit, while the manual promised otherwise.

**Fix.** Every vote now needs a disk that remembers the voter's incarnation. We then went through the ways to forget:

| The disk | Before | Now |
|---|---|---|
| Damage in the WAL, which is set aside | Its copies voted | No vote |
| The WAL is missing, or ends early at a clean edge | Voted, even with no copy, since salvage met no damage | No vote: salvage must reach the stamp |
| The stamp is missing, so the WAL's end is unknown | Voted | No vote until the node has rejoined. `identity` records it, since the start makes a new stamp |
| The engine is lost, old or another's | Its copies voted | No vote, unless the WAL rebuilt all of it |
| `identity` is lost, or the node was reborn twice, or was stopped during salvage | Its copies voted | No vote |
| Emptied, or the replica was deleted | No vote | The same |
| A log-only or damaged replica | Voted with its whole log | The same, since it has forgotten no entry |
| The best copy is damaged or has diverged | Whole, if its log won | Never whole |

**The fix that we did not take** was to deny a vote to any node with a `set-aside/` folder. That is wrong both ways. A missing or shortened WAL sets nothing aside.
And the folder is kept after any recovery, so a sound snapshot would be refused for damage that was mended months before. The first rule had that second fault for disks with no copy.

**Cost.** Damage costs a disk its vote in all its shards, though the bad batch held records of only some, since nothing says which. A torn last write counts as damage if the node is salvaged before it has mended it, as happens with a `stamp_dir`.

**Tests.** The four `snapshots::a_snapshot_*`, and `gaps::tests::a_copy_on_a_disk_that_has_forgotten_has_no_vote_and_can_still_be_proved_by_the_others`.

## A copy from before a move, on a node that returned

The same tester let a node die, had its shard rebuilt and written to, and lost all three new holders. The refusal says to start any disk that held the shard.
The directory then took the old node back and made it the shard's target. Its stale copy now had only voters that the map named, so `recover` took it for an ordinary survivor, and reads gave the value from before the move.

A copy's voters are now compared with the nodes on which the shard last settled. `previous_replicas` would not do, since a second change of target adds the returned node to it. The settled nodes are the first of that list.

A copy whose group has promoted a new voter, in a move that is not yet confirmed, looks the same, and must now be named too. Telling them apart needs the version at which each move began, which the map does not keep.
The test is `a_copy_from_before_a_move_needs_naming_though_the_shard_is_on_its_way_back_to_it`.
