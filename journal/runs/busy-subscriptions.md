# Busy rooms, each client, and etcd's watches

On one 32-core EPYC. [A million quiet rooms](subscriptions.md) and [one crowded room](../decisions/shared-events.md) have their own pages.

## `chat` with its 100,000 busiest rooms followed

`benchmarks/subscriptions/busy.sh`: three new nodes of two cores, 40,000 shards, and 15 s. That is short, and a minute holds [less](../decisions/cheap-gains.md).
The aims are 85% of the usual rate, and a lag of 10 ms at p99 from a record's acknowledgement to its arrival.

| Usual: writes/s | Write p99 | CPU a write | Followed: 85% of that | Write p99 | CPU a write | Lag p99 |
|---|---|---|---|---|---|---|
| 120,000 | 11.3, 6.8 ms | 27.7, 26.4 µs | 102,000 | 9.7, 9.6 ms | 31.2, 31.0 µs | 0.2 ms |
| 140,000 | 8.7 | 22.7 | 119,000 | 9.5 | 26.3 | 0.2 |
| 160,000 | 11.9 | 21.9 | 136,000† | **30.6** | 27.2 | 1.1 |
| 180,000† | **Collapsed** | 25.4 | 153,000† | **53.0** | 27.4 | 0.6 |

† The machine's cores waited 64 to 122 s in all for their host, against under 0.3 s in the other runs.

The first row is from another machine than the rest, in which the followed side also has shared events. No record was missed. So 85% holds up to a usual rate of 140,000,
and **is not shown at 160,000**, the highest that held. The nodes used 0.95 to 1.06 of the CPU of the usual run, so the true share is probably close to 85%.

## Spreading the probes

In profiles with and without the followers, taken on a busy machine, the search for a room's rows added 0.6% and no other function of ours as much. So we suspected a burst, and not a cost:
every two seconds each worker probed all its followed shards, about 6,000, in one turn. They now go in batches over half a second (`9c9d0990`).

`busy.sh followed 125000 8`, with `c078ad67` and `a870db4f` in turn, without LTO. The second also has [audiences](../decisions/shared-events.md#audiences), here of one each.

| | Before | After |
|---|---|---|
| Write p99 | **40.2**, 13.3, 14.6 ms | 14.2, 12.0, 14.8 ms |
| CPU a write | 35.9, 31.7, 33.2 µs | 33.5, 31.4, 33.4 µs |
| Lag p99 | 0.9 to 1.2 ms | 1.0 to 1.1 ms |

**That shows no gain.** The one miss was the machine's first run. The usual rate was not timed beside these, so they do not settle the 85% either.

## Each client, and etcd

`run.py` with three nodes of four cores, and `peers run --system etcd --watches 1000000` on the same cores. One run each. The rows for a million in Rust and Go are the earlier ones.

| | Rooms | All subscribed | Client's bytes each | Nodes' bytes each | Client's cores, to write and hear 2,000 a second | Resumed after a kill |
|---|---|---|---|---|---|---|
| Rust | 100 | 0.11 s | | | 0.018 | 0.15 s |
| Go | 100 | 0.02 | | | 0.071 | 0.15 |
| Python | 100 | 0.03 | | | 0.098 | 0.15 |
| Python | 100,000 | 8.0 | 4,632 | 220 | 0.265 | 3.7 |
| Rust | 1,000,000 | 1.9 | 316-326 | 110-128 | | 1.2-1.4 |
| Go | 1,000,000 | 3.1 | 285 | 141 | | 2.1 |
| etcd 3.7.4, its Go client | 1,000,000 | 18.7 | 5,064 | 942 | | 14.4 |

None missed a record. Followers report every 0.1 s, so the shortest times say only "at once". Quiet, an etcd node took 0.015 core, as ours do.

- Python has no set of subscriptions, so each room has a task. Its event loop was held up while it resumed, and it made a fifth fewer appends.
- etcd's memory is resident, at `GOGC=100`, so up to half may be garbage. Its client has a goroutine for each watch, and was given 48 streams.
- etcd does not say when a watch has resumed. Its figure is the longest from sending a put to hearing of it. It lost a follower under 2,000 puts/s, and Flotilla a third of its leaders under 62,000.
