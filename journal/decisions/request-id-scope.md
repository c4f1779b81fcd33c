# The scope of a request id

A shard remembered a request id whatever partition it came with. A review sent one id to six rooms of two shards: all six writes
were acknowledged, and two were applied. Whether a fan-out lost messages depended on the number of shards, which a client should
not have to know. An id is now scoped to its partition.

Shards are also meant to own ranges of 32-bit tokens (the top of the partition's XXH3-64), so it must be possible to pick out the
ids of a range without knowing their partitions.

| What is remembered | Bytes of key on disk | Two partitions share an id if | Verdict |
|---|---|---|---|
| The id, as before | 12 | they share a shard | The bug |
| The id and the token | 16 | they share a token. Among 10 million rooms about 11,600 pairs do (projected) | The same bug, and rarer |
| The id and the partition's name | 13 to 1,038 | never | Exact, but a fixed size keeps the ids in one flat vector |
| The id and the whole XXH3-64 | 20 | that hash collides: 2^-64 a pair, but anyone can construct such a name | |
| **The token, and a second hash added into the id's last 8 bytes** | 16 | both collide: 2^-96 a pair | Chosen |

Adding a number that depends only on the partition and on the id's first 8 bytes is reversible, so within one partition two ids
never become one: promise 5 does not rest on a hash. Those first bytes seed the hash, so a pair of names cannot be prepared in
advance. XXH3 is not a cryptographic hash, though, and we claim no more than that.

In memory an id and its outcome take 32 bytes instead of 24, under any of the fixed-size options.

Measured with the `shard` crate's `chat` example (`--shards 400 --writes 3000000 --reads-per-write 0`), twice each on a busy machine:
the engine's files grew from 459 to 471 MB. A write cost 1.43 and 1.99 µs before, and 1.54 and 1.74 after, so the difference in
CPU is within the noise.

## What we missed at first

The directory's format was not checked once its identity had been condemned, so a version 1 directory in that state would have been
set aside rather than refused. The test of old directories tries both states.

The sum was a mistake too: see [what it let a user do](../bugs/id-stood-for-one-in-another-partition.md), and what replaced it.
