# Leads about streams, clients and limits

Independent tests of release 0.2.0 left these suspicions. Each run below was made once, on two cores.

| Lead | Verdict | By |
|---|---|---|
| A watch keeps a lost value after `recover` | Reproduced, and [fixed](../bugs/a-watch-outlived-a-recovery.md) | A run |
| J36: reads over erasures shut others out | Not seen. 1,000 cold reads over a million erased records took 4.8 s, and other calls at most 0.24 s. Listings over tombstones were not tried | A run |
| J40: a small node passes `memory` | **Reproduced, and open.** Large appends, large reads, batches of 2,000 puts and 150 unread streams together took a node of 128 MiB to 201, and one of 256 MiB to 255. See [what was tried](../bugs/small-node-passed-its-memory.md) | A run |
| J48: consumers of the feed had not caught up | Not seen. With that seed, large values and nine faults in 150 s, at 800 operations/s, all six copies ended exact. The followers that missed records under 0.1 were not tried | A run |
| Rust's `changes` uses old routes and an old epoch | Fixed already: it shares the client's | Reading |
| The first part of a split page says "has nothing" | Fixed already, by `may_have_more` | Reading |
| A batch's cursor covers later batches | [Fixed already](../bugs/batch-cursor-covered-later-batches.md) | Reading |
| `get` adds a newline in a pipe | [Fixed already](../bugs/get-added-a-newline-in-a-pipe.md) | Reading |
| A forwarder or a tunnel stays with the wrong node or cluster | Fixed already, by `flotilla-node-id` | Reading |
| `ReadMany` does not limit forwarded answers | Fixed already: they can be refused | Reading |
| A forwarded `Follow` passes on erased bytes from its window | Reproduced, and [fixed](../bugs/erased-record-waited-in-a-page.md#a-relayed-follow-did-the-same) | A run |
| A follow waits behind a busy watch on a direct stream | [Fixed](../bugs/a-busy-watch-silenced-a-follow.md#a-direct-stream-had-it-too) | A unit test |
| Any broken pipe gives exit status 0 | Reproduced, and [fixed](../bugs/closed-pipe-hid-a-failure.md) | A run |
| A scan loads all marks of drops, and guards with drops are quadratic | The code is unchanged. Both cost time or memory, and give no wrong answer | Reading |
| At 550 ms each way between nodes, a forwarded follow never caught up, where 0.2.0 served it | Seen once, and not repeated. A forwarding node gives a ping 1 s | Reading |
