# 20,000 seeds once rebooted disks had to be proved

The seeds from 3000002200000 ran on the simulator of `6cbdc476`: 20.4 million operations, with edits and subscriptions. No write was lost and no answer was wrong. Five stalled.
They were sorted by their last state and their faults, and not traced further.

| Seed | What it looks like |
|---|---|
| 3000002202963 | A leader with reads of 1.1 s is kept: `slow-leader-kept` |
| 3000002206559, 3000002215375 | The only current state in reach is damaged, and the third node is cut off: `damage-beside-dead` |
| 3000002211986 | A deposed leader on a link of 512 bytes a second: `crawling-candidate` |
| 3000002219430 | New: `emptied-peer-in-a-move` |

In the last, node 4 lost power and node 5 was emptied, while both were retiring. After every fault had ended, node 4 still refused as unconfirmed, naming node 5.
That fits the rule that [an emptied peer is excused only if the shard cannot have left it](../bugs/ways-round-the-rejoin.md), which closed a way to lose writes. So the wait was left in place.

Five in 20,000 is about twice the rate of the last runs at format 4, which had 11 in 100,000.

One seed of an earlier run, 46102312, refused an id as from the future just after a pause, while every clock was behind. The answer was right: all six clocks were 95 minutes behind the client's.
The check is at fault. It excuses such a refusal by the clocks of the shard's voters, which it asks the node for after the turn. This node woke as leader, refused the write, and learnt in the same turn
that it had been removed, so it had no voters to name. The check is unchanged, and the seed still fails.
