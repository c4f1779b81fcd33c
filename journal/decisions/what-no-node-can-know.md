# What no node can know

Superseded in part by [Unproved disks wait](unproved-disks-wait.md): a reboot is no longer trusted, and the tripwires, the stamp outside and the last-moment fetch are gone.
Lost nodes that return, and emptied seeds, are now kept from clients by [a name](names-of-histories.md).

Four gaps remain under the default settings. For each there are two runs that the nodes in reach cannot tell apart. In one they must
serve, and in the other they must not answer. The arguments were checked against what a node could look at.

## A whole machine that is rolled back or cloned, with no witness in reach

1. C is cut off. At time t, A and B lose power. B and C return, and A does not. They are a majority with honest disks, and must resume.
2. The same until t. Then A and B acknowledge a write, and A stops. B's machine is put back to t and booted, and C returns.

B holds the same bytes in both, on every disk that it has. So does C, which heard nothing after the cut. They exchange the same messages,
so they resume in the second run too, and the write is lost. A clone is the second run with the original still going. So is a restore of
B and C together, where the witness that is left is A.

| What else might tell them apart | Why it does not |
|---|---|
| A clock | The outage in the first run may last any time |
| A witness outside the group, told before each acknowledgement | A and B must also take writes when they reach nobody else. And it may be out of reach when B returns |
| Clients that remember a stamp | The client that wrote need not be the one that reads |
| A counter in hardware | It does tell them apart, unless it is virtual and restored with the machine. `stamp_dir` on a disk that is never restored is that counter |
| Waiting for A after every restart | That is `strict_rejoin`, and it gives up the first run |

So the argument holds, but only where *everything* on B goes back, and A is out of reach. It does not excuse
[a volume that goes back alone](../bugs/old-volume-went-unnoticed.md), nor [a witness that is in reach and was not told or not asked](../bugs/witnesses-in-reach-missed-an-old-copy.md).
Those were fixed, but for [the last moment before a power loss](#the-last-write-before-a-power-loss).
A volume whose stamp outside is missing is covered, since an honest node can lose that file too.

`strict_rejoin` stays a setting, since the first run is common and the second takes an operator's act.

## The last write before a power loss

1. B loses power in the middle of a sync, which leaves any of its pages old or garbled. It returns, and must resume with C.
2. The sync ends, B acknowledges the write, and loses power. Those same pages are then damaged or put back.

The runs differ only by what was made durable, somewhere, after that sync ended and before the acknowledgement. Whatever is written
together with the batch may be torn in the first run as it is harmed in the second, so more parity only moves the limit. A mark that is written
beside the batch on another disk may land first, and would accuse the honest disk. So it takes a second sync in a row, on B or on a witness, in
every vote and write that the third replica lacks, which after a failure is all of them. `stamp_dir` makes it always. An election and a write then take twice the syncs, and miss the 5 s on disks with which they meet it now.

Without it the gap is as long as the stamp outside and the witnesses trail, which is about a tenth of a second. It is longer if the disk
of that stamp is slow or cannot be written, and no witness is in reach.

## Lost nodes that return, and reach only each other

1. All three lose power. A and B return, and C does not. They must resume.
2. A and B lose power. `recover --lost` carries on from C, which takes writes. A and B return, and reach neither C nor any node that knows.

Nothing has touched A or B since the power failed, so they resume in the second run too, and serve old values. A lease that they must renew with
a third party would stop them, and would also stop them in the first run. Only something that has met C can tell: a client, or the operator, who
is asked to wipe those disks first. If the machines did join the survivor meanwhile, on empty directories, the stamp outside the volume now stops them.

## Emptied seeds that no member can reach

*Superseded, but for a machine that is wholly new: see [Emptied seeds](emptied-seeds.md).*

1. A cluster is taken down for good. Its seed is emptied, and `init` must found a new cluster there.
2. The cluster's other nodes are only off, or cut off. Its seed loses its disk, and someone runs `init`.

The seed holds nothing in both, names only itself, and hears from nobody. The stamp outside, where it survives, is the same in both. So `init` founds a
second cluster in the second run too. Naming more nodes in `--join` closes the gap, since `init` waits for every one of them.
