# What a caller does with a name

**The problem.** A history has a name, and nodes refuse callers by it. That leaves the caller three questions: whose refusal to believe, whose routes to use, and what to do when it has no name.
Two finds set them. A node that had been down for long was recovered alone by mistake, while the real cluster ran on. And one reused address in `--addr` sent writes to another cluster, with the exit status 0.

[The cluster's address](../../docs/using/addresses.md) and [Writing a client](../../docs/using/writing-a-client.md#names) have the rules. They were chosen by argument, and the tests named below hold each.

## Whose refusal to believe

A node that was recovered by mistake has been through the caller's name, has a later epoch and a far higher version, and says `RENAMED`. So does the survivor of a recovery that was meant.
The two look the same, except that in the first case some node still has the caller's name.

| Option | Verdict |
|---|---|
| `RENAMED` is final | The stale node is often still a shard's preferred leader, so it would fail a third of the calls |
| Retry it until the timeout | Right, but after a real recovery every call takes 10 s to say what to do |
| Final once the client holds renamed routes | The first call after the right nodes return still fails |
| **Final once a round of asking, begun after the call, has found nobody with the name** | Chosen. It costs a refused call one round, which is up to a second if lost machines are silent |

The rounds are refreshes of the routes, so all calls share them. Subscriptions and backups need no rule of their own: they take any refusal by name as a lost leader, and the search's read gets the verdict.
We thought the same of the feed, wrongly. A node refuses a feed if any shard would, even one outside its slice, so its own shards' reads can all succeed. It now asks for a round itself.

## The epoch worked against us

A client used to keep the highest epoch that it had seen, and refuse earlier ones. One ping from the stale node would then have turned it against the whole real cluster. A stream's replies carry no name, so a client with a name now counts only the epochs in routes of that name.

A client with no name keeps the old rule. It cannot tell the two cases apart either, and of the two mistakes, refusing the right nodes loses no write.
That makes it safer in one way than a client with the *old* name, which prefers lost nodes that return. We found no way round that: preferring them is what the other case needs.

## With no name: how long to wait for the other addresses

| Option | Verdict |
|---|---|
| Wait for all | One dead machine stops every command |
| Wait for none if the first cluster lists them all as its nodes | Free, but lost nodes that return list the survivor too |
| **200 ms if it lists them all, and otherwise 1 s** | Chosen. A stranger at a reused address lists none of the others, so it gets the long wait. An address that refuses the connection costs nothing |

It is a guard and no promise. A caller with a name waits for nobody, once a node of that name has answered.

## Smaller choices

- **The name rides in the dialer,** as the token does. We first meant to add it at each call, and counted a dozen places in the commands, the backup and the bench that make stubs of their own.
- **A node of 0.3 ignores the header,** so a reused address could still have taken a named caller's writes. Routes with no name now count as a refusal.
- **A write in doubt** that was then refused by name used to end as a bare "interrupted; retry". It stays in doubt, and now carries the advice too.

## Lost writes that a follower has seen

Rust reports `ForeignPosition` as an error and resumes at the next call, so that a program cannot pass over it unawares. Go's `Follow` and Python's `follow` report it as they report a trim, since an error would end a Python generator.
The gateway shares one subscription among a stream's readers, and used to give them all that subscription's refusal. Its position is none of theirs, so it now ends quietly, and each reader asks for itself.

**Tests.** `crates/client/tests/naming`, `seeds_test.go`, `test_seeds.py`, and `two_clusters.rs` on real nodes.
