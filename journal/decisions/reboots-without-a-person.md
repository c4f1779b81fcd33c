# Reboots without a person

**The problem.** After a power loss, [a rebooted node waits for both peers](unproved-disks-wait.md) of each shard. So one machine that stays off stops all of its shards until somebody vouches, which is 1% of them on 300 nodes.
`stamp_dir` avoids that, but needs a second disk and doubles a write's median. Many operators simply never restore a disk in place, and had no way to say so.

## Where the operator's word is kept

| Option | Verdict |
|---|---|
| The setting alone | A configuration is copied to every machine, and so would cover a clone or a volume that was mounted elsewhere. It would also cover a disk that was rolled back before it was set |
| A token in the setting, made from the node, its machine and its path | It binds well, but every node needs a configuration of its own, which a StatefulSet cannot give |
| A mark in the data directory | It travels with every copy, which is the one case that matters |
| **The setting, and a record beside the machine's record of its cluster** | Built. The node writes it only while its disk is known to be current, and deletes it at any start that differs |

A void record is made again once peers have confirmed the disk. Asking for a person there would bring back the wait that the setting is meant to end, and confirmation by both peers is as good evidence as the first record had.

## When the node vouches

At once would be simplest. But a vouch makes terms leap and numbers skip, and peers that confirm a disk are better evidence. So the node waits until every neighbour has had its time to convict the disk,
and vouches only if some replica then waits for a peer that cannot answer. A rolling reboot of a healthy cluster never uses the setting. The vouch is the very call that `flotilla vouch` makes, so it refuses in the same cases.

## A cheaper `stamp_dir`: not built

The stamp is synced after the log, so a write waits for two syncs in a row. Syncing both at once was worked through on paper, and fails.
A power loss can then leave the stamp one batch ahead of the log. That is also exactly what a rollback to just before an acknowledged batch leaves, so the node could prove nothing, and under load that would be a common result of a power loss.
It would work if the stamp held the last batch itself, so that the log could be completed from it. That writes every byte twice, and changes the log's recovery, so it is left for when somebody measures that it pays.

## What an attack on it found

**One damaged disk lost an acknowledged write.** Node 3 was down for the write. Nodes 1 and 2 lost power, two pages of node 2's last group were damaged, and nodes 2 and 3 started. The group passed for a torn write, since the stamp in the data directory is not synced. Node 2 vouched for itself, and the old value was served for good. I had taken "never restored" to mean "has all that it synced".

| Option | Verdict |
|---|---|
| Call it one more way of lying about a sync, in the manual | The two look the same from inside, but the operator's word was only about copies. A warning is no fix |
| Tell flipped bits from unwritten pages by the parity's remainder | A guess, which fails for pages that are mostly zeros |
| Sync the stamp in the data directory | That is the price of `stamp_dir`, which the setting is meant to avoid |
| **Any trace of a partial last group voids the record** | Built. The record is deleted before recovery wipes the trace, so a second start cannot forget it |

The price is that an honest power loss which tears a write in two or more pages, and spares its header, brings back the wait for that node. How often real disks do that was not measured. My first fix looked only at headers that could be read, and the next attack hit the header too. Parity usually gives that back, so a header that is worked out now counts as well.

**That left a hole, which [a synced stamp has since closed](../bugs/one-damaged-disk-lost-a-write.md):** if the header's page and another are destroyed whole, nothing that remains can be shown to belong to a group. That looks like a write that was never begun, as on a disk that lied about its sync. Noticing that the next slot of parity has changed would narrow it again, and would not close it.

**The record outlived a return to release 0.3,** which does not know to delete it, and then covered a disk that had been restored meanwhile. None is now made or honoured until the data directory needs format 7.
