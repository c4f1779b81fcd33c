# Unproved disks wait

Superseded in part: [an emptied peer is no longer excused](emptied-peers-confirm-nobody.md), nor is its report forgotten.

## The problem

Stop node 3, take an image of node 2's machine, write, stop node 1, boot the image, and start node 3. With the default settings of `5a2d934e` the old value was served, and the
write was gone for good. Nodes 2 and 3 hold exactly the bytes that an honest power loss would have left, and promise 4 told them to resume. Promise 7 told them not to.

We had kept the 5 s, and narrowed the loss with tripwires on two files, a stamp in `/var/tmp` with two threads of its own, stamps that were hurried while a neighbour was away,
a 2 s wait for newcomers, and a fetch of a leader's last entries. Four known issues still lost data, and the wait made stalls of its own.

`strict_rejoin` was documented as closing the gap, and did not. A clone is confirmed by both peers while its original is paused. The original wakes beside one of them, which has
no record of the clone. That gave two leaders in one term in 141 simulated runs of 240.

## The decision

The right answer wins. A replica that cannot prove its disk current counts only once both peers have confirmed and fenced it.

| Option | Loses writes | Costs | |
|---|---|---|---|
| Trust reboots, and narrow the gap | Yes | Stalls, and about 700 lines | Removed |
| Trust no start, with a fence | No | Any crash beside a dead node stops its shards | `strict_rejoin` |
| **A stamp on a tmpfs proves a restart of the process** | No | One `pwrite` for each sync. A reboot beside a dead node stops its shards | Chosen |
| A synced stamp on another device | Only if that is restored too | A second sync for each write | `stamp_dir` |
| Trust a clean stop that the peers witnessed | Yes: it is redeemed at one peer, rolled back, and redeemed at the other | | Broken in the model |
| Witnesses outside the group | Yes: they trail the acknowledgement | | Kept only to convict |
| Four replicas, with quorums of three | No | A third more of everything | On paper |

No setting trusts reboots. With the patches gone it would be less safe than the release was. `flotilla vouch` is the same trust, given once, by someone who knows what happened to that machine.

The write path got cheaper. For each sync it loses a `futimens` and the waking of a thread, and gains a write of 48 bytes to a tmpfs.

## What a stamp must say

The prototype's stamp was a life and a batch number, with a second file to say that it was valid. The model finds no fault in that within its bounds, but there are two beyond them.
A volume moves to another machine and comes back as an image from there, to find the stamp that it left behind. Or a log is restored, grows a little, and is swapped for a longer
copy from before. In both the log reaches the stamp. So the stamp also names the boot that wrote its batch, and the running one, for a crash between a sync and its stamp. The log already knows its
boots, so a start writes nothing new to the data directory, and needs no room on a full disk. We first meant to draw a token at each start, which would have.

Two of our own mistakes, both caught before they ran anywhere:

- The file has two pages, written in turn. Setting it back after a restore erased only the newer, and the older then proved the same restored copy at its next start. Both go, the older first.
- A torn write could leave a page whose first half was valid, and whose proof was not. It counted as the newest, so an honest power loss with `stamp_dir` was suspected. Such a page is now illegible.

## The fence

An unproved node syncs one batch before it admits anyone, and a peer syncs its stamp of that batch before it answers. The prototype saved a stamp at once whenever its boot was new.
That cost every restart and every founding a sync, so now an answer itself asks for the save.

The prototype's one real defect was the fence's own batch. A node that lost power before every checkpoint wrote one at each start, and its log reached 1.2 MB under a cap of 0.5 MB.
The fence now waits while the log is full, as votes do.

A peer that is back with an empty disk counts as having answered, unless our own disk is known to be old. Otherwise one lost disk beside one honest reboot would need an operator.

## The best log may never lead

A replica that has been confirmed votes only for a log as good as the best reported. That may end in entries that nobody else has, so only its owner can win. Reboots were rare in the rejoin's
old use, and 3,000 seeds passed. The next 12,000 showed two consequences:

- That disk is lost before it has won (seeds 46001037 and 46002417 at `3c15ed56`). The other two waited for ever, with no absent node to name. Its report is now forgotten, as if the disk had been lost before it was asked.
- Its node has just stalled, so it left the shard to the others, and they withheld their pre-votes in favour of each other. A replica now stands if a peer that asked to be confirmed has taken no part since,
  and one that is rejoining withholds nothing.

Two waits remain. If that node is congested or its disk hangs, the shard waits for it or for `vouch`, and `status` names nobody, since it is up. And a replica doubts its peers once it has caught up. If one has gone by then,
the third cannot become log-only, which is the known issue `catch-up-first`. Doubting them when they answer would mend that, but needs the model of log-only voters to say that it is safe.

