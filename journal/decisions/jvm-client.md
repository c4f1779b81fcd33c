# The JVM client binds the Rust client too

**The problem.** As for [Node](node-client.md): from Java, plain stubs left request ids, retries and the resuming of follows to each user.

## What the two bindings share

The Node addon had its own runner of jobs, with aborts, closing, doubt about writes, and the batches of subscriptions. A second copy would have repeated the mistake that binding was meant to avoid.
So that runner is a crate of its own, and each binding only converts types. The Node client had also filled in a read key's name, and compacted a feed's cursor, in TypeScript. The first JVM test that read a key found it empty, and both now happen in the shared crate.

## How Java reaches Rust

| Option | Verdict |
|---|---|
| The foreign function API | It is final only in Java 22, and the client must run on 17 |
| UniFFI | It generates Kotlin over JNA, which would give every Java user Kotlin's runtime, and each call would cross by itself several times. Not built |
| JNI, with an object for each value | Rust's threads would have to attach to the JVM, and each field would be a call across the boundary. Not built |
| Protocol Buffers across JNI | The library's runtime would have to agree with whichever version the application has. Not built |
| **JNI through the `jni` crate, with arrays of bytes** | Built. It has seven functions. One thread of the JVM's own takes outcomes in batches, so Rust never calls Java |

Java holds a client by a number, so a call that races with `close` finds nothing rather than freed memory.

## Choices

- **Futures complete on an executor,** and not on the thread that takes outcomes. There, a callback that waited for another call would have stopped the whole client.
- **`readMany` returns a future for each read,** since each fails by itself, and Java has no result type.
- **Half of a surrogate pair is refused.** `String.getBytes` turns it into `?`, so two names would have become one.
- **A cancelled write cannot carry its request id,** as an aborted one does in Node, since `cancel` must complete the future at once. So the caller can make the id first.
- **`-Xcheck:jni` is not on in the tests.** One run with it reported only the JDK's own `ProcessHandle`, whose warnings garble the test runner's channel.

## Measured

`benchmarks/bindings/run.sh`, with 20,000 rooms, and the client and all three nodes on two cores of a busy machine. So the rates say little, and the CPU is the client's own, over its three runs.

| Client | Writes/s | CPU for a write |
|---|---|---|
| Node | 19,000 to 25,000 | 35 to 39 µs |
| JVM | 20,000 to 28,000 | 18 to 24 µs |

## Groups in both bindings

The Rust member acknowledges whichever batch it holds. But jobs run in any order, so an acknowledgement that a caller had not waited for could have run after its next request, and covered a batch that nobody had seen.
So each batch has a number, and a word about an earlier one does nothing. On the JVM a member is no `Flow.Publisher`, since a subscriber that requested two batches would give up the first.

## One task for all jobs

The goals are 100,000 writes/s from Node and 200,000 from Java, with 1,000 in flight. The first runs on quiet cores missed both, and over half of a client's CPU was in the runner's threads, a third of that in the C library's allocator.
Each job was a task of its own, with a cancellation token whose every copy takes a lock, and its memory was made on one thread and freed on another. Now one task runs all of a client's jobs, an abort drops a channel, and the libraries use mimalloc. The three were not timed apart.

These are of `benchmarks/bindings/run.sh`, once each, on ten quiet cores of a shared machine that the client and the three nodes shared. Nothing had LTO. Each cell has a run's three rounds.

| | Data | Node, 1,000 writes/s | Its CPU, µs | JVM, 1,000 writes/s | Its CPU, µs |
|---|---|---|---|---|---|
| Before, under `perf` | In memory | 96, 86, 100 | 24 to 26 | 105, 108, 108 | 30 to 35 |
| After, under `perf` | In memory | 118, 128, 131 | 17 to 19 | 147, 147, 159 | 14 to 21 |
| Before | On a disk | 83, 93, 87 | 23 to 26 | 81, 85, 94 | 25 to 31 |
| After, with a later build of the nodes | On a disk | 101, 108, 116 | 17 to 19 | 147, 156, 161 | 14 to 19 |

**Node meets its goal, and Java misses its own by a fifth or more.** With 1,000 in flight, 200,000 a second needs each write back within 5 ms, and it took 6.2 to 6.8. The nodes now take about half of all the CPU, and the runner's threads about 7 µs a write.
Completing a whole batch of futures in one task of the executor would save Java's wake-ups, but one callback that waited would hold up the others. It was not built.

Each client followed three records in each of 100,000 rooms while a node was killed, and missed none. That took 10.9 to 11.4 s before, and 7.2 to 7.8 s after.
