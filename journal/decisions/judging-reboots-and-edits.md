# The judge: reboots, edits and subscriptions

**The problem.** The [fault runs](fault-runs.md) trusted a rebooted node as the store did, and knew nothing of the calls that came with format 5.
Their marks for known issues also excused a stall of any length. All that follows was written from the documents and the `.proto` files alone.

## When a rebooted node counts

A node without `stamp_dir` now [waits for both peers](unproved-disks-wait.md) after a reboot, so the check of the 5 s has to know when it counts again.

| Option | Verdict |
|---|---|
| Give every node a `stamp_dir` | Built, as `-stamp-dir`. It keeps each old run's seed and demands, but leaves the defaults unjudged |
| Call a rebooted node doubtful until the cluster is next whole | On paper. Most faults do not wait for that, so the check would be blind for minutes |
| A fixed time after its start | On paper. A catch-up at 64 KiB/s rightly takes far longer than any time that suits the rest |
| **Its own word, with two checks on that** | Built. Saying so early only adds to what it owes. Saying so late fails `reboot-then-kill`, which demands that it stand in after 5 s, and never saying so fails the wait for a whole cluster |

Where all three replicas are sound, the 5 s are owed whoever is unproved.

A wrong guess: that `flotilla_unproved 0` was enough. Every gauge was 0 for the 100 ms in which a node recovered its log, and the first run demanded writes of two nodes that rightly waited.
The judge now also wants a peer to be up.

## The model

- **A TTL without a clock.** A key may vanish at any time from its put's sending plus its TTL. A model with sets of states would say that directly, and search more. Instead a key expires only when a step cannot be explained otherwise.
  That loses no order, since it can still expire later.
- **Markers of edits whose outcome is unknown.** A marker has no value to trace it by. So the load never has two like edits of one record unanswered, and a marker that no acknowledged edit claims belongs to the one that is left.
- **Records that nobody saw.** They used to make no difference. Now a read gives the log's end, so such a record leaves the end open until the next one.
- **Drops hide losses.** A lost write cannot be told from a dropped one, so only half of the rooms drop anything.
- **Watches need no search.** States may be left out, so the check only asks whether what a client holds had certainly been overtaken.

## Where the new checks were wrong

| It said | What was true | Now |
|---|---|---|
| A log's times fell, twice in 400,000 answers | The log had been dropped between the two records, so `append_at` could bring any time | A record that brings its time may follow a drop with any |
| Three subscriptions had not caught up after 5 s | They had been getting records, and ended 3.7 to 4.2 s after the last. Nothing promises `caught_up` by a time | The 5 s run from the last delivery |

## That they can fail

Each check rejects a doctored record, and `check/` has the list. The last release, `5a2d934e`, fails on real processes too:

| Run | What the judge found |
|---|---|
| `old-image` | 12 rooms lost acknowledged writes, and 7,794 answers came from two replicas that should have waited |
| `paused-clone` | 48 rooms lost writes, and terms had two leaders |
| `bad-memory` | 23 altered values were served |
| `init-on-emptied-seed` | A second cluster answered at the seed's address |
| Any, without `-basic` | A reused id was answered with the other write's outcome |

## Marks

`-up-to` is required. Each limit is one or two seconds above the worst figure of its known issue. Of `narrow-link` the issue is that a large write times out, so its mark excuses that alone, within 11 s.
`-heals-late` used to excuse every lapse, even a node that suspected an honest disk. The limits of `make known-stalls` come from the issues' figures, and those runs have not been repeated under them.