## The cross-check stays

With the fence it is not needed for safety, and deleting it would have ended one stall: a witness on a crawling link still heard a restarted node's old process, and kept the new one out for over 4 s.
But without it any clone could convict or displace its running original. Exempting every proved process was no good either, since a clone that has begun a new life is proved at its next restart.
So a process names the boot whose stamp in memory it took over, which must have ended, and a witness does not object to that one.

## What it costs

`restart-all-large` kills three nodes of 40,000 replicas under 20,000 writes/s, with two idle cores each, and times their start until every shard has a leader that has committed. Nine runs each, at `c1f7b51a`:

| | Medians of three sets | Range | Target |
|---|---|---|---|
| With their stamps | 0.76 to 0.83 s | 0.68 to 0.97 s | 5 s |
| Without, as after a reboot | 1.38 to 1.60 s | 1.23 to 1.97 s | 5 s |

The page cache survived in both, and the stores were nearly empty. The stamp's cost on the write path was not timed.

## Vouching

We first treated it as the end of a rejoin. Six stories then never resumed: a replica that has rejoined doubts every peer, since it may have forgotten which is log-only, and so one that was behind
could not be rebased. A disk that is vouched for has forgotten nothing, so its rejoin is simply dropped.

A leader whose only live follower is unconfirmed would hold writes until they timed out. It steps down, so that every replica can say whom the shard waits for.

## The models

`witness/tests/rule` is the rule alone: three voters, one entry and two terms, with images taken at any moment. It has no changes of membership, and no emptied disk.

| World | Result |
|---|---|
| One rollback or clone | Holds in 402,277 states |
| The same and a further restart | Holds in 14.7 million, which takes a minute, so `make long-checks` runs it |
| One machine rolled back twice | Holds in 1.2 million |
| Two machines rolled back | Loses a write only once no disk holds it, in 1.8 million |
| No fence; a stamp that trails, or is valid before confirmation; a witnessed clean stop; a machine reverted with its memory | Each loses a write |

`witness/tests/model` still runs the production gate and rejoin, and the simulator has the fence's story.

## Tests that passed by luck

Twenty stories trusted a reboot. Each is now told twice: with a stamp file, under its old limits, and without, where it must refuse for 6 s and then meet those limits after `vouch`.

Others failed though nothing in them restarts. Fewer frames are sent now, so the same seed draws other delays. Three of them take the worst of ten runs, so we ran 400 seeds of each, on both sides of the change:

| Story | Limit | Over it before | After | Median before | After |
|---|---|---|---|---|---|
| A slow follower replaces a hung leader | 5 s | 10 | 9 | 3.90 s | 3.90 s |
| Two disks with syncs of 4 s, beside a dead node | 24 s | 6 | 10 | 16.25 s | 16.20 s |
| A handover to a slow, distant voter | One term | 13 | 10 | 1 | 1 |

So about one run in 40 has always missed, and any change of timing had one chance in five of failing each test. They keep their seeds and limits, and are marked as the known issue `slow-disk-elections`.
Beside each is a new test, which allows 12 misses in 200 runs.

A second count, beside the released source, agrees. The three missed in 73 of 2,000, 33 of 1,500 and 42 of 2,000 runs there, and in 55, 42 and 36 with this rule.
But the new tests put no limit on a miss, and most of the second story's were still stalled when its 28 s ended. Told for longer, 29 misses in 1,000 runs took 25 to 56 s.
So a miss may now take 6 s, 60 s and three terms at most.

Two more had premises that held by luck. A catch-up that "takes up to 10,000 s" arrived within the story's 1,220 s. And exactly ten of 60 crashes fell within a snapshot, where the test wants ten.
The first now takes far longer, and the second crashes every 2 ms in place of every 10.

The last was the system's fault. A slow disk stopped granting catch-up at 12 MiB unsynced, and two senders could each have 3 MiB more on the way, against a stated 16 MiB. Six seeds of 24 went over. It now stops at 10.

## What three copies cannot survive

- **Two disks that both forget.** If the third missed the write, it is on no disk. If both machines also rebooted, all three agree, and nothing can tell.
- **A machine reverted with its memory** is indistinguishable from one that was paused, and its tmpfs comes back too. Only a witness's later stamp exposes it.
- **Nodes that are declared lost and keep running** still hold their proof, so two of them are the old group to a client that knows no better. Once switched off they wait for the third, which has left the group.
  If all three replicas of a shard return, they confirm each other.
