# A hung disk kept revoked users in

**Found by** an independent test.

**How it showed.** One node's syncs hung. After five runs of `flotilla audit`, or three changes of users, it took no revocation from the cluster or from its file, and went on serving.

**Cause.** Each read of the audit log and each change of the seat kept one of four blocking threads. The reload of the files needed a fifth, and a map was adopted only inside a change of the seat, behind the one that hung.

**Fix.** The files are reloaded on a thread of their own. A fetched map is checked, and its users and routes adopted, before it is queued for the disk. One read of the audit log and one change of the seat at a time may hold a blocking thread, and the rest wait without one.

**Tests.** `security::users::a_node_whose_disk_hangs_takes_revocations_from_the_cluster_and_from_its_file`.

**Cost.** One thread on a secured node. Each fetched delta is applied twice, once on the thread that fetched it.
