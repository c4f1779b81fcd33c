# A checksum from the first node to the reply

**The problem.** Links and files have checksums, but each is made afresh from memory. A bit that flipped in between was stored under a good
checksum, served whenever that replica led, and could be copied to a second replica before the daily scrub, which would then side with those two.
The story `a_replica_whose_memory_has_altered_a_record_does_not_serve_it` read back "uhe truth".
[The earlier entry](../bugs/bad-memory-answers-wrongly.md) argued that a checksum only moves the gap. That is true of a checksum on entries. It is not true of one
that stays with the value, since values are nearly all of a node's memory and stay there longest.

**The decision.** The first node seals each command. Followers check the seal before they log it, and every replica checks it as it applies. That check
yields each value's hash, which is bound to the key or log and to the version or position, and stored with the value. Whatever hands a value on checks it.

## Where the value's checksum is made

Passes are over the value's bytes, for one write on three replicas.

| Option | Passes | Bytes in an entry | Verdict |
|---|---|---|---|
| A checksum after each value, and a flat seal over the whole command | 7 | 4, and 4 a value | On paper. A flip between the two passes on the first node commits a value that fails on **every** replica, and the first read stops them all |
| The same, checked again after sealing | 8 | The same | On paper. Safe, and dearer |
| Only a flat seal. Replicas hash each value, and then check the seal | 9 | 4 | On paper |
| A seal over the decoded fields | 6 | 4 | On paper. A flipped kind of mutation cannot be told from a later version's, so that replica would never be refilled |
| **Values apart from the body, and a seal over the body and the values' hashes** | 6 | 5 | Built. It is checked without being understood, and what is stored is by construction what was checked |

The seal, less the stamp, is also the write's [fingerprint](fingerprints.md), so that takes no pass and no byte of the entry.

XXH3 was chosen over CRC-32. It takes a seed, which binds the key and the number in one short call. A CRC would guarantee to catch any one flipped bit, where XXH3 misses one in 2^32.

## Old rows, and flips that make a new row look old

Old rows have no checksum and must be served, so the mark of a new one is itself a weak spot.

- **Commands.** A new kind one above the last would be one bit from an old, unchecked one. Sealed kinds differ from old ones in three bits, and any first byte that is not an old kind must pass its seal.
- **Items.** The first guess was a leading 0, which no version is. Any flip turns that into a small version, and the checksum would be served as part of the value. No prefix avoids that. Trying every
  old-looking row as a checked one would condemn about one sound row in 2^32 on all replicas. A leading 1 can only turn into an item with a TTL, which no release had offered, so only those are tried.
- **Records.** Kind 3 is two bits from kind 0, and that seemed enough. A test that flips each bit of a pack showed otherwise: a flipped continuation bit shifts all that follows, which then parsed as an old record
  with no bytes. A pack now says whether it holds only checked data. One that mixes old and new records keeps that gap until the old ones are trimmed.

## Repair

Damage in memory is reported by a fetch or a lookup that fails at once, so the host needed no new path: it stops the replica, logs why, and has it refilled. A bad row of the
cache could simply be dropped. It is, but the replica is refilled too, since one rule is simpler and three such findings refill the node.

A follower that refuses an entry cannot know whose copy is bad, so it tells the leader, which checks its own.

- Dropping the append silently was the first plan. A catch-up never sends again what a follower dropped, so that follower would have lagged for ever.
- Having the follower stop itself would stop both followers for a fault of the leader's.
- The first version had the leader stop and step down. It then won every election, since the altered entry made its log the longest, and the shard never resumed. Such a replica now does not campaign while the others are a majority.
- Five seeds of each story passed, and 150 found three more gaps. That replica ran again a second later, since its stored state was readable, and stood again, so the rule no longer asks whether it is stopped. It also lent its altered entry
  to a peer, so a loan now ends before one. And an idle leader did not send a refused entry again for seconds, so a refusal now asks for a resync.

A digest checks each value as it reads it. So a scrub stops the altered replica by itself, with no vote, and even if two replicas hold the same altered bytes. The vote remains for everything else.

## Forwarding

A plain gRPC write may wait on its first node for seconds, and is encoded again for each attempt. A test flipped it there, in a real process, and the altered write was acknowledged. That node now
works out the fingerprint on arrival and sends it in a header, and the leader refuses a write that does not match. Forwarding the sealed command itself would save an encoding, but needs a call of its own
that skips validation. Replies are not checked again on their way back: they wait only for a socket, or half a second at most for a subscriber. Closing that gap needs a checksum that clients verify.

## What it costs

