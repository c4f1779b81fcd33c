# Disks and nodes of a history that `recover` had given up were believed

Superseded in part by [A history has a name](../decisions/names-of-histories.md), which keeps two histories apart by one rule.

**Found by** an independent test (O5, O7 and O12).

**How it showed.** After a rollback to Monday's copies, one node was restored from Tuesday's. It convicted the two sound nodes, and `recover` then picked it and lost every write since (O5). A node that had joined after the copies did the same (O7).
Two nodes that had joined while the survivor was down went on serving old values, and blocked the refill of the nodes that were given their ids (O12).

**Cause.** Nothing said which history a disk was of. Any witness was believed, an unknown id was taken for a newcomer, and `recover` compared indexes across histories.

**Fix.** In format 6 each node has the map record the epoch that it has reached, and `recover` waits for that. Links, map fetches and reports say where the sender's epoch starts.
A disk that is short of its node's record gets no link. It begins a new incarnation, with no testimony, and is refilled. A node of an earlier epoch that has no seat, or whose id now has another address, exits.
Two disks that have been through different recoveries have nothing to do with each other. `recover` neither chooses nor borrows a log that lacks an epoch which another replica has begun.

**Test.** `abandoned`, `a_longer_log_from_before_the_latest_epoch_is_neither_chosen_nor_borrowed`, and the tests of the map and the handshake in format 6.

**Cost.** Maps, deltas and the handshake change in format 6, so a cluster has the whole fix only once it is finalized. `recover` waits for one more change of the map.
A disk that has been through another recovery is only kept out, and the operator must empty it: both sides look alike, and the wrong guess would destroy the sound one.
An id that only the abandoned history gave out can be given out again, since no disk that went on knows of it.

**Tried, or turned down.** At first such a node recorded its removal. But then a mistaken `recover` of one stale node would have ended the real cluster for good.
`recover` also waited for every running node, and so failed beside one that could not store maps. It now passes that one over after 5 s.
An independent test (V2) then showed that unknown nodes which had been through an abandoned recovery of their own were only kept out, and went on acknowledging writes. They now exit too.
The price is that such a disk can make the sound history's newer nodes exit, which loses nothing. That, a disk of a higher epoch (V1) and an emptied node that takes its map (V8) are open as `abandoned-disk-unjudged`.
For V8, a node whose seeds differ now takes the map by which the directory has a leader, or else that of most nodes. That costs a map from each seed at a join.
At first it waited for a leader. In the test it waited for ever, probably since one abandoned and one emptied disk left the directory no majority.
Disks [of format 5](abandoned-disk-of-format-5.md) (V6) and [of dead nodes](dead-nodes-kept-an-abandoned-history.md) (V7, V10) were dealt with later, as was [a survivor that was taken for dead](nobody-asked-a-dead-survivor.md) (V9).
The rest is by reasoning. The epoch in the greeting is not enough by itself: the abandoned disk soon fetches the new map, and keeps its stamps even through a new incarnation.
Ignoring every witness of an earlier epoch would also ignore a sound node that was down during `recover`, which may be the only one to know that a disk is old. Seats are a dense list, so a leap of ids would put thousands of empty ones in every map.
