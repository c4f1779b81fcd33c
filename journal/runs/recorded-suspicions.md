# What came of the recorded suspicions

Two reviews of release 0.2.0 listed trouble that the journal (J) or the history (H) records, and that the known issues did not. Each row about the product is sorted here.
Those about the tests themselves (J56, H19 to H29, H31 and H32) are left out.

*Fixed* and *listed* go by the fix's own record and by [the known issues](../../docs/known-issues/README.md), and were not run again for this page.
*Marked here* means that a new test shows the bug. No fix was tried for any of those. *Not yet tried* rows have no test or entry, and may well be bugs.

| Id | Suspicion | Verdict | Entry, or reason |
|---|---|---|---|
| J1 | A reboot beside an absent node | Marked here | `reboot-waits`. Promise 4 excepts it, but two sound replicas are connected and serve nothing |
| J2 | A reboot beside a lost disk | Marked here | `reboot-waits` |
| J3 | Lost nodes return | Listed | `lost-nodes-return` |
| J4 | A machine is reverted with its memory | Listed | `reverted-with-memory` |
| J5 | A false vouch, or a stamp left behind | Listed | `false-vouch`, `stamp-on-another-machine` |
| J6 | A slewed clock expires data early | Fixed | Tested by `a_shards_time_does_not_gain_while_the_clock_is_slewed_forward` |
| J7 | Two disks forget | Listed | `two-disks-forget` |
| J8 | `init` on emptied seeds | Marked here | `new-seeds-found-again`. The Kubernetes manifest now keeps its record |
| J9 | `recover` through a stale node | Listed | `stale-node-recovered`. The pause that clocks do not show was not tried |
| J10 | An age is raised during a restore | Fixed | [The fix](../bugs/a-raise-during-a-restore-was-missed.md) |
| J11 | A log-only survivor | Listed | `log-only-survivor` |
| J12 | `recover` loses more than never reached the survivor | Listed | `log-only-survivor`. Damage to the last disk too is beyond three copies |
| J13 | A copy from a cluster of one | Fixed | Tested in `sole_voter` and `old_copies` |
| J14 | The best log is on a hung disk | Listed | `best-log-on-hung-disk` |
| J15 | Reads missed their deadlines for 50 s | Not reproduced | [Both seeds pass](#four-old-records). [A fixed bug](../bugs/reads-that-nobody-waited-for.md) fits |
| J16 | Fourteen seeds stall | Marked here | `narrow-link-stalls`, for the one that [still does](#seeds) |
| J17 | Stories fail with several loops | Marked here, in part | `restart-of-all`, for the vouch on slow disks. [Fourteen more fail](#several-loops), with no mark |
| J18 | Stalls of 5.7 s at the peak | Not yet tried | It needs twelve machines |
| J19 | 1,000 nodes restart in 17 s | Not yet tried | It is like `restart-of-all`, whose worst figure is lower |
| J20 | A split shard stays down | Fixed | [The fix](../bugs/split-shard-stayed-down.md) |
| J21 | All nodes go back | Listed | `rollback-without-recover` |
| J22 | A position from another history | Marked here | `foreign-position-passes`. The test is of the shard's check, which the gateway's offsets rely on too |
| J23 | A flip in memory with no checksum | Listed | `unchecked-memory` |
| J24 | A gateway's fast clock hides a stream | Fixed | [The fix](../bugs/gateway-dropped-streams-in-use.md). `outside-appends-go-by-dates` has what remains |
| J25 | A reused id matches | Listed | `reused-id-matches` |
| J26 | Busy nodes are called down | Marked here | `slow-node-called-down`. A delay of gRPC connections stands in for slow turns. `decommission` was not tried |
| J27 | `vouch` is not named within 5 s | Not yet tried | It was seen only at a load of 200 or more |
| J28 | Stalls after an altered entry | Marked here | `altered-entry-beside-dead`. The dropped refusal was not tried |
| J29 | No reads beside a full disk | Listed | `no-reads-beside-full-disk`. A full backlog and a full WAL were not tried |
| J30 | Failed calls in each long run | No broken promise | [A machine that stalls](#four-old-records) gives the same refusals and elections |
| J31 | A stall of 20 s as a node returned | Not yet tried | It was seen once, with 40,000 shards |
| J32 | Backups failed on stalling disks | Fixed | [The fix](../bugs/slow-transfers-timed-out.md) took away the limit of 3 s. That run, with its slow writes and moves, was not repeated |
| J33 | A purge waits for a copy | Listed | `purge-beside-a-copy`. The late alert was not tried |
| J34 | One user harms others | Marked here | `patient-callers-win`. HTTP/2's shared buffers and floods of `locate` were not tried |
| J35 | Unread forwarded subscriptions | Fixed | [The fix](../bugs/unread-forwarded-subscriptions.md), which covers this case by reading |
| J36 | Requests with no bound on their work | Not seen, for erasures | See [the leads](leads-of-streams-clients-and-limits.md) |
| J37 | A flood of wrong tokens | Fixed | [The fix](../bugs/wrong-tokens-delayed-right-ones.md). The cost of accepting connections was not measured again |
| J38 | Changes of rules delay expiry | Listed | `queued-rules-delay-expiry` |
| J39 | Old ids can be forged | Listed | `old-ids-can-be-forged` |
| J40 | A small node passes `memory` | Marked here | `small-node-passes-memory`. [Two fixes failed](../bugs/small-node-passed-its-memory.md) |
| J41 | Damage ends a node at each start | Fixed | [The fix](../bugs/lone-founder-exited.md). A bad sector in the WAL [is fixed](../bugs/bad-sector-kept-a-node-down.md) |
| J42 | Fixed | [The fix](../bugs/stray-file-stopped-a-refill.md) |
| J43 | Outages age records | Marked here | `brief-outages-age-records` is what [the fix](../bugs/noticing-an-outage-aged-records.md) left |
| J44 | Three earlier seeds stalled | Not reproduced | They [pass now](#seeds), and were never traced |
| J45 | Clients wait over 5 s | Listed | [`slow-balancer` and `starved-client`](../bugs/clients-waited-behind-a-slow-balancer.md) |
| J46 | One slow leader fills a client's queue | Marked here | `slow-shard-fills-the-client`. The slow link was not tried |
| J47 | Not reproduced | In [one smaller run](leads-on-disks.md) |
| J48 | Consumers had not caught up | Not reproduced | In [one shorter run](leads-of-streams-clients-and-limits.md) |
| J49 | Mass refusals with no fault | Not yet tried | One may be `refusals-after-surge` |
| J50 | A storm on narrow links | Marked here | `storm-on-narrow-links`. Other gRPC libraries were not tried |
| J51 | A rebuild onto drained nodes | Marked here | `rebuild-on-drained-nodes`. Plans that are not taken up again were not tried |
| J52 | A rolling restart with 40,000 shards | Refuted | [No request failed](#four-old-records) |
| J53 | An old binary starts during finalizing | Not yet tried | By reading it changes no answer, and exits as too old a binary should |
| J54 | Fixed, in part | [The reserve is fixed](../bugs/holes-counted-as-reserve.md). The first takes two faults, and the manual describes it |
| J55 | Forged dates | Marked here | `forged-dates-hide-records` |
| H1 | As J3 | Listed | |
| H2 | As J13 | Fixed | |
| H3 | An age of zero empties a log | Fixed | [The fix](../bugs/ages-differed-between-clients.md) |
| H4 | A partition's restore lets records expire | Fixed | [The fix](../bugs/partition-restore-let-records-expire.md) |
| H5 | A new stream drops posts | Fixed | [The fix](../bugs/new-stream-inherited-from-an-old-one.md). `producers-outlive-a-drop` has what remains |
| H6 | As J8 | Marked here | |
| H7 | As J5 | Listed | |
| H8 | A rerun of an import puts old keys back | Fixed | [The fix](../bugs/import-guessed-a-window-at-a-time.md) |
| H9 | As J4 and J23 | Listed | |
| H10 | As J22 | Marked here | |
| H11 | As J1 and J2 | Marked here | |
| H12 | Large values on a slow disk | Listed | `slow-disk-beside-dead` |
| H13 | As J16 | Marked here | |
| H14 | As J19 | Not yet tried | |
| H15 | As J15 | Not reproduced | |
| H16 | As J18 | Not yet tried | |
| H17 | As J33 | Listed | |
| H18 | As J27 and J50 | Not yet tried | Only J50 is marked |
| H30 | As J12 | Listed | |
| H33 | A backup lacks proposed rules | Listed | `backup-lacks-proposed-rules`. That recovering the directory needs every node that is not lost [is by design](../decisions/histories-without-dates.md#the-map) |
| H34 | A guard on version 0 has two meanings | No broken promise | Each client does as editing.md says |
| H35 | Another client's retry of `flotilla delete` is refused | No broken promise | It is a different write under the same id, which must be refused |
| H36 | Clients round ages differently | Fixed | [The fix](../bugs/ages-differed-between-clients.md). Times before 1970 were not tried |
| H37 | A recorded `INVALID` stays unknown | No broken promise | "Unknown" is true, though less exact than it could be |
| H38 | More input may put keys out of order | Not reproduced | See [the leads](leads-on-disks.md) |
| H39 | A peer's forged frame can stop a node | No broken promise | security.md says that nodes trust each other fully |
| H40 | The feed sends deleted data late; later pages hold earlier records | No broken promise | The removal follows, so the copy ends exact. A read from a time misses nothing |
| H41 | An expired stream's records linger | Listed | `expired-stream-lingers`. Bytes that a retry sends again arrive after the purge, as purging.md says |

## Seeds

Twenty-three seeds that had stalled were replayed at `47894f2a`: those of J16 and J44, and six later ones. Twenty pass. That shows no fix, since any change of timing gives a seed another story.
The other three have narrow links, pass every other check, and were not traced.

| Seed | Writes resume after |
|---|---|
| 86202414 | 5 to 6 s |
| 4000051002445 | 6 to 7 s |
| 4000034732489 | 12 to 15 s |

## Several loops

With `FLOTILLA_SIM_LOOPS=1`, 15 stories fail. That run was stopped after ten minutes, with about five of 572 unfinished. None of the failures was traced.

Most are of a count or a time. Three are storms or floods that fare worse than with one loop, and one is a refill of small values that takes over twice its link's time.
In `a_node_that_dies_before_any_turn_has_seen_its_vouch_waits_again` the shard "answered too soon". The story was wrong: it stopped one loop, and another saved the vouch, so the shard was right to answer. It now stops them all, and passes either way.

## Wrong guesses

- **J50.** The first story expected attempts of 100 ms to fare worse than those of 1 s, on links of 40 kB/s. It was the other way round: their worst two seconds had 488 timely writes, against none.
  So the marked story has attempts of 1 s. The collapse that was recorded for short attempts did not show.
- **J34.** The quiet caller got none of its 50 writes through, as expected. But the story's final check failed too: after the flood had ended, a shard took no write for over 5 s.
  That was not known. It has a marked story of its own, with the same load, and was not traced.
- **J43.** Outages of 400 ms first seemed to age nothing, since the idle shard had yet to count that time. After one write, a record with an age of 30 s was gone, though the shard had had a majority for about 27 s.

## Two more seeds

Of 2,000 fresh seeds after the changes to a shard's time, two failed. Neither was traced. In 4000034062193 a shard stalls after a power loss, and every other check passes. It is marked as `unexplained-delays`.
In 4000034062440 an election deposes a healthy leader, which ends the run before its history is judged. That was [the check's mistake](../bugs/late-win-was-taken-for-a-deposal.md).

Seed 1100026466 passed until those changes, and now meets `large-write-blocks`. It was marked, with no bound. Two reviews judged that a weakening. It was then [traced and bounded](../bugs/large-write-deposed-every-leader.md#a-stall-that-lasted-as-long-as-the-load).
An independent test (SB2) showed that a needed follower with slow reads now becomes log-only, after which a failover took over 95 s, against 4 to 8 s before. It [was fixed](../bugs/slow-reads-outgrew-memory.md#that-fix-came-too-soon).

## Three tests that failed by chance

`a_backup_leaves_the_node_that_had_the_leaders_address_for_a_while` once found its address in use. The harness joined a counter to the process's id with a bitwise or, so addresses repeated after 256 clusters. It now adds them.
`a_strangers_handshakes_take_a_small_share_of_a_core` once measured 0.26 cores against its limit of 0.25, beside other heavy work. That was not traced, and the test is unchanged.
Go's `TestANodeWhoseNameFirstLedToAnotherNodeIsReached` failed about once in 900 runs. Its mocks refused a write on a stream, but accepted it as the unary call by which a client has it forwarded. They now refuse both, and 2,474 runs passed.

## A watch that was told late

The line of `faults/runs.txt` with `old-image` failed in one run of three, at `7f84f1ca`. A watch still held a key that had gone 5 s before, and had not been ended. The run's longest stall, of 8.75 s, began about a second after the key went.
No answer was wrong. [Two delays had added up](../bugs/expiry-waited-for-a-probe.md). The line is unchanged.

## The CPU that strangers' handshakes take

`a_strangers_handshakes_take_a_small_share_of_a_core` measured 0.172 to 0.195 cores in 14 runs on a busy machine, against its limit of 0.25. The 0.26 that was seen once did not come again.
In its one second the allowance gives 0.125, with what was saved. The rest is probably accepting and closing, which are not charged. Charging half as much again would give slack, but would slow honest crowds too, so nothing was changed.

## Four old records

These ran at `da0281af`, on four cores of a machine with a load of 60 to 115.

**J52.** Three nodes with 40,000 shards and a core each were restarted in turn under `chat`, each once `/stoppable` agreed, and each stayed away for 5 s. No request failed, and no answer was wrong.

| Writes/s | The whole restart | Longest stall |
|---|---|---|
| 3,000 | 81 and 75 s | 1.2 and 0.9 s |
| 8,000 | 109 s | 1.4 s |

The drill `rolling-restart` has only 80 s of load, which is why it had not finished. Its target of 200 ms was missed here. Higher rates were not run.

**J15.** Seeds 340014065 and 340014066 were dealt again with `-rooms 6 -rate 1500 -loops 2,3,4`. Both passed, with 58 faults and 314,761 checked operations, and every room was read back.
The first runs' other flags were not kept, so their faults may have differed.

**J30.** Three nodes with 400 shards took 4,000 writes/s. Each fault lasted 2.5 s, as the machine's worst stalls in those hours had, and struck three times.

| Fault | Failed calls | Elections | Longest stall |
|---|---|---|---|
| None, for a minute | 0 | 0 | 33 ms |
| Every node's syncs wait | 18,616, all `OVERLOADED` and not applied | 6 | 2.6 s |
| Every node is frozen | 0 | 888 | 3.7 s |

So a stall of the shared disk is enough for both symptoms, and breaks no promise. An hour on a quiet machine has still not been run.

**J44.** The three seeds pass, as they did before. That shows no fix, and the code that failed is two formats old. Its cause is not known.
