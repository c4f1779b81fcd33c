# The last checks of format 6

All ran on the product's code of `8a8491b7`, on one busy machine.

| Check | Result |
|---|---|
| An independent record of requests, judged against the promises | 255,418 answers under 438 faults. Nothing failed or stayed undecided, and the longest stall was 2.2 s |
| The 131 scripts of independent tests of 0.2 | 130 hold, and so do all their controls. L5 fails, as `log-only-survivor` |
| The 51 scripts of older bugs | 50 hold. O9's does not know `--moved-from`. A copy that passes it held on a slightly earlier build |
| `make check-upgrade` | Passed |
| The seven searches of the log-only model | Passed, in 11 min |
| The five [planted bugs that had not been run](planted-bugs-at-format-6.md) | Planted together, each failed its own test |
| 30,000 fresh seeds, of all families | No loss or wrong answer. Six ended at a stall of over 5 s, so their histories were not judged |

| Seed | Fault | Probably |
|---|---|---|
| 1000009302096 | A link loses 60% of its frames beside a dead node | `lossy-link-beside-dead` |
| 1000009303323 | A leader's reads take 450 ms | `slow-leader-kept` |
| 4000050930358, 4000050931134 | A link of 4 kB/s | `slow-leader-kept` or `large-write-blocks` |
| 4000050932276 | A link of 256 kB/s beside a dead node | `large-write-blocks` |
| 4000016932021 | A cut while a shard grows from two voters to three | The check's mistake: the joint membership still needs the node that is cut off |

Only the last was traced. None has a marked test of its own, and they were not tried on older code.

**Judged later,** on `a1327026`, where all six stall as they did here. Run on past the stall, each passes every other check: no loss and no wrong answer.
A guess about the last one was wrong. Requiring the last committed voters to be connected, and not only fit, did not clear it, and was not kept.
The node that is cut off has committed the closing entry by itself, so the committed voters are already the three. But the other two do not know that, and their joint membership still needs it.

## What readers left

The simulator's `names_a_skipped_position` excuses more than it must: it does not check that the shard has skipped twice. Two readers called it too loose, and it is unchanged.
An independent test once saw a refill of 1 MiB values that had not ended after six minutes, on crowded cores. Another saw a feed 10.5 s late. Neither was traced.