Instructions under callgrind, from `cargo run --release -p flotilla-shard --example chat --features rustix/use-libc-auxv -- --shards 400 --writes 300000 --checkpoint-mib 8`, one run of each commit. Without that feature it crashes in valgrind.
Values average 115 bytes. About 2,500 of each apply are SHA-256, which valgrind runs without the processor's help.

| For each | Seal and fingerprint: `15b32fb5^` to `15b32fb5` | Checksums: `53ed0130^` to `53ed0130` |
|---|---|---|
| Write, encoded on the first node | 488 to 783 | 782 to 783 |
| Write, applied on one replica | 4,261 to 4,625 | 4,641 to 4,838 |
| Write, checkpointed on one replica | 1,465 to 1,464 | 1,484 to 1,509 |
| Read | None | 290 more |
| Bytes in an entry | 5 more, and 6 for a body of 128 bytes or more | None |
| Bytes stored | 5 more for an id, and none in memory | 5 more for an item, and 4 for a record |

That example has no Raft. A follower's check before it acknowledges is one more pass like the first node's, and was not measured. With those two, a write on three replicas takes about 2,600 more instructions.

Both together, with the other changes that lie between `15b32fb5^` and `53ed0130`: six alternating runs of `--shards 40000 --writes 5000000` on an idle machine, as medians and ranges.

| | Before | After |
|---|---|---|
| Applying on one replica, µs | 1.40 (1.26 to 1.47) | 1.48 (1.34 to 1.63) |
| With its checkpoint and compaction, µs | 2.20 (2.07 to 2.30) | 2.28 (2.18 to 2.44) |
| A write on three replicas and its cold read, µs | 25.0 (23.4 to 27.2) | 24.4 (23.5 to 25.6) |
| On the disk, MB | 864 | 904 |

The ranges overlap, so the time is known only to be small: perhaps 0.3 µs of a write on three replicas. The 4.6% of disk is certain, and is the larger price.

## Keys and outcomes before their checkpoint

A review (J23) noted that an altered key looks absent, and that an altered outcome answers a retry wrongly. Both would also have been checkpointed.

Each entry of a buffer now has 16 bits of XXH3 over its key, its lengths and its link, taken from the link's spare bits. Each remembered id has one bit of parity, taken from its version, and 22 bits of XXH3 over any longer outcome. So neither takes memory.
Parity alone was tried first, and its test failed: a flipped offset leads to other bytes, which are even half of the time.
Whatever reads one checks it, and a failure stops the process: the log still has the write, so a restart mends it, where a refill would need peers.
The cost is a short hash whenever an entry is written or read, and was not measured. The tests flip every bit, in `buffer/page.rs` and `request_ids/set.rs`.

An altered id that a retry misses is found only by the next checkpoint. Rows of the cache, indexes, filters and the keys in a compaction are still unchecked, and the marked test now flips one of those.
A key that has gone cannot fail a check, so that would take a sum over each run's keys, carried through every rule that rewrites them. It was not built.

## Keys in a compaction

A second review asked for a key's checksum to be carried through a compaction. A sum over a run would be stored, and the rules change keys. So each stage has a check of its own, and they overlap:

- When a compaction or a purge has read a block and its checksum has passed, it hashes each key. It compares as it leaves each entry, which is after the key was handed on.
- The writer sums the hashes of the keys that it is given, and decodes each block against that sum just before it is compressed. Checkpoints get this too.
- The hashes for a run's filter, which are held for the whole run, have a word of parity.

A failure stops the process before anything is installed, so the old runs are still there. No stored byte changed.
The tests flip bits in each place, in `run/block.rs` and `run/writer.rs`. The cost is two more decodings and four short hashes for each entry that is compacted.
The engine's `fill` example, with 1 GB in checkpoints of 16 MB, took 2.88, 3.00 and 3.08 s of user time before, and 3.11, 3.23 and 3.32 after. The runs alternated, on a busy machine. That is 8% of the engine's time, or about 50 ns a record.

Still unchecked are the microseconds in which a block is expanded or compressed, a key that a rule holds while it joins records into a pack, and a run's index, bounds and finished filter.
The marked test stands for those. It flips a key in the tests' own engine, so it does not show this fix.

## What is left

[The manual](../../docs/operating/disks.md#bad-memory) lists it. A flipped term, index or pointer makes a node act arbitrarily, and no group of three tolerates that: it takes four replicas, and
answers that the client compares. Two stalls remain, each of which needs a second fault. If the only copy of an entry that a live majority has is altered, the shard waits for the third replica. And if a follower's refusal of a
catch-up is itself dropped, that follower lags until its link is reset or its leader changes.
