# The host as a supervisor and a worker

Superseded by [a loop for each core](loops.md).

A loop for each core needs the replicas apart from what a node has only once. `Host` had both, and any of its methods could reach any replica.
To run a turn it had to take its lanes out of itself, since the view that replicas get borrowed the rest.

| Option | Verdict |
|---|---|
| Two types. The worker sees the supervisor only as an `Env`, and a supervisor's method that reaches a replica takes the worker as an argument | Chosen. Behaviour is the same, so the transcripts check it |
| Messages between the two at once | It changes the order within a turn, so nothing would show that the split alone is right. It belongs with the second worker |

About 40 methods of the supervisor take the worker. They are the list of what must become a message, or move, before there can be several:
the sessions with their links and feeds, `collect` and `issue_batch`, checkpoints, reviews, and the sums in `take_stock`.

The transcripts did not change. The renaming that followed changed only their names for things.

An operator's orders are now one kind of input and of event. `Body` and `Outbox` are not yet divided by feature, since several workers change both.
