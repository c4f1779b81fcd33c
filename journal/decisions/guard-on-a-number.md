# A guard that compares numbers

## The problem

A chat delivers each message to every member's index, and whatever delivers it repeats itself after a crash. A trial of such a backend measured the ways that there were:

| Way | Result |
|---|---|
| Blind writes from four senders | 278 to 305 of 500 room lists were stale |
| Blind writes from a worker on the feed, which was killed | 16 to 20 of 600 badges were wrong |
| A read for each member, and then a write guarded on its version | None was wrong, at two calls for each member |

Request ids do not help, since they are remembered for minutes and a worker may be down for hours.

## The choice

`Below(N)` holds if the key is absent, or its value is a number below N. The batch puts N itself.
The shard already parsed the number in every key that a batch guards, for the sake of increments, so the guard reads no more than one on a version does. Its speed was not measured.
Only the chosen options were built. The others were rejected by reasoning.

| Question | Options | Why |
|---|---|---|
| The number's type | **Signed 64 bits,** or unsigned as positions are | The worry was that a position might not fit a counter. None passes 2^62, so one type serves both, and the key can be incremented too |
| The comparison | **Numbers,** or bytes | As bytes "9" comes after "10", and every caller would have to pad |
| A value that is no number | **`NOT_A_COUNTER`,** a failed guard, or taken as absent | A worker takes a failed guard for "delivered", and would lose every message in silence. Taken as absent, the value would be overwritten and a repeat let in |
| An absent key | **It always passes,** or counts as 0 as in an increment | With 0, a first delivery numbered 0 would be dropped |
| Its place in gRPC | **A new kind in `Condition`,** or a field of `Guard` | Protobuf drops unknown fields, so release 0.3 would take such a `Guard` for "the key is absent", and forward it as that. A `Condition` with an unknown kind has no kind, which 0.3 refuses |
| Who refuses it before format 7 | **The leader, as it admits the command,** or the node that takes the call | Every path ends at the leader, and it is the leader's entry that an old follower could not decode |

## What it does not do

It keeps one number and not a set, so record 5 is dropped if record 6 landed first. The sender must keep the order for each target. The manual says so, and a test shows the drop.
A guard that the key equals the previous record's position would notice the gap. But a failure would then no longer mean "delivered", and a worker that leaves records out, as for mentions, would have to know the last that it sent to each target.

`NOT_A_COUNTER` does not say which guard met the value. A node of 0.3 refuses the guard in its own words, "a condition has no kind", so the manual quotes those.

## How it is checked

- The shard's model tests draw the guard, with bounds at and just above the key's number. The planted bug `number-guard-passes-a-repeat` turns `<` into `<=`.
- `fan_out.rs` delivers 20 messages to 24 members on three real nodes. A worker stops halfway, one member's key is spoiled, two workers race while a leader is killed, and then all is delivered again. Every inbox and count must be exact.
- `last_release.rs` sends the guard through every node beside real nodes of 0.3, as they are replaced one by one. Each call must be refused until the upgrade is finalized.

The simulator's clients and the fault runs do not send it. It adds no state and no message, and its outcomes are kept for retries as those of other guards and of increments are.
