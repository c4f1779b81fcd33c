# A full disk beside a dead node stopped writes

**How it showed.** One node was dead, and a second had half of `disk_reserve` left. Every put got `DISK_FULL`, though the same disk had taken them a moment before.

**Cause.** A write needed a majority above the reserve, and a voter that was down counted as full.

**Fix.** A shard is full only once a majority is known to be below the reserve. Until then it takes writes while a majority is up and above a quarter of it.
That is as far as a lone full disk was already fed while all three were up.

**Tests.** `beside_dead::two_replicas_resume_though_one_has_only_its_reserve_left`. `storage::a_dead_node_does_not_let_puts_take_the_room_that_deletes_need` guards the other side.

**Cost.** While a node is down, one disk can fall to a quarter of its reserve where it used to stop at the whole. Below half, deletes are then rationed.

**What remains, and why.** A write must be synced on two disks, so with one node down it needs room on both of the others. Whatever limit is chosen, a disk can be below it.
The last quarter is what the log and a checkpoint under way need, and the deletes that are the way out. A node that spent it on puts would exit a little later, and reads would stop too.
If both disks are below the reserve, the shard was full before the third node died.

**Measured.** With one node dead and half of the reserve left on another, the longest wait fell from over 16 s to 0.4 s. In another run puts took that disk down to its last quarter.
Half of the keys were then deleted, and puts were taken again 4 s later.
Appends at 80 MB/s stopped with 203 MiB left of a reserve of 1 GiB, and no node exited. A maximum age then freed the disk within 16 s.
