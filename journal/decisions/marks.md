# What a known issue's mark excuses

A test that shows an open bug asserts the promise, and is marked so that the suite still passes. The Rust mark accepted any panic. So a test
that was marked for a stall passed if it lost a write, and the 21 that were marked `sometimes` could not fail at all. Thirteen of those were whole simulator seeds.

| Option | Verdict |
|---|---|
| The mark names the panic's text | Chosen for every failure but a simulated stall |
| The same for stalls | The panic ends the story before its history is judged, and says nothing of how long the stall would have lasted |
| The mark gives the longest stall, and the checks of the 5 s consult it | Chosen. The story goes on to its end |

The limits were found by running the 45 marked stalls with 6, 7, 8, 10, 13, 16, 20, 30 and 60 s, and each mark allows 2 to 5 s more than the first that passed.
Ten stories hold back a catch-up or a node for good, so they get `stalls_until_healed`, and must resume within 5 s once the faults end.

That showed stalls longer than the list had said: up to 30 s on a link that loses half its frames, and beside reads of 4 s. One seed with large writes on a narrow link was not over after 60 s.
No marked story turned out to hide a lost write. Within minutes the new mark caught a test that had begun to fail for another reason.

## What is still weak

A marked seed tells its story only while timing stays the same. One more byte in each message was enough for 12 of the 13 to pass. They still run every check, but they no longer
show their issues. Each needs retelling as a story that sets up its faults by hand.

## What a mark could still hide

A review (H19 to H22) found that the mark looked only at the panic's text.

| What it hid | Now |
|---|---|
| A node that had crashed, whose silence gave the very text that the mark excuses | The harness reports an exit as it is dropped, and the mark does not excuse that. A test whose issue is an exit must notice it itself |
| The history of a story that the known failure ended early, or that never asked for the verdict | A marked story is judged as its cluster is dropped. Stories that allow replicas to diverge are not, and one with a TTL says that the judge has no model for it |
| The seeds after the first that showed the issue | They run too, where a story is told by `tell`, `each_seed` or `resumes_in_time_with_each_of` |
| Wrong answers in `refusals-after-surge` | It reads both generators' reports |

The other choice was to call the verdict by hand in each marked story. Four had already forgotten to, so the mark does it. That made the mark a library as well as a macro.
No marked story turned out to hide a lost write or a wrong answer.

## Stories that had been replaced

- **A purge beside a damaged replica** (H31) is back, beside the story of a log-only voter that replaced it. Two of its expectations were wrong, which is probably why it went: damage puts all three of the node's replicas
  in quarantine, and a replica in quarantine takes no new entry. It again checks that the leader purges while the damaged node cannot.
- **What was set aside** (H31) is told with the slow catch-up as well as the cut. Both pass.
- **Followers 1.5 s apart** (H32) has its marked form again, under `long-link-beside-dead`.
- The faults `upgrade` and `restore-and-power-loss` (H24) are in `make test`. They took 73 and 141 s on four cores.
