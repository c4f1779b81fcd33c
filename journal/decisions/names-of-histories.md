# A history has a name

[The manual](../../docs/operating/names.md) says what operators see. This entry says why, and what else was tried.

## The problem

Six known issues lost acknowledged writes or gave old values, and each was shown on real processes:

| Known issue | What was measured in release 0.3 |
|---|---|
| `lost-nodes-return` | 17 of 24 acknowledged writes were lost |
| `unknown-nodes-serve` | 24 of 24 reads were stale |
| `stale-node-recovered` | The real cluster's three nodes exited |
| `new-seeds-found-again` | Every key was absent |
| `abandoned-disk-unjudged` | One disk convicted three, and stopped every shard |
| `old-seed-moves-alone` | Sound nodes exited, and reads were stale |

In all six, two sets of nodes hold different pasts, and each set looks just as a healthy cluster would. [What no node can know](what-no-node-can-know.md) proves that for two of them, and the proofs are right.
But they hold one input fixed: a client brings only addresses. Earlier fixes each let nodes guess which past was meant, by the higher epoch, by an epoch recorded for each seat, by a file in `/dev/shm`, or by knocking on a lost machine's port.
Every guess had a mirror image. The rule that stopped nodes which a recovery never knew also let a stale node, recovered by mistake, stop the real cluster.

## The rule

No node chooses. Each history has a random name, the operator hands one to clients, and nodes of different names ignore each other.

That leaves one question: how does a node go from the old name to the new one? We weighed four answers. `crates/placement/tests/names.rs` is a model of three nodes, with runs of `recover` that die or overlap, and disks that are copied and put back. It runs the production rules.

| A disk takes a map under a new name if | Result of 200,000 random runs of up to 40 steps |
|---|---|
| The map descends from the disk's name | Fails in 4 steps. One node is recovered alone, and the others follow it. That is `stale-node-recovered` again |
| It promised that name, and it remembers only its last promise | Fails in 8 steps. One run renames one node and dies. The next replaces another node's promise and dies. The cluster is now split, and no run can finish without declaring a sound node lost |
| It promised that name, among others | Fails in 11 steps. A node that promised two runs goes from one's history to the other's |
| It promised that name, **and** the map descends from the disk's | Holds |

We found these three faults by reasoning, and then wrote the model, which finds them too. It leaves out Raft, joins and moves, which only the tests on real processes cover.

So the name rides in `recover`'s ballot, and every node must answer or be declared lost. Letting an absent node follow later is the first row. The cost is real: a rack that is switched off holds up every recovery, or must be given up and refilled.

## Choices within it

**Which shards refuse the old name.** The simplest rule is that all do. It needs no check for each shard, and no table in the map. But the loss of two machines among 300 stops about one shard in a thousand, if they share any, and recovering those would then stop every client until it is redeployed.
So the map records the name under which each shard was last rescued, and a caller with no name counts as having the oldest. After a rollback the shards that kept a majority have lost writes too, and nothing on their disks says so.
We looked for evidence in the run itself: no `--lost`, or nothing to rescue. Both also describe a second run after an interruption, and `--epoch` before a partition's restore, which must not stop a cluster. So the operator says it, with `--snapshots` or `--went-back`.
If neither is passed, those shards keep the old name, and their epoch still protects guards and cursors.

**Calls that are under way.** A stream, a follow or a feed outlives any check at its start. Checking every reply would put the map on the hot path, and in six places. Instead a node closes the connections that have carried data when a new name shuts the last one out,
and `recover` rescues nothing until every node has stored that map. A caller with the present name, or with none in a cluster that was never recovered, pays one header and one comparison for each call, and nothing for each request on a stream. Other callers' streams take the decoded path. We did not measure that.

**Forwarding.** The first node judges the caller, and then calls under its own name. Passing the caller's name on would not do: a nameless call that was forwarded on a stale hint could reach a lost node.
We missed one path at first. Forwarded subscriptions use a channel of their own, and sent no name, so rescued shards refused them. The fault `restore-all` found that.

**Links.** The handshake needs equal names, and links that already exist are left alone. So a recovery cuts no link in the shards that it does not touch. A node that restarts between its promise and the map has no links until it is invited, within about a second.
Sending the promises in the handshake would close that gap, at the price of a second place that judges kinship.

**A move** has no command, and any seed may make the new map, so all must arrive at one name. A hash of the old map and the new addresses would do that, but a rehearsal on copies would then get the real move's name.
So each node draws a random lot, and the name is made of all the lots. Our first version then let any disk with an ancestor's name take its seat, which is the model's first row once more. The maker now has every node promise the name.
Our second stored the lot, so that a restart could not change the name. An independent test showed the cost: a move that was tried and called off left the lots on the disks, a later move of copies got the real move's name, and a client read 24 of 24 stale values.
The lot now lives only in the process. Each process promises one name, and a maker takes up any name that is already promised, so a restart still cannot give two.

**Format 6.** Keeping the old guards for a cluster that has not finalized would have deleted nothing. So `recover` always gives a name, and thereby finalizes. An operator who wants the way back uses release 0.3 on every survivor.
What stays of the old rule is a reader of 0.3's records, `ClusterMap::disowns`, which keeps the disks that 0.3 gave up idle until there is a name.

**An emptied node whose seeds disagree** used to take the history with a led directory, and then the one with the most nodes. Two lost nodes outnumber one survivor, so the count had to go. Our first replacement kept only the directory's leader,
and an existing test failed: with one disk idle and another empty, the sound directory had no majority. It now takes the only history in which any shard is led, and otherwise waits.

**A lease from the directory** was no substitute. Lost nodes can be the directory's majority, and would renew it themselves.

## What it deleted, and what it costs

Gone are the files by which `recover` marked lost nodes on its own machine, the demand that lost machines be off and with it `--disks-are-gone`, each node's report of its epoch, the marker and the salvage of abandoned disks, the questions to dead seats, the check after a long pause, and the exit of a stranger.
We expected to delete more than we added, and did not: about 970 lines of source went, and about 1,530 came, unit tests included. The guards that keep an emptied node from founding or joining the wrong cluster stay, since callers may have no name.

[Some of the guards came back](../bugs/given-up-nodes-served-nameless-callers.md), for callers with no name. Three things got worse, and all follow from taking no other name's word:

- Lost nodes that can reach a survivor used to exit. They now keep running, and serve callers that have the old name or none. A test that thawed two such nodes answered 21 of 80 nameless reads, where 0.3 answered none. With the new name it answers none.
  We considered having a node stop serving while a descendant says that it was declared lost. A mistaken recovery could then stop sound nodes, which is the bug that we set out to fix.
- A disk from before a recovery, a move or the finalizing used to be refilled by itself. It is now idle until an operator empties it.
- Every client of a rescued shard needs the new address.

A running client with no name still goes by the highest epoch that it has seen, even from a node that refused it. An independent test showed that such a client then refuses the real cluster after a mistaken recovery, until it is restarted.
We left that. The client sees the same in two runs: a node in a later epoch refuses it, and then nodes in the earlier one answer. In one those are the real cluster, and in the other they are lost nodes, whose acknowledgements are void. Only a name tells them apart, and an outage is the lesser harm.

We also deleted the knock that tells a frozen node with a full queue of connections from a machine that is off, and a reviewer caught that. It keeps an operator from giving up writes needlessly, which no name does, so it is back.

## What we saw afterwards

The six scripts hold, and so do their controls. They were changed to pass the printed name on, and to require answers as well as the absence of wrong ones. `cluster/histories.rs` and `cluster/abandoned.rs` retell them, and the fault `lost-nodes-return` repeats the first under load.
