# One measure of slowness: tried, and not kept

## The problem

Elections and transfers judge a slow node by about ten predicates (`is_prompt`, `is_ailing`, `is_stalled`, `are_alike`, `has_slow_disk`, `can_elect_without` and others), over three grades of progress and two flags for ailments.
Each was added for one story. The hope was that one *expected delay* for each node, and one rule for replacing a leader, would say the same in less code, and end some of [the slow failovers](../../docs/known-issues/slow-failover.md).
It was to be kept only if the stories passed unchanged, and both the code and that list grew shorter.

## The trial

[The patch](one-measure-of-slowness.patch) applies to `09a65b19`, and its switches are a sum in `FLOTILLA_TRIAL`.

- **The measure** is the larger of 1.5 times a node's lateness, and half of the longest wait that it reports.
- **The rule** replaces a leader whose measure is a second or more, if a majority without it has under half of that, or is prompt.

Each variant ran the 94 stories of `slow_disks`, `slow_leaders`, `slow_nodes`, `progress`, `beside_dead`, `known_stalls` and `failover`. All of them pass without the patch.

| Variant | Switches | Stories that failed | Known stalls that ended |
|---|---|---|---|
| The rule | 1 | 5 | 0 |
| The measure also fades, with a half-life of 1.3 s | 3 | 9 | 0 |
| Promptness, stalls and ailments all follow from it | 7 | 9 | 0 |
| The rule, the fading, and the time that a node's writes take | 11 | 10 | 0 |

## Why it fails

- **Disks that stall in turn look unequal at every instant.** With the rule alone, three such disks had 195 elections, and a shard took no write for 14.5 s. Fading left 167 and 12.3 s.
  What ends that today is a second fact: whether a node has *ever lately* been as bad, whatever it is now. That is a memory of the peak, beside the present value.
- **A hung disk and a slow one have the same measure for seconds.** A follower whose syncs take a second cannot be twice as quick as a hung leader until that has hung for long. Failovers of under 5 s took up to 7.4 s.
  The old rule knows that a wait is *still going on*, and so needs no such margin.
- **A memory long enough for the first case is wrong after a recovery.** With fading, a healthy leader was deposed once its links had healed, and in three stories the cluster was not back on the fast path in time.

So slowness seems to need three numbers: the present wait, whether it has ended, and the recent peak. The disk's and the link's must also stay apart, since a node's own slow links say nothing of the others'. That is about what the predicates hold.

## Not tried

Other half-lives and margins, a pause that doubles after each replacement, and the tests of `half_alive_leaders`. The pause is the likeliest to stop the passing round, but it would do nothing for the second case, and it adds state to each group.
