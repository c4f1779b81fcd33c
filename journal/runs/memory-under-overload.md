# Resident memory under overload

The highest peak of resident memory among three nodes of three cores, in MiB, from one run each of
[`benchmarks/memory/run.sh`](../../benchmarks/memory/run.sh). `chat` ran for 20 s and the others for 8 s, with their data on a tmpfs, and
each offered at least 1.4 times what the nodes took. That is too short to fill the larger caches. The build was `29840f8`, in which
every busy node took huge pages.

| `memory` | Shards | `chat` | `puts` | 4 KiB inserts | 1 MiB overwrites and gets |
|---|---|---|---|---|---|
| 512 MiB | 400 | 385 | 398 | 395 | 440 |
| 512 MiB | 40,000 | 481 | 418 | 460 | 410 |
| 1 GiB | 400 | 762 | 707 | 1,006 | 770 |
| 1 GiB | 40,000 | 780 | 734 | 833 | 801 |
| 2 GiB | 400 | 1,052 | 824 | 1,506 | 1,521 |
| 2 GiB | 40,000 | 1,303 | 988 | 1,538 | 1,642 |

All are within `memory`, but one only just, so leave a container's limit some slack. Nothing was measured
below 512 MiB, where the least sizes above leave less to spare. [The decision](../decisions/memory.md) has runs on a disk.

## What HTTP/2 held outside `memory`

| A connection that | Holds up to |
|---|---|
| Has sent part of a large frame | 0.25 MiB |
| Does not read its socket | 0.2 MiB |
| Keeps sending on batched streams, but does not read their replies | 5 MiB |
| Has a relayed follower that stops reading | 64 KiB for each follower |
| Sends 8,000 calls at once, each with hundreds of compressed headers | 105 MiB, until they are answered |

The row for 8,000 calls grows in proportion: a connection may have one for each 53 KiB of `memory`, and at least 8,192. So a hostile
client can keep 11 MiB or more beyond `memory` for each connection that it opens, and for a moment far more: such bursts of
headers on 100 connections took 1.6 GiB. Give credentials only to clients that you trust that far, or limit their connections at the
firewall. Callers with no credentials can add about 128 MiB in all, as the provisional connections that are always let in.
