# What is left in a write's profile

**The problem.** A `chat` write takes 23 to 25 µs against a target of 13, and `puts` on few shards is behind Kafka.
Three small changes were built from these profiles. **None was timed, so none is in the product.**

## The profiles

Three nodes of two cores, with data in memory, without LTO, on a busy machine. Figures are percentages of the nodes' samples in 5 s, once each.

| | `chat`, 40,000 shards, 150,000/s | `puts`, 12 shards, 300,000/s offered |
|---|---|---|
| Applying | 13.8 | 26.4 |
| Of which SHA-256 of the id; searching for it and remembering it | 2.5; 1.1 | 3.9; 6.3 |
| Reading | 6.4 | |
| The rest of the steps, with their prefetching | 16.0 | 2.3 |
| Proposing; accepting | 8.0; 6.3 | 4.8; 3.0 |
| Making commands; replies | 5.6; 3.1 | 7.0; 1.8 |
| Sending to peers | 3.3 | 3.3 |
| The checkpoint's thread | 14.0 | 29.4 |
| Of which sorting keys; ids | 0.7; 1.4 | 4.6; 6.2 |
| The front end; the log's two threads | 7.3; 3.8 | 7.0; 6.2 |

On `chat` nothing stands out, and the hottest instructions of the steps are prefetches and the loads that they need. No row cache's lock showed above 0.3%.
So small changes will not reach 13 µs, and what the second loop costs is still not explained. On `puts`, applying and checkpoints are over half.

## Built, and not timed

They passed the libraries' tests, the shard's and the stories. Of 3,000 seeds, two failed, and do so without them too.

| Change | What it aims at |
|---|---|
| `sha2` in place of `ring`, most of whose time for one block is not hashing (`04c97aee`) | 1 to 3% |
| A busy shard fetches its page ahead. A checkpoint ranks a partition's keys once, and fetches items ahead (`2e1eb027`) | About a tenth of `puts`. A second profile showed no clear gain from fetching the page |
| The second acknowledgement does not count the buffers again, and patient callers' ids stay out of a table that all loops share (`65096a6a`) | 1.5% of `chat` |

`56b3eac2` has a switch for each, and for resting earlier, holding frames, and huge pages on few shards. Its `knobs.sh` is meant to compare them side by side, and has not been run whole.

## Not built

- **Resting earlier.** A lone write would not notice, since its period is zero. But callers who each wait for their last answer would lose throughput as the median rises, and the generator has no such mode to measure that.
- **A bound on the search for a first attempt.** In an overload of `puts` on 12 shards, `look_for_first_attempt` took 5.2%. A write whose id is 50 ms old is compared with up to 1,024 unapplied entries, so a backlog makes each write dearer.
