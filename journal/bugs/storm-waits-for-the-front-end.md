# In a storm of unary calls, writes wait for the front end

It is superseded by [respites](../decisions/respites.md). It goes on from [a storm of unary calls](../decisions/unary-storms.md).

```sh
benchmarks/storms/run.sh flotilla 25000 --unary --attempt-timeout 100ms --timeout 1s --threads 28
```

Three nodes share one core, and 12,500 writes a second should be acknowledged in time. Each figure below is from one run, without LTO, on a machine that was overloaded with other work.
The callers had 14 shared cores, and made 120,000 to 240,000 attempts a second where a quiet machine makes 350,000. So these say where to look, and no more.

## The wrong guess

We had blamed the wait limit for falling to its floor. We printed it in each interval on one node (`56b3eac2`), and read every eighth. **It was off in all of those** for timeouts of 100 ms.

| In the surge, on one node | |
|---|---|
| Writes finished in an interval of about 100 ms | 216 to over 1,024 |
| Their median wait, from reaching the worker to the reply | 2 to 11 ms |
| The queue that they joined, which counts from a call's headers to its answer | 382 to 2,307 |
| How long a call's socket had waited, on average | 10 to 380 ms |
| Refused unread, as stale | 442 to 9,933 in an interval |
| Refused unread, for want of room | None |
| The front end's share of the node's CPU; the loop's | 66%; 21% |

So a node finishes about 7,000 writes a second, and nearly none is acknowledged in time. By Little's law, 1,200 in the node means 170 ms for each, of which the worker has 6.
The rest is spent on the front end's thread, and the wait limit never sees it.

We explain that by reading. A connection's turn can begin 1,024 calls, and an answer waits for the turns of 27 other connections.
A busy Tokio thread also looks at its sockets and timers only after every 61 turns.

## What was tried

| | The machine's load | Thousands acknowledged in time, in each second of the surge | Longest silence |
|---|---|---|---|
| As it is | 80 | 25, 9, 2, then 0 or 1 | 12.9 s of 13 |
| A turn ends after 32 new calls | About 90 | 6, then 0 | 8.0 s of 8 |
| The same, and a look after every 16 turns | About 90 | **34, 26, 21, 21, 18, 24, 15, 12** | 7.6 s of 8 |
| As it is | 187 | 12, 2, then 0 or 1 | 17.8 s |
| Both changes again, on a later build (`03e0d20f`) | 171 | 24, 3, 2, then 0 or 1 | 17.6 s |

**It was not kept.** The gain showed once and did not repeat. The callers may have been starved the second time, but that was not checked.
It also fails `calls_that_are_reset_at_once_leave_nothing_behind_and_let_other_tasks_run`.

Even the good run missed the limit on silence, which the generator counts for each thread's own connections. Sockets were then over a second behind, on average.
Probably equal turns let a connection that has fallen behind stay there, since its refusals bring it more calls.

## What to try next

Run `03e0d20f` on a quiet machine. Then give longer turns to a connection whose calls are being refused as stale, so that it runs dry.
