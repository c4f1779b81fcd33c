# A resync is a list, and visits only the exceptions

It supersedes the resync of [a failure and a return](failures-and-returns.md). [Convoys](convoys.md) have since raised the scan's floor, and let peers share it.

## The problem

A resync was a part of a review, which visits every replica, and is spread out so as not to disturb clients. Each ping and each answer was another visit.
The scan of the WAL waited for the review to end, lest it go back for every shard that was found late. So a returned node was sent nothing for 5 to 11 s.

## The decision

- A resync begins as soon as it is due, and causes no review. Each worker walks its replicas once for all the peers that are owed one, and writes their items without a visit.
- A ping or an answer that brings no news is taken without a visit too.
- The scan starts at once. Its floor is three times the WAL's rate, where it was twice, so a catch-up takes at most half as long as the absence did.

**The list is made of the messages that there were,** which already share frames. A format of its own would have saved some bytes, and needed both kinds of resync until an upgrade was finalized.

## Measured

With `chat` on 40,000 shards and four nodes of one core, one node was frozen for 20 s at 85,000 writes/s. There was one run, on a shared machine, together with [the repair budget](repair-budget.md).
It was fed 1 s after its return, and was whole after 11 s, with p99 at most 38 ms meanwhile. No call failed. In an earlier study of the same case, it had been whole after 35 s.

In the simulator, a lost frame among 3,000 idle shards costs under 200 visits on all three nodes.

## What remains

- A node's return still causes one review, since its health has changed. That pings its idle followers a second time.
- The scan serves one peer. Two that return together each have their own.

[The drills](../runs/the-peak-on-one-machine.md) have later figures from an idle machine.

## Tests

In `returns`: `a_lost_frame_costs_no_visit_to_the_shards_that_it_did_not_concern` and `a_returned_node_is_fed_before_its_peers_have_reviewed_their_shards`. The drills are `peak-freeze` and `peak-kill`.
