# An independent check of 0.2

Nodes failed under load, and the [judge](../../faults/README.md) checked what clients sent and got. Whoever ran it had written none of the store.
**No acknowledged write was lost or applied twice, and no answer was wrong. 20 of 117 rounds failed, all on time.**

## The hour

Four series of rounds ran side by side for 61 minutes, with fresh seeds and `-rooms 6 -rate 1500 -loops 2,3,4 -feeds -gateways 3 -large`.
One dealt the usual faults, two went through those of `runs.txt`, and one had moves, imports, restores, expiry and upgrades.
They shared 20 cores with builds and the simulator, mostly at a load average of 130 to 270. So they say little about time.

| Build | Rounds | Faults | Answers checked | Rounds that failed |
|---|---|---|---|---|
| `ffd63f5b` | 37 | 201 | 1,339,769 | 9 |
| `ea23b7ea` | 80 | 474 | 3,033,160 | 11 |
| In all | 117 | 675 | 4,372,929 | 20 |

`ffd63f5b` and `ea23b7ea` differ in the release's number.

## The promises

[PROMISES.md](../../faults/PROMISES.md) has each one in full, and those that no independent check judges.

| Promise | How it was checked | Found |
|---|---|---|
| An acknowledged write survives, and an old or empty disk does not count | Every room is read back after power cuts and lost, old and damaged disks | Held |
| Reads and writes are linearizable, with edits, erasure, drops, TTLs, guards, listings and reads by time | A search for an order that the model allows | Held |
| One leader in a term; no answer without a majority | Each reply is set against the faults in force | Held |
| A retry takes effect once, and "not applied" is true | Retries race and come late, through nodes and gateways | Held |
| A majority resumes within 5 s | Probes of the shards | **Broken**: see below |
| Subscriptions have no gap or repeat, and never go back | 1,153,157 deliveries, and 376,012 records followed | Held |
| A subscription is served or told within 5 s | Its events and heartbeats | **Broken**: see below |
| The feed's copy ends exact | 7,993,732 changes, applied by consumers that crash | Held, where they caught up |
| The gateway appends once, and its readers miss nothing | 293,978 new posts | Held |
| Its keys and batches are the store's own (new) | 327,496 answers, judged by the model | Held |
| Records expire by the right rule, never early and for good, and an offset before them gets 410 (new) | 2,066 answers in `expiry` | Held |
| A purge leaves nothing that was removed, or (new) that expired | A search of the files | Held |
| A backup restores to one moment. Imports and restores of a room add nothing twice, and slices fit more shards (new) | Restored rooms are judged as reads, or compared with the file | Held |
| Moves beside a dead node and a bad disk lose nothing (new) | `move-beside-damaged`, `move-beside-emptied` | Held |
| Nodes go forward and back until an upgrade is finalized | `upgrade`, and the five tests of `make check-upgrade` | Held |
| The shipped clients answer within 5 s | The ten quick scenarios of `make client-faults`. The longest wait was 2.0 s | Held |

Still not judged here: security, memory limits, S3, the gateway's closed and expiring streams, cursors of another history, and how soon an unasked purge ends.

## What failed

