# A short way for plain writes

## The problem

A *plain* write is one put or append, with no guard and no TTL. 99.9% of `chat`'s writes are plain, and all of `puts`. They already skipped planning, but went through structures that are made for batches of thousands.
In a profile of `chat` on release 0.3, at 22.7 µs a write:

| | Before, µs | After |
|---|---|---|
| From a message's bytes to a command, on the leader: `v1::Call`, `Write`, four counted slices, and two passes to encode | 0.99, with the reads' share | 0.55 |
| Decoding it on three replicas, with lists of values and of changes | 0.67 | 0.42 |
| Hashing its id on three replicas | 0.54 | 0.29 |
| The check of its entry in the buffer | 0.40 | 0.10 |

These profiles are from a shared Xeon virtual machine, one of each.

## The options

**A second function that applies a plain write.** A prototype did that, and took 0.94 of the CPU. But the rules for ids, time and numbers would be written twice, and replicas diverge if the two ever differ.

**A second parser only (chosen).** `Command::plain` makes the bytes, and `command::plain::decode` reads them into the same `Batch` that the general parser gives. It is inlined, so that batch is never built in memory. What a write does is still written once.
Anything unusual, such as a failed seal, an id of format 3 or an older command, is left to the general way, which also gives every error. Property tests hold both parsers and both encoders equal, also on damaged bytes.

**The id's hash.** `ring` took 180 ns for one block, in three calls that cannot be inlined. The prototype used the processor's SHA instructions directly. `sha2` takes about 95 ns, checks for those instructions itself, and needs no unsafe code of ours.

**The buffer's check** was computed from the bytes that had just been stored. That load waited for the stores, and so for the page's cold memory. It is now made in registers.

## What it gains by itself

The method is that of [the encoded pages](encoded-pages.md#what-it-gains-by-itself), in the same runs.

| `chat`, µs | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before (`f18c236d`) | 21.79 | 20.34 | 20.92 |
| After (`dd34d583`) | 21.33 | 19.56 | 20.50 |
| Ratio | 0.98 | 0.96 | 0.98 |

Both changes together take 0.95, 0.96 and 0.95 of the CPU. On `puts` with 12 shards at 150,000 writes/s, `71c7cdd0` took 11.99, 10.36 and 10.73 µs, and `7e772ae2` took 10.97, 9.33 and 10.15. That tree also has the new front end.

## Wrong guesses

- The gain is half of the prototype's. Part of the wait for the cold page only moved: the next load that could not be served from the store buffer was the move of the write's outcome, and that line then took 0.2 µs. A stall of this kind goes away only if the page is fetched in time, or nothing reads back at all.
- A build with `lto = "off"` misleads. It does not inline between a crate's code units, so its profile is full of trivial functions, and it took 14% more CPU than a release build in one run of each.

## Copies that were left

- **The WAL copies each batch into its group,** and could take the frames as they are. That copy is 0.1 µs a write, or half a percent, and the group's checksums and parity want contiguous pages. It was not changed.
- **Buffers and sets of ids grow by reallocation,** which takes 0.35 µs a write over three replicas. Growing faster would take memory that no gauge counts. It was not changed.

## The targets, which are missed

The aim was 250,000 writes/s of `chat` on three nodes of two cores, and 7.5 µs for `puts`. With three such clusters sharing one disk, `7e772ae2` served 131,000, 155,000 and 134,000 of 250,000, at 30 to 35 µs each, and refused or timed out the rest.
Release 0.3 was not run beside it, and the cause was not traced. In memory a write takes about 20 µs, and its profile is flat:

| | µs |
|---|---|
| Applying, on three replicas, with its prefetching | 4.6 |
| Checkpoints, and the row cache's upkeep | 3.0 |
| Reading | 2.2 |
| The front end | 2.0 |
| Sockets and turns | 1.9 |
| Proposing, and asking for reads to be confirmed | 1.8 |
| Parsing, admitting and replying | 1.6 |
| The followers' check | 1.5 |
| The log | 1.2 |
