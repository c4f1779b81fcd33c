# Incremental backups

A backup was always whole, local and uncompressed, went through one machine, and had to begin again if it stopped. At the default rate 4 TB would take 17 hours each night.
A user who tried to get one room back had to restore everything to a spare node and copy the room by script, and an erased user came back on that node.

## What an increment is

Only the chosen design was built, so the others' verdicts are reasoning.

| Option | Verdict |
|---|---|
| Ship the WAL | It holds commands without outcomes, and is released within minutes |
| Copy the engine's new files | They differ between replicas, so each failover would force a whole copy, and compaction rewrites old data into new files |
| Only the keys above the counter too | A deleted key leaves no trace, so it would come back. Keeping tombstones for a backup would let a dead cron job fill the disks |
| **A snapshot that leaves out what one at an earlier counter must have held** | Chosen: `shard/src/snapshot/since.rs`. Any replica can give it, and the cluster keeps nothing for it |

Three things would have grown with history, and not with what is new:

- **Replacements** lie apart from their records and have no version. Each leaves a marker at its log's end, so the reader looks at a log's new markers when it meets its first replacement.
- **Request ids** of the last ten minutes would have been in every increment. An outcome is nearly always a version, which dates it. The first guess was that this is always so, but a trim answers with
  its mark, which may be old. The second was that only a write that takes no version misleads. The model test refuted that at once: setting an age takes a version, and answers with the mark.
  A write whose answer has no new version is now remembered under another kind, and such ids are sent every time.
- **Old records must be stepped over.** After 16 KiB of one log's old packs the reader seeks to the next log. Short logs are still read whole, so what is read and left out counts toward `--rate`.
  The engine cannot yet say that a run holds nothing above a position. That would spare those reads, and is the next gain. (It now can: see [landmarks](landmarks.md).)

The counter names a history only if the shard came from there by writes alone. After a recovery it may have lost what the base holds, so the node then sends the shard whole, and says so.

## Merging

| Option | Verdict |
|---|---|
| Restore the base, and then apply each increment in the cluster | Erased text would pass through every node's WAL and files again, and the shard would need a command that removes the keys that an increment lacks |
| Apply trims, ages and markers by rules of the backup's own | A second copy of the rules for garbage, which would drift |
| **Merge in the tool, through the shard's own sieve** | Chosen. The sieve needs the markers before the records that they name, so the increments are read twice |

The merged chunks have the digest of a whole snapshot. That made the test simple: the shard's model takes an increment at each disturbance of every random history, and compares digests.
A restore that is run again carries on from a chunk's number, so a hash of the merged chunks is part of the id by which shards know it. Another release, which cut them elsewhere, is refused and skips nothing.

## Several machines, and running it again

S3 has no lock. With fixed file names, a slow duplicate run could overwrite a file that a manifest already vouched for. So each run's files carry its random number, receipts say which are done,
and the manifest is created only if absent. Resuming and slicing are then the same thing. A receipt covers a second's shards, since one for each would double the requests.

A resumed backup is as old as its first attempt. A nightly job that finished last night's would have reported success, a day behind. So a run that resumes goes on to add an increment.
A slice cannot, since the others would not join it.

An unfinished last increment cannot be told from one whose manifest was lost. Falling back silently could bring erased text back, so `restore` refuses, and names the `--increment` that will do.

`object_store` falls back to an instance metadata address when it has no key, so a key is required before it is built. With `ring` in place of `aws-lc`, and without Unicode host names, it and Zstandard add 37 crates.

The time of the last backup is in the cluster's map. A key would show in listings and make a blank cluster unfit for a restore, and a gauge in one node's memory would be lost at a restart.

## One partition

The progress key is deleted by the last batch, so that the partition is then just what was backed up. A rerun compares the contents instead. In the test of two runs at once, the slower one
said "not empty, nothing was changed" after the other had finished and a live write had arrived. A run that has taken part now asks only that all of the backup be there.

## Figures

`python3 benchmarks/backups --fill 30 --seconds 8` at `02fb91f1`, three runs on an otherwise idle machine. Three nodes of two cores shared one disk with the backup's directory.
The backup and the load had sixteen other cores. The data, 0.4 to 1 GB, was all in memory, and its bytes are random. Neither S3, nor cold data, nor the compression of real text was measured.

| With no load, and no limit on the rate | MB/s |
|---|---|
| A base of 443 MB, read back too | 297 to 340 |
| An increment of 201 MB | 135 to 151 |
| Verifying and merging a chain of 1,120 MB | 664 to 818 |
| Restoring it, verifying included. None of 5,000 sampled writes was lost | 127 |

| `chat` at 50,000 writes/s, for 8 s | Write p99 in each run, ms | Read p99 | MB/s written |
|---|---|---|---|
| No backup, before | 3.0, 3.8, 5.0 | 2.7 to 4.4 | |
| Whole backups at the default rate | 5.8, 5.2, 6.8 | 4.1 to 5.5 | 57 |
| Increments, one after another | 5.4, 5.2, 5.9 | 4.3 to 5.2 | 18 |
| Whole backups with no limit | 13.6, 17.8, 15.1 | 10.2 to 13.2 | 297 to 333 |
| No backup, after | 5.3, 5.0, 3.6 | 3.3 to 4.3 | |

At the default rate the p99 stays within twice the usual: 1.4 to 1.9 times the better of each run's two baselines. With no limit it is 4.2 to 4.7 times.

An increment took 106 MB, for 40 MB of new records' bare values and 52.5 MB of keys, which is 1.14 to 1.15 times their sum. The keys were measured as an increment with nothing new.
The excess is mostly the request ids of the new writes, all still remembered, and each record's name, time and checksum. So with few keys and records of 200 random bytes it would be 1.33, and miss 1.2.
These rooms are small, so an increment read nearly all of the old records too, and at a given `--rate` took about as long as a whole backup. It saves time only where logs are long.

## Fuzzing

After 1.3 million executions the `backup` target found chunks, under repaired checksums, whose records' dates fall within an era. A read from a time then depends on how they are packed.
Any forged snapshot can do that, with no merge, and it cannot be refused, since an import may put an earlier date after an expired record. So that target does not compare reads from a time.
