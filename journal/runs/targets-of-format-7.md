# The targets of format 7: met, missed and open

This sums up the work since release 0.3 (`8d480792`). Each link has the runs and their conditions. **Most results are of one or two runs, where the targets ask for three.**

## Targets

| Area | Target | Result | |
|---|---|---|---|
| Losses | No known bug loses data or gives a wrong answer | The scripts of the planned fixes [hold with their controls](old-finds-on-format-7.md). Three known bugs can still lose writes, and two new ones can lose data from a backup | **Missed** |
| Measuring | Three shapes, beside two peers, at five times the better | [Built](baseline-of-the-shapes.md). `crowd` is 18 times Cassandra. The peers ran for 8 s, on smaller stores | Met, with that doubt |
| Many callers | `crowd` on streams: 50,000 writes/s | [50,000](figures-of-format-7.md#the-targets), once, at the edge | Met once |
| | By unary calls: 45,000 | 45,000, once, at the edge | Met once |
| | To any node: 35,000 | 30,000. At 35,000 one window of six missed | **Missed** |
| | 17 small nodes: 95 µs a write | [111 to 116](../decisions/rounds-in-phases.md), where release 0.3 took 108 | **Missed** |
| | 2,000 clients are served within 5 s | [1.8 and 2.8 s](../decisions/crowds-wait-in-the-backlog.md#what-is-left). But see `crowd-keeps-peers-out` | Met |
| | `chat` at 100,000: a p99 of 6 ms | 6.0 ms | Met once |
| The write path | `chat`: 300,000 guided, and 250,000 plain | [250,000 guided](figures-of-format-7.md#whole-runs-alone-on-the-disk) in two whole runs of three, and 230,000 plain for 20 s | **Missed** |
| | `chat` gets no worse | It takes 2 to 7% more CPU in the guided build | **Missed** |
| | Three nodes of seven cores: 850,000 | 704,000, with errors | **Missed** |
| | `puts`: 7.5 µs | 8.6 | **Missed** |
| Old stores | `fleet`: 72,000 | [56,000](figures-of-format-7.md#whole-runs-alone-on-the-disk) in three whole runs, and 64,000 for 50 s | **Missed** |
| | `fleet` for an hour | | Not run |
| | Reads of the disk for a page: 4, 3 and 10 | [2.4, 2.4 and 3.8](a-large-store.md) once all is merged, and 17, 7.7 and 11 while compaction is behind, at two fifths of the size | Not shown as asked |
| | Purges, backups, increments and disk space | Met on that merged store | Met at two fifths |
| | The metadata of 3.5 TB: 100,000 writes/s, and a start in 3 s | [99,917 once](../decisions/what-the-engine-costs.md), but [73,000 in a later check](old-finds-on-format-7.md). It starts in 4.8 s | **Missed** |
| Failures | A frozen or killed node: 1 s, no failed call, whole in 12 s | [0.4 to 1.01 s, none, 8.5 to 9.8 s](the-peak-again.md) | Met, but for 7 ms |
| | A rebuild: windows within 50 ms | 59 to 328 ms, with no failed call | **Missed** |
| | Overload: no wait over 2 s | 8.7 s | **Missed** |
| | All restart in 2.5 s, and 1,000 nodes in 5 s | 4.6 s, and 26 to 30 s | **Missed** |
| | Twelve machines at the peak: no failed call, within 5 s | [0.45 to 3.5% failed, and a write waited 6.3 s](format-7-on-machines.md) | **Missed** |
| | The customer's own node | No failed call through a loss and a rebuild, at 30 GB of its 40. Its p99 was 87 ms, beside a floor of 46 | Met in part |
| Placement | No node over 1.15 of its share, and weights within 10% | [1.08 to 1.10, and within 6%](../decisions/placement-by-size.md) | Met |
| | Ranked racks: a p99 of 7 ms | [3 ms](../decisions/ranked-racks.md) | Met |
| | `promote` serves in 30 s, and loses under 250 ms | [28.4 s and 22 ms](../decisions/standby-region.md), at a low rate | Met |
| Groups | A million deliveries are exact, and cost under 5% more than a feed | [Both](../decisions/consumer-groups.md) | Met |
| | 500 members within 100 ms | 47 to 64 ms once warm, and 99 to 132 on a new cluster | **Missed** when new |
| Clients | 100,000 writes/s from Node, and 200,000 from Java | [101,000 to 116,000, and 147,000 to 161,000](../decisions/jvm-client.md) | Node met, Java **missed** |
| Tenants | A quiet user's p99 within 25 ms, with no error | [37 to 52 ms](../decisions/fair-shares.md), and worse beside unary calls | **Missed** |
| | All of it costs at most 2% | 0.4% in `chat` and 1.3% in `crowd`, within the noise | Met |
| Code | `Replica` has under 200 methods | [300](a-new-reader.md), from 314 | **Missed** |

Planned and not built: a bound on each turn, a restart in parallel, and typed mutations for the gateway's streams. [Parked followers](../decisions/parked-followers.md) and [one measure of slowness](../decisions/one-measure-of-slowness.md) were built and not kept.

## The last checks

Unless a row says otherwise, they ran on `12ceae63` or `c0d9640a`. The product has changed twice since: `374f1cb9` in how a group is reset, and `bcb5518e` in how the command prints.

| Check | Result |
|---|---|
| [An outside judge](independent-check-of-format-7.md), and a rolling upgrade from release 0.3 | No loss or wrong answer in 139 runs. 51 failed or were undecided, mostly for time, on crowded cores. The upgrade held four times of four |
| [The scripts of earlier finds](old-finds-on-format-7.md) | 150 of 159 and 51 of 51 hold. Three of the rest are the known Y10, Y14 and L5 |
| [New attacks](last-attacks-on-format-7.md) | One loss and two wrong answers, all fixed, and one fault of encrypted backups, which is open |
| [Seeds and planted bugs](seeds-and-planted-bugs-at-format-7.md) | No loss or wrong answer in 23,725 seeds, of which 8 stall, nor in 30,000 on the final code, of which 6 failed and were not traced. All 378 planted bugs are caught, after six were mended |
| [The release](release-checks-of-format-7.md) | The packages, the upgrade and the fixtures of formats 3 to 7 pass. One long model check did not finish |

## Open bugs

[The known issues](../../docs/known-issues/README.md) list them all. These matter most:

- **Can lose acknowledged writes:** `false-vouch`, `stamp-on-another-machine` and `log-only-survivor`.
- **Can lose data from a backup:** `increment-lacks-revived-records` and `increment-with-other-keys`. Each has a fix left to try.
- **Stop the main job:** `crowd-keeps-peers-out` and `reboot-waits`.

These have no marked test of their own:

- [A restart on starved cores can pass `memory`](../bugs/a-restart-saved-its-whole-replay.md#a-slow-restart).
- [A starved node keeps its shards](format-7-on-machines.md#a-starved-node-keeps-its-shards) while its neighbours look full.
- Crowds on 40,000 shards [missed the 5 s](independent-check-of-format-7.md#the-crowds) in six runs of seven, on shared cores.
- Seed 961165 does not return to the fast path, and the history of seed 1007300661276 was not judged.
