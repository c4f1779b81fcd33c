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
that it had been removed, so it had no voters to name. The check has since been [mended](seeds-with-loops.md).

## A second look

A stall ends a run before its history is checked, so "no answer was wrong" covered only the checks made on the way. We ran the first three seeds on to their ends, with the faults healed
after the stall. Each resumed and passed every check. In 3000002211986 the crawling node won an election, and the two sound ones replaced it 4.9 s after the last fault.
A change of timing took that stall away before we ran it on. The last seed now passes with a vouch, which [is the rule](../decisions/emptied-peers-confirm-nobody.md).

Seed 1000000201240, at `199d655a`, has one node off and a replica stopped as damaged, which did not become log-only though its leader was sound. That is close to `damage-beside-dead`, but it was
not traced, and the seed no longer stalls.

None of the 12 marked seeds in the tests still stalled, so each mark only excused whatever stall a later change might bring. Ten now run unmarked. One mark stays for each issue that has no story:
`slow-checkpoints`, `crawling-candidate`, and `slow-leader-kept`, which took seed 3000002202963, though the next change of timing took that stall away too. Three tries at a story for each of the last two, over 100 and 60 timings, showed no stall.

Of the 3,000 seeds from 4000001003000, one failed: 4000001003478 stalled while faults came and went. It was not traced.
