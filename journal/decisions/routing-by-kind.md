# A message is routed by its kind

**Problem.** Six functions each decided whether a message could leave before a sync: `send_messages`, `tell_synced`, `take_replies`, `on_enquire`, `answer_probe_early` and `seek_leader`.
The last two sent an acknowledgement and a request for a vote through `tell`, whose comment said that it promised nothing. Each was right, but a reader had to find all six, and a new caller of `tell` could send a vote with nothing to stop it.

**Decision.** `replica/promise.rs` has one table from the kind of message to what it needs on disk: nothing, the vote, the vote and the log, or the turn's whole batch. The table has no wildcard.
One function compares that with what the sender knows to be on its disk. A caller that has not looked knows nothing, so its mistake can only make a message wait.

| Option | Verdict |
|---|---|
| Give `tell` the disk and `Env` at all its 50 calls | Not built. Nearly all of those kinds need nothing, and the parts that hold only a `Group` would have had to borrow the disk while `Doubts` changes it |
| Let an append with no entries need nothing | Not built. It is true, but "every append needs the vote" is easier to check, and only five calls needed the vote's batch |
| Record everything before each promise, the early answer to a probe too | Built first. One seed of 500 changed: a doubt was logged before some entries of the same batch, and not after them. It was harmless, but the aim was the same traces |
| The same, with the early answer and the repeated request for a vote recording nothing | **Chosen** |

Two kinds did not fit a plain table. A `Pong` whose commit is zero only deposes an old leader, and is listed apart. The append that closes a joint step, and the one that follows a rebase, must wait for the sender's log though other appends need not, so a caller may raise what a message needs. It cannot lower it.

**Check.** 3,000 seeds, 600 from each of five families, give the same fingerprints before and after. One thing is stricter on paper, and no seed reached it: a sole voter's probe of a learner now waits for its own term to be synced.
The five planted bugs that send a promise early were planted again in the table.
