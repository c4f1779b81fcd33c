# Replies share packets by rounds, and are not kept back

## The problem

Sending is three quarters of what a call costs in the kernel. A stream with several calls in flight can get its replies in several turns, since a read waits for a round trip and a write for a sync. So would it pay to keep the first replies for the later ones?

## What was built

While the node asks its clients to gather calls, which it does from 65% of its CPU on, a stream with calls still unanswered kept up to seven replies for that same period, of at most 4 ms. The last reply never waited, so nor did a lone call's.
One queue and one timer served the whole thread. It is on the branch `kept-replies`.

## Figures

All are **measured**, on a shared machine: `crowd` from 24 lean clients on streams, three nodes of one core, 400 shards, data in memory, two runs of 3 s each in turn. Each connection then carries about as many calls as in `fleet` at its target, or more.
Segments are all that TCP sent on the machine, with the clients' own and those between nodes. Both they and the µs are for a write and its three reads.

| Writes/s | Build | Segments | Front end, µs | Write p50, ms |
|---|---|---|---|---|
| 16,000 | Rounds alone | 5.5; 5.7 | 41; 40 | 6.9; 6.0 |
| | Replies kept | 5.6; 5.8 | 39; 37 | 6.2; 6.3 |
| 30,000 | Rounds alone | 2.4; 2.5 | 20; 19 | 10.8; 10.1 |
| | Replies kept | 2.9; 2.9 | 22; 22 | 9.3; 8.2 |
| 44,000 | Rounds alone | 2.0; 2.2 | 15; 15 | 10.0; 7.7 |
| | Replies kept | 1.8; 1.9 | 12; 15 | 14.8; 11.8 |

At the two lower rates the nodes used 50 to 60% of their cores, so the rule was probably off, and those rows show the noise. At 44,000 it saved about an eighth of the segments, no CPU that could be told from the noise, and added 4 ms to the median.

## Why it gains so little

A round already writes each connection once, and a busy node's rounds are a batching period apart. So the busier a node is, the more replies share a packet: the front end's cost fell from 10 µs a call to under 4 with no rule at all.
Keeping replies only lengthens that period for some of them. With a thousand clients a connection has a call every 15 ms, so there is nothing to wait for.

**Rounds alone were chosen.** My wrong guess was that reads and writes finish in different turns often enough to matter.
