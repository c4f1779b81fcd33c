# The work of one command

A guard or an increment needs its key's value, which a fetch reads from the engine. A review sent batches of 20 KB that guarded one
key of 1 MiB 4,095 times. Each made every replica read 4 GB in one job. A node has four threads for fetches, and takes a second
without a finished one for a stalled disk.

| Option | What it leaves |
|---|---|
| Read each key once | 4,095 different large keys cost as much as before |
| Fewer guards in a batch | Ordinary batches of small keys would be refused, and 100 large ones still read 100 MiB |
| Store versions apart from values | A second key for every put, on the main path. It belongs with a change of engine |
| Limit the bytes that a batch may find | Small keys that share blocks with large values, and searches for a request id |
| End each fetch early, and queue the rest | Other shards are safe, but the command's total is still gigabytes |

No one of them is enough, so we took the first and the last two. A batch may find 16 MiB, and a fetch ends after 2 MiB or 128 reads.
The limit counts the values themselves, not what was read from disk, so replicas agree on it wherever their copies lie. The refusal
is remembered under the request id, as a failed guard is: otherwise a duplicate could be applied after "not applied" was said.

Measured once each, on three local nodes with 64 shards, on a machine that was busy with other work:

| Writers of such batches | | CPU-seconds a batch | Increments in other shards: median, worst |
|---|---|---|---|
| 8 | Before | 0.349 | 208 ms, 700 ms |
| 8 | After | 0.005 | 34 ms, 143 ms |
| 24 | Before | 0.390 | 665 ms, 1,356 ms |
| 24 | After | 0.006 | 68 ms, 203 ms |
| 8, each naming 24 keys of 1 MiB | After; all refused | 0.017 | 19 ms, 68 ms |

The writers run in a closed loop, so afterwards they sent ten times as many batches. With no writers the median was 2 to 5 ms. The
review's "disk stalled" did not appear in our runs, before or after.

Two more costs turned up on the way. Reading ahead looked through 64 later commands on the host's thread, however many operations
they had, and now stops at 1,024. And a search for an old request id reads every later id of its two-second period, of which a client
that chooses its ids' times can make very many. That search now goes in short fetches too, and its total [was bounded later](../bugs/ids-of-one-date-stalled-a-shard.md).
