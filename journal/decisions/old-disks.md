# Old, empty and damaged disks

Superseded in part by [Unproved disks wait](unproved-disks-wait.md): a reboot is no longer trusted, and the tripwires, the stamp outside and the last-moment fetch are gone.

Raft assumes that disks remember. The design study proposed a way to take back one that does not (witnesses, tripwires,
a gate and strict rejoin) and marked it unproved. [docs/operating/disks.md](../../docs/operating/disks.md) describes what we built. This page
records how it differs from the proposal, and why. All figures are measured, on a shared 32-core machine.

## The model came first, and found a hole

`crates/witness/tests/model` is a stateright model of one group of three. A leader writes one entry, and sends it while
its own sync is under way. Any message may be lost, any node may lose power, and a witness may forget its stamp when it
does. B may be wiped, or restored from a copy taken at any moment. At first only stamps were judged by the production code. [Now all of it is](#the-model-now-runs-the-real-rules).

As designed, a strictly rejoining replica waits for a report from each peer. That loses a write:

1. A leads. B acknowledges an entry that A has not yet synced, and is then restored.
2. C reports to B that it has no such entry.
3. C receives the entry. A counts B and C, and acknowledges the write.
4. A loses power, and with it the entry and its stamp of B. It reports that it has no such entry.
5. B has heard from both, and votes for A.

The fix is that B asks only once it is linked to both. By then any leader that could still count B's lost
acknowledgement has convicted it. Our leaders do answer clients before their own sync, so the hole was real.

States explored with the fix, none of them bad:

| Fault | 2 terms, 1 power loss (every test run, 30 s) | 2 terms, 2 power losses | 3 terms, 1 power loss |
|---|---|---|---|
| Power loss alone | 160,786 | 808,045 | 1,945,567 |
| Wipe | 177,106 | 853,783 | 2,109,827 |
| Restore, then strict rejoin | 2,614,229 | 12,667,916 | 45,510,926 |
| Block-level restore | 4,059,358 | 19,223,765 | 74,462,280 |
| The same, with a stamp file | 1,342,159 | 6,976,986 | 26,487,498 |
| All three directories moved | 2,747,412 | 11,781,468 | 25,985,679 |

```sh
MODEL_TERMS=3 cargo test --release -p flotilla-witness --test model -- --nocapture --skip every_rule
```

The model must also find the known gap, and a counterexample without each of its 14 rules. Our first version numbered
every batch and had not finished after four minutes. Numbering only the first batch after a boot or a copy gives the
witnesses less evidence, never more, and is what made it quick.

It leaves out membership changes, snapshots, reads and the exception for `strict_rejoin` below. Only the simulator
covers those.

## The model now runs the real rules

The model above had its own copy of the gate and of strict rejoin. A review put the very hole that it had found back into the host, and
no test noticed. So the decisions moved into two types with no clock and no I/O, `RollbackCheck` and `StrictRejoin`, which both use.
Raft itself, the stamp file, and what the host does with each decision are still the model's own, and the simulator guards those.

- A `RollbackCheck` is large, but takes few distinct values. Each trio is kept once, and each step from it is computed once.
- The production code has no switches. The model takes a rule out by misleading it, for instance by giving every boot one id.
- The first try had 16.8 million states for a block-level restore, because a counter of sessions remembered who had lost power. Now the caller
  numbers the sessions. Counterexamples are sought depth first, which took 7 s instead of 54.

| Fault, with 2 terms and 1 power loss | States |
|---|---|
| Power loss alone; wipe | 294,658; 181,308 |
| Restore, then strict rejoin | 4,665,201 |
| Block-level restore, now also with stamps relayed; with a stamp file | 9,667,296; 1,458,949 |
| All three directories moved | 7,616,729 |
| A second model: two copies of a node and two witnesses, with 3 connections and 2 silences | 1,346,336 |

All the tests together took 71 s where the old ones took 49, on six threads of a busy machine. The known gap is still found, and so is a
counterexample without each of 18 rules. The larger bounds in the first table were run only on the old model.

## What changed from the proposal

| Proposed | Built | Why |
|---|---|---|
| A stamp names the present boot, and a disk lists where each boot ended | A stamp names a batch and the boot that wrote it, like Raft's index and term | No sync at start, and a boot that wrote nothing leaves nothing to contradict |
| Segments record their inode, and a restore in place shows in their times | Two small files of our own | Segments are renamed, which also parts mtime from ctime, and `fdatasync` does not save times. An honest power loss could have looked like a restore |
| "An mtime long after the last record" | No clock is compared | A torn first write after a quiet hour looks the same |
| A newer membership convicts a rejoining replica | It asks the newer members | Otherwise moving three healthy directories could convict two that merely lagged |
| A finding is cleared group by group, on disk | One durable flag for the node; groups resume one by one in memory | Rejoining twice is harmless |
| An optional stamp file, with no word on when it is written | It is synced before each acknowledgement | The model loses a write if it trails by one batch |
| Damage to the last batch looks like a torn tail | Only after a power loss | The tripwire's stamp file survives a kill in the page cache, and says how far the log went |

## Wrong guesses

- **One untouched file and one written file would catch every restore.** Of eleven commands, `rsync -r --inplace` got
  past: it skipped the first and rewrote the second just as we would. Now the seal's date is set with every sync, so that
  no restore skips it. `rsync -rc --inplace` still gets past, and the tests use it to imitate a volume snapshot.
- **Strict rejoin should always wait for both peers.** With it on everywhere, A's return convicted B, and A then waited
  for B's old life for ever. The simulator found this. Now a node with no sign of a restore excuses a peer whose disk is
  known to be gone (46fefd6). After a tripwire it still waits, since that may be a second bad disk.
- **Our stories covered the rules.** We took five rules out of the host, one at a time. Two went unnoticed, the wait at
  the gate and the spent vote, and now each has a story.

## Costs

Stamps ride in frames and batches that are made anyway: about 12 bytes a frame, and about 21 for each changed stamp in
a batch. A stamp that finds no batch within 100 ms gets one of its own, which does not advance the node's own stamp. An
idle node made no syncs in five seconds. We did not build the alternative, a file of stamps synced ten times a second,
because it would need a thread, and its own code in the simulator.

With the machine heavily loaded, and 3,000 samples each from a small script: a log sync took 496 µs at the median, the
two tripwire calls after it 17 µs, and the sync of a stamp file 382 µs. The effect of `stamp_dir` on a client's latency
was lost in the noise. We project one more sync for each write.

The gate costs nothing when all neighbours answer, and one second when one does not. We cut the power to three ext4
loop devices under load twelve times, by shutting the file systems down without flushing. Each time two nodes
answered within 1.13 to 1.45 s without the third, and none suspected its disk. Other file systems are untested.

## Repair by node, and by replica

This is how it was first built. [Quarantine](quarantine.md) has since replaced setting the files aside.

Any damage ends the whole life: the node sets its files aside and executes itself again. That reuses the path for an
empty disk, and needs no code that runs beside a half-trusted RocksDB. The price is that one bad block moves all of a
node's data, and that two damaged neighbours stop the shards that they share.

The scrub does not take that path. A digest that differs is as likely to be our bug as bad hardware, and a bug could
single out a different node in each shard. So it replaces only that replica. It logs no entry, so an idle shard is
scrubbed without a sync.
