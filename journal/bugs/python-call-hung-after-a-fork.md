# After a fork, a call on the blocking Python client never ended

**How it showed.** In the child, a call with a timeout of 1 s had not returned after 10 s.

**Cause.** It waited for the client's thread, which the child lacks.

**Fix.** The client remembers its process. In any other its calls fail as `CLOSED`, with the reason, and `close` leaves the parent's connections alone.

**Test.** `test_a_call_in_the_child_of_a_fork_fails_and_leaves_the_parent_its_client`.

**Cost.** One `getpid` for each call.
