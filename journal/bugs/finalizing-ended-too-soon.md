# Finalizing ended before every node had heard

**Found by** an independent test (GD2 and GD3).

**How it showed.** A script closed release 0.2's closed streams again straight after `upgrade --finalize`, as the changelog says. 9 to 18 of 24 still took appends (GD3). Disk snapshots from that moment skipped no versions after a rollback (GD2).

**Cause.** The command returned once the directory had the new map. Other nodes went on in format 5 for a fraction of a second.

**Fix.** The call waits until every node reports that map. After 5 s it names those that do not, and the command tries again until its timeout. A repeated call waits too.

**Test.** `rolling_upgrade::finalizing_ends_only_once_every_node_has_the_new_format`.

**Cost.** Finalizing takes as long as the map takes to spread. If a node fails in that moment, the command fails although the format is in force, and says so.
