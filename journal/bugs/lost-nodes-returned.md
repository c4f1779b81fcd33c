# Lost nodes started again, and acted as the old group

Superseded in part by [A history has a name](../decisions/names-of-histories.md), which keeps two histories apart by one rule.

**Found by** independent tests (O1, and OA5 for the certificates).

**How it showed.** Two killed nodes were declared lost, and restarted behind a cut. They served old values, and 17 of 24 writes that they acknowledged were lost.
In OA5 the two never stopped: the command did not trust their certificates, and gave them up.

**Cause.** A machine that is switched off loses the stamp that proves its disk, so its node then waits for the survivor. But `recover` took a refused connection for a machine that is off,
when it shows the opposite. It took a call that failed at once, on a connection that was accepted, for the same.

**Fix.** `recover` fails, before it changes anything, while a lost node's address accepts or refuses connections.
Nobody can switch off the machine on which the command runs. For a node that ran there, as the same user, `recover` writes in a file that the node left in `/dev/shm`, and the node's next start counts as a reboot.
`--disks-are-gone` is the way on where a firewall or a proxy answers for a dead machine.

**Tests.** `epochs::lost_nodes_that_return_serve_no_new_client_either` is again as it was before commit 4c6050c6. In `recovery_limits`:
`lost_nodes_that_return_without_a_reboot_serve_no_new_client` and `recover_changes_nothing_while_a_lost_nodes_machine_is_on`. The first two show only the case of one machine, and the third that of several.

**Cost.** A lost machine that has rebooted has no stamp left, but refuses connections like any other, so `recover` fails beside it too. Each node leaves one empty file in `/dev/shm`.

## Options

| Option | Verdict |
|---|---|
| Refuse a machine that is on | Built. It was first turned down as unsound, since a machine behind a cut is silent. That makes it incomplete, and no less safe |
| Only that, with the flag for shared machines | Every recovery of `flotilla local` would need the flag, and be as unsafe as before |
| Delete the lost node's stamp | The command cannot find it, since each node has its own `RUNTIME_DIRECTORY` |
| Have the node exit when it finds the file | It would also exit after the whole cluster had gone back to snapshots from before the recovery |
| Stamps that lapse, for which `recover` waits | Not built. Even if one running peer were enough to confirm a lapsed node, two that were stopped for long would wait for a dead third, with no `recover` anywhere. That breaks promise 4 for plain kills, and does nothing for nodes that kept running, or for a `stamp_dir` |

## What remains

`lost-nodes-return`. Take two runs. In one, C is dead and A and B restart, or with a `stamp_dir` reboot: they must serve within 5 s. In the other, C and the operator are behind a cut, and C is recovered: they must not.
No packet reaches the machines of A and B in either, so they do the same in both. Nor can `recover` hold back, since it hears the same silence as when those machines are destroyed.
An independent test (DB2) showed that a reboot does not help either if all of a shard's nodes were lost. They confirm each other, as they must after a power loss.
The two runs are again a power loss on those three beside a dead fourth, and the same behind a cut with a `recover` on its far side.

On the command's own machine that is fixed. `recover` writes the ids of all the nodes that are gone in each one's file, and a node does not start if they include all of one of its shards'
(`all_of_a_shards_nodes_that_were_lost_on_the_commands_machine_stay_down`). Waiting for `vouch` was turned down: it would need a new state in the rejoin, and `vouch` says that a disk is current, which is the wrong question.
The cost is that after a `recover` that changed nothing, such a node starts only once the file that it names is deleted.
