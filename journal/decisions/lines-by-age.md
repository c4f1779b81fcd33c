# Refused calls wait in line, oldest first

It supersedes the allowance, and the tokens for refused calls, of [storms of retries](retry-storms.md).

## The problem

Overload was a lottery. A refused call paused for up to 500 ms, and came back with no more right than a new one, so some lost many times over.
Once the client's tokens were spent, a refused call failed at once, with most of its timeout left. So a burst of refusals in a failover failed calls that the cluster could have served a second later.

## The decision

In the Rust, Go and Python clients, a refusal opens a *line* for that node, set of replicas and kind of call. [The guide for clients](../../docs/using/writing-a-client.md#limiting-retries) has the rules.

- The line sends five calls for every four that the node answers. That is the defence against storms, in place of the allowance.
- The oldest go first, and new calls join behind them.
- Only once calls have waited for an eighth of their timeout are the youngest turned away. That keeps the waits of the others short.

## Why no age goes on the wire

The plan was for a retry to carry its age, and for the node to refuse the youngest. But age may order calls only within one caller's share, or a caller could gain by lying. Within its share, a client can order its own calls.
So the node needs no cap on ages, callers with plain stubs keep their share as it is, and a call that is turned away costs the node nothing.

The price is that a caller with plain stubs gets no order by age, and that two clients' calls are not ordered against each other.

## Measured

With `chat` on 40,000 shards and four nodes of one core, one node froze for 10 s at 132,000 writes/s, which was 120% of what held.
There was one run of each, on a shared machine with a load of 60 to 70 on 32 cores. The generator's core was full in both, and the first run had the busier machine.

| | Attempts that nodes refused | Failed calls | Longest wait of a write |
|---|---|---|---|
| Before | 1,597,000 | 1,199,000 | 6.9 s |
| With lines | 180,000 | 307,000 | 2.8 s |

[The drills](../runs/the-peak-on-one-machine.md) have later figures from an idle machine.

## Tests

In the Rust client's `routing`: `refused_calls_keep_their_timeout_and_go_before_a_new_one`, `once_calls_have_waited_for_long_new_ones_are_turned_away`, `calls_that_wait_in_line_for_a_node_that_falls_silent_go_to_its_successor`, and the older `overload_is_not_multiplied_by_retries`.
Go has `lines_test.go`, and Python `LineTest`. The drill is `peak-overload`.
