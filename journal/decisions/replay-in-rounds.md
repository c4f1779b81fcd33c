# A restart replays its log in rounds

After [a power cut on twelve machines](../runs/the-peak-on-machines.md), nodes of eight cores took up to 3.0 s to recover. We wanted 2.

We blamed the workers, each of which decoded the whole log to find its own records. A profile gave that a fifth of the CPU.
Two fifths went to the kernel's clearing of fresh pages: the whole log was read into memory, by one thread, before each entry was copied to its replica.

| Option | Verdict |
|---|---|
| Tag each section of the log with its stripes | A change of format, and a peer with fewer workers sends sections that span several. On paper |
| Decode once, on the thread that reads | That thread is already the longest. On paper |
| **Rounds of 4 MiB for each worker.** Each core decodes a stretch and deals out its records, and then replays one worker's | Chosen. The log is decoded once, and its memory is used again |

## Measured

One node with eight workers and 20,000 replicas was killed with a WAL of 428 MB, none of it checkpointed. Copies of its directory were started alternately, from a tmpfs, without LTO.
The machine had a load of 60, so the CPU is firmer than the time. Decoding once saves the user's share, and the rounds the kernel's.

| | Recovered after, s | CPU s, user | Kernel |
|---|---|---|---|
| Before (`9fe974ab`) | 3.17, 1.50, 2.11 | 1.82, 1.98, 1.77 | 3.01, 1.22, 2.54 |
| In rounds | 0.98, 0.85, 1.21 | 0.94, 0.99, 0.89 | 0.50, 0.25, 1.28 |

One thread still reads and checks the log, and does not do so during a round. Each entry still takes fresh memory once, in its replica.

On a quiet machine, `drills restart` at 100,000 writes/s on three cores was ready after 0.72 (0.35-0.99) s in seven restarts, with no failed call.
Then `5a2d934e` took 0.48 (0.23-0.77) s, with 4,505. **So a small restart is still slower than the release's.**
The difference comes after the replay. In seven or eight restarts of each, side by side on a busy machine, recovery took 3.4 ms for each MB of log, against the release's 3.6.
From then until ready took 5.9, against 4.9. That part applies the entries and meets the peers, and was not profiled.
