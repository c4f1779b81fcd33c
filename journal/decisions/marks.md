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
show their issues. They have [since been retold](#stories-in-place-of-seeds), but for `unexplained-delays`.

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

## Stories in place of seeds

A review (H28, H29, J56) found entries that no test showed. In two full runs of the tests, six never did. The rest showed at least once, or are tested only by `make known-stalls`.

| Entry | Now | Shows in |
|---|---|---|
| `slow-reads-on-all` | 3,000 increments at once, with reads of up to 900 ms on every node | 10 timings of 16, up to 6.0 s |
| `slow-leader-kept` | A leader's link of 4 kB/s, beside followers whose syncs and link take up to 280 ms | 8 of 20, up to 6.8 s |
| `slow-checkpoints` | Checkpoints of 460 ms under writes of 800 bytes | 6 of 40, up to 6.5 s |
| `last-slow-link` | `narrow-link-and-cut`, at 3 Mbit/s | All of 9 runs, up to 8.6 s. Three also had a failure that the mark does not excuse, so its line is the last. At 2.5 Mbit/s one such was a Go follower that gave up |
| `large-write-restarts` | `large-and-hiccup`, a cut of 2.5 s | All 5 clients timed out. None did with a cut of 2 s, or a queue of 3 s. We did not show that a write which stayed would have ended in time |
| `lossy-client-link` | The same scenarios for 40 s | 1 run of 3. In a run of two minutes a Go follower gave up, which was not traced |

The stories are in `slow_leaders.rs`, and fail if no timing shows the issue. The scenarios are timed, so they are in `make known-stalls`.
Ten marked seeds passed, and now run with no mark. One of them is back in the sweep that it had been filtered out of (H28). Two still stall, and keep their marks.
The four seeds of J56 that failed unchanged checks all pass.

**What did not show.** With prompt followers, a leader on a link of 300 B/s to 64 kB/s was replaced or kept up, and no write waited over 1.3 s. With slow reads on the leader alone, none waited over 3.1 s.
The old seeds of that kind failed a check that counts from the last fault, and gives its probe only 2 s.
`slow-checkpoints` depends much on timing: with checkpoints of 420, 440 or 700 ms no run stalled. In the one that we looked at, the leader was kept throughout.
