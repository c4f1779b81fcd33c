# No longer speaking format 5

## The problem

Release 0.3 could run beside nodes of 0.2. That took 18 checks of the format in force, and behind most of them a fix was switched off: the skip after a rollback, the end of a joint step, probes on the bulk channel, and more.
Each was a second behaviour for a reader to verify, and the simulator spent a family of seeds on it. Several known issues had a clause that began "in format 5". Users' stored data must still open.

## Options

| Option | Verdict |
|---|---|
| Go on speaking 5, 6 and 7 | Every new rule of format 7 would have to be right beside two older behaviours |
| Open only a directory that was finalized to 6 | The simplest, and it would let the old decoders go. But a backup or a disk of 0.2 would then need an old binary, and what users stored must open in every later release |
| Refuse an old directory until a flag says to migrate it | It guards against trying one node first. But that mistake loses nothing, and every upgrade from 0.1 had the same rule with no flag |
| Have the directory commit format 6 at the first start | Until that commit the cluster would run in format 5, so all the checks would stay |
| **Read an old map as one of format 6** | Chosen. It is one `max` in `placement/format.rs`, and another for `identity`. Format 6 needs no stored state that 5 lacks, since it always decoded its own commands, and finalizing to it only changed a byte |

The change took out 735 lines and added 226. Every decoder stays, and so does the effect of every old command.

## What I nearly got wrong

A node of 0.3 that has not been finalized greets with "5 to 6", and this build with "6 to 7". By the old rule they agree on 6, and link. The new node would then have put commands of format 6 into logs whose directories still promised a way back to 0.2.
So a greeting that begins below 6 is refused, whatever else it speaks.

## What the tests showed

Unit tests that built a map with no format had been running in format 5. Two of them measured that a queued list of ages stops the shard's whole time, which only format 5 did. They now measure the time that counts against the old rules, which is what was promised.
One transcript gained the `Synced` message of a joint step. So the transcripts had never shown format 6.

Format 6 had no fixture at all, and `make fixtures` would have rewritten the pinned bytes of format 5. Released bytes are now compared by `include_str!`.

All earlier fixtures were of one node, which cannot show that a migrated cluster elects and catches up. Releases 0.1 and 0.2 each made one of three nodes, one of them behind.

The rolling upgrade had only been tested against a made-up successor, which shares all its code. `make check-upgrade` now also builds the last release.

## Request ids of old formats

Formats 3 and 4 remembered an outcome with no fingerprint of its write, and format 5 with 32 bits. A different write with such an id could be acknowledged, and never applied.
[The first analysis](../bugs/ids-matched-other-writes.md) showed that nothing stored can tell it from a retry, and kept the retry's answer. That is reversed: such a write does not run, and is told that its id has expired, which means that its outcome is unknown.

| Option | Verdict |
|---|---|
| Answer with the first outcome | A wrong answer for whoever reuses an id, and for the victim of a forged one |
| Refuse only in format 7 | The ids live for ten minutes, and most of them before anybody finalizes |
| Wait ten minutes in the first start | An outage for all, for the sake of a few retries |
| **Answer "unknown"** | Chosen. It is true in both cases. It changes a reply and no state, so it needs no format |

The price is paid by a retry that crosses a full stop, or a restore of a fresh backup of 0.2. It still takes effect at most once. A client whose own id is merely taken has no attempt in doubt, so it draws another id and goes on.
