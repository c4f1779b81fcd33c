# The log that was kept for a dead node used up the open files

**How it showed.** With a limit of 200 files and one node away, the others stopped serving new clients, and then one exited with
`Too many open files`. It had 32 MiB of log.

**Cause.** A lightly loaded node makes small segments. It kept them all for the absent neighbour, each as an open file.

**Fix.** Segments that only neighbours want go once the log has an eighth of the limit in files.

**Test.** `space::wanted_batches_give_way_to_the_limit_on_open_files` in `wal`.

**Cost.** Under a low limit, a node that was away for hours gets snapshots. A limit of 1,024 allows 2 GiB of full-sized segments.
