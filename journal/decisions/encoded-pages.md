# A read encodes a log's records as it finds them

## The problem

A profile of `chat` on release 0.3 put 0.81 µs of each write's 22.7 in reading logs, and 0.49 in delivering replies. Only a fifth of its reads are of logs, so each cost about 4 µs.
Every record got an allocation of its own, or a counted reference to a copy of its cached row. The reply was then measured three times, once for each level of nested lengths, and copied. A page of history has 50 records, and a replay a thousand.

## The options

| Option | Why, or why not |
|---|---|
| Keep `Vec<Record>`, with all values in one shared buffer, as scans do | It saves the allocations, but keeps two atomic operations for each record, and all the measuring. Not built |
| Encode into the connection's own buffer | No second copy. But the shard would have to know the connection, and a cold read runs on another thread and may be tried several times. Not built |
| Fill a buffer from its end, for reads that go backward | The page would be contiguous. But its size is not known, so it must be zeroed and moved as it grows. Not built |
| **One buffer for each page, in the bytes of a `ReadReply`** | **Chosen.** A record is copied once into the page, where its checksum is checked, and the page once into the reply |
| Encode under the row cache's lock, and spare the copy of the row | A reader that finds a stripe locked goes to the disk. Holding it ten times as long would cost about what the copy does (estimate). Not built |

A read that goes backward pushes the newest record first, and puts each record's offset after it. `write_to` then takes the records from the end, so nothing is reversed or zeroed.

There is only this one way to make a page. Subscriptions, feeds, the simulator and the shard's tests decode it again, so every test of reading also tests the encoding. A test in `flotilla-proto` holds its bytes equal to prost's.
The encoder is in `flotilla-types`, since the shard must not depend on gRPC. It therefore repeats the numbers of nine fields.

## What it gains by itself

Three nodes of one core each ran `chat` at 80,000 writes/s on 40,000 shards, with data in memory and one turn in 4 ms. The builds ran side by side on a quiet 32-core AMD EPYC virtual machine, with thin LTO. Each figure is the µs of CPU for a write and its read, over three cycles of checkpoints.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before (`71c7cdd0`) | 22.44 | 20.33 | 21.47 |
| After (`f18c236d`) | 21.79 | 20.34 | 20.92 |
| Ratio | 0.97 | 1.00 | 0.97 |

That is about 2%, which is close to the noise. In profiles on a shared Xeon, reading logs fell from 0.81 to 0.70 µs and delivering from 0.49 to 0.36. Long pages should gain more, and were not timed.

## A wrong guess

The plan expected over 1 µs, because deleting all reads takes 22% off `chat`. But four reads in five are gets, and most of the rest find one or two records.
What a read costs is reaching cold memory and being confirmed, and not its copies:

| Part of a read, after this change | µs |
|---|---|
| Prefetching the replica and the cached row | 0.76 |
| Finding a key, in the buffers and the row | 0.48 |
| Finding and encoding a log's records | 0.70 |
| Asking the followers, and their check | 0.4 |

So a get still copies its value into an allocation of its own. Encoding that too would save about 0.05 µs (estimate).
