# The slow failovers that stay

Each entry of [the list](../../docs/known-issues/slow-failover.md) breaks the promise that a connected majority resumes writes within 5 s. This says why it is still there. The entries about a client's links are not covered.

## No store could do it

| Entry | Argument | What that does not excuse |
|---|---|---|
| `emptied-disk-waits` | In one run the lost disk and the absent node acknowledged a write, and in another they did not. The two that are left hold the same bytes in both. Going on loses that write in the first | |
| `full-disk-beside-dead` | A write needs two disks, and only one has room. A read needs a leader, and so a synced vote on both | The margins: a quarter of the reserve, and half of the WAL. Any margin can be reached |
| `damage-beside-dead` | Two runs differ only in a value that is in the bad block, or the altered entry, and on the absent node. A write that is guarded by it needs different answers, and no later one can be applied first | Writes that do not need the block. See below |
| `slow-disk-beside-dead`, `long-link-beside-dead`, `delays-add-up` | A vote and then a write each need a round trip and a sync. With 0.75 s to notice a death, 5 s fails once those two come to 2.1 s | Most listed cases are below that, since an election here takes a pre-vote and the candidate's own sync. [Asking before that sync](../bugs/slow-disk-beside-a-dead-node.md) is unsafe. There was no time for more |
| `lossy-link-beside-dead` | Any number of tries can be lost | The odds. In two slow runs that were read, each of the election's steps waited for its loss to be noticed and for a request to send again, both of which could be lost too. No one timer was at fault, and sending everything twice was not tried |
| `large-write-blocks` | 1 MiB needs 5 s at 1.7 Mbit/s, and its shard's later entries commit after it | Other shards, and several such writes in a row. [Small writes now go first](../bugs/large-write-deposed-every-leader.md#a-stall-that-lasted-as-long-as-the-load), but up to 2 MiB may be in the log before them |

## Tried, or thought through and not built

| Entry | State |
|---|---|
| The rest of `damage-beside-dead` | A damaged leader could serve its other keys beside a log-only voter. But the only whole copy would then be on the absent disk, and its loss would take writes that were acknowledged meanwhile. [A rebase beside a lost disk](../bugs/writes-wait-for-a-catch-up.md) was undone for that reason, so this was not built. Sending a small gap in place of a rebase, and keeping a gap in the engine, look sound. No time |
| `catch-up-first` | For four of its cases [the model or a trial loses data](../bugs/writes-wait-for-a-catch-up.md#what-still-waits) with a rebase. A stale doubt could be ended by relaying `Complete`, and a tail could be read ahead. No time. `status` now names the node |
| `slow-replay` | A replay that is slower than its shard's writes never ends. Only slowing those writers, or another snapshot, could end it, and both cost a shard that is being served. Neither was built. One that keeps pace [now ends](../bugs/a-replay-never-ended.md#a-replay-that-kept-pace-never-ended-either) |
| `slow-disk-beside-dead`, with a late checkpoint | [Narrowed](../bugs/large-values-starved-other-shards.md). A node that takes entries without limit would outgrow its memory, so some stop must stay |
| `slow-checkpoints` | Narrowed by the same change, since a leader now takes small writes until it is congested. Its two seeds pass, but [a story](marks.md#stories-in-place-of-seeds) still shows it |
| `several-slow-disks` | [Tried before](../bugs/leadership-passed-round-slow-nodes.md#what-remains): acting sooner passes leadership round |
| `drain-waits` | [Two fixes were tried](../bugs/ailing-leader-came-back.md#a-drain-beside-two-that-ail), and each harmed writes. No time for the third |

## No time

- `slow-leader-kept`, `slow-reads-on-all` and `distant-leader-deposed`. The rule to try is that a leader hands over once its oldest write has waited a second, with a pause that doubles.
- `restart-of-all`, `large-node-returns` and `unexplained-delays`. They need many idle cores to be measured. The idea is to count the gate's second and the wait before a rebase from the failure, and not one after the other.
- Four old records [were run again](../runs/recorded-suspicions.md#four-old-records), and showed no broken promise.

## Merged

| Was | Is part of | Why |
|---|---|---|
| `slow-disk-elections` | `slow-disk-beside-dead` | Both are an election on slow syncs, with no third voter to help |
| `half-alive-voter` | `delays-add-up` | Slow syncs and a long link, neither of which is enough alone |
| `narrow-link-stalls` | `large-write-blocks` | In seed 4000051002445 a new leader sends a write of 878 kB at 256 KiB/s, and the probe waits behind it. Its other marked seed, 4000034732489, passed at `a3e3e539`, so that stall was not traced |

`slow-replay` was not merged with `catch-up-first`, since it lasts with no node down.

Seed 772000567 was traced, and is `damage-beside-dead`. The leader turns to a snapshot for a follower that lacks 37 entries, meets damage in reading it, and is left with no log to send, while the third is cut off.

Of 3,000 fresh seeds, 4000050710429 stalled, with large writes on a leader's link of 2 Mbit/s. That fits `large-write-blocks`, and was not traced further. Of the next 1,500 with such writes, the same one, 4000050720279, stalled before and after small writes were put first.
