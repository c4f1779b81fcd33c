# Fair shares by user

## The problem

In a trial, one user's flood took another's p99 from 9 ms to 1.4 s. There were two causes. Shares of a node's room went by connection, so 100 connections left next to none. And all calls that were let in waited in one queue, of 50 to 500 ms.

The aim: while one user offers twice the capacity over 100 connections, another at a tenth of it sees no error, and a p99 within 25 ms.

## The design

- **Room.** A user's share lies between the node's budget and its connections' (`admission/users.rs`). It is the same kind of `Budget`, so nothing new refuses, but for the optional ceiling.
- **Time.** While several users call a node, a *turnstile* before each worker lets each have an allowance of bytes inside the host, times its weight (`admission/turnstile.rs`). The rest waits there, in order, still charged to its user.
  One allowance for all gives max-min fairness with no scheduler. It follows how long requests stay inside.

The turnstile is off while only one user calls, so a cluster of one tenant runs as before.

## Designs that lost, on paper

| Option | Why not |
|---|---|
| Only a share of the budget | The quiet user is let in, and waits for 50 to 500 ms with the rest |
| Refuse a user beyond a short window | The main user's every slow sync would become refusals, as soon as any second user existed. A burst is now absorbed as before, only outside the host |
| Take the quiet user's calls first from the inbox | The queue is not there. It is in the log, the frames and the followers' loops |
| A quota for each turn, with no feedback | It starves nobody, but fills the cores, and sees neither followers nor storage |
| A rate with feedback | When a checkpoint takes a core, a queue grows until the next correction. A window slows at once |
| Stop reading a flood's sockets | Its pings would wait behind its data, and its client would take the node for lost |
| A turnstile for each connection, also with no users | It would end `patient-callers-win` for all, and put the cost below on every cluster |

## Measured

These are single runs of `benchmarks/tenants/run.py`: `chat` on 400 shards, three nodes of two cores with TLS, data in memory, and 8 s of flood. The nodes had cores of their own on a machine whose other cores were overloaded, so the tails are noisy.
One user alone got 130,000 writes/s over 100 connections with a p99 of 30 ms, and that was taken as the capacity. The flood offered 260,000 and never retried, and the quiet user 13,000.

| | Quiet: errors | Its p99, ms | Its p99 in each second of the flood | Flood: writes/s served |
|---|---|---|---|---|
| Before | 55,204 | Over 1% failed | 223, 506, and then failures | 185,000 |
| `shared_wait` of 8 ms | 0 | 29 | 20 to 52 | 95,000 |
| 12 ms | 0 | 31 | 29 to 37 | 135,000 |
| 20 ms | 0 | 48 | 46 to 67 | 140,000 |
| 12 ms, the flood through the library | 0 | 32 | 28 to 51 | 129,000 |

**So no call failed, and the 25 ms was missed.** The quiet user gets about the p99 that the cluster has at its capacity. The cluster serves a flood a quarter less than it did with a queue of half a second, whose batches were larger.

The default was first set by a load that is no flood, 117,000 beside 13,000:

| | Busy user: served | Refused calls | Its p99, ms | Quiet user's p99, ms |
|---|---|---|---|---|
| Before | 117,000 | 0 | 47 | 44 |
| 8 ms | 81,000 | 555,387 | Over 1% failed | 22 |
| 12 ms | 116,000 | 0 | 229 | 28 |

At 8 ms the target is about what a request takes here with no queue at all, while the node's threads wait for its two cores. The window then shrinks and gains little. At 12 ms nothing is refused, but the busy user now bears alone the stalls that both shared.

**The default is 25 ms, because 12 also refused loads that the cluster can hold.** That showed in later runs, with one loop on each node. Each figure is one run.

| `shared_wait` | 144,000 beside 16,000: served | Refused calls | Quiet p99, ms | 320,000 beside 16,000: served | Quiet p99, ms |
|---|---|---|---|---|---|
| 12 ms | 126,000 and 103,000 | 279,880 and 623,266 | 27 and 29 | 120,000 and 113,000 | 32 and 55 |
| **25 ms** | 142,000 | 0 | 37 | 141,000 | 52 |
| 1 s | 143,000 | 0 | 185 | | |

The quiet user had no error in any of them. At 12 ms, one of two runs of 117,000 beside 13,000 was refused too. A second user's mere presence must not fail a load that worked, so the quiet user's p99 gives way. One user alone, offering 208,000, was served 184,000.

**A flood of unary calls is not held back.** With `crowd` at 120,000 beside 6,000, at 12 ms, the quiet user had 9,947 refusals and a median of 975 ms. The likely cause is that the front thread is full before any share is asked; it was not profiled.

### The cost to a single user

This is CPU for each write on 4,000 shards, in three alternating runs of 6 s. The second build has shares, users, the audit log and slow requests, and also the other changes of the same hour. The differences are within the noise.

| | Before, µs | After, µs | Means |
|---|---|---|---|
| `chat` at 150,000 | 28.9 to 29.7 | 29.1 to 30.0 | +0.4% |
| `crowd` at 25,000 | 152.4 to 153.4 | 147.6 to 162.4 | +1.3% |

## What failed, and wrong guesses

- **A share was not enough to keep the quiet user from errors.** It had 37,000 to 44,000, in bursts every few seconds. When a long queue has stood for a second, the node cuts its limit tenfold, and until the flood's part has drained nothing is free for anybody. Each user is now assured of its part of the limit, however overdrawn the whole is.
- **Any account made a node count as shared.** So one `flotilla status` turned the turnstile on for 30 s. Only calls for data count now, taken or refused.
- **Requests stopped counting by age alone,** so that a stuck shard could not fill a window. But in a queue every request grows old, and the window then leaks at its full size every few milliseconds. They now stop counting only while others leave promptly.
- **A fixed first allowance** held a busy user up for 332 ms, in a model with 60 ms between nodes. The turnstile now learns its target while it is off, and begins with what is in flight.
- **Opening fourfold** for a host that is not busy overshot, and gave the quiet user 577 ms in a model with 100 ms between nodes. It doubles.
- **Taking the front end's time as a sign of a queue** was dropped on paper. Refusing keeps the front end busy, so a user who had been throttled would have stayed so.

## What is left

- `patient-callers-win` is mended only between users that both call the node. A newcomer in the simulator still got 9 of 50 writes through, behind seconds of writes that were inside before it came.
- With distant peers a flood's rate is a sawtooth, since the target falls until the host idles. In the model it gets at least 70% of the capacity at up to 100 ms, and half at 200 ms.
- A node that only the flood calls holds nothing back.
- The front end takes connections in turn, whoever's they are, so a flood of unary calls still fails a quiet user. [Turns by user](fair-turns.md) were tried later, and not taken.
