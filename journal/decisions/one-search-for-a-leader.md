# One search for a leader

**The problem.** The Rust code looked for leaders in several places, and a fix to one missed the others. Reading them showed that they were not equals:

| Search | What it did by itself | What it lacked |
|---|---|---|
| The pipeline's | Scouts, hints, pings, forwarding, pacing | |
| Subscriptions' | Little: it already had the pipeline answer a read, and then asked where | |
| The feed's | Went round the replicas, followed hints, refreshed routes, and guessed when a leader was out of reach | Pacing. It also dropped each shard's error, so a shard that was refused for good was asked for ever, in silence |
| The backup's | Went round the replicas, followed hints, shunned a silent node for a minute, and fetched whole routes | Pings, so each attempt at a paused node cost 3 s |

[Names](callers-and-names.md) would have needed the same new rule in all four.

**The decision.** There is one, the pipeline's. Whoever needs a leader has the pipeline get a small read answered, and then asks it which node did that (`client/src/leader.rs`). Routes have one refresh too, in `known.rs`.
The feed and the backup keep their own connections, since a long transfer must not hold up pings.

**The probe.** A subscription reads its own log. The feed and the backup know only a shard, and a user with a prefix may not read just any partition of it. Finding a name with both the prefix and the shard costs as many hashes as there are shards, for each shard.
So they list the partitions of the shard's last token, which every reader may do, and which finds almost nothing to read.

**What we rejected.**

- A state machine that all four drive. The pipeline's search is made of its links, held calls and budget, so the others would have had to grow those.
- A probe before every call of a backup. On a narrow link that the copy fills, pings go unanswered, and the probe would wait where the copy does not. It goes by the likely leader, and probes after a failure.
- Short probes for the feed, so that it would learn each second how the search stands. A search ends when its last call does, and would begin again at the same replica, which may be the one that is cut off. The probe has the client's timeout, and the feed asks the pipeline separately which nodes answer.

**The cost.** A feed's shard that changes leader now takes a read before it is added again, where it used to follow the hint. The feed still decides for itself when to go through another node.

**Not done.** A node that forwards a unary call has a search of its own, in `api/forward.rs`, since it must charge the caller and act within one deadline. The Go and Python clients have one each.
