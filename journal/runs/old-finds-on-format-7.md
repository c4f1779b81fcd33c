# The scripts of earlier finds, on format 7

Independent tests of earlier releases left a script for each find: 159 of later ones, 51 of older bugs, and six on large stores. Each runs real processes, and fails if its bug shows. They are not in this repository.
All were run on `12ceae63`, and the first two sets again on `c0d9640a`. The later fix `374f1cb9` is in neither. Up to ten ran at once on four or five cores, which compiles and seeds often shared.

**No script showed a loss or a wrong answer, but the two that are known:** Y10 (`stamp-on-another-machine`) and L5 (`log-only-survivor`). Y14 shows its known wait: 16 of 96 shards had no leader.
Three real faults were found. Q6 is fixed, on cores that nothing else uses. A slow restart can pass `memory` (C2), and a node of terabytes misses its rate (Z6). Those two are open, and have no marked test.

| Scripts, once mended | `12ceae63` | `c0d9640a` |
|---|---|---|
| The 159 later finds | 152 hold. Y10, Y14, L5, L9, S7, Q5 and Q6 did not | 150 hold. Y10, Y14, L5, L9, C2, X13, Q2, Q5 and Q6 did not |
| The 51 older bugs | 50 hold. L3 did not | All hold, L3 on nine cores |
| The controls of Y1 to Y13, N1, N2, U1 to U3 and Q1 to Q9 | 26 hold, each with answers. Q5's was not run | All 27 hold, each with answers |
| Z1 to Z6 | Five hold. Z6 did not | Only Z6 was run, and did not hold |

Those are the first results of each mended script. The repeats below were made to find causes, and do not replace them.

## Each other failure

| Script | Seen | Cause |
|---|---|---|
| Q6 | Of 1,000 Go clients, 93 wrote, and 354 to 444 on quiet cores | **Real, and [fixed](../decisions/crowds-wait-in-the-backlog.md#the-go-client-gave-up-its-place)** in `2732247b`. All 1,000 then wrote in eight runs of eight on quiet cores, in 4.8 to 8.8 s. That is near the timeout: in two runs on crowded cores, 204 and 206 did |
| C2 | A node of 512 MiB took 627 to restart | **Real, and [open](../bugs/a-restart-saved-its-whole-replay.md#a-slow-restart).** It needs a replay of over a second, and 0.3 has it too. Five plain repeats took 248 to 270 MiB |
| Q5 | More syncs at 2,000 writes/s than at 20,000, such as 793 and 341 a second | Crowded cores, which slow the heavy load. Release 0.3 made 895 and 201 there. Alone it holds, with 593 and 559, and on `c0d9640a` with 755 and 715 |
| L9 | A record of 8 s had not expired after 24 s of brief majorities | Crowded cores: [late heartbeats count as outages](../bugs/noticing-an-outage-aged-records.md). Run beside 0.3, this release held, and 0.3 failed in that way. On `c0d9640a` it failed so twice, and had no quiet run. Nothing expired early |
| S7 | A put waited 5.4 s, where 5 are allowed | Crowded cores. It waited 2.2 s alone, and 3.0 s on `c0d9640a` |
| X13, Q2 | Waits of 5.9 s and 2.5 s, where 5 and 2 are allowed | Crowded cores. Alone they were 1.7 s and 0.5 s |
| The older L3 | Shards that avoid a slow node were refused as overloaded, in three rounds of eight | It asks for nine cores, and had five. Release 0.3 failed three rounds of four there. On nine, `c0d9640a` had no error in four rounds |
| Z6 | With the metadata of 3.5 TB, a node served 58,000 to 87,000 of 100,000 writes/s, in four runs. On four quiet cores, which it shared with its load, `c0d9640a` served 73,000. The control served all, on five cores | **Open.** It was not profiled, and agrees with [the cost that was measured](../decisions/bookkeeping.md). A fifth run never began, since its node found no stamp. Other clusters then shared its `/dev/shm` |

B3 holds, but its increment of 90,000 edited rooms took 366 s, where a whole backup took 9.5 s. Release 0.3 took 375 s and 8.7 s beside it.

On stores of 713 to 812 MB, 500 pages read 18 MB by date and 16 MB by position (Z1), an empty increment read 22 MB (Z2), a listing of 11 rooms 152 MB (Z3), and a whole backup 658 MB (Z4). Their controls were not run. Z5 holds with its control.

## What was mended

Each change follows one in [the changelog](../../CHANGELOG.md), or makes a script stricter. Nobody else has checked them.

| Script | Why | The change |
|---|---|---|
| Y1 to Y3, Y7, O1, O5, O8, O11, O12, L5, and the older O7 | Rescued shards refuse a caller with no name | Later commands get the address that `recover` printed |
| Y4 | A caller with no name trusts the second cluster, and reads "absent". The README lists that among its assumptions | Clients have the name that the first `init` printed. The first cluster must also serve them once it is back |
| Y1, Y2, Y10's control | Silence passed them | They must also read the right value, once a node that has it is in reach |
| Y3 | It had no running client | One must never read the old value, and must go on with the real cluster |
| Y5 | Every node must answer or be lost | `--lost 4` |
| Y6's control | Silence passed it | It gets the name that `status` prints, and must be answered |
| Y9 | The set is refused | `recover` must refuse, with and without `--snapshots`, keep the name and rescue nothing. A set that is taken in the same way under `hold` must keep every room |
| O4 | A Helm chart replaces the manifest that it read | It reads the chart |
| O6 | Once one node has the new name, the others cannot link to it and resume, so its race no longer arises at that moment | `recover` is also held at three earlier moments. Writes were acknowledged in each, and all were kept |
| L1 | A client from before `recover` is refused | It must get no answer, and the story goes on with the new address. That is less than it asked: lost nodes do serve a client that keeps the old address, as the manual says |
| G15 | Named parts need an order | `--after` |
| G19 | Joined parts are refused | The part's own command then finishes it |
| G22 | The gateway needs the new address | The old gateway must answer without spinning, and a new one must end its poll with 204 |
| N1 | Restored records keep their positions | Each cursor must give exactly the records after it, before and after two trims and an append |
| N2 | A node that never said yes passed | It must say yes once all are back, and is then killed |
| P8 | It passed without running, since the recipe has changed | It runs `examples/chat/members.py` |
| The older O12 | Shards that begin empty must be named | `--accept-loss-of`, for those that the dry run lists |
| Z5, Z6 | The heap's own calls have changed | The test and the tool that makes a hollow store were ported |

U1 needed no change. It asks with `GET`, as the chart's hook does. A copy that reserves each stop with `PUT` holds too.
