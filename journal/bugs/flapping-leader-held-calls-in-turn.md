# A leader on a flapping link held a shard's calls one after another

In the clients' scenario `flap`, a client's link to one node is cut for 1.3 s and up for 0.15 s, over and over. A call of the Python client once waited 7.9 s there.
It did not happen again in 104 more plays, but traces of the calls that took over 3.2 s showed a wait with no bound.

The node is heard every 1.45 s, so it is lost but never *out of reach*. A call was then forwarded only once that node had left *that very call* unanswered.
But a search sends one scout at a time. So each glimpse of the node freed one call, and those behind it waited for the next.

A call that is 2 s old is now forwarded whenever its hint names a node that is lost. All three clients had the old rule, and have the new.
In 72 traced plays of 25 s, 12 calls took over 3.2 s before, and none after.
The wait of 7.9 s left no trace of its own, so this is its likely cause and not a proved one.

Test: `test_an_old_call_is_forwarded_past_a_leader_that_is_heard_often_but_cannot_be_used`, in Python. Rust and Go each have one of much the same name.
