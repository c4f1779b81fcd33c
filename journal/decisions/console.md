# Watching a cluster without slowing it

An idle node is meant to cost a hundredth of a core, and a busy one a few microseconds a write. The console, the latency metrics and
the logs all had to fit inside that. None of the alternatives below was built; they were weighed on paper.

**Who gathers the figures.** Nodes could gossip their load in beats, or push it to the directory, and the console would open with
history. Both cost something for ever, for a page that is rarely open. The browser could ask every node, but would need to reach and
trust 300 ports. So the node that serves the page runs the survey that `flotilla status` already uses, when a viewer asks and the last
one is stale. The price is that charts start empty, and that a survey opens a connection to each node, which is why they are spaced
to a hundred nodes a second. Measured once on a busy machine, three idle nodes with 390 shards took 9 ms of CPU a second between them
with no viewer, 14 ms with one and 15 ms with twenty.

**Latency.** The host only summed commit times, which gives a mean. A histogram observation for each request would be on the hottest
path. Requests arrive and leave in batches, so a batch is timed once and counted by its size. Nodes send bucket counts, so the
cluster's p99 is that of all requests and not a mean of p99s.

**Hot shards.** A leader already worked out its load each second, for balancing. It now keeps the figure.

**Logs.** Rate-limiting a line for each election would keep an arbitrary few. Instead replicas log nothing, and the node compares its
counters ten times a second and reports episodes. Measured: killing a node that led 130 groups makes each survivor write three lines.

**What went wrong.**

- The test that matches the dashboard's names to the exported metrics passed while every latency panel was empty. Running each query
  in a real Prometheus showed why: the last bucket's bound was `f64::MAX`, not `+Inf`. The test now checks that too.
- `flotilla_peers` counted every node ever linked, so the obvious alert would have fired for ever after a decommission. It now counts
  current neighbours.
- The console sees only the difference between two surveys. Its first test killed a node that had been handed its leaderships after
  the last survey, and waited in vain for "changed leader": to the console they had never moved.
