# The Node client binds the Rust client

**The problem.** Most chat backends run on Node or the JVM. From Node, a trial with plain stubs had to write its own request ids, retries and resuming of follows.
Routing and retrying were already written three times, and many bugs had been a missed copy. So the Node client has none of its own: it is the Rust client, through napi-rs.

## Where the line is

| Part | Does |
|---|---|
| The addon, about 900 lines | Converts jobs and outcomes, and runs each job as a task on the Rust `Client` |
| TypeScript | The interface, checks of the caller's values, promises, signals, and the feed's cursor |

We did not export each method as an `async fn`, which is napi-rs's usual way. Each call would then cross twice by itself, and wake the event loop by itself. Jobs go over once a tick, and outcomes come back in batches through one callback.

## Choices

- **Keeping the process alive.** The callback is weak, and JavaScript holds a timer that is referenced only while a job is under way. So an idle client lets a program end, and an awaited follow does not, with no state shared between threads.
- **An abort goes through the addon.** Rejecting in JavaScript would be simpler, but the error must carry the write's request id, and the client may have replaced that id if a clock was wrong.
- **Buffers are copied at the call.** They cross only at the end of the tick, so a caller who reused one would otherwise have written other bytes without knowing.
- **One job of a wrong type** makes napi-rs refuse its whole batch, before any has begun. Each is then handed over alone, so that only it fails.
- **Iterators pull.** A batch of events is fetched only when the last has been read, so the Rust client's own pausing of slow readers holds.
- **A workspace of its own,** as the fuzzers have. In the main one, every build would compile napi-rs.
- **It is the Rust client's known issues too.** The mark of `last-slow-link` now names both drivers.

## Measured

All of `make client-faults` that `make test` plays passed with the Node driver at its first run, with waits within about half a second of the Rust driver's in most scenarios.

One process with 1,000 appends of 100 bytes in flight made 29,000, 41,000 and 40,000 a second in three runs of 3 s, at 40 to 43 µs of its CPU for each. It shared four cores with the three nodes, on a machine with a load average of 58, and the builds had no LTO.
The aim was 100,000, so that is a miss until it is measured on cores of its own. We have not profiled it. The Rust client alone takes about 2 µs for a call, so the cost is in the conversions, the task for each job and the promises.

**Not done.** One package holds one platform's addon, and only Linux on x86-64 is tested. [The JVM client](jvm-client.md) now shares its runner of jobs.

The later figures, on quiet cores, are [with the JVM client's](jvm-client.md#one-task-for-all-jobs).

## Bytes in place of objects

A profile showed three fifths of the CPU on JavaScript's thread, much of it looking up each field of each job by its name. So jobs and outcomes now cross in the bytes that the JVM client uses, and the addon has no types of its own.
These are of `benchmarks/bindings/run.sh` under `perf`, once each, on two cores that the nodes shared, with a load average of 50 to 70.

| Change | The client's CPU for a write | Of that, on JavaScript's thread |
|---|---|---|
| Objects | 44 µs | 59% |
| Bytes | 43 µs | About 55% |
| Bytes, and the next batch of outcomes waits until JavaScript has taken the last | 25 µs | 44% |

The wrong guess was that bytes would be enough. The task that carries outcomes woke for each one, so nearly every batch had a single outcome, and so did the batch of jobs that it caused. We did not try waiting with objects.
