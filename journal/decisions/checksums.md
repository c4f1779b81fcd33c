# A checksum from the first node to the reply

**The problem.** Links and files have checksums, but each is made afresh from memory. A bit that flipped in between was stored under a good
checksum, served whenever that replica led, and could be copied to a second replica before the daily scrub, which would then side with those two.
The story `a_replica_whose_memory_has_altered_a_record_does_not_serve_it` read back "uhe truth".
[The earlier entry](../bug-bad-memory-answers-wrongly.md) argued that a checksum only moves the gap. That is true of a checksum on entries. It is not true of one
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

A digest checks each value as it reads it. So a scrub stops the altered replica by itself, with no vote, and even if two replicas hold the same altered bytes. The vote remains for everything else.

## What is left

[The manual](../../docs/operating/bad-memory.md#what-the-checksums-do-not-cover) lists it. A flipped term, index or pointer makes a node act arbitrarily, and no group of three tolerates that: it takes four replicas, and
answers that the client compares. Two stalls remain, each of which needs a second fault. If the only copy of an entry that a live majority has is altered, the shard waits for the third replica. And if a follower's refusal of a
catch-up is itself dropped, that follower lags until its link is reset or its leader changes.
