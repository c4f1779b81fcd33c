# The first fixes of format 8, checked together

Each fix had been checked by itself. These runs are of the merged code, on a machine that was busy with other work.

| Check | Result |
|---|---|
| The 110 scripts that first showed these bugs, and their neighbours | 108 hold. One is the limit on syncs of a node that only follows, which is not fixed. The other needs Node's `Readable.map` to end its source, [which it does not](../bugs/subscriptions-leaked-and-starved.md) |
| 212 of the 214 scripts of earlier releases, a few fixes earlier | 205 hold. Five fail for a known issue or an assumption, and one for a count of syncs, which then held three times. In the last a record never expires between brief outages |
| 3,000 fresh seeds, 500 from each of six families | 2,999 pass. Seed 4000016931450 is not back on the fast path, and has a node whose clock is far ahead |
| A loaded cluster forward, back and forward, from 0.4, from 0.3, and from a 0.4 in format 6 | Each passed once |

## What is open and has no marked test

- A record does not expire while its shard has a majority only briefly between outages. Release 0.3 expired it.
- In an overload of retried reads, a client can hear nothing from a shard for 12 to 15 s, and useful writes are 50 to 65% of the capacity.
- `WriteMany` still lets 6 to 11% of its writes wait too long, in three runs of four.
- After a false vouch, a copy that has announced its split is refilled when the shard moves back to its node.
- An `import --part 1` that 0.4 left half done is refused, and so is an increment on a backup of 0.4 whose key file has a key twice.
- `status` does not show that a node refuses callers with no name.
- A lone node that is restarted with a write stuck at a bad block cannot give that block up.

## Tests that a second reader found weaker

- `rival_histories` runs only format 8, so leaps of format 7 have no random test.
- The test that a peer's link goes in before a crowd does not assert that the door is held.
- The simulator forgives one refusal of a follower's cursor after a recovery, however late, and a marked seed now excuses a laggard's stall too.
- The test of a raise during a restore no longer has one process run through the raise.
- No planted bug covers the first node's check of a forwarded call.
