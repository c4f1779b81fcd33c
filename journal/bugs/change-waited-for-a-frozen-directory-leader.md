# A change waited for a directory leader that had frozen

**Found by** an attack on the users' rules.

**How it showed.** Just after the directory's leader had been paused, `flotilla user revoke` through one or two addresses timed out, though another leader was elected meanwhile. Every change of the map takes the same way.

**Cause.** A node offers a change to all of the directory's nodes at once. The followers said that they did not lead, and it then waited 10 s for the silent one. With three addresses the command hid that, since it asks the next after half a second.

| Option | Verdict |
|---|---|
| A shorter wait | A leader can take seconds to plan a move |
| Offer the change to the followers again | The frozen leader may have made it. A change with no id would be made twice, or its second refusal would pass for the verdict |
| **Ask the followers whether they lead by now, and end the wait if one does** | Chosen. The caller is told `UNAVAILABLE` and whether anything was sent, as it was after 10 s, and already knows how to retry |

They are asked after 1, 2, 3, 4.5 and 6.75 s. Each question is a connection, and many nodes can be waiting for one busy leader.

**Test.** `a_revocation_does_not_wait_for_a_directory_leader_that_has_just_frozen`.
