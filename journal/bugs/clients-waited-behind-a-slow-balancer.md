# Clients waited over 5 s behind a slow balancer, or on starved cores (open)

**Found by** a review of the journal (J45). [Earlier runs](../decisions/calls-behind-a-balancer.md#measured) had shown it, and it had no entry and no test.

**How it showed.** Nine nodes stand behind a balancer that sends every connection to one of them, which then freezes or is isolated. These are the longest waits, from one to three runs on a busy machine.

| The balancer notices after | Libraries | Command line |
|---|---|---|
| 4 s | 4.4 to 5.6 s | 5.3 to 5.7 s |
| 4.5 s | 5.4 to 5.9 s | 6.0 to 7.2 s |

No call failed, and no answer was wrong.

**Cause.** A client has no other way in, so nothing can succeed before the balancer acts. An attempt that began just before that is lost too, and is given up only after 1 to 2 s of silence.

**No fix was tried.** Giving up sooner would take off at most those seconds, and would hang up on sound nodes that are merely slow. A balancer that needs 5 s leaves no client any time.

**Test.** The scenario `slow-balancer`, in `make known-stalls`.

## On starved cores

Four clusters of nine nodes, all their clients and the judge shared one core, while the clients were cut off from three to eight nodes. In two runs, 17 of 32 libraries had a wait of over 5 s, the longest 7.9 s.
The command line starts a process for each call, and many of those timed out. With six clusters and only the libraries, waits reached 14 s. No answer was wrong.

With cores to spare, the same scenarios take 1 to 3.5 s. Finding a way round a cut takes several steps, and each waits for the core. That is by reading. No fix was tried.

**Test.** The line of `make known-stalls` that is marked `starved-client`. It has five clusters, and showed waits of up to 7 s in both of two runs.
