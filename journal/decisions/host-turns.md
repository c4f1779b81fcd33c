# The host works in turns, and a big turn is split into lanes

Superseded in part by [a loop for each core](loops.md): turns remain, and the lanes are gone.

## The problem

A shard sees a few dozen writes a second, so every write is a whole Raft round, and the only batching
is across groups. Frames and fsyncs are what cost (design study: a small machine manages a few thousand
frames a second). One thread cannot do a busy node's work, but more threads must not mean more frames,
more fsyncs, or code that the simulator cannot run.

## Using several cores

| Option | Frames and fsyncs | Other costs |
|---|---|---|
| Independent hosts in one process, each with its own links | Multiply with the cores | Every node needs the same number of them |
| Workers with their own loops, sharing links and the log | Need a merging stage and a timer | Liveness, checkpoints and the catch-up budget become protocols between threads, which a one-thread simulator does not exercise |
| **One loop that forks and joins** | One of each per turn | The turn waits for its slowest lane; each fork wakes threads |

The first two were rejected on paper and not built. In the third the lanes share nothing mutable, so
the simulator, running them in order, runs what the server runs. The number of lanes is part of the
wire and log formats: a frame arrives already divided by lane, and nothing is parsed serially.

## Driving `Raft` without `Ready`

The design study measured 30-40% less CPU this way. We took it from the first commit, and never built
the `RawNode` version. It puts the rules about writing before speaking into our code, where they are
one short file (`replica/durability.rs`), and two planted bugs show that the simulator guards them.

It also lets a leader apply an entry that both followers have synced before its own sync ends. `Ready`
forbids that. So a write waits for the faster two of three disks, and a leader with a slow disk does
not slow its groups.

## Where the time went

**Measured** with `cargo run --release -p flotilla-multiraft --example turns -- SHARDS READS`: three
hosts in one thread with no sockets, disk or engine, on an eight-core virtual machine. The figures
are CPU µs for one write on all three replicas, and vary by about 20% between runs.

| | 400 shards | 400, a read each | 40,000 shards | 40,000, a read each |
|---|---|---|---|---|
| As first written (two runs) | 6.4, 9.3 | 11.0, 7.9 | 17.7, 14.7 | 27.5, 23.2 |
| Prefetching and fewer visits (`cf1bb05`) | 7.8 | 8.9 | 9.1 | 13.9 |

The same instructions took two or three times as long at 40,000 shards. Every hot spot in the profile
was the first touch of some part of a replica: its box, Raft's table of followers, the shard's buffer.
A replica is visited every few tens of milliseconds, and has left the cache by then. Three changes
halved the cost:

- A lane knows all its visits before it makes any, so it prefetches 32 replicas at a time, in three
  steps that each follow one more pointer.
- A follower confirms a read from the lane's index, which holds its term, without touching the replica.
  A leader drops the slower follower's confirmation the same way.
- A leader is no longer woken by its own sync, unless a follower has already answered.

Then, side by side with the commit before:

| Change | 400 shards | 40,000, a read each | Kept? |
|---|---|---|---|
| Entries as encoded runs in one buffer; Raft sees only their terms (`4687c42`) | 8.1 → 7.5 | 13.9 → 13.0 | Yes |
| A fast path for short varints | No change | No change | No |
| Thin link-time optimisation, with one code unit | 8% less | Within the noise | The first half |
| An allocator that never returns memory | 5% less | Within the noise | No: it breaks the memory bound |

## How many threads, and when

**Measured** with real nodes: 3 of 4 cores, `chat` at 220,000 writes/s on 40,000 shards, 7 s a run, one run each. The build
was `e6f67d9` with the change of `1b4e5bf`, and with switches for each row that are not in this history. That rate is close to
the most that the machine could do, and its cores were at times kept waiting by other tenants, so the two runs with no change
differ more than most of the changes do. Read the table as hints.

| Change | p99, ms | CPU µs for a write and its read |
|---|---|---|
| None: four threads, forking from 256 visits | Fell behind; 56 | 45.6; 40.7 |
| Three threads | 44 | 38.2 |
| Forking from 1,000 visits | 94 | 42.2 |
| Turns 2 ms apart, not 1 ms; not paced at all | 63; 123 | 42.3; 39.8 |
| 1,024 replicas saved in each turn of a checkpoint, as at first | 90 | 40.4 |
| Checkpoints of 128 MiB | Fell behind | 41.4 |
| Checkpoints and merges only on idle cores | 53 | 40.3 |
| No huge pages | 86 | 43.4 |
| An allocator that never returns memory | 31 | 39.1 |
| Three threads, forking from 600, turns 1.5 ms apart, background work only on idle cores | 28 | 36.6 |

Three threads also had the second-lowest CPU under `puts` (17.5 µs against 18.2 and 21.3), and the reason is plain: with a
thread on every core, one is often put aside in mid-lane for a read or a socket, and the whole turn waits. So a crew is now
three quarters of the cores, and forks from 512 visits. We did not take the idle-only scheduling class: on a machine that is
busy with anything else, checkpoints would starve and writes would stop. This tuning deserves repeating on a quiet machine.

## Wrong guesses

- We expected the allocations and reference counts of entries to be a sixth of the host's time, since
  that was their share of the profile. Removing them gave 7%. The misses that they were blamed for
  moved to the next instruction that touched the same memory.
- We expected 400 shards to fit in the cache and cost the study's 1.7 µs. They do fit, but their
  buffers do not: applying a write is a copy into fresh memory and a probe of a large index.

## Left alone

After these changes the profile is flat. Followers could apply in bulk just before each checkpoint,
and a leader could put off the slower follower's acknowledgement until its next visit. We **project**
5-8% of the host's time from each, and did not build them.
