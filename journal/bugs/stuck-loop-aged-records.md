# Records aged while a stuck loop kept their shard down

Time in which a shard is down must not count toward a maximum age, since nobody can raise the age meanwhile. A paused process stops its replicas' measure of time.
A node with one stuck loop is just as silent to its peers, but its other loops go on reading the clock, so it saw no pause. Beside a dead node, a record of 1 s under a rule of 20 s
was gone after 33 s of that. It was found by reading, and `max_ages::time_in_which_a_shard_waits_for_a_stuck_loop_does_not_age_records` shows it.

| Option | Verdict |
|---|---|
| Each worker takes off the long gaps between its own turns | The first idea. But no review begins until every worker has finished the last, so the other workers' idle replicas need not learn that they are down either |
| **The node counts as paused for as long as its frames are dropped** | Chosen. It is one rule for both cases. Shards with no other replica then expire late, which is allowed |

## Checks that need every worker

Ten bugs were planted in the same reading. The simulator caught two at its first seed: one worker's settled turn reported for all, and a session's end told to one worker.
One changes no answer: a worker that misses a list of changes only reads more. The other seven passed all stories and 1,500 seeds with loops:

- one worker alone decides that the node has healed, is stoppable, may be refilled, or may reassure a subscriber;
- a worker ends the keeping of another's log;
- the wait for witnesses runs out before a slow worker has named its neighbours;
- mail from an earlier session is left on a desk.

Most stories have one worker, and these rules seldom decide anything in a seed. Each now has a test and a planted bug.
