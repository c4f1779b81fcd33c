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
  The engine cannot yet say that a run holds nothing above a position. That would spare those reads, and is the next gain.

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

