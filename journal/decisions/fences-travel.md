# Fences travel

**The problem.** [A member that had never met a moved disk counted its original](../bugs/later-member-counted-the-original.md). The fence had to reach every later member, however it joined.

## The options

| Option | Why not |
|---|---|
| A disk that is confirmed away from its stamp takes a new incarnation, and keeps its data | A reboot looks the same as a move, so each would change the members of every shard of the node. And nothing says which disks moved before the upgrade |
| Send the members' fences with each snapshot | A learner may have had its snapshot before the move |
| Put them in the entry that promotes a learner | That entry may have been proposed before the move, and be committed after it |
| Ask more witnesses when a link opens | They are down just when it matters |
| **Every frame carries the fences that its receiver may lack** | Chosen |

A member learns that it counts only through a chain of frames. If the copy was confirmed without that member, the chain passes through a peer that had already confirmed it.
So it is enough that no frame arrives without its sender's fences, and that they are stored no later than what the frame brought. Raft need not know of them at all.

## Choices within it

- **Every boot makes a fence,** and not only one that was unproved. The witness then need not know why a peer started, and the stamps of format 7 become fences as they are.
- **They ride in frames that go anyway.** A message of their own could be lost while the next frame arrived.
- **The catch-up connection waits** until the peer has the fences, since a change of members can overtake the live connection there.
- **Fences are kept apart from a node's own stamps.** [Relayed stamps were never saved](clones.md#choices-within-it), since one from another fork could displace the witness's own.
- **A fence goes only for one that implies it.** I first meant to keep the one with the highest batch. But the original may have written more than the copy, and would then displace the very fence that shuts it out. Keeping the highest few only takes a few more restarts of the original.
  So each fence names up to eight earlier boots that its disk had honoured, and replaces just those.
- **Nothing limits the number of incarnations.** A witness keeps its own stamps of only four for each node, and any disk honours a stamp that has been forgotten. The fence now outlasts that.
