# Users live in the map

It supersedes "Users in a file" in [security](security.md). The choices were made by reasoning, and no rival was built.

## The problem

`access.toml` had to be copied to every node. A revoked token went on working on any node that had missed the copy, and nothing said which those were. At 300 nodes that makes a revocation a matter of luck.

The file had been chosen because `init` and `recover` run without a directory, and because a check should not need a quorum. Both reasons still hold.

## Where to keep them

| Option | Why not |
|---|---|
| Keys in the directory's shard, which nodes cache | A second thing to spread, store and recover beside the map. A node that restarts alone would have no users, or a file of its own after all |
| An ordinary partition | Its shard can be down, or be rescued from an old replica, by itself. It would be in backups and feeds |
| Signed tokens with an expiry, and no list | A revocation still needs a list, or waits for the expiry |
| **The map** | |

Every node already stores the map before it acts on it, and `recover` already goes on from the newest map on any disk. So a restart, a recovery and a promotion needed no code of their own.
The cost is size: each node writes the whole map at each version, so the users are limited to 1 MiB. A delta holds only the entries that change.

## The rules, and why

- **A node takes a map's users before it stores or publishes that map.** A watcher of the published map would have let a joining node serve a revoked user of its file for a moment, and a node with a full disk for ever.
- **The node that takes a change calls every node.** Maps spread by one hop in 250 ms, and that gives nobody a list of who has one. A node confirms only what is on its disk, since that is what `recover` will find.
- **A revoked name stays revoked.** A certificate names its user, and cannot be called back. The entry also overrules a stale file, which is the case that began this. So the list of revocations only grows, and an import can never undo one.
- **The cluster's entry replaces the file's, and the two are not merged.** With a union of tokens, one stale file would bring a revoked token back. The price is that `user add` must refuse a name that the file has, and that after an import the file no longer changes that user. The file's own `revoked` list is the way to shut someone out with no directory.
- **Backups hold no users.** They leave the machines, and a restore that replaced the admins of the cluster being filled would be a surprise. `user export` and `import` carry them, in the file's own form.
- **A cluster that is not secured takes none.** Anyone could add an admin, and would have it once the cluster was secured.

## What we had missed

A node with no map yet would have told the cluster's users `UNAUTHENTICATED`, which commands take as final. So adding a node would have failed `flotilla status` at random. It now says `UNAVAILABLE`, but for the admin's methods, so that `init` with wrong credentials is still told at once.

Passes were a list, searched for each new connection, and compared pair by pair at each reload. They are now two hash tables. The old comparison also kept a token's pass, and so its user's name, if the token moved to another user with the same rights.

## What is left

A node that was down during a revocation serves the old users from its restart until it has fetched the map. Refusing all calls until then would make a restart need another node.

## A node that was given up let a revoked user in

An attack found that a node which `recover` had removed, and which then started again, kept its old users for ever and forwarded their calls under its node's certificate. Leaders took its earlier name on every shard that had not been rescued, so a revoked token overwrote 19 of 24 rooms.
A call from a node must now carry the present name, unless the only name is the one that finalizing gave. The same script was then refused in every room.

Two finds stay open. A node that starts on an old copy of its disk goes by that copy's users for 0.2 to 0.4 s, which the manual now says. And while the directory's leader has just frozen, a revocation through one or two addresses times out, since the node that takes it waits 10 s for the silent one and does not ask the others again.

**Both were fixed later:** see [the node that starts](../bugs/starting-node-served-a-revoked-user.md) and [the frozen leader](../bugs/change-waited-for-a-frozen-directory-leader.md).
