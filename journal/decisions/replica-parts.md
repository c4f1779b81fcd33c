# A replica's parts

A review counted 357 methods on `Replica`, and by release 0.2 there were 374. Each could change any of its fields, so a reader who wanted to know
what touches the log or the vote had to read them all.

| Option | Why not |
|---|---|
| A struct of the log, the members and the disk's state, lent mutably to each part | Every part could still change the log. And those fields are ordered by cache line, among others |
| Parts that return their effects as values | A list to allocate and match in each visit, beside an outbox that is one already |
| **Parts with private fields, and one view of the rest that changes nothing** | Chosen. The others were judged on paper |

The view is `Group`. `Doubts`, `Scrub`, `Barrier`, `Participation`, `Succession`, `Reconfiguration` and `Conditions` own their state and take the view, as `Followers` now does.
What only judges, such as who should campaign first or which members should come next, is a function of the view. Each visit ends by asserting that applied, committed and last are in order.

`Replica` has 266 methods left. Elections, the log-only voter and loans still are its methods, since they step Raft between one judgement and the next. So [`Role::Lent`](roles.md) stays, and so do the public fields of `Stopped`.
The review's enum of modes was not built: a replica can be fenced, left over and rejoining in any combination.

Measured: the transcripts, and the fingerprint of 600 seeds from 4,000,036,600,000, were the same before and after. The fields that the fast path uses kept their offsets.
[The CPU for a write](pieces.md#measured) was timed together with the next change.
