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

That left `Replica` 266 methods. Elections, the log-only voter and loans stayed its methods, since they step Raft between one judgement and the next. So [`Role::Lent`](roles.md) stays, and so do the public fields of `Stopped`.
The review's enum of modes was not built: a replica can be fenced, left over and rejoining in any combination.

Measured: the transcripts, and the fingerprint of 600 seeds from 4,000,036,600,000, were the same before and after. The fields that the fast path uses kept their offsets.
[The CPU for a write](pieces.md#measured) was timed together with the next change.

## Elections, behind a handle

The reason given above for leaving elections on `Replica` was that they step Raft between judgements. But they need only three steps: ask for pre-votes, forget the leader, and recall it. None touches the log or grants a vote.
So `Election` now has the methods, and is lent an `Elector` that offers those three and the `Group`. `Replica` keeps the few functions that hand a vote's message to Raft, and tells the `Election` what came of it.
The 19 closures that reached into the election's fields are gone.

Fields of the replica lent one by one would have been stricter still, but `Group` borrows the same `Consensus` that the handle changes. A handle that wraps the replica in a private field gives the same guarantee, since the policy lies in other modules.

Measured: 1,000 seeds, 200 from each of five families, have the same fingerprints before and after.

## Invariants after each visit

The simulator now checks a dozen rules of a replica's row after every visit (`replica/invariants.rs`). A server does not: it keeps only the cheap assertion that applied, committed and last are in order. The cost of the rest was not measured.

One rule failed at once, in seed 4000034000006, though in none of 1,000 others: a visit did not record all that it had changed. A leader that proposed a chore and then stepped down in the same visit kept the entry only in memory, until its next visit.
No promise rested on it, since every path that acknowledges or votes records first. But a held message is safe only because its batch has everything, so the visit now always ends by recording.

## A leader's chores, behind a handle

Seven fields of `Leadership` tracked the commands that a leader proposes by itself, and 20 methods of `Replica` changed them. They are now private to `replica/chores/`, whose `Proposer` can propose a command, measure the shard's time and ask for a tick.
What only judges, such as whether the map has newer maximum ages, is a function of the `Group`.

The review proposed that the shard should say what is due, and the leader only propose it. That was not built: the wait for a long list of ages depends on the node's other leaders, which a shard cannot see.
The wait stays a field of its own, `ListWait`, because the fast path reads it, and the rest would have pushed the followers onto another cache line.

Measured: 600 seeds, 120 from each of five families, have the same fingerprints before and after.

| | At 0.3 | Now |
|---|---|---|
| Methods of `Replica` | 314 | 292 |
| Methods of `Election` | 4 | 27 |
| Fields of `Leadership` | 26 | 21 |
| Places that lend a role's state | 26 | 17 |

**The aim of under 200 methods was missed.** Elections and chores were only 35 of them, and the new rule for numbers and the giving up of damage added others meanwhile. The largest groups left are the log-only voter (46), repair (about 55), and feeding followers (about 30).
Moving those to a type that merely wraps the replica would lower the count and prove nothing. Feeding followers needs only four steps of Raft (pause, resume, suspend and send), so it is the next that a handle would suit.

## The gateway's terms stay text

The review wanted typed mutations in place of the two applications that the shard knew. A restore has them in format 7, and the code that reads a counter from a value is kept apart for old commands (`shard/apply/restore_of_format_6.rs`).

A stream's terms did not get them. They live in the key `config`, which is an ordinary key: backups, imports, feeds and scans carry it as text, and a stream that is copied in that way must keep its rules. So the shard has to read that text for as long as it is the carrier, and a typed mutation would only be a second way to say the same thing, which the two could then contradict.
Giving the value a binary form would break the gateways of release 0.3 and every exported file, and gain users nothing. The parser stays in a file of its own, `shard/stream_terms.rs`, and one test pins the gateway's bytes. This was weighed on paper.

## Clocks and imports

The steady, awake and unpaused clocks now have types of their own, beside `Moment`. The compiler found one place that took an awake time for a monotonic one, when a link comes up. It errs toward an earlier time, which is the safe side there, so it is now written as a conversion with that reason.

`Env`, `Outbox` and what they need moved below the replica, and the plain types of a group's state below the formats. Imports that point at a higher layer fell from 122 to 19. Most of those that are left are the notices of a catch-up.
