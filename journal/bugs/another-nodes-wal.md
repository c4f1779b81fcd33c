# Three mistakes and faults that were handled badly

**Who found them.** An independent test, M1, M4 and M6. Each was first left open, for the reasons in the next three paragraphs.

**`another-nodes-wal`.** Three nodes started with each other's `wal/`, and two gave up their votes or ran on it. Nothing in a log names its incarnation, so a foreign one is noticed only if it is too short.
By reading, a stamp could even prove a foreign log that has no boot after the checkpoint. The fix is to put the incarnation in each segment's header, which changes the format.

**`start-without-its-volume`.** A new incarnation takes over the stamps outside its directory as soon as it opens, and another incarnation's stamp says that a disk is old.
Leaving them alone until the first log would make a restart before then count as a reboot. Trusting such a restart would prove an image on no evidence.

**`damage-is-never-forgotten`.** After three unreadable blocks a node waits to be refilled, and nothing takes that back when they can be read again. A node that waits so claims no purge.

## Another node's log

Each segment's header now names the incarnation that made it. A start refuses a log that names another before it changes anything, and waits as for any wrong folder. Once other nodes hold all its shards,
it sets that log aside for good, since the rightful owner's shards may need it. A salvage likewise replays no log onto another incarnation's checkpoint.

The field lies in bytes that release 0.2 checksums and ignores. So it is written before an upgrade is finalized too, and the way back stays open. A file `wal/owner` would have stopped 0.2's refills as a stray.
The boot in the local stamp could tell the logs apart without a new field, but it is blank after each reboot.

That departs from the rule that nothing new is written before finalizing, so it was checked against 0.2's source. Its decoder checksums the whole page and reads four fields. It writes 0 into each segment that it makes or recycles, which names nobody.
When it begins a new incarnation it deletes the whole log or sets it aside, so no segment outlives its owner. The field is never sent. Gating it would only have left unfinalized clusters without the check.

**Test.** `old_copies::a_node_that_has_another_nodes_longer_log_waits_while_its_peers_are_down`.

**Cost and limit.** An operator must delete that `set-aside/`. A log whose every segment 0.2 made names nobody, until the node makes or recycles one.

## A start without the volume

A stamp has two pages. An incarnation in an empty directory now takes only the older, until its first log is judged. So the stamp proves both it and the volume, and still exposes an older copy of that.
Without a log it has acknowledged nothing, so the volume has forgotten nothing. An incarnation that follows a condemned one still takes both pages at once.

**Tests.** In `custody`: `a_start_on_an_empty_directory_that_joins_nothing_does_not_make_the_volume_old`, and the one after it.

**If the empty directory joins its cluster,** it needs both pages. It now keeps the volume's last stamp in a third, until it is a full member of all its shards. A volume that reaches that stamp is unproved, as after a reboot, so it can be vouched for. An older copy is still exposed.
Some of its replicas may have been replaced meanwhile, but that took both their peers, and a removed replica harms nobody. Release 0.2 ignores the third page.

**Tests.** `a_volume_that_is_mounted_late_beside_a_dead_peer_can_be_vouched_for`, and two in `custody`. Two others there demanded the verdict that the marked test forbade, after the same steps. Their empty directory now becomes whole first.

**Cost.** The late volume still waits for a vouch beside a dead peer.

## Damage that has passed

Every 15 s the engine reads again, past every cache, each range that it could not read. One that it now can is forgotten, and the next checkpoint tells the host.
If too few bad blocks are then left to call for a refill, and the node has not begun to retire, it stops waiting. A failed checksum is never forgotten, and nor is a block whose keys a refill has dropped.

A replica's own reread could not serve for this: damage that only a compaction has met stops no lone replica, and the engine would have reported it again at each checkpoint.

**Tests.** `a_failed_read_is_forgotten_once_it_has_passed_and_no_sooner`, and the story `a_lone_node_purges_again_once_its_failed_reads_have_passed`.
That story used to tell the host of a failed checksum that the engine had never met. It now has real bad sectors.

**Cost.** A lasting bad sector is tried four times a minute.
