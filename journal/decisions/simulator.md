# How the simulator judges a run

The aim was 100,000 seeds, so a seed had to cost tens of milliseconds, checking included. All figures here are measured,
on a busy 32-core machine, with `flotilla-sim run`.

## Linearizability without a search

A general checker searches for an order, and its cost grows quickly with writes whose outcome is unknown, which faults
produce by the dozen. We did not build one; the fault runs use Porcupine. The store already hands out an order, since
versions come from one counter for each shard. What remained was the write that nobody saw acknowledged.

- Retrying it until it is known works only while its id is remembered, and a retry may be what applies it.
- Watching the host apply entries would trust the code under test.
- So a write may sign a *ledger*: one more append in its batch, to a log that is read at the end.

Seeds with a short window for ids sign every write. The others sign some and retry the rest, so that plain puts and
lone trims are tested too. With the order known, each read takes the earliest state that fits, in one pass.

A seed took 30 to 45 ms of one core, for about 500 operations and 26 virtual seconds.

## Where history is recorded

At the host's door, not the client's. A client's view adds network delay at both ends, and a stale read can hide in it.

## The 5 s promise

A write wakes a sleeping group, so probing all replicas would hide a group that fails over only when touched. Probes go
only to a node that already leads. They begin 3 s after the failure, since an earlier one can succeed through a leader
that is about to be lost.

## What it found

The host had never run when the simulator first drove it. Of the first 200 seeds, 54 failed. After the first round of
fixes about one in 1,000 did, and the last bugs showed once in 10,000 to 30,000. They are in [bugs.md](../bugs/README.md). None
lost an acknowledged write or gave a stale read. One trimmed records before their age; the rest were stalls, needless
elections and a log over its cap. Most sat where the host does a job that Raft's ticks would otherwise have done.

## Checking the rules, and not only their consequences

A review planted 23 more bugs, and ten escaped both 3,000 seeds and every test. A vote sent before its sync passed the seeds too. For
it to lose a write, the voter must lose power within that one sync, and then vote for a rival in the same term. Yet the rule was
broken in every election. There were three ways to go.

| Option | Result |
|---|---|
| More seeds | Not tried. The review's 60,000 took 29 minutes |
| Faults aimed at moves and elections | In the review, caught four more bugs within 3,000 seeds |
| Check each rule where it is broken | The early vote, and a snapshot that forgets the vote, now fail seed 0 |

We took the last two. A host could have been asked what it has synced, but the bugs in question are mistakes in just that
bookkeeping, and the write path is to be rewritten. So the checks decode the frames and batches themselves (`multiraft/src/inspect.rs`), and
keep a model of each WAL and of each group. The host is asked only what it takes to be committed and applied, and what it recovered.
A batch counts as synced when the WAL's `sync` returns. Whether that was true shows at the next power loss.

Terms on the wire do go back, harmlessly, because a message that waits for a sync is overtaken by one that does not. So the rule is in
two parts: the log never goes back, and every promise on the wire is borne out by the synced log.

Aimed faults watch what a host reports, turn by turn, and strike when it changes. Hooks in the host would name the steps more exactly, but
would have to be rewritten with it.

| Planted bug | Seeds of 3,000 that caught it, before (the review) | After |
|---|---|---|
| A late snapshot revives a removed replica | 0 | 51 |
| A campaign with a change of membership unapplied | 0 | 4 |
| Catch-up sends replaced entries | 1 | 4 |
| A learner's confirmation of a read is enough | 0 | 3 |

The last three also have a test each, as so few seeds could become none. Two more are masked by other rules, and are caught by tests alone:

- *Any disk accepts a snapshot.* A leader sends one only on a session whose peer has the member's disk, and a bulk frame is refused
  outside its session. The receiver's check is a second line.
- *The old half of a joint configuration also counts the incoming voter, after a restart.* In a swap, three of the four include two of the old
  three, so it only asks for too much, and can stall a shard. When a group grows from two, it accepts one of the old two, which still meets the
  only majority that they have.

The price is time. 3,000 seeds on ten threads took 18 to 22 s with the new checks and the old faults, and 38 to 60 s with every new fault, wrong clocks, clones and
disasters included. Those seeds are 40% longer, and the machine was busier. A seed with hundreds of shards takes about 1.2 s and one with
large values 0.6 s, so each kind is one seed in a hundred. Three of the first eight planted bugs now fail an invariant before they can lose a write. That
the check of the history would notice a lost write is shown by its doctored histories.

The wider seeds found one bug in the system, in one of 54,000: two nodes with different maps passed a leadership back and forth
([bugs.md](../bugs/README.md)). 400 seeds with many shards only passed, as did 400 with large values only. Earlier runs, and 4,000 seeds
rich in the new faults, raised five false alarms: the second below, and four in the simulator's own handling of damaged, copied and departed disks.

## Wrong guesses

- "After a sync, no page of the WAL is dirty" is false. A killed process leaves its last group dirty, and recovery writes it again elsewhere.
- "A leader's vote is synced before any append" is false for a sole voter, which wins at once and may probe a learner. It shows no entry of
  the new term until then, and that is what is now checked.
- A node on a full disk was restarted for ever. Each crash began the 5 s again, so the seed never ended.
- Four checks asked for what the design cannot give: 5 s through a leader that loses 60% of its frames, a probe quicker
  than its round trip, no election from a node that returns with a later term, and a cap that survives any number of
  restarts with no checkpoint between them. [The guide](../../docs/internals/simulator.md) says how each now reads.
- A log over its cap was blamed on catch-up's chunks. They were made smaller, but no story could make them overrun it.
  A leader's backlog arriving in one turn could.
- Ignoring stale votes after any pause of 375 ms would have starved elections on a node whose turns are that long. This
  was seen by reading, not in a run. The threshold is now the one at which peers give a node up.
- Eight of the first fifteen regression stories passed with their fix removed. Seven were rewritten until they failed.
- Planted bugs were first counted as caught by any failure. Acknowledging before fsync was then "caught" as a replica
  that lagged. Each patch now names the verdict that it must produce.

## A rebase that was judged twice

Seed 3144201940 said that a replica had skipped what its disk once held. Its node lost power with a rebase on disk but not yet counted as synced, and was backed up while it was down.
The rebase was judged, and passed, when the node started. It was judged again 69 s later, when that copy was restored, against all that the replica had held since.
A batch is now judged when the first copy of the disk has synced it. The test is `a_batch_becomes_durable_once_though_a_copy_of_its_disk_has_it_too`.
