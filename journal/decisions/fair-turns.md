# Turns by user in the front end: built, and not taken

**The problem.** [Fair shares](fair-shares.md) begin where a call has been read. A flood of unary calls fills the thread before that, and the thread takes connections in turn. So a quiet user's one connection waits for all that a hundred others have sent, and a turn can read 512 KiB.
Its own calls then pile up, which probably explains its refusals at the limit `connections`. It stays open, as `flood-delays-a-quiet-user`.

## Options

| Option | Verdict |
|---|---|
| A thread for each busy user | On paper. A connection gets its thread before its user is known, and its timers and replies are tied to that |
| [Respites](respites.md) for the flood | On paper. They count only refused writes, and the calls that were kept arrive together afterwards |
| One read in a turn | On paper. A connection measures how far behind it is from its last empty read, so a quiet one would seem ever later, and be refused |
| An allowance of bytes for each user in each round | Built, and kept as [a patch](fair-turns.patch) |

The patch acts only while several users call, and after a round has taken 10 ms. A round then reads about 8 KiB for each user, and leaves the rest in the sockets. A connection that is visited for its replies reads nothing.

## Measured

One secured node on one core had 96 shards in memory. Both users ran `crowd` as unary calls, with the lean client, which never retries. The quiet one made 1,000 writes/s on one connection for 12 s, and the other had 100 connections for 8 s.
The builds were `12ceae63` and the same with the patch and a few unrelated fixes, without LTO, run in turn. **The machine had a load of 110 to 190 on 32 cores, so the node's capacity varied from run to run.** Each figure is one run, and errors count reads too.

| Offered | Build | Quiet: errors | Its writes' p50, ms | Its p99, ms | Busy: writes/s served | Its errors |
|---|---|---|---|---|---|---|
| 40,000 | Before | 672; 1,030 | 217; 297 | Over 1% failed | 4,497; 4,107 | 888,000; 974,000 |
| | Patch | 0; 0 | 32; 23 | 137; 137 | 2,664; 1,974 | 795,000; 487,000 |
| 20,000 | Before | 236 | 13 | 457 | 17,315 | 70,934 |
| | Patch | 0 | 21 | 89 | 17,355 | 37,556 |
| 10,000 | Before | 0; 0; 0; 0 | 11; 11; 10; 5 | 227; 69; 168; 32 | 9,854; 9,930; 9,991; 9,951 | 2,332; 0; 0; 0 |
| | Patch | 0; 0; 0; 0 | 37; 22; 15; 55 | 98; 85; 43; 90 | 8,297; 9,561; 9,927; 6,481 | 24,402; 12,146; 0; 44,168 |

At 80,000 the quiet user had over a thousand errors and a median of 1.2 s before, and no error and a p99 of 104 ms with the patch.

## The decision

The patch does what it is for: the quiet user had no error in any run. But **it refused a load that the node had held in three runs of four,** and the quiet user's median rose there too. A second user's presence must not fail a load that worked, so it was not taken. It also misses the 25 ms.

We had guessed that a load below the capacity would not notice, since its rounds are short. But one stall of 10 ms turns the allowances on, and they stay on while anybody waits. The likely cost is that rounds and submissions become small, and that replies need visits of their own. That was not profiled.

Next would be to hold a user back only while another has something to read or a reply waiting, and to measure that on quiet cores.
