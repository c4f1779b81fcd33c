# Bookkeeping that does not grow with the store

## The problem

A *hollow* store has the partitions, runs and manifest of a large one, with its old segments in holes. With the metadata of 3.5 TB, which is 4,000 partitions, 3.5 million segments and 690,000 gaps, release 0.3 served 52% and 88% of 100,000 writes/s on four cores, and took 9 to 15 s to start.
Profiles and the code showed that nearly every piece of the engine's bookkeeping visited everything.

| What | It visited | Now |
|---|---|---|
| An allocation | Every gap below the first that fitted, twice or more, under one lock | Gaps are listed by length. It still takes the lowest that fits |
| Choosing a job, and publishing its result | Every run | Each partition remembers its sizes and its tiers. One look finds up to a 256th of the partitions' worth of compactions |
| Fitting the filters to their memory | Every filter, for each new version | The same, and then a pause of 100 ms for each 4,096 runs |
| Surveys, and merges for lookups | Every partition, each 15 s; every run, at each look | 256 partitions in turn |
| Forgetting cached indexes | Every segment, each 15 s | Only those that were freed |
| A purge, at each job | Every segment; every gap, for each piece that it wiped | A partition remembers that it is clean, and freed space is listed by epoch |
| One save in 64, and the first after a start | The whole manifest, of 303 MB, while commits waited | The end of the chain. A job writes the whole |
| A start | The free ranges, for each extent that it claimed | It sorts the claims once |

## The manifest

The plan was to give each run's list of segments a blob of its own, and to load it at the run's first read. That needs a new format, and a stored map of the free space, since a start could no longer tell what is claimed.

It turned out that the old format allows most of the gain. Runs are numbered through the chain, so any last records can give way to one that defines their live runs again, and a record that is not the last need list no partitions.
So a save replaces the longest end of the chain that is half dead, unless that would define over an eighth of the manifest. Then it asks for a job, which writes eight records beside the commits. Release 0.3 reads all of this.

The price is that a start still reads the whole manifest, and that all segments stay in memory, at about 270 bytes each.

## Figures

One node had three cores of a busy machine, which it shared with its load. Each figure is one run, so trust the CPU times and not the waits.

| `chat` at 50,000 writes/s, for 30 s | Release 0.3, at 3.5 TB | Now, at 3.5 TB | Now, at 18 GB |
|---|---|---|---|
| Seconds of CPU for checkpoints | 2.9 | 2.5 | 1.5 |
| For compaction and planning | 5.4 | 4.0 | 0.1 |
| For the threads that read | 9.3 | 5.8 | 1.6 |
| For the whole node | 45.8 | 39.5 | 27.7 |
| Seconds of CPU to open the store | 9.1 to 10.6 | 4.3 to 4.5 | 0.1 |

All three served the whole rate. The middle column's load followed the first's in the same store, and ran before one look found several compactions. About half of its compaction threads' time was then still in passes over the partitions.
The last column is of a later build, with a cheaper front end.

**The targets were missed, or not shown.** The large store costs 43% more than the small one, where 15% was wanted, and 100,000 writes/s were not tried. The hollow store has some 30 runs in each partition, and every lookup probes them all, which no bookkeeping changes.
A start takes over 4 s of CPU on that machine, where 3 s was wanted. A quarter is the kernel handing out a gigabyte of memory, and most of the rest is building trees of segments and gaps. Only loading segments lazily would remove that.

## Not built

- **One run across many partitions,** in place of 4,000 small ones at each checkpoint. Each partition would count a shared segment as all its own, which misleads tiers, surveys and the account of borrowed space.
- **Asking the file system for the holes at a start.** It takes two calls for each gap, and space that is reserved but unwritten counts as a hole there. So a start still takes old holes for spare space, and punches them again in the background.
- While readers hold a quarter of a tight disk's room, choosing a job still visits every segment (`Holders::limit`).
