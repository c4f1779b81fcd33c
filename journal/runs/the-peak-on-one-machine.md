# Failures at the peak, on four small nodes

These are the `peak-*` drills before and after [the repair budget](../decisions/repair-budget.md), [resync by lists](../decisions/resync-by-lists.md) and [lines](../decisions/lines-by-age.md).

```sh
python3 benchmarks/drills --no-cgroups --dir /dev/shm/drills --runs 3 peak-freeze peak-kill peak-overload peak-restart
```

All figures are **measured**, three runs each, with builds without LTO and data in memory, on an otherwise idle machine of 32 cores. Each cluster had six cores.
Three clusters ran at a time before, and four after, so the later runs shared more. The new build held 106,875 writes/s, and three of its nodes 95,625.

| Case | Before | After | Target |
|---|---|---|---|
| Frozen for 20 s at 85%: stall | 0.98, 1.22, 0.90 s | 0.97, 1.02, 0.99 s | 1 s: missed once |
| Whole after | Not in 20 s | 13.9, 12.1, 11.8 s | 12 s: missed twice |
| Killed for 20 s at 85%: stall | 0.50, 0.47, 0.32 s | 0.72, 0.41, 0.32 s | 1 s: met |
| Whole after | Not in 20 s | 18.1, 13.0, 11.8 s | 12 s: missed twice |
| Failed calls in those two | None | None | Met |
| Frozen at 120%: longest wait | 2.02, 1.47, 1.63 s | 1.49, 1.30, 1.35 s | 2 s: met |
| Served, of what the survivors hold | 133 to 134% | 134% | 90%: met |
| All restarted at 85%: stall | 2.29, 1.77, 2.30 s | 2.48, 2.65, 2.31 s | 2.5 s: missed once |
| Failed calls | 97,000, 31,000, 39,000 | 102,000, 186,000, 100,000 | |

A rate *holds* if p99 is within 25 ms. The survivors could serve all of the 120% with longer waits, so that case is no true overload.
`peak-destroy` could not run on that machine, which had no `nft`. Its figures from a shared one are with [the repair budget](../decisions/repair-budget.md#each-change-by-itself).
Twelve nodes, `fleet` and the restart of 1,000 nodes were not measured. [A later run](the-peak-again.md) has them.

## Two trials

Each was a switch in the later build, in the same runs.

| | Frozen at 85%: stall | Frozen at 120%: wait | All restarted: stall |
|---|---|---|---|
| Neither | 0.97, 1.02, 0.99 s | 1.49, 1.30, 1.35 s | 2.48, 2.65, 2.31 s |
| A turn takes at most 768 requests | 0.84, 0.78, 1.00 s | 1.19, 1.65, 1.13 s | |
| A campaign waits 12 µs for each leaderless replica of its node | | | 2.25, 2.01, 2.30 s |
| The same with 25 µs | | | 1.92, 1.83, 2.22 s |
| Both, with 25 µs | | | 2.64, 2.64, 2.57 s |

**The shorter turn was not kept.** It gains perhaps 0.1 s in a failover, and loses 0.7 s in a restart. A turn's requests stay bounded by 2 MiB.

**Where a restart goes.** On a shared machine, 0.55 s was replay, 0.6 s applying, and 2.2 s elections. With one core for each node, doing those at the same time would gain nothing.
But each pre-vote was asked for about 1.75 times, since retries and rivals' turns came due while the first request was still queued. **The wait of 25 µs was kept,** which prevents that and meets the target.
With it, a killed node's shards stalled for 0.64, 0.32 and 0.32 s, so a failover is no slower. It changes nothing on a node with under 1,600 replicas.
