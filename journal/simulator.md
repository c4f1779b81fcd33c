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
fixes about one in 1,000 did, and the last bugs showed once in 10,000 to 30,000. They are in [bugs.md](bugs.md). None
lost an acknowledged write or gave a stale read. One trimmed records before their age; the rest were stalls, needless
elections and a log over its cap. Most sat where the host does a job that Raft's ticks would otherwise have done.

## Wrong guesses

- Four checks asked for what the design cannot give: 5 s through a leader that loses 60% of its frames, a probe quicker
  than its round trip, no election from a node that returns with a later term, and a cap that survives any number of
  restarts with no checkpoint between them. [The guide](../docs/simulator.md) says how each now reads.
- A log over its cap was blamed on catch-up's chunks. They were made smaller, but no story could make them overrun it.
  A leader's backlog arriving in one turn could.
- Ignoring stale votes after any pause of 375 ms would have starved elections on a node whose turns are that long. This
  was seen by reading, not in a run. The threshold is now the one at which peers give a node up.
- Eight of the first fifteen regression stories passed with their fix removed. Seven were rewritten until they failed.
- Planted bugs were first counted as caught by any failure. Acknowledging before fsync was then "caught" as a replica
  that lagged. Each patch now names the verdict that it must produce.
