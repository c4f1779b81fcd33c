# The front end passes bytes, and works in rounds

Who parses a plain call is superseded by [parsing once](parsing-once.md), and how calls reach a worker by [calls as rows](calls-as-rows.md).

The design study put the front end at 7.2 us for a `chat` write and its read, and at over 20 when messages hold one or two calls.
It blamed objects that one thread allocates and another frees, and wake-ups and system calls for each message. Its budget was 3.6 us.

**The budget is not met.** The front end's threads cost 30-40% less under the same clients, part of which moved to the host's thread.
Clients that no longer linger spend that gain. With 1,000 small clients little changed, until [HTTP/2 was replaced](http2.md).

## The design

- The front end checks that a message is *plain* (`proto/plain.rs`), reserves room for all of it, and queues its bytes. The host's
  thread parses it in place. Any other message, and any that does not fit, is decoded by prost and admitted call by call on the
  front end's thread. So the host's inbox is still bounded by admission, and refusing an overload costs the host nothing.
- A plain message has at most 64 KiB, 1,024 calls and 32 fields in a call. Each call counts against the turn's budget even if it
  is refused. So the host's parser cannot fail, and no message keeps it long.
- Both parsers yield the same `v1::Call` to one function, `Client::admit`, which validates it, authorises it and makes the command
  from that one value. There is no second reading of the partition that could differ from the first.
- The host encodes a stream's short replies into one buffer, and wakes the front end once all are delivered. Replies of over
  8 KiB are encoded by the front end, so that the host's thread does not copy pages.
- Under load a front thread pauses where no socket can wake it, until the host has replies or a batching period has passed
  (`node/runtime.rs`). Each connection stays on one thread.
- Clients do not linger. They put whatever is ready in one message.

## Figures

All are **measured**, on a virtual machine that was shared with compilers and simulators, with builds without LTO. Runs of 3 + 5 s
on 40,000 shards, before the write path was batched by node pair. They compare only with each other, and latency was too noisy to use.
"us" is CPU for a write and its read, on all three nodes.

```sh
benchmarks/compare/versus.py BEFORE AFTER --rate 50000 --warmup 3 --duration 5 --bench-flags=--linger=0s   # 2 cores a node
```

| Median of three (least-most), us | Front threads, before | After | Host's thread, before | After | All, before | After |
|---|---|---|---|---|---|---|
| 50,000/s, linger 1 ms | 9.7 (8.8-9.9) | 6.5 (6.4-7.0) | 33.3 | 31.3 | 52.6 | 46.1 |
| 50,000/s, no linger | 12.8 (12.6-13.1) | 7.6 (7.5-8.3) | 33.6 | 34.8 | 55.8 | 52.8 |
| 15,000/s from 1,000 clients | 107 (106-113) | 101 (98-108) | 93 | 102 | 243 | 241 |

By stage, from one `perf` run each at 60,000/s on 3 cores a node. Each binary has its own default, so only the first lingers.

| us | Before | After |
|---|---|---|
| Kernel: TCP and system calls | 3.0 | 2.7 |
| Kernel: sleeping, and waking other threads | 1.7 | 1.4 |
| hyper and h2 | 1.6 | 1.4 |
| Tokio | 1.4 | 1.2 |
| The allocator | 1.0 | 0.4 |
| Protobuf and commands | 0.9 | 0.3 |
| Our streams and follows | 0.8 | 0.4 |
| Copies, futures and the rest | 2.2 | 1.4 |
| On the host's thread: tickets and mailboxes; now also parsing and encoding, without their allocations | 0.4 | 1.1 |
| **In all** | **13.1** | **10.2** |

What is left is paid for each round and each socket write, not for each call. At this rate a round holds only about twenty calls,
and two thirds of the socket writes are for the 1,000 follows. The cost of a write should fall as the rate rises (*projected*).

Not lingering costs the nodes 1.1 us in the front end (the totals above differ by 3-7), and the Rust generator 2.2 us (12.7 against 10.5).
A Go client with 1,000 goroutines, each waiting for its put, went from 32 to 37 us a put at the same rate. With 64, its cost stayed at
55-61 us. `Options::linger` remains in Rust, for fleets that prefer CPU to latency.

## Options

| At 60,000/s, no linger, two threads a node; two or more runs each | Front threads, us | |
|---|---|---|
| Before | 18-21 | |
| Passing bytes, with connections that yield as below, and no pause | 20 | |
| Pausing, with threads that share their tasks | 14-17.5 | |
| ... and each connection yields once before it runs, so that its calls share a write | 15-18 | Fewer writes, but no less CPU. Dropped |
| ... with one thread a node | 10 | Too few for many clients or unary calls |
| Pausing, with a runtime for each thread | 15-17 | Kept, though the gain is within the noise: a paused thread cannot hold another's tasks |
| ... and pauses last a period from their own start, not from the host's last turn | **9.3-9.8** | Kept |

Weighed on paper: admitting on the host's thread, which would need a second bound on its inbox and spend its time on refusals; and
giving unusual calls to prost there, where 16 MiB of two-byte fields would stall every shard.

## Wrong guesses

- **That passing bytes would be the gain.** Alone it was lost in the noise. Nearly all the gain came from waking less.
- **That a parser of our own would be far quicker.** In a warm loop prost takes 109 ns a call, and ours 86, after 54 to check the
  message. It earns its place by bounding the host's work, and by leaving no error for the host to report. Replies stay with prost.
- **That rounds would make small clients cheap.** Sleeps fell by up to a half, but each call still has a read, a write and several polls of
  tasks to itself, about 45 us here. Two fifths of that is the kernel, and the rest is spread over h2, Tokio and cache misses with no
  function above 2%. Fewer layers, which means an HTTP/2 of our own, or clients that linger would help. Neither was tried for this case.
- **That our own varint decoder would do.** It ignores excess bits in a tenth byte, which prost refuses. The test that damages
  each byte of each kind of call found it at once. The `requests` fuzzer then ran 10 million inputs without a difference.
