# A new reader

The manual had been kept under a count of words by shortening its sentences. The test of its rewrite was that a reader with no knowledge of the project could say from the manual alone how to deploy three zones, and from one source file when a write is acknowledged. This entry records that reading, of `12ceae63`. The same reader then rewrote the manual, so **nobody new has read the result.**

## Three zones, before reading any code

The answer could be put together, but from five pages: "Three zones" and "Founding" in operations.md, deploy/README.md, security.md and disks.md. It was: make an authority, an admin and a certificate for each node; start each node with its zone as `--rack` and a seed of each zone in `--join`; choose what a reboot may cost; run `init` once with `--nodes`; hand out the printed address.

| Where the reader was stuck or misled | Now |
|---|---|
| No page said which ports to open | [Deploying](../../docs/operating/deploying.md), step 1 |
| The example of `init` had no credentials, and fails on the secured nodes just above it | Step 5 has them |
| The script that restarts a node read `ops.token`, which the steps for systemd never made | Step 2 makes it |
| Nothing said that `cert node` copies the users as they are at that moment, so the order of the commands matters | Step 2, and security.md |
| "A few hundred replicas on each node" had to be turned into a number of shards | About 100 shards for each node |
| The choice between waiting, `stamp_dir` and `disk_never_restored` came after `init`, and needed half of disks.md | Step 4 is one table |
| *Directory*, *map*, *refill*, *whole*, *checkpoint* and *format* were used pages before any definition. *Seat*, *convict*, *rescued* and *log-only* were defined only in the internals | [Concepts](../../docs/concepts.md) defines the first group. The operator's pages lost the second, or explain it in place |
| regions.md said that one far rack loses no write, and the runbook that it loses the latest | Both were true, of losing one rack and of losing two. regions.md now says which |
| The README said that no node had held over 14 GB, and scale.md 41 GB | The figure is only in scale.md |
| The README listed two known losses, and put `false-vouch` down to a wrong operator. One case of it needs only one bad disk | The README lists three. No assumption was widened to cover it |
| Notes on format 7 and release 0.3 were scattered over 14 pages for users and operators | One table in upgrading.md |
| The runbook had nothing on data that was deleted by mistake | It has, and says that there is no undo |

## When a write is acknowledged

The manual's index led to internals/raft.md, which named eight files, and said only in its second paragraph to start with `replica/promise.rs`. It now says that first.

**That file does answer the question.** Its opening comment gives the rule in three steps, and `needs` lists every kind of message with no wildcard. It shows the follower's half. The leader's half, that its own copy counts only once it is synced and that it answers only after applying, is stated there, but to verify it takes three more files: `durability.rs`, `raft/routine.rs` and `apply.rs`. Nearly all writes take the fast path, which has one line in the file, `list_reply_waits_for_batch`. That line compares a bare tag, and is not in the exhaustive match.

## Following the guides

These ran on the binary of `12ceae63`, as processes in one network namespace, once each: getting started; six secured nodes in three zones; a reserved stop; a lost zone with a reboot and a vouch; users; a consumer group; the chat and inbox examples; the gateway; an encrypted backup with an increment and a digest; restores of a room and of a cluster into twice the shards; a held set of snapshots; a move to new addresses; a recovery; a promotion; and an upgrade from 0.3, forward, back, forward and finalized. Every flag of `flotilla` that the manual names is in `--help`, and its table of metrics matched a secured node's. **Not run:** the Debian package, systemd, Docker, Kubernetes and S3.

All but the promotion ran once more on `c0d9640a`, with the same outcomes.

No step gave a wrong answer. Four things surprised:

- With the default address, every command fails once the first node of `flotilla local` is killed, though the cluster is well. Getting started now sets all three.
- The manual's examples showed positions 1, 2 and 3. The first append to the six nodes got 131073, and one after a restart of all got 5305059433. Getting started now warns of that.
- The binary of 0.3 calls itself release 0.2.0 in `flotilla upgrade`, on the very page that says to go by that command. That page now says to go by the format.
- `--slice 0/4` is accepted, as another name for `4/4`. The manual counts from 1 everywhere.

## A second reading of the changed tests

This read every hunk that removes a line from a test, a judge of the simulator or `faults/`, from `8d480792` to `12ceae63`, and the fault rig's new regions and ranks. 77 names of Rust tests are gone. Most were renamed, or went with format 5 or with a mechanism that cluster names replaced. It was a reading, and no planted bug was run.

One removal had no stated reason. `7742e9cb` deleted `promote_counts_from_when_a_copy_was_current_though_its_node_still_hears_home`. Its story, run once on the binary, shows that the test was wrong: the far node caught up at once when it was resumed, and had all 40 keys after the promotion. The assertion that replaced it covers a far node that has restarted. **No test of real processes has a far node that stays up, hears home and lags.**

These are looser than they were, each with its reason in the commit:

| Commit | What was loosened |
|---|---|
| `6c895766` | Three stories of the simulator, which held for their few seeds by chance, now bound a share of many: up to 8 of 100 and 32 of 100 runs may pass 5 s, and a slow node may keep a shard in 7 of 16 |
| `100d0bc5` | A slow leader may refuse 1% of writes, where it could refuse none |
| `09a65b19` | Four clients may get in after another was refused. The commit calls that bound a guess |
| `dbfcf2e1` | Five known issues became documented limits, and their tests assert the weaker bound. None loses an acknowledged write. The product did not change |
| `faf262aa` | Lost nodes that return must refuse clients with the new name, where they had to refuse any new client in some cases. The changelog says so |
| `14779cf0` | The mark `last-slow-link` also covers the Node and JVM clients, which bind the Rust one |

The expected values of batching and of the front end's threads changed with their rules in `9640ad54`. They are still exact, and batching has more cases.

The fault rig's new checks have two limits. `promote-and-fail-back` suspends the clients and waits for the far copies before it kills home, so it never judges what a promotion under load loses. `ranks-and-weights` checks that the second rack leads in the end, and not that only it ever does, and it passes without doing anything unless there are exactly three nodes, as there are in its line of `runs.txt`.

A last reading covered `12ceae63` to `d40c1ff0`. No assertion was loosened there. Three new known issues are marked, and new tests carry the marks of two older stalls. The planted bug `store-forgets-follower-commit` is now caught by a unit test, and no longer by a simulator's seed.

## The shape of the code

These counts come from a scan of the source text, without tests. They are no gate. At `c0d9640a` they are the same as at `12ceae63`, but for one more constant, which is a duration.

| | `8d480792` | `12ceae63` |
|---|---|---|
| `Replica`: methods, files, fields | 314, 39, 26 | 300, 41, 27 |
| `Election`: methods | 4 | 27 |
| `Leadership`: fields | 27 | 22 |
| `Shard`: methods | 136 | 161 |
| `Supervisor`: methods | 113 | 122 |
| Places in `replica/` that choose a message's `Route`. That type has gone, and `promise.rs` decides | 8 | 0 |
| Imports in `multiraft` that point to a higher layer | 108 | 19 |
| Calls that lend a replica's role to a closure | 26 | 18 |
| Named durations in `multiraft`, and in the workspace | 120, 428 | 129, 495 |
| Boolean fields in `multiraft`, and in the workspace | 220, 498 | 245, 631 |
| Constants in the workspace | 1,636 | 2,032 |
| Pairs of places that share six lines or more, with tests and generated code | 423, in 1,500 files | 538, in 1,854 files |

**The aim of under 200 methods on `Replica` was missed by far.** `Shard` grew too. The six largest repeats are generated Go stubs, of which the judge keeps its own copy.
