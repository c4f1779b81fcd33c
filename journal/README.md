# The journal

Why Flotilla is as it is. Each entry gives the problem, the options, the numbers and the wrong guesses.
One that has been superseded says so under its title.

Where a design that lost was built, the last column names a commit on `main` that still holds it: check it out to run it again.
A `^` means the commit before. "On paper" means that the rivals were weighed and never built. Figures said to come from the
*design study* were taken before this code was written, and cannot be repeated from this repository.

| Entry | Decision | What lost |
|---|---|---|
| [The baseline](decisions/baseline.md) | Every measurement is held against `9c1ec62`, the first commit that did the whole job | |
| [The targets of format 7](runs/targets-of-format-7.md) | None: which were met, which were missed, and which bugs are open | |
| [Format 7 on separate machines](runs/format-7-on-machines.md) | None: where the time goes on 300 machines, twelve large ones at the peak, and the customer's own node | Yielding to neighbours that look full: [a patch](runs/format-7-on-machines.patch) |
| [The fixes after 0.2](runs/cost-of-the-fixes-after-0.2.md) | None: what they cost the write path, measured | |
| [An independent check of format 7](runs/independent-check-of-format-7.md) | No loss or wrong answer in 139 runs. Crowds on 40,000 shards missed the 5 s, on crowded cores | |
| [An independent check of format 6](runs/independent-check-of-format-6.md) | No loss or wrong answer in 39 runs | |
| [One search](decisions/one-search.md) | One package starts every system and finds its rate, and each keeps its makers' client | A search for us and another for the peers `cb09596f`; one generator for all: on paper |
| [Beside Kafka and JetStream](runs/rivals.md) | None: a first, noisy round. Kafka wins on 12 partitions | |
| [Subscriptions](decisions/subscriptions.md) | Small rows in the lanes. One that falls behind is ended, and added again from its cursor | A stream and a tail for each log `b81beb9f`; credits in the host: on paper |
| [The change feed](decisions/change-feed.md) | Pages of the state and live changes share one queue, and a list of versions says which keys are left | Polling; a held snapshot; tombstones: on paper |
| [Shared events](decisions/shared-events.md) | A record is queued, read and sent once for many subscribers | Groups in the clients: on paper |
| [Busy rooms, each client, and etcd](runs/busy-subscriptions.md) | None: measured | |
| [A million followed rooms](runs/subscriptions.md) | None: their memory, CPU and failover, measured | |
| [Host turns](decisions/host-turns.md) | One loop works in turns, and forks a big one into 16 lanes | Several hosts, or a loop for each worker: on paper |
| | Replicas are prefetched, and entries kept as encoded runs | Cold visits `cf1bb05^`; an allocation for each entry `4687c42^` |
| | A turn uses three quarters of the cores, and a checkpoint's saves follow the load | A thread on every core `6d2af4d^`; 1,024 saves in each turn `1b4e5bf^` |
| [Replication by node pair](decisions/multi-append.md) | Lists of whole appends, each acknowledged by one number, with no state shared between nodes | A turn of Raft for each shard `d949b89`; shards that are "in sync": on paper |
| [The host's cost](decisions/host-cost.md) | The routine case first, and fetching what an append will fill | Followers that apply in batches `34c8862`; a dense row: priced only |
| | A node rests between turns as its cores fill, and forks all of a big turn | Always at once `8cca101^`; forking only to apply `35d19b1^` |
| [The cheap gains](decisions/cheap-gains.md) | A guided build, a fixed arena of huge pages, resting by the loop's load, and checkpoints in spare time | Huge pages for the rows, and checkpoints at nice 5: switches, not kept |
| [The load generator's cost](decisions/generator-cost.md) | Fewer allocations and misses, and the commonest calls encoded by hand. Busy threads work in rounds of 1 ms | A round every 250 µs on many threads `5f78add4` |
| [Sustained runs](runs/sustained.md) | None yet: what keeps the sustained rate from its target | |
| [Staying level](decisions/level.md) | Rows give up only the memory that the rest takes, and share it with cached blocks | Two bytes for one `73d4f71`; a block cache in the engine: on paper |
| | A busy shard recycles its buffers, and background work yields its core while it is ahead | Freeing them `c86a555^`; `nice` alone `00e7f29^`; sleeping: not kept; rolling checkpoints: on paper |
| [Threads and batching](decisions/threads-and-batching.md) | Work gathers only while many requests are in flight | A fixed timer `a1cf217` |
| | A beat wakes nobody | Waking for each `fd5348c` |
| | The host's thread takes back lanes that no other has begun | Waiting for every thread `3209801` |
| [Smoothing](decisions/smoothing.md) | Checkpoints, merges and deletions are spread evenly, and reads make short visits | Bursts `1733b35`; other threads, yields and pacing `6043cf5` |
| [Merge stalls](decisions/merge-stalls.md) | Background reads, writes and deletions go in small steps, and merges rest during checkpoints | Direct I/O, one thread and other paces `6cdc2f7` |
| [The shared log](decisions/shared-log.md) | Our own log of opaque batches, in recycled files, with buffered writes | `raft-engine`, appending and direct I/O: all still in [the benchmark](../benchmarks/wal-vs-raft-engine) |
| [Checkpoints](decisions/checkpoints.md) | A checkpoint, spread over many turns, frees the log every 128 MiB | Rewriting entries forward, or one stop for all: on paper |
| [The state engine](decisions/state-engine.md) | Buffers entered RocksDB as sorted files, and we chose the merges. [Since replaced](decisions/engine-choice.md) | The memtable, levelled and universal compaction, a key for each request id `2b215ad` |
| | A cache of rows answers reads on the host's thread | Blocks alone, and other tunings `4f487c4`, `341d498` |
| [The choice of engine](decisions/engine-choice.md) | An engine of our own, which held 1.33 times the rate or more | RocksDB with direct I/O `03fa121` |
| [Storage pressure](decisions/storage-pressure.md) | One scheduler that yields to the WAL, and one pressure that slows writers before it stops them | A pace for each kind of work, and abrupt refusals `4069cac^` |
| [The row cache](decisions/row-cache.md) | A row for each room, in front of the engine, in memory that it borrows; cold reads are retried in batches | A row for each key `d949b89`; the whole room at its first miss `afb5c8a`; threads: still `io_uring = false` |
| [Straight to segments](decisions/straight-to-segments.md) | Jobs check a snapshot's chunks and write segments, which a commit adopts | Raw segments, and a writer for each lane: on paper |
| [Raw blocks](decisions/raw-blocks.md) | Shards still move as chunks | Raw blocks: half the CPU for large shards, four times for small |
| [Restore beside the log](decisions/restore-beside-the-log.md) | The log has each chunk's head, and the leader hands its entries to every replica | Staged slots, and snapshots from the leader: on paper |
| [The gateway](decisions/gateway.md) | It speaks Durable Streams, keeps no state and holds no credential | A node's directory, or a credential of its own: on paper |
| [Tests side by side](decisions/tests-side-by-side.md) | Stages of `make test` run at once | One after another |
| [Bulk reads](decisions/bulk-reads.md) | The command asks for pages ahead. Scans skip dropped keys. Snapshots are still entries, and not raw segments | Raw segments: on paper |
| [Expired records among the rows](decisions/expired-rows.md) | A cached tail ends at its first expired record, filters answer more gets, and lookups of a few turns share a trip | Other rules for credit, a lower price for detours and a larger fan-in: figures only |
| [Cold rooms](decisions/cold-rooms.md) | Runs are merged once lookups have paid for it, and far sooner while CPU is spare. A lookup goes on where it stopped | Other prices: `aging --detour-kib`. Merges without heads: `--no-heads` |
| [Compaction](decisions/compaction.md) | Range partitions that split without I/O, in tiers by size, with a fan-in of 24 for records. Runs that die young are not merged | Other fan-ins: `fill --fan-in`. Fixed cohorts: on paper |
| | Garbage is found by sampling, and the bar for collecting it falls gradually | One threshold `dd91e6e`. Counting at each commit: on paper |
| [The engine's space](decisions/engine-space.md) | Extents of pages in a few files, reused lowest first, and given back by punching holes | A file for each run, equal extents, moving live data: on paper |
| [The scope of a request id](decisions/request-id-scope.md) | An id is remembered with its partition's token and a second hash | The token alone, the whole hash or the name: on paper |
| [Tokens](decisions/tokens.md) | A shard owns a range of tokens, and routes name only where later shards begin | A remainder of the hash `d949b89`; a first token for every shard: on paper |
| [Maximum ages](decisions/max-ages.md) | The rules are in the map, and each leader proposes them to its shard | Writing to every shard, or reading the map at apply: on paper |
| [Wrong clocks](decisions/clocks.md) | Data ages by monotonic time alone, and a step of the wall clock is believed only after an hour | A majority's wall time `d949b89`; a floor of limited speed, or an operator's reset: on paper |
| [The work of one command](decisions/bounded-fetches.md) | A batch may find 16 MiB, and reads it in short fetches | Fewer guards, or versions stored apart: on paper |
| [Snapshots](decisions/snapshots.md) | A snapshot fills a fresh slot through ordinary checkpoints | Ingesting its own files: on paper |
| [The speed of snapshots](decisions/snapshot-speed.md) | Snapshots are read in batches and written in commits of their own, and give way only to clients | One chunk for each turn `3f84f4d^`; whole checkpoints `fab90d7^`; always giving way to syncs `18dc234^` |
| [Catch-up](decisions/catch-up.md) | The receiver grants a budget, which yields to live writes | No budget: still `catch_up_budget = false` |
| [What a node's return costs](decisions/catch-up-pacing.md) | Each end paces catch-up for its own clients, above a floor at which it ends. A return's visits are spread over seconds | Passes, and one budget at the receiver: `4303391^`; a limit on waiting learners `6c74d46` |
| [Failure detection](decisions/failure-detection.md) | Silence for 750 ms is a failure, and survivors campaign by rank | Randomized timeouts `e4503e7` |
| | Merges wait for their own writes, so that they cannot stall the log | A fixed limit on their rate `1d9daea` |
| [Leader balance](decisions/leader-balance.md) | Load moves leaders only within 10% of an even count | No such limit `19f797a^` |
| [Overload](decisions/overload.md) | A node admits what it gets through in 50 ms, and a swamped node's clients refuse too | No allowance for bursts `3209801`; admission alone `6574036^` |
| [Storms of retries](decisions/retry-storms.md) | A write is taken only if it can be answered in a quarter of its timeout. Retries stay out of the log, and clients send a refusing node less | A limit on the number of requests alone `5a2d934e` |
| [A storm of unary calls](decisions/unary-storms.md) | A busy connection times its wait for the thread, and writes that waited too long are refused unread | Cheaper refusals alone `5f78add4`; [shorter turns](bugs/storm-waits-for-the-front-end.md) `03e0d20f` |
| [Resting earlier](decisions/resting-earlier.md) | No change: it saves idle cores, and slows callers who wait | Resting from a fifth of the CPU on `202dc671`; for any crowd, and longer periods `498f3ac7` |
| [Respites](decisions/respites.md) | A connection that floods a busy node may begin no calls for half a second | Timing writes from end to end `729463f7` |
| [What is left in a write's profile](decisions/flat-profile.md) | Several small gains for busy shards. A second loop's cost is that of its turns | Another SHA-256 `04c97aee`; other ways to prefetch `1c89d926` |
| [Idling and starting](decisions/idling.md) | Threads start when they are needed, and routines wake together | |
| [Budgets](decisions/budgets.md) | A request is charged to what it waits for: the node, a slow copyset or the disk | One limit for all `22cc793`; charging large reads only at the disk `0fe50a3` |
| | A hot shard has at most 1,024 entries under way, or up to 4,096 if its node leads few | A bound in bytes alone `4055333^` |
| [Purging](decisions/purging.md) | Each node catches up, and rewrites only the segments with removed data | Rewriting every partition; a marker in every log |
| [Memory](decisions/memory.md) | Connections pay a fixed price, and free pages go back only near the limit | Always returning them: still `MIMALLOC_PURGE_DELAY=0` |
| | Every connection is a guest until it shows credentials; HTTP/2's windows stay uncounted | A reserve or a time limit for strangers; small or charged windows: on paper |
| | The default follows the machine and the cgroup | A fixed 2 GiB `6c1fee9^` |
| [Clients under faults](decisions/client-faults.md) | One suite and one policy for every client; Python on asyncio and `h2` | A second stream for large calls, forwarding on the stream, `grpcio` and `grpclib`: on paper |
| [Client routing](decisions/client-routing.md) | A call is encoded once, silence is judged for the node, and one scout seeks each leader | Cloning the generated message `dcd9898`; a timeout for each attempt: on paper |
| [Placement](decisions/placement.md) | One greedy rule draws the copysets, with 16 neighbours a node | Permutations: on paper; other limits: still `--neighbours` |
| [Limits on placement](decisions/placement-limits.md) | A node's disk, and twice the mean, come before racks, and every search has a budget | Racks before everything `d949b89`; a time limit, or planning in slices: on paper |
| [Control calls](decisions/control-calls.md) | A node has itself dialled, and joins one cluster; readers share one survey | Trusting links `d949b89`; a cached status: on paper |
| [Scale](runs/scale.md) | Links rest between frames, and turns stay short | Longer turns: still `batch_delay` |
| [Slow nodes](decisions/slow-nodes.md) | A node that commits much more slowly than its neighbours gives leadership away | Eager rules `ef36592`; none: still `yield_when_slow = false` |
| [Leader capacity](decisions/leader-capacity.md) | One number for each node and one function choose leaders, and followers replace one that makes no progress | Eight triggers and three detectors `22cc793` |
| [The directory](decisions/directory.md) | The map is kept in an ordinary shard, and spreads between neighbours | Polling, or pushing: on paper |
| [Lives](decisions/lives.md) | A node keeps its id, and each disk gets a random life | A new id for each disk, or a mark against voting: on paper |
| [Quarantine](decisions/quarantine.md) | A doubted disk begins a new life and keeps its replicas, for `recover` to use | Setting all files aside `d949b89`; reading those, or rejoining strictly: on paper |
| [Old disks](decisions/old-disks.md) | Neighbours' stamps and tripwires expose an old disk, and damage to the log refills the node | Always waiting for both peers `46fefd6^` |
| [Clones](decisions/clones.md) | A node asks its other neighbours about each peer that it meets | Asking only the peer `d949b89`; stamps of others in every frame, or leases: on paper |
| [What no node can know](decisions/what-no-node-can-know.md) | Two honest nodes resume without the third, so a whole machine that goes back unseen is missed | Clocks, leases and outside witnesses: on paper |
| [The log-only voter](decisions/log-only-voter.md) | A follower that is far behind skips to a committed entry, one at a time, and replays what it stored once it is refilled | Holding entries in memory during the snapshot `c28004c`; a solid index in every append: on paper |
| [Damage](decisions/damage.md) | Damage stops one replica, and its node is refilled only once it is stoppable | Giving up the node at once `d949b89`; dropping the entries that it cannot apply: on paper |
| [Incremental backups](decisions/incremental-backups.md) | A snapshot from a counter on, merged through the sieve. Runs meet only through receipts | Shipping the WAL or the engine's files, or merging in the cluster: on paper |
| [Backup](decisions/backup.md) | Each shard's snapshot is streamed out, and comes back as Raft commands | Copying files, or replaying writes: on paper |
| [The layout](decisions/layout.md) | Keys by token, marks stored twice, packed records, and ages that need no sweep | Sweeps `d949b89`; a floor position for each rule: on paper |
| [Epochs](decisions/epochs.md) | The map counts recoveries and restores, and that count is the top of each position | Larger or random leaps, or the clock: on paper |
| [Unproved disks wait](decisions/unproved-disks-wait.md) | A stamp on a tmpfs proves a restart. Any other start counts once both peers have confirmed and fenced it | Trusting reboots, with tripwires, witnesses and a last-moment fetch `5a2d934e`; a witnessed clean stop: in the model |
| [An emptied peer confirms nobody](decisions/emptied-peers-confirm-nobody.md) | A rebooted replica beside one waits for a vouch | Excusing it unless a map shows a move `87fc16c6` |
| [Histories without dates](decisions/histories-without-dates.md) | Ballots order recoveries, an epoch starts at random, and a shard takes only cursors from its own spans | Ordering by the date `5a2d934e`; refusing only what is beyond the next position: on paper |
| [Rules after a recovery](decisions/rules-after-a-recovery.md) | A recovered directory has no rule in force until an operator confirms a whole list | Reconciling with the shards `5a2d934e` |
| [Emptied seeds](decisions/emptied-seeds.md) | A machine remembers its cluster's addresses, and `init` must find them all empty | A name in the configuration, or a flag for founding: on paper |
| [Security](decisions/security.md) | One check stands in front of every service, and users live in a file | A check in each handler, or users in the directory: on paper |
| [Periods](decisions/periods.md) | A resting node holds its frames for the sync, and so can afford a period of 5 ms | Sending at once, every 3 ms: `d20a4e0` |
| [HTTP/2](decisions/http2.md) | A server of our own runs a connection and all its calls in one task | hyper: `842fb50` |
| [The front end](decisions/front-end.md) | The host parses plain messages in place, and front threads work in rounds | Waking for each message, and prost on the front end: `fabd81e` |
| [Parsing once](decisions/parsing-once.md) | Calls travel with their outlines, replies are written by hand, and unary calls bypass tonic | Three walks of each call, and tonic `5f78add4` |
| [Open calls](decisions/open-calls.md) | A connection ends with its credentials, and memory for messages is shared out by credential | Resetting single streams, charging bytes as they arrive, a deadline alone: on paper |
| [Fingerprints](decisions/fingerprints.md) | A request id is remembered with 32 bits of its write's hash, and another write under it is refused | Hashing the request as sent, or comparing before proposing: on paper |
| [Checksums](decisions/checksums.md) | A command is sealed on its first node, and each value keeps a checksum that comes from that seal | A checksum after each value, or a flat seal: on paper |
| [Name lookups](decisions/name-lookups.md) | Each lookup has a thread of its own, and the last good answer serves meanwhile | A larger pool, our own resolver, or a cache with a lifetime: on paper |
| [Forwarding past silence](decisions/forwarding-past-silence.md) | A node watches those that it forwards to, apart from any call | A probe for each failed call: on paper |
| [Calls behind a balancer](decisions/calls-behind-a-balancer.md) | Only the bytes that a call itself causes show that it is alive | Resending on a timer: on paper |
| [Ambiguous settings](decisions/ambiguous-settings.md) | What has two likely meanings is refused, and a likely slip is logged | Guessing: on paper |
| [Edits and markers](decisions/edits-and-markers.md) | A replacement lives in its mark, the shard hides edits from old calls, and each new meaning is a new call or kind | Bytes in markers, or folded into packs: on paper |
| [Listing partitions](decisions/listing.md) | A node fills one page from many shards, asked in waves | A call for each shard `a16a7b23^`; a catalogue, or waves in each client: on paper |
| [Importing](decisions/importing.md) | A guarded progress key in each partition, and a log's stored end found without a fetch of its own | A fetch for each batch `8c9b2cc4^`; a checkpoint file: on paper |
| [Silent follows](decisions/silent-follows.md) | A node refuses before HTTP/2 would queue, and a follower that is not served tells its caller | A pool of connections in each client: on paper |
| [Rolling upgrades](decisions/rolling-upgrades.md) | One format is in force, and the operator raises it once every directory is marked | A version for each link, or one that rises by itself: on paper |
| [What a release is](decisions/packages.md) | A package that restarts nothing, and a Go module under a reserved name | Static builds: on paper |
| [Naming the hot room](decisions/hot-partitions.md) | Nodes sample for a second, when somebody asks | Counters or sketches that are always on: on paper |
| [The console](decisions/console.md) | A node surveys the cluster only while somebody watches | Gossip, or pushing figures: on paper |
| [The simulator](decisions/simulator.md) | Versions and a ledger give the order of writes, so the check needs no search | A general checker: on paper |
| [Encoding once](decisions/encoding-once.md) | One encoding for every follower and log, and one append for a shard's writes of a firing. It helps busy shards, and `chat` little | Loose entries: built, and no gain. Dense rows and skipped positions: on paper. |
| [Large values in pieces](decisions/pieces.md) | An append that its link has no room for goes as an ordinary message, paced by the socket | Cutting multi-appends, receipts from the peer, or sending a value ahead of its entry: on paper |
| [The model of multi-appends](decisions/multi-append-model.md) | A model of our own design, under the design study's faults, with a planted bug for each rule | Keeping the study's model, of a design with 44 rules: on paper |
| [A replica's parts](decisions/replica-parts.md) | Parts with private fields, and a view of the rest that changes nothing | Lending the log, or returning effects: on paper |
| [Roles as types](decisions/roles.md) | An enum, whose state is lent to the functions that need it | Splitting the replica in two, or a type for each role: on paper |
| [Qualifying the engine](runs/engine-qualification.md) | Each fault at every operation, two engines side by side, and the real one in the simulator | Random histories alone, which passed with seven bugs in |
| [Reads in flight](decisions/read-queue-depth.md) | One limit for all direct reads, set by how long they take | Limiting only the batched ones: stalls of 14 s |
| [What `recover` keeps](decisions/what-recover-keeps.md) | The longest unbroken history that a surviving disk can read | Storing entries that are not known to be committed: a trial that was not kept |
| [Marks](decisions/marks.md) | A mark names one failure, and an excused stall does not end its story | Any panic `5a2d934e` |
| [Supervisor and worker](decisions/supervisor-and-worker.md) | Two types, with the same order within a turn | Messages between them at once: on paper |
| [The loops' threads](decisions/hand-over.md) | One WAL thread through the page cache, shared sockets, and loops that follow the load | The first loop to arrive writing for all, `O_DIRECT`, two writes in flight, sockets or connections on each loop: in a model |
| [Filling the cores](decisions/full-cores.md) | Each loop keeps to its own share of the cores | Checkpoints in idle time for longer `e0592944`; longer rests and a direct WAL `891539bc` |
| [Checkpoints on many cores](decisions/checkpoints-on-many-cores.md) | A writer for each core, and a size that grows with them | Larger checkpoints alone, and loops on any core `d86aa02a` |
| [Bursts of background work](decisions/background-bursts.md) | A checkpoint's timetable counts its rows, compaction waits for it, and the rows' share stays level | Two cures for compacting half-dead runs `c8d1bf54`, `fe1f2228` |
| [A minute and an hour with loops](runs/first-hour.md) | None: the minute held, and the hour missed as lookups grew | |
| [Loops on separate machines](runs/loops-on-machines.md) | None: 1.5 million writes/s missed, and checkpoints are the limit | |
| [Slow links and overload](bugs/slow-links-looked-like-overload.md) | Only long waits cut the limit on requests, and no cut lasts | The same for every budget: it failed two stories |
| [A failure and a return](decisions/failures-and-returns.md) | A busy leader is replaced sooner, and a dead node's shards go first | Each change switched off in turn |
| [Replay in rounds](decisions/replay-in-rounds.md) | A restart decodes its log once, a few MiB at a time | Sections tagged with their stripes: on paper |
| [Six untraced seeds](runs/seeds-with-loops.md) | None: what each was | |
| [The last seeds, models and fuzzers](runs/last-seeds.md) | None: what each failure was | |
| [The planted bugs and the long checks, at format 6](runs/planted-bugs-at-format-6.md) | None: what had begun to escape | |
| [A loop for each core](decisions/loops.md) | Fixed workers, and a supervisor that is a lock | A barrier, or a thread for the supervisor: on paper |
| [Fault runs](decisions/fault-runs.md) | A judge written from the documents alone, and real ext4 on a drive that we can cut | Copied images, or our own file system: on paper |
| [Judging reboots and edits](decisions/judging-reboots-and-edits.md) | A rebooted node counts when it says so, with two checks on its word, and a key expires only when a step needs it to | A fixed time, or sets of states: on paper |
| [An independent check of format 5](runs/independent-check-of-format-5.md) | None: what the judge found | |
| [An independent check of loops, purges and backups](runs/independent-check-of-loops.md) | None: what the judge found | |
| [An independent check of the feed, the gateway and upgrades](runs/independent-check-of-the-feed.md) | None: what the judge found | |
| [An independent check of 0.2](runs/independent-check-of-0.2.md) | None: what an hour of faults found | |
| [An independent check of pieces, replays and respites](runs/independent-check-of-pieces.md) | None: what the judge found | |
| [A review of the write path](runs/review-of-the-write-path.md) | None: what 65 planted bugs showed | |
| [Resident memory under overload](runs/memory-under-overload.md) | None: measured | |
| [What the fixes cost](runs/cost-of-the-fixes.md) | None: measured | |
| [Writes that resumed late](runs/late-resumptions.md) | None: each run again | |
| [A search for stalls](runs/stall-search.md) | None: what it found | |
| [20,000 seeds at format 5](runs/seeds-at-format-5.md) | None: five stalls, sorted | |
| [Earlier runs on separate machines](runs/scale-earlier.md) | None: measured | |
| [The long runs up to format 4](runs/long-runs.md) | None: what each found | |
| [Drills before loops](runs/drills-earlier.md) | None: measured | |
| [The last round of figures](runs/last-figures.md) | None: measured | |
| [Speed before loops](runs/performance-earlier.md) | None: measured | |
| [Scale with one loop and RocksDB](runs/scale-with-one-loop.md) | None: measured | |
| [The customer's peak on separate machines](runs/the-peak-on-machines.md) | None: measured | |
| [The customer's own shape, on 300 machines](runs/300-machines.md) | None: measured | |
| [What TLS costs](runs/cost-of-tls.md) | None: measured | |
| [What came of the recorded suspicions](runs/recorded-suspicions.md) | None: sorted | |
| [A history has a name](decisions/names-of-histories.md) | No node acts on another name's word, and the operator chooses by the address | Guessing which of two pasts is meant `8d480792` |
| [Callers and names](decisions/callers-and-names.md) | A caller never changes its name on a node's word | |
| [Leaps and skips](decisions/leaps-and-skips.md) | Numbers leap in each term, and skip when no process outlived the last leader | Allowances for cursors `8d480792`; weaker rules that a model refuted |
| [Whole snapshots](decisions/whole-snapshots.md) | `recover` proves each shard whole from the disks, or refuses | |
| [Witnesses](decisions/witnesses.md) | Not built | |
| [Restored positions](decisions/restored-positions.md) | A restored record is stored at a new position, and shown at its old one | |
| [A backup's digest](decisions/backup-digest.md) | One manifest vouches for every byte that a restore reads | |
| [Parts of an import](decisions/import-parts.md) | The user says which part a file is | Working it out from the lines `8d480792` |
| [Doubtful streams](decisions/doubtful-streams.md) | A gateway never judges which records were a stream's | Judging by dates `8d480792` |
| [Giving up damage](decisions/giving-up-damage.md) | A lone node gives up a bad block on the operator's word | |
| [Limits that lose nothing](decisions/limits-that-lose-nothing.md) | Five known issues are limits, and their tests require the bounds | |
| [Retiring format 5](decisions/retiring-format-5.md) | It is read, and no longer spoken | Its gates `8d480792` |
| [Speaking three formats](decisions/speaking-three-formats.md) | Format 6 is still spoken, since release 0.4 runs in it until it is finalized | Reading it as format 7 |
| [Fences travel](decisions/fences-travel.md) | Nodes pass on the fences of moved disks with their frames | A new incarnation for a moved disk, or fences in snapshots |
| [Gaps are kept](decisions/gaps-are-kept.md) | A shard keeps every gap of a loss, and sends a refused reader to the start | A bound, or merged gaps |
| [Leaders judge forwarded calls](decisions/leaders-judge-forwarded-calls.md) | The forwarder names the credential, and the leader judges it | Keeping every forwarder current |
| [Routing by kind](decisions/routing-by-kind.md) | One table says what each message needs on disk | Six functions that each decided `8d480792` |
| [One search for a leader](decisions/one-search-for-a-leader.md) | The Rust client's calls, feed and backups share it | One for each `8d480792` |
| [The Node client](decisions/node-client.md) | It binds the Rust client | |
| [A guard on a number](decisions/guard-on-a-number.md) | A key is absent, or holds a number below N | |
| [The shapes of the main job](decisions/shapes.md) | `chat`, `fleet` and `crowd`, the last with lean clients of the generator's own | |
| [Peers in the shapes](decisions/peers-in-the-shapes.md) | One generator drives Cassandra and JetStream from our workload files | |
| [Release 0.3 in each shape](runs/baseline-of-the-shapes.md) | None: the baseline, the rooflines and where the time goes | |
| [First attacks on format 7](runs/first-attacks-on-format-7.md) | None: what independent tests found, and what came of each find | |
| [Alerts instead of padding](decisions/alerts-instead-of-padding.md) | A link's reader is woken without padding | |
| [Bookkeeping that does not grow with the store](decisions/bookkeeping.md) | Allocation, planning and the manifest no longer visit the whole store | |
| [Calls as rows](decisions/calls-as-rows.md) | One task owns a thread's connections, and a plain call is a row in a table | |
| [Consumer groups](decisions/consumer-groups.md) | Groups are guarded writes in the node that serves them | |
| [A crowd waits in the backlog](decisions/crowds-wait-in-the-backlog.md) | New connections come through a window, and TLS sessions are not resumed | |
| [A read encodes a log's records as it finds them](decisions/encoded-pages.md) | A read encodes a log's records as it finds them | |
| [Encrypted backups](decisions/encrypted-backups.md) | Each frame is a file in age's format | |
| [Forwarding on one stream to each leader](decisions/forwarding-on-a-stream.md) | Small unary calls share a stream to their leader | |
| [The JVM client binds the Rust client too](decisions/jvm-client.md) | JNI with arrays of bytes, on the runner that Node's addon has | |
| [Landmarks, windows and catalogues](decisions/landmarks.md) | Runs know their positions, and each scan has its own window | |
| [Refused calls wait in line, oldest first](decisions/lines-by-age.md) | Refused calls wait in line, oldest first | |
| [Resting later, and why nodes still do not](decisions/pacing.md) | The old rule for resting stays | |
| [Placement follows size, load and weight](decisions/placement-by-size.md) | Placement follows size, load and weight | |
| [A short way for plain writes](decisions/plain-writes.md) | A second parser, and no second way to apply | |
| [Ranked racks](decisions/ranked-racks.md) | Leaders live in the racks that are ranked first | |
| [Rationed syncs](decisions/rationed-syncs.md) | A limit on syncs that spares a lone writer | |
| [Reboots without a person](decisions/reboots-without-a-person.md) | A node may vouch for itself, by a record that is kept off its disk | |
| [Removals cost nothing later](decisions/removals.md) | Marks and deleted keys are indexed or remembered | |
| [One repair budget for each node, and moves that wait their turn](decisions/repair-budget.md) | One budget for each node, and moves wait their turn | |
| [Replies share packets by rounds, and are not kept back](decisions/replies-share-packets.md) | None: keeping replies back gained nothing over rounds | |
| [Stops that take turns](decisions/reserved-stops.md) | A stop is reserved by the flag that a retiring node raises | |
| [A resync is a list, and visits only the exceptions](decisions/resync-by-lists.md) | A resync visits only the exceptions | |
| [Sealed history: a log's old records are written once](decisions/sealed-history.md) | A log's full packs are written once as compressed chunks, and only pointers are merged | |
| [Restoring in slices](decisions/sliced-restores.md) | A slice loads its own shards, and claims them all | |
| [The standby region](decisions/standby-region.md) | A far learner for each shard, inside the same cluster | |
| [What hundreds of clients cost, at both ends](decisions/thrifty-clients.md) | A full node asks its clients to gather calls, and idle links are pinged seldom | |
| [Failures at the peak, on four small nodes](runs/the-peak-on-one-machine.md) | None: measured | |
| [The shapes, with calls as rows](runs/shapes-with-rows.md) | None: measured | |
| [Watches that resume](decisions/watches-that-resume.md) | Memory keeps the latest deletes, and a header says which names have had TTLs, so a failover sends only the difference | |
| [Fair shares by user](decisions/fair-shares.md) | A user has a share of the budget, and a window of bytes inside the host while others call too | Only a share; refusals beyond a window; a rate with feedback: on paper |
| [Turns by user in the front end](decisions/fair-turns.md) | Connections still take turns, since allowances by user refused a load that had held | An allowance of bytes in each round: built, and kept as [a patch](decisions/fair-turns.patch) |
| [Users live in the map](decisions/users-in-the-map.md) | Users are part of the map, a revoked name stays revoked, and backups hold none | Keys in the directory's shard; a partition; signed tokens: on paper |
| [The audit log](decisions/audit-log.md) | Three rings of files on the node that took the call, filled from the schema | The ordinary log; a partition; a user in each command: on paper |
| [Slow requests](decisions/slow-requests.md) | Notes for the first 16 calls of a part, and stages worked out afterwards | A ring of recent calls; stamps on every entry: on paper |
| [Rounds in phases](decisions/rounds-in-phases.md) | Where a small call's 20 µs went, beside a bare server's 10, and what took it to 14 | |
| [TLS records in place](decisions/records-in-place.md) | rustls makes the handshake and the keys, and our own code frames the records | |
| [Two threads on two cores](decisions/two-threads-on-two-cores.md) | Too many threads made the tail. One rule for rounds; holding replies lost. It supersedes [pacing](decisions/pacing.md) | |
| [Parked followers](decisions/parked-followers.md) | Followers stay as they are, since parking gains a fiftieth at the peak and lengthens a failover | Dense rows and an arena for followers: built, and kept as [a patch](decisions/parked-followers.patch). Parked leaders: not built |
| [The loop with many callers](decisions/reads-in-step.md) | Reads are fetched a step at a time, over a buffer index of one array. It has the loop's profile in each shape, and the tail of large nodes | Fetching a write's cell early: no gain. A WAL with no copy, direct writes and one confirmer: not built |
| [What the engine costs](decisions/what-the-engine-costs.md) | A wrong number, the floor, records that will expire, which rows to cache, and the windows that real nodes missed | |
| [A large store](runs/a-large-store.md) | 80 million messages on a real node: reads, a purge, backups and disk | |
| [Peers that return together share one reading of the WAL](decisions/convoys.md) | A scan for each peer, which may ride with another | |
| [One measure of slowness](decisions/one-measure-of-slowness.md) | Tried in four variants, and not kept: 5 to 10 stories failed | |
| [Failures at the peak again](runs/the-peak-again.md) | Twelve nodes, `fleet`, a flood and 1,000 nodes, and the questions for separate machines | |
| [The shapes, on two threads](runs/shapes-on-two-threads.md) | None: measured | |
| [The figures of format 7](runs/figures-of-format-7.md) | None: every run behind the performance page, and each target beside what was measured | |
| [The figures of release 0.2](runs/performance-of-0.2.md) | None: the performance page as it stood before | |
| [A new reader](runs/a-new-reader.md) | The manual is rewritten in plain sentences. A second reading of the changed tests, and the code's counts | A cap on the manual's words |
| [Seeds and planted bugs at format 7](runs/seeds-and-planted-bugs-at-format-7.md) | Every planted bug is run, three stalls are traced, and fresh seeds | |
| [The seeds that 0.4 left unjudged](runs/unjudged-seeds-of-0.4.md) | Their histories are judged, and nine are traced. Two tests that failed by chance, and the stories with several loops | |
| [Last attacks on format 7](runs/last-attacks-on-format-7.md) | None: four finds in what landed last, what held, and the leads that are left | |
| [Earlier finds, on format 7](runs/old-finds-on-format-7.md) | None: 216 scripts, what was mended in them, and each failure with its cause | |
| [The checks of the release with format 7](runs/release-checks-of-format-7.md) | The guided build trains on `crowd`, `fleet` and sealed history. The fixture of format 7, the packages and the long checks | |

[bugs/](bugs/README.md) lists the bugs that lost data, gave a wrong answer or hung, with how each was found and the test that guards it.
[runs/](runs) has long runs and independent checks. [suspicions.md](bugs/suspicions.md) lists what reviews suspected, and what came of each.
