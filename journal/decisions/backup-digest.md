# A digest of a backup

## The problem

A fuzzer made chunks whose dates were out of order under mended checksums, and a read from a time then passed over records ([incremental-backups.md](incremental-backups.md#fuzzing)). It was kept as the known issue `forged-dates-hide-records`.
Refusing that one forgery would gain little, since whoever can write to a backup can change any value. In the test, swapping the base for an earlier one, with eight bytes of its manifest changed, makes a record vanish from a backup that still verifies.

## Options

| Option | Verdict |
|---|---|
| Check the order of dates | It closes one forgery of countless |
| Sign or authenticate with a key | It needs a key to keep, rotate and hand to each slice. A digest is no secret, and also names which backup is meant |
| Hash all the files in order | Slices never see each other's bytes, and `--partition` would have to read every shard |
| Hash the manifest as it was | Its hashes of files are XXH3-64, which anybody can collide |
| **Give each shard's copy a SHA-256 that covers those it rests on, and hash the last manifest** | Chosen |

Only the last manifest is then trusted. The earlier ones merely say where the files are. An increment reads all that it rests on anyway, so it also gives a digest to a backup that 0.3 began.
The digests follow the fields that 0.3 reads, and it ignores them. So the backup's format did not change, and both releases can add to one backup during an upgrade.

## Attacks

| Attack | Answer |
|---|---|
| Strip the digests, so that it looks like an old backup | `--digest` refuses one that has none |
| Alter the backup between two increments, so that the next digest vouches for it | `backup --digest` requires the last one |
| Alter a file while it is being written | The digest is of the bytes that were sent, and not of those read back |
| Serve good files while `restore` verifies, and others while it loads | The digest is known only at a file's end. The command would fail there, but a rerun would go on after the forged chunks. So verifying keeps four bytes of a keyed hash for each chunk, and loading checks each before it sends it. That is 64 MB for 4 TB |
| The same between the two reads of an increment that a merge makes | Their digests must be equal |
| Alter a receipt before the last slice ends | **Not answered.** Slices know each other only through the place. Each could print a digest of its own, but an operator would have to keep them all. The manual states the limit |

Each frame is hashed on the pool that compresses it, and a file's digest is of its frames' digests, so no one core hashes everything. The cost was not timed.

The marked test went with the known issue. It asked a shard to refuse such a chunk, which a shard still does not do. The tests in `backup_digests` take its place.
