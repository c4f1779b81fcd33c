# Upgrading one node at a time

The step from format 3 to 4 stopped every node, and so does the step to 5. The handshake demanded equal versions, and a start raised `identity` at once, so there
was no way back either. At 300 nodes that is an outage for every release that adds a record. The mechanism has to be in the release *before* the first that needs it,
since it is the old binary that must link to the new one, refuse a directory, and stop when it is left behind.

## Who decides that something new may be sent

| Option | Verdict |
|---|---|
| Each link uses the newest version of its two ends | It serves messages, and nothing else. A command that one follower understands is also in the log of the leader, which may go back, and reaches the third replica later. An append is also encoded once for both followers |
| The version rises by itself when the last node is new | The way back would end at the very moment when the new binary first carries all the load |
| A flag for each feature | Every combination is a format to test |
| One version in force, in the map, raised by the operator | Chosen. The host has the map already, so a gate is one comparison, and the simulator gets it for nothing |

The map's first byte was already a format number, so it became the version in force, and no stored byte changed. A field inside the map would have had to stay where an
older binary can find it. Links still exchange ranges, but only to keep out a node that is too old.

## Why finalizing has two steps

A leader may hear of the new map a quarter of a second before its follower, and send it a new command meanwhile. If the follower raised its directory's format only with the map,
a crash in that time would leave a directory that the old binary opens and cannot replay. So every directory is marked first.

The design study had the directory commit "provided that the seats are unchanged". That misses a node that is emptied between the two steps, and keeps its seat.
The directory's leader now asks every seat for its mark as it decides, which covers both, and needs no state from the first step.

A gap remains, since a node can be emptied and started with the old binary just after it has answered. It is then given a map of the old format, and may link. Its links end as
their other ends get the new map, and it exits at its next fetch of one. Meanwhile it may store a command that it cannot decode. That stops its replica, and changes no answer.
A review listed this as an outage (J53). But the node cannot stay in any case: started a moment later, it is refused at once. Closing the gap would take a question that cannot be overtaken by an emptied disk.

## Two ways for a format to fall

- A new incarnation writes a fresh `identity`, and keeps the old files. It now keeps the format of the condemned one, and a start also looks at the stored map, in case that is damaged.
- A recovered directory goes on from the newest map that survives, which may be from before the finalizing. The marks survive, so a recovery finalizes if any node has one and all can speak it.

## Testing a successor that does not exist

A second build takes minutes, and `make test` has none to spare. With `FLOTILLA_REHEARSE_UPGRADE=1` one binary claims the next format, which tests all of the above
(`rolling_upgrade::` in the cluster tests). It cannot show that new records are held back, since it has none.

So `make check-upgrade` builds a real successor from a patch of 37 lines, and runs the same tests with it. A Cargo feature would have left test code in the host.
The cluster went forward, back and forward again through stops, pauses, power cuts and emptied disks, with a scrub every second. No request failed, and no replicas differed.
With the patch's gates taken out, the test failed at the first new node, on a frame that the old ones could not read.

## A finalizing that did nothing

The first version took the newest format among the nodes that answered, and returned success if that was in force already. So if only the upgraded nodes were down, it exited with 0,
and a script would have taken the upgrade for done. Our test had left some upgraded nodes up. The independent judge found it. Silence is now checked first.
