# Watches that resume

**The problem.** A watch of a prefix got `reset` and its whole state at each change of leader, unless its whole shard had been quiet. In a trial with a room of 200,000 members, the next change then came 17 s late.
Keys that were put since the cursor are easy to find, by their versions. The difficulty is the keys that have gone, since a delete, a drop and an expiry leave no trace. See [how it works](../../docs/internals/subscriptions.md#watches-that-resume).

## Deleted keys

All but the chosen options were weighed on paper.

| Option | Why it lost, or won |
|---|---|
| Send the versions that are left, as the feed does | Each client, or each caller, would have to keep a version for every key, and every program would need a new event. It is still a megabyte for 200,000 keys |
| Keep tombstones in the store | A deleted key's name must not outlast it on disk, and they would be garbage that is kept for watchers |
| A list of recent deletes in each shard | An allocation for each delete on three replicas, and no bound for the node as a whole |
| Keep the name of every changed key, and read just those | No scan, but a checkpoint would copy every name that it writes |
| **Keep the deleted names in the lists that checkpoints already leave** | They have a budget, every replica has them, and no client changes |

## Expired keys

A shard knew only whether any key had ever had a TTL. The guide's own model has `online/` keys beside `member/` keys, so every real shard would have fallen back on `reset`.

| Option | Why it lost, or won |
|---|---|
| Keep expired keys for a minute longer, and read them | A cursor has no time, and reads and compaction would both change |
| A flag in the cursor that says that the client has no key with a TTL | **Wrong** by itself. A key can be overwritten with a short TTL, and expire, while the client is away. It also changes three clients |
| **The header notes how the names with TTLs begin** | Up to 70 bytes, and four comparisons for a put with a TTL. It can only err toward a `reset` |

## Two traps

- The clients pause a subscription at 4 MiB unread, and resume it from its cursor, but take a state whole after a `reset`. A larger difference would have begun again for ever. So at 1 MiB the node sends `reset`.
- A node that forwards ends a subscription that has had no event for 3.5 s, and a scan that finds nothing sends none. So every eighth quiet page repeats one key, which a watch was always allowed to do.

## Limits

The leader still scans the prefix once for each watch. A prefix whose own keys have TTLs still gets a `reset`, and so does any watch after a drop in its shard.

## Measured

`benchmarks/subscriptions/large_watch.py` watches 200,000 members from Python, kills their leader, and changes two of them. It ran once for each build, on two cores of a shared machine.

| | Events after the failover | Until it had the change and had caught up |
|---|---|---|
| Before | 200,002 | 1.85 s |
| After | 27 | 0.27 s |

So we did not see the trial's 17 s again, even before the change.
