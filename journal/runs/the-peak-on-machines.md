# The customer's peak on separate machines

## The questions

One machine has cores for three large nodes, with two neighbours each, no network and one disk. So only separate machines can answer these.

1. [Checkpoints limited nodes of eight cores](loops-on-machines.md). With that mended, do six such machines hold 1.5 million writes/s, and twelve 3 million?
2. On twelve, does 1.5 million go on, with a million rooms followed, while a rack is cut off and returns?
3. How soon has every shard three copies again after a node is destroyed under load? Does a power cut on all, which drops unsynced writes and the tmpfs, lose anything?
4. Does the customer's own shape work: 300 small machines at 5,000 writes/s each, through the same failures?
