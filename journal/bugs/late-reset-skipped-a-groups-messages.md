# A late attempt at a reset skipped a group's messages

**Found by** an independent test, with a delay of 5 s on the link to one node.

**How it showed.** `flotilla groups NAME --reset --from-now` gave up that node, succeeded at another and exited with 0. Ten messages were appended. The first attempt then arrived and reset the group again, so it got none of them, and no `missed`.

**Cause.** Every client retries `ResetGroup`, and nothing made its attempts one change. `DeleteGroup` was the same: a late attempt would remove a group that a worker had made again.

| Option | Verdict |
|---|---|
| Use the caller's id as the write's request id | Two attempts write different positions, and a lost race with a member would use up the id |
| Guard on a version that the client reads first | It needs another call, and a client cannot tell its own earlier attempt from somebody else's change |
| **Write a key for the change's id in the same batch, guarded on its absence** | Chosen. The key lasts a day, and outlasts later resets and the group itself. A deletion that finds no group writes it too |

A reset or a deletion therefore drops the group's three kinds of key, and no longer the whole partition. A retried deletion now also says rightly whether the group existed.

**The limits.** A plain stub must set `change_id` itself.

**Test.** `an_attempt_at_a_reset_or_a_deletion_that_arrives_after_its_retry_does_nothing`.

## A refusal spoke only for its own attempt

The first fix wrote its key only on success. We knew that, and put it in the manual as a limit. The same tester then showed it as a wrong answer: `groups NAME --delete` said `not applied: the group has members`, and its first attempt deleted the group once the worker had stopped. The worker came back with `--from-now`, and missed ten messages.

A node now writes the key before it refuses, too, and an attempt that finds that is refused. A failure such as a lost majority cannot be stored. So a client that gives up after an unanswered attempt now says that the outcome is unknown, and no longer repeats the last refusal.

**Test.** `an_attempt_at_a_reset_or_a_deletion_whose_retry_was_refused_is_refused_too`. The clients' part has no test of its own.
