# After an outage longer than their timeout, clients stayed locked out of a busy shard

**How it showed.** Calls came at a steady rate, and two nodes were down for 12 s. Once they were back, all three clients could go without
one write for the 30 s that were watched, while other callers were served within 1.3 s.

**Cause.** The oldest held call scouted. Once calls are expiring, that one has only the gap between two arrivals left, so it expired before
its answer came. A probe shared the deadline of the oldest call, and did the same. The search never ended.

**Fix.** Once a call has expired or been cancelled during a search, only probes scout, each with a whole timeout of its own.
Letting the newest call scout cures steady callers too, but not a patient caller among hasty ones, and a cancellation gives no warning.
Go and Python now also release the held calls to a leader that has kept the scout for 1.1 s, as Rust did, so that they share its slow sync.

**Tests.** `steady_callers_resume_after_an_outage_that_outlasts_their_timeout` in Rust, `outage_test.go` and `test_outage.py`.

**Cost.** Such a search ends with one more read, and may go on for one timeout after its last caller has left.

**What did not help enough.** With a dead node and a voter whose syncs take 1.2 s, held calls in Go and Python still waited 8.2 to 9.5 s in three runs on idle cores,
where a plain stream waited 6.1 s. In a fourth, on busy cores, they waited 11 and 16 s. That is part of the known issue of a slow disk beside a dead node.
