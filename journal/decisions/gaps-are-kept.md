# A shard keeps every gap of a loss, and sends a refused reader to the start

**The problem.** [Five ways](../bugs/readers-were-not-told-of-lost-writes.md) had been shown in which a reader kept lost records, or missed real ones, and was not told. The options were weighed by reading.

## Which gaps to keep

| Option | Verdict |
|---|---|
| A larger bound | It only moves the bug |
| Merge the oldest gaps, and refuse all that lies between | Real records lie between. Their reader would be sent to the start, read a page, and be refused again for ever |
| Merge gaps with no write between them | A subscription's cursor may be the counter between two skips, and an ordinary restart must refuse none |
| Store them in the engine | It bounds the header, but every old cursor then needs a lookup, and trims need it as a fact |
| **Keep them in the header** | Chosen. Each takes about 16 bytes, and needs a restart of all nodes, a recovery or an admin's restore |

So the header has no bound. Ten years of daily restarts come to about 60 KB. By arithmetic, a room's restore would exceed the limit of a value after some 60,000 restarts with a write between each, and a backup that of a chunk some time after 150,000. Both would fail with an error. If anybody nears that, the gaps belong in the engine.

A leap of a new kind switches this on, so that replicas of both releases agree until the upgrade is finalized. A leader leaps again when it learns of the format.

## Where a refused reader goes on

Format 7 named the last settled number, which spared a reader most of its log. But the lost history may have erased, replaced or trimmed an earlier record, or dropped and restored the room, and the shard that survives has no trace of that.
Making every restore skip would have mended only the last of those, and used 2^32 numbers for each room. So it is always 0.

## Cursors in a restored log

One could spare the cursors from the drop that emptied the room on, for a follower that waited there. But a room can be emptied by trims or by expiry too, and a reader at such a cursor misses every restored record. Refusing it makes it read them.
The shipped clients keep the position after their last record, so those that waited are not refused.
