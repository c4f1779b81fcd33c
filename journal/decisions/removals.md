# Removals cost nothing later

## The problem

Independent tests of release 0.3 found three operations whose cost followed what had been written or removed nearby. Their scripts ran on one node of a shared machine, once for each figure.

| Scene | Release 0.3 | Now |
|---|---|---|
| 4,000 of a million buffered messages are erased in one batch. Another room of the shard waits | 16 to 19 s | 0.4 s |
| A scan of 20 pins, after 30,000 prefixes were dropped elsewhere in the room | 8 to 11 ms of CPU | 0.5 ms, and 0.3 before the drops |
| A look at an empty queue, after 300,000 jobs were put and deleted | 31 to 35 ms of CPU | 0.5 ms |

Each row has one change of its own, below. [Reviews of streams](../bugs/review-holds-writes.md) were a fourth case. The options that were not chosen were only reasoned about.

## Erasures: stacks of pages

Each lookup searched every page of the buffer, some hundreds of them, two or three times.

| Option | Verdict |
|---|---|
| Let backward scans use the overlay's own index of all pages | It is made anew for each overlay. That batch takes 32 fetches, and each would merge a million entries |
| Keep one overlay for all of a command's fetches | A leader also fetches for commands that it has yet to propose, while the shard goes on changing |
| Let each page know its records' positions | It helps one flooded log, but not a batch over 4,000 quiet ones, nor any scan of keys |
| **An index for each 8 and each 64 full pages, kept with the last of them** | Chosen. Full pages never change, so every later reader shares it. Writes pay nothing, and the overlay's own index is gone |

A lookup in 700 pages now searches about 18 stacks. The indexes take up to 8 bytes more for an entry, which no gauge counts, and only in buffers that are read in order.

## Drops: marks as they are reached

The marks that can hide a key are those of its prefixes. So a range needs the marks within it, and those of its first key's prefixes. A scan reads 16 of them, goes through the items that they cover, and then reads four times as many.
Reading all that lie within the range would have cured the pins, and not a scan of the whole room with a limit of 20.

The same mistake was in listings, in the filling of a cached row, and in the rule for garbage, where each of a survey's 40 samples loaded all of a room's marks.

## Queues: vacancies

A scan stepped over buffered deletes, the engine's tombstones, expired keys and dropped keys.

| Option | Verdict |
|---|---|
| Keep deletes apart in a stack's index, and look only at puts | It cures one of those four |
| Remember empty ranges, and have each put clear its own | Every put would pay, and a lookup ends on another thread, after later puts |
| End a page after so much work | The client would ask again, so the same work is done in more calls |
| **Remember a range with the buffer's page at which it was empty** | Chosen. A later scan reads that range from the later pages alone. It is true whenever it is recorded, so it needs no lock against writes |

A vacancy is void once a checkpoint has taken away pages that follow it. One that is polled during the checkpoint survives. Otherwise the next scan makes the long pass again.

The first version kept vacancies in `Shard`, which a test holds to 256 bytes. They now go with the buffers, so an idle shard has none. For that case, and for the pass after each checkpoint, what scans pass over counts as [detours](cold-rooms.md) to the partition's oldest run.
A partition of a single run can now be compacted for that. Surveys alone never would, since the garbage may be a hundredth of a partition.

## What remains

- The first scan after a mass removal is as long as ever. It runs on a thread for reads, and holds up no write.
- In a shard with streams, a drop of keys reads the states of all its room's logs in one fetch (`stored::ending_streams`).
- A mark that hides more than 4,096 items, or lies over that many live ones, is never removed. It now costs only the scans that reach it.
