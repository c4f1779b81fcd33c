# A cluster that went back to copies handed out its versions again

**Found by** a review (J21).

**How it showed.** Every node was restored from copies of one moment, and clients were let in before `recover`. The next put got the version of one that had been lost, so a stale guard passed, and a cursor skipped records.

**Cause.** To the nodes that is a power loss on all machines, after which they simply go on.

**Fix.** In format 6 a shard goes on from a random place at least 2^32 further, after both. Each replica that is found on an unproved disk suspects a rollback. A report from a voter whose disk is proved ends that, and so does applying a skip of a later term
than any disk had. A leader that still suspects one proposes the skip before any write. The skip starts a span, as a recovery does, so a cursor from a second start on the same copies is refused where it would pass over records.

**Tests.** `recovery_limits::a_cluster_whose_every_node_went_back_hands_out_no_version_twice`, the story `a_shard_skips_versions_after_a_power_loss_on_all_its_nodes_and_not_on_fewer`, and the shard's two tests whose names begin with `a_skip`.

**Cost.** Versions and positions leap after a reboot of all of a shard's machines, and take five bytes from then on. The shard then refuses a position beyond its next, as a recovered one does. An epoch has room for a thousand skips, after which
the shard runs into the next, and its feeds are reset once. The write path gains a test of each entry's first byte.

An independent test (DC5) met two more costs. After about eleven skips, a shard is further than `restore --partition` can take one of another cluster, which then needs `recover --epoch`.
And the refusal of a position speaks of a recovery or a restore, though there was only a skip. Gateways of 0.2 know that error by its text, so the text stays.

## Options

| Option | Verdict |
|---|---|
| A new epoch for the cluster | Every shard would wait for the directory, and every feed would be reset and every increment be whole, after a plain power loss. A skip undoes nothing, so only a feed that has seen lost writes is reset |
| A jump with no span | Copies are often taken with the machines off, so the history that is lost has skipped too. Half the time it went further, and its cursors would pass over the new records |
| A jump that grows with the clock | That orders the two histories, but trusts clocks, and at 2^20 a second uses up an epoch in 200 days |
| Skip whenever a rebooted node leads | Needs no new message, but each single reboot would have a third of its shards skip |
| Stop suspecting on hearing from a leader | That leader may die before its skip is committed |

## What remains

`rollback-without-recover`. Copies that include the stamps pass for a restart of the processes, byte for byte, and skipping at each restart of a whole cluster would be the only answer. Format 5 has no skip.
The suspicion is only in memory. A node whose disk has been confirmed, and which restarts before the skip is committed, has forgotten it. Keeping its disk unproved until then would make it wait for an absent peer again after a `vouch`.

If the lost history had skipped too, as it has when the copies were taken with the machines off, independent tests found two more ways in:

- **DC4.** After one more skip, its cursors lie between two spans, and in epoch 0 a shard takes any such cursor. We made the shard refuse those, and undid that within the hour. Each shard draws its own skips, so a room that was restored
  `--as` another then refused the cursors that it stored, after plain power losses (OB6). It still does in a cluster that has been recovered or restored. Taking a cursor that is below all of its log's records should allow both, and was not tried for lack of time.
  The first attempt also cut the allowance past a span's end from 2^28, which takes one such cursor in 16, to 2^17.
- **OB3.** `restore --partition` from its backup raises the counter within the present span, so the shard seems to have come from there, and the next increment leaves records out. That should start a span, and was not tried for lack of time.
