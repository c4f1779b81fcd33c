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

## Reads and deletes stopped too

**Found by** an independent test, R4, and a review, J29. It was `no-reads-beside-full-disk`.

**How it showed.** One disk had under a quarter of its reserve, and missed 3.5 KiB of writes. Then another node died, and 12 gets of 24 failed for as long as it was away.

**Cause.** A leader serves no read until it has committed an entry of its term. The full follower could neither catch up nor be rebased. A congested node had the same effect: it dropped even a term's empty first entry, and never campaigned.

**Fix.** A node that its group cannot do without has a reserve.

- A critically full disk grants catch-up to senders whose shards are down, up to a quarter of what stays free. A follower that lacks more is rebased, which takes no room.
- A congested node campaigns, and takes entries until it has one of the leader's term, while it is within half a checkpoint of the limit.

**Tests.** `second_faults::reads_and_deletes_go_on_beside_a_dead_node_however_much_a_full_disk_lacks` and `reads_go_on_beside_a_dead_node_and_one_that_takes_no_entries`, of 200 seeds each. On real processes, none of the 24 gets or deletes fails now.

**Cost.** The full disk can lose that quarter, what a checkpoint makes of it, and up to 3 MiB that each sender has been granted. A rebased replica stays log-only until there is room for the rest, and until then its deletes free nothing on that disk.

**Not chosen,** by reasoning alone. A fixed floor of free space would let one long catch-up take all the room above it in vain. Only rebasing would leave a replica that lacks one entry unable to apply the deletes that free its disk.

**What remains.** A vote and a term's first entry must be synced. So a disk with no room at all, or a WAL at its cap, is as good as a second dead node until a checkpoint ends. The marked `open_outages::reads_go_on_beside_a_dead_node_and_one_whose_wal_is_full` shows that. Only a WAL beyond its cap could end it.

## One large append spent the reserve

**Found by** a review of the fix above. A follower with a slow checkpoint took one append of four checkpoints' size. When its leader died it neither stood nor took a term's first entry, so no read was served.

**Fix.** Beyond the reserve it still does both until its WAL is full, for appends of under a page. One that lacks more than that, and cannot be rebased, still waits for its checkpoint.

**Test.** `open_outages::reads_go_on_beside_a_dead_node_and_one_that_has_spent_its_reserve`. **Cost.** A page or two of log for each election.
