# A store past 16 TiB wrote a file that it could not open again

**How it was found.** By reading the heap while estimating how large a node can be. A test then let one full file stand for 65,536.

**How it showed.** The heap made `65536.heap`, put a checkpoint there, and confirmed it. The next start passed over that file and refused the manifest with `an extent is out of bounds`.

**The cause.** Files had 256 MiB each, and the writer took the lowest unused number. The reader parsed numbers as 16 bits. The limit was checked only at a start.

## The options

| Option | Verdict |
|---|---|
| Refuse the 65,537th file | Safe, but a node would be full at 16 TiB, with 65,536 open files |
| Read larger numbers | Release 0.3 could not open such a store, so it would need a switch that finalizing turns on. The open files would still grow by 4,096 for each TiB |
| **Let later files grow larger, and refuse the 65,537th** | Chosen. An address has always had 36 bits of offset, and release 0.3 claims an extent anywhere within them. So no format changes, and the way back stays open |

File *n* may grow to `n / 64` times 256 MiB, and to 32 GiB at most. Nothing changes for the first 32 GiB of a store. By arithmetic 4 TB take about 1,400 files in place of 15,000, and the heap is full at about 1.9 PiB.
Larger numbers are read as well, so a store that release 0.3 spoiled this way opens again.

**The tests** are in `engine/src/heap/tests.rs`. One writes 17 TiB at a scale of a page for 256 MiB, into fewer than 3,100 files, and checks each extent against the bounds of release 0.3.

## The same mistake elsewhere

Each limit in a decoder, and each narrowing of a number in an encoder, was compared with the code on the other side. That was done by reading.

| What | The reader's limit | The writer |
|---|---|---|
| A file of the heap | Offsets below 64 GiB | Trusted `file_bytes`, which no node sets. **Now** it stops at 32 GiB |
| A root | One page | Would have cut off the last handles, though 64 of them take under half. **Now** it asserts that they fit |
| A map or a delta | 64 rules, known nodes, epochs in order, and more | `apply` checks less than `decode`, so each caller had to be right, and all were. **Now** the directory and each node's `membership` decode what they are about to store |
| A backup's manifest | Two lists of rules, and ranges that tile | Was read back only after it was written, and it is never replaced. **Now** it is decoded first |
| A segment, a filter or a record of the manifest | 4 GiB | Stops the node before it writes. A manifest of 303 MB was measured for 3.5 TB, which puts this at about 45 TB a node |
| A batch of the WAL | 4 GiB | Stops the node before it writes. Admission keeps a batch to megabytes |
| The WAL's file names | They sort rightly up to 10^12 | Not checked. That is 65 PB through the smallest segments with slots |
| A command | Names of 1 KiB, 4,096 operations | `Write::validate` has the same limits. The keys that a shard makes for a stream are of logs of at most 512 bytes |
| A frame, or a message in pieces | 256 MiB, 8 MiB | The sender checks both |
| A chunk of a backup | 4 MiB, and only entries that commands make | `backup` checks each chunk as a restore will, before it writes it |
| A shard's spans and ranges of dates; a replica's marks; a feed's cursor | 64, 8, 48 and 3 | Each joins or drops entries at the same constant |
| Slots | 32 bits | Stops the node before it wraps |
| A group's serials, and the chunks of one shard's restore | 32 and 31 bits | Not checked. Those are four billion changes of members, and 512 TiB in one shard |

The rule for what is small and seldom written is to decode it before it is stored. That also covers fields which are added later. It costs one more decoding of the map for each version, which was not measured.
