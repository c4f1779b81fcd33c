# Leaders judge forwarded calls

**The problem.** The first node authorised a call, and its leader ran it with a node's rights. So the cluster was only as strict as its stalest node, and that could be one which would never hear of anything again.

| Option | Why not |
|---|---|
| Close each way in which a node falls behind | Three were known: a hung disk, a removal while frozen, and a disk with no name. Nothing showed that there was no fourth |
| Send the version of the forwarder's users, and refuse an older one | Every change of any user would have refused everybody's forwarded calls for a moment, and the users of a file have no version |
| Judge by the user's name alone | It misses the revocation of one token |
| Pass the token on | Nodes take it out of a request at once, so that nothing can log it |

**The choice.** The forwarder names the credential: the user, and the id of its token. The leader runs the call under its own pass for that, so every check that a direct call meets applies, also to a stream whose user is revoked later. The separate field for whose memory pays has gone.

Only a revoked name is refused for good. A credential that the leader does not know may be new, so the refusal is one after which the search goes on, and the leader fetches the map.

The credential and the forwarder's id are sent as headers in every format, since earlier releases ignore them. Were they sent only from format 8, a call that began just before the finalizing would be refused until its deadline. From format 8 a leader refuses a bare name, which shuts out every node of an earlier release. On a stream of forwarded calls the credential takes the name's place, and so waits for format 8. A call that is refused there goes by the search, with the headers.

**What is left.** A node that is behind still serves the shards that it leads, and judges the resets and deletions of groups that it takes.
