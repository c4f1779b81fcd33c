# Loops on separate machines

## The questions

On 12 machines of eight cores, `5a2d934e` refused 2.5% of the calls at 1.5 million writes/s, with five cores of each idle. Three nodes on one machine now hold 560,000 for 10 s,
but one machine has no cores for more, and its nodes have two neighbours, no network and one disk.

1. Does a loop for each core end those refusals, with ten neighbours a node?
2. What does a write cost there, and so how far are we from 1.5 million on six?
3. Does a rack's return still refuse calls?

The first run found [a bug](../bugs/slow-links-looked-like-overload.md) that hid the answers, so we asked again with it fixed.
