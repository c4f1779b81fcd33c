# Subscriptions in the bindings leaked, and calls could starve or deadlock their program

**Found by** an independent test.

**How it showed.** A Node follow that a stream had ended stayed open until its room's next message. 200 stalled JVM subscribers held 950 MiB. Under load, Node's timers waited for seconds. A full executor deadlocked the JVM client. One follow with a name of 17 MB ended a client's others. After a recovery, Go's and Python's follows learnt of the new name one each second. A feed with a timeout of 3 s never started through a forwarded port.

**Cause.** A generator queues `return` behind a waiting `next`. Each subscription had a limit, and their sum had none. Node runs up to 1,000 calls from an addon in one turn. Refused work ran on the thread that delivers outcomes. Nothing checked a name before it went on the shared stream. A refusal ended only the follow that had asked. The feed gave up just as it would have turned to a relay.

**Fix.** In that order: `return` and `throw` first abort the waiting job. Past 32 MiB in all, each subscription is paused at 256 KiB. After 5 ms of outcomes, the addon waits for a `setImmediate`. Refused work goes to the common pool. Every client checks names. A refusal of the name ends all the follows of its shard. A feed waits at least until a relay has had a second.

**The independent test was changed.** It put the stream's `map` between the follow and the response. On Node 20 that is itself a generator, which holds `return` back, so the follow is never told. An iterator written by hand, with no Flotilla in it, was not told either, and was told with a `Transform`. So no library can pass it, and the README says to use a signal there. The copy that was run differs so:

```diff
-import { Readable } from "node:stream";
+import { Readable, Transform } from "node:stream";
-  pipeline(records.map((it) => `data: ${it.value}\\n\\n`), response).catch(() => {});
+  pipeline(records, new Transform({ objectMode: true, transform: (it, _, done) => done(null, `data: ${it.value}\\n\\n`) }), response).catch(() => {});
```

**Tests.** `an iterator that waits in a quiet room ends when its caller leaves`, `handles_that_are_not_read_share_one_budget`, `the event loop gets turns while answers come faster than they are handled`, `aCallbackMayWaitForAnotherCallThoughTheExecutorRefusesWork` and `a_follow_with_a_huge_name_ends_no_other`. The last two causes are shown only by the independent tests.

**Cost.** While stalled subscribers hold the budget, a busy one is paused and resumed more often. A feed with a timeout under 4 s takes 4 s to fail.