| Seeds | What the record showed | Cause | Known issue |
|---|---|---|---|
| 272753929, 350806593, 71543131, 30076154, 561213221, 251617823 | Flushes of 300 or 400 ms beside a dead node: no write for 8 to 39 s, mostly until the fault ended | Large values outrun the slow disk, so the leader refuses for `storage`. Side by side, the first seed stalled for 37 s, for 33 s on `9c574035`, and for 1.9 s without `-large` | `slow-disk-beside-dead`, which had said 13 s. Newly marked |
| 637125996 | `sluggish-majority`: 8.1 s | Probably the same. Not compared without `-large` | The same. Newly marked |
| 724107843 | `slow-voter`, with flushes of 1.2 s: 73 s, until the judge gave up | Probably the same, since the leader refused for `storage` throughout | The same. It is far past the 14 s of its mark, which was not raised |
| 546249204, 846554695 | `slow-applier`, and then a kill: 8.7 and 10.4 s | The only follower reads slowly | `slow-reads-beside-dead` |
| 92396768 | `rolled-back-majority`: 11.8 s | One disk was lost, and the other follower needed 203 snapshots, which took 14 s | `catch-up-first`. Newly marked |
| 71279645 | A watch was ended 5.03 s after a change that it lacked | Its node had lost its majority | `subscriber-told-late` |
| 259190581 | A watch was ended 6.2 s after its adding | Its node was paused for the first 2.4 s, and then had no majority | The same |
| 318032126, 342905926 | An error, or `status`, did not name `vouch` within 5 s | A plain get timed out, at a load of 200. Neither was traced further | **None, and no marked run** |
| 667224983 | Moves had not ended after a minute, and the feeds not 30 s later | Two catch-ups of 180 MB ended after 87 s | No time is promised |
| 477633462 | Two consumers of the feed had not caught up 30 s after the load | Probably five minutes of large values, at a load of 190. The other four did. Not traced further | No time is promised |
| 71279645, 342905926 | A rebooted node was not seen to be confirmed within a minute | Probably the judge, which gives `/metrics` 100 ms. In the first, `status` was whole. In the second, the node logged after 6 s that it had rejoined | |
| 758388214, 180614592 | `crowd` did not fill a node in a minute | It adds followers one by one, and in the first each took 100 ms | No time is promised |
| 822302563 | `init` failed with another message than was expected | The node took 6 s to begin, and `init` was given 4. The judge then left the others down, so nothing was read back | No time is promised |

The new mark for `catch-up-first` was run once, at a load of 250, and failed in another way: all three nodes stayed overloaded, so `status` did not stay whole for a second within the minute.

No limit of the judge was changed.

## Before the hour

**Reads by time.** The model let such a read skip any record whose time nobody saw. That time is now bounded from below: by the one that the record brought,
and, while the clocks are right, by 2 s before it was sent and by the record before it. The old model accepted five doctored records that the new one rejects.

**Seed 835467426 was a real bug.** With `stutter-beside-dead` and `power-loss`, three rounds of three failed at a load of 60 to 95. A healthy node sent heartbeats for 5.8 s to a subscriber
that it could not serve. `a870db4f` gave an add one deadline. Four rounds then passed at a load of 30, but that proved nothing, since the old binary passed beside them.
With everything on one core, the old binary told six subscribers late, and the new one three, all on the stuttering node itself. That is `subscriber-told-late`.

**The new checks can fail.** Those of ages reject seven doctored records. A wrapper that shortened an age, skipped the purge and dropped a line of the import was caught on all three counts.
The two faults with moves also pass on `9c574035`, so they do not show the lost learner, which needs a second bad disk.

**Wrong guesses.** The first judge of the gateway's keys reported hundreds of violations, all its own. It took `if_version=0` to mean absent, joined `value` to `value_base64`,
and expected 404 for a missing record. That and a key which is no counter both get 409, and differ only in their text.

## The outside checks

Of 49 scripts that reproduce old bugs, 46 held, on `9c574035` or `5a8e68f8`. Their gRPC client now sends a content type, and fails on any other HTTP status than 200. The 27 about answers and security also held on `ea23b7ea`.
The other three are `all-addresses-change`, `dates-repeat`, and the return of nodes that were declared lost, which the promises exclude.

In the second judge, nodes that go away in turn and need snapshots stalled a shard for 1.4 s on `5a8e68f8`, at a load of 24, with no replica log-only.
**On `ea23b7ea`, at a load of 165, it was 6.8 s, against the 5 s promised,** with up to 15 replicas log-only. That fits `catch-up-first`.

Five more of its scenarios ran on `ea23b7ea`, with 98 faults and 231,872 answers, none wrong. One failed: after a power loss on all during moves, at a load of about 200,
`decommission` was refused for 26 s, mostly with "0 live nodes would remain". All five nodes were running and serving. Only a node that answers a survey counts as live, and each try took over 2.5 s, so the survey probably timed out.
[A likely cause](../bugs/busy-nodes-were-taken-for-down.md) has since been mended.
