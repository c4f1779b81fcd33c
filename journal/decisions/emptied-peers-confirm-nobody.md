# An emptied peer confirms nobody

## The problem

A rebooted replica [waits for both peers](unproved-disks-wait.md), but excused one that was back with an empty disk. That [lost a write](../bugs/ways-round-the-rejoin.md) if the shard had left
that peer first. We narrowed the excuse by the map, and widened the README's assumption to cover the rest. An assumption is no fix, so we wrote the story of the rest.

A is down. B is imaged, the shard moves from C to D, and B and D acknowledge a write. D is cut off, C is emptied, B is rolled back, and all three have the old map.
On the first seed, A and B committed a different entry at index 4. Only one disk of the shard's members had gone bad, and emptying a node that holds nothing is routine.

## The options

| Option | Result |
|---|---|
| Excuse it if no map in reach shows a move | The fork above |
| Excuse it if the cluster has only these three nodes, or all its nodes are in reach | The same fork, since D may have joined after the image was taken |
| Let a convicted peer answer from its quarantined replica | The same fork, with C rolled back instead of emptied |
| Excuse it after a linearizable read of the directory, once every node named there is in reach | Not built. It cannot help the directory's own group or a cluster of three, and it needs an argument about moves that are redirected |
| Never excuse it | Chosen. It deletes a rule and its narrowing, and the code is now the rule that the model checks |

A, B and C hold the same bytes as if B had only rebooted and C had lost its disk in place. So any rule that lets those three go on alone in the harmless case forks in the other.

The report of a disk that is lost after it answered is no longer forgotten either. Its longer log may end in the very entry that moves the shard.
Only `recover`, which says what it gives up, still excuses a peer or drops its report. A node that is declared lost was never excused otherwise, and the directory's group runs the same code.

The excuse had a twin. A node whose `wal/` was missing gave up its incarnation as soon as both peers had replicas, even unconfirmed ones, so that they could excuse it.
That would now destroy the one disk that can confirm them, though the folder may only be unmounted. It now waits until they are a majority.

## The cost

One lost disk beside one honest reboot needs `flotilla vouch`, unless the rebooted node has a `stamp_dir`. We had thought of that as two unrelated faults. But a disk that is convicted
or damaged is given up, so a power loss on all that ruins one disk is enough. Five of the 11 stories that failed were of a rebooted node beside a disk that had been convicted.

So the refusal, `status`, the console and an alert now say `emptied`. To call a running node absent would send an operator the wrong way.

## The tests

Each of the 11 now demands the refusal, and then writes within 5 s of the vouch, and has a twin with a proved disk that demands what it did before.
A random run vouches after its last fault only for a node that names a peer as emptied, and only if that peer really lost its disk. Any other wait still fails the seed.

That found one more case, in seed 4000001002847 of the first 3,000. The rebooted node had heard of the emptied member only in a peer's report, never dialled it, and so called it absent.
The members that a rejoin is told of are now neighbours too.
