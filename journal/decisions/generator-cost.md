# The load generator's cost

**The problem.** The design study put `flotilla bench` at 5 to 9 µs of CPU for a write of `chat` and its read. Nodes of eight cores would then need about twelve cores of it.
The target is 3 µs, with the same workload and the same checks.

## What the profile showed

One thread at 80,000 writes/s, built without LTO, on a machine with a load of 80 on 32 cores. That inflates cache misses, so the shares say only where to look.
The kernel took 16%, the generator's own code 15%, the client's 12%, the allocator 11%, `Bytes` 8%, Tokio 8%, HTTP/2 7%, protocol buffers 6% and copies 5%. No function took over 7.2%.

| Change | What it was aimed at, as a share of that profile |
|---|---|
| `b430c2fd`, `84e2f237`: calls are copied into their message, and the four commonest are encoded by hand | Cloning and dropping `Bytes`, 6.5%, and part of the allocator. Prost clones each field that it encodes, and a buffer's first clone allocates |
| `b430c2fd`: calls are fetched ahead of their replies | `Calls::get`, 2.4% |
| `6e987897`: the judge's cells are fetched 16 requests ahead, names are made without formatting, and rooms come from an alias table | The cells, 4.7%; formatting and the binary search, 1.8% |
| `29dfcf6d`: rooms are drawn 16 ahead | Misses in the list of rooms, 1.4% |
| `078b544d`: replies are decoded from one `Bytes` | Stepping through tonic's buffer, 0.6% |

No change was timed by itself. Two tests hold the bytes that are sent equal to prost's.

## Before and after

Plain builds of `ea567cb8` and `078b544d` took turns three times on a quiet 32-core virtual machine. One thread ran `chat` for 4 s after 2 s of warm-up, against three nodes of `ea567cb8`
with eight cores each, 400 shards and data in memory. No run had an error or a wrong answer. Figures are µs of the generator's CPU for a write and its read: the median and the range.

| Offered writes/s | Before | After |
|---|---|---|
| 50,000 | 12.3 (12.3-14.5) | 13.2 (11.5-13.7) |
| 150,000 | 5.6 (5.3-6.1) | 5.2 (5.1-6.1) |
| 300,000, which fills the thread | 4.2 (4.1-4.5), at 238,000/s | 3.4 (3.3-3.8), at 296,000/s |

**The target is missed.** A full thread does a quarter more, but adds tens or hundreds of milliseconds to the latency. At the lower rates the ranges overlap.
A thread takes about 0.6 cores at 50,000 writes/s, which is its share by default, and 0.8 at three times that. So the cost that does not grow with the rate is most of it, and these changes left that alone.

## The generator polled the last release

Followers had moved to subscriptions, which `5a2d934e` lacks. The client took `UNIMPLEMENTED` for a lost leader, and each search for the leader brought along the records that were owed.
So no record was missed and no error was reported, but 1,000 followers polled with reads. The profile gave it away, with `begin_searches` among the top functions.
Since `2de9c69e` the generator asks first, and makes a `Follow` call for each room if it must. Figures of `5a2d934e` from a generator in between are of another workload.
No test covers this, since it needs the old binary. By hand, at 10,000 writes/s with one node killed, 13,070 records came with a p99 of 3.7 ms and none was missed.

## Wrong guesses

- **That the checks were the cost.** Making and proving values took under 2%.
- **That a prefetch would remove the judge's misses.** In a later profile, at 40,000 writes/s, the prefetch itself took 3.1% and the two uses 2.2%, though the process had huge pages. The cause was not found.

## What was left

- **Each round's fixed cost.** A thread sends every 250 µs, with a timer, a poll, a write and a read. At 40,000 writes/s the kernel, Tokio and HTTP/2 took 31%.
  Longer rounds or fewer threads would cut that, but would add to the measured latency and hand the nodes larger batches. So neither was changed.
- **Allocations and moves,** 15%. A request allocates its room's name, its value and its encoding, and is moved whole several times.
- **Replies** are decoded by prost and then converted, 7%.
- **Many clients and unary calls** were not profiled.

## Longer rounds after all

At 650,000 writes/s the generator took 6.9 of 8 cores, so the fixed cost had to go. `chat` itself is unchanged.
Each build adds to the row above. They took turns against one cluster of three nodes of eight cores and 40,000 shards, at 400,000 writes/s for 3 s, without LTO.

| | Threads | µs for a write and its read | Write p50, ms |
|---|---|---|---|
| Before | 8 | 15.9, 15.3, 15.5 | 7.6, 7.0, 6.9 |
| Replies decoded straight into our types | 8 | 15.3, 15.4, 14.8 | 7.6, 6.7, 6.9 |
| Rooms and the judge's cells fetched 64 at once | 8 | 15.3, 15.1, 15.1 | 7.8, 7.1, 6.2 |
| Rounds of up to 1 ms, a thread for each 250,000 requests/s, and few nodes for each thread | 4 | 6.6, 6.3, 6.1 | 7.1, 6.2, 6.3 |

The first two are within the noise. The longer rounds did not raise the measured latency, though it counts from each request's planned time.
They do hand the nodes larger messages, so compare two servers only under one generator.

A busy thread now also reads its replies only once in a round. At 650,000 writes/s on six threads, with LTO and on a contended host, that took 6.1, 4.7 and 6.1 µs, against 8.1, 6.3 and 5.5 without. The ranges overlap.
**3 µs is still missed.** The profile is flat: copies, the allocator and the table of calls each take about a tenth, mostly in memory that has gone cold during a call.
