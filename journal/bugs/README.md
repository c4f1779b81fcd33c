# Bugs that lost data, gave a wrong answer or hung

## Each with an entry of its own

[What these fixes cost](../runs/cost-of-the-fixes.md) is summed up apart. Those that are still open are the [known issues](../../docs/known-issues/README.md).

- [One damaged disk lost an acknowledged write](one-damaged-disk-lost-a-write.md)
- [Giving up damage brought deleted keys back](giving-up-damage-brought-keys-back.md)
- [Giving up damage lost more than it listed](giving-up-damage-lost-more-than-it-listed.md)
- [The edit of a lost record could never be erased](edit-of-a-lost-record-stayed.md)
- [A denied listing was not audited](a-denied-listing-was-not-audited.md)
- [A forwarded user escaped its ceiling](a-forwarded-user-escaped-its-ceiling.md)
- [A group's keys killed every node](a-groups-keys-killed-every-node.md)
- [A hung disk kept revoked users in](a-hung-disk-kept-revoked-users-in.md)
- [A removed node let a revoked user in](a-removed-node-let-a-revoked-user-in.md)
- [A stranger could delay a stop](a-stranger-could-delay-a-stop.md)
- [A thread that could not start crashed the node](a-thread-that-could-not-start-crashed-the-node.md)
- [A worker deleted another team's group](a-worker-deleted-another-teams-group.md)
- [An export of users was stale, or empty, in silence](an-export-of-users-was-stale-or-empty.md)
- [An import moved an admin in silence](an-import-moved-an-admin-in-silence.md)
- [A batch's time ran before its worker had it](batch-time-ran-before-the-worker-had-it.md)
- [A busy worker noticed a silent node only after a minute](busy-worker-waited-for-a-silent-node.md)
- [Calls that had been cancelled were still sent](cancelled-calls-were-sent.md)
- [Changes of rules and of groups passed every limit](changes-of-rules-and-groups-passed-every-limit.md)
- [Resets, give-ups and vouches were called failed after they had taken effect](changes-were-called-failed.md)
- [`changes` glued a record to half a line](command-glued-a-record-to-half-a-line.md)
- [The console said that all shards served while none did](console-was-green-during-a-restore.md)
- [Copies from just after `init` gave a version out twice](copies-from-the-founding-repeated-versions.md)
- [A node that was cut from a shard's other replicas never served plain stubs](cut-off-node-served-no-stub.md)
- [Dead dials kept a cluster down for as long as its clients called](dead-dials-kept-a-cluster-down.md)
- [A node that was marked dead decided which region is home](dead-nodes-decided-which-region-is-home.md)
- [A worker that failed every batch kept its share](failing-worker-kept-its-share.md)
- [A far node gave up the last copies of its shards](far-node-gave-up-the-last-copy.md)
- [A follow from 2^53 - 1 gave nothing](follow-from-the-largest-safe-number.md)
- [Forwarding spent a ceiling twice](forwarding-spent-a-ceiling-twice.md)
- [After a node died, a large group refused its own members](full-group-refused-its-own-members.md)
- [Nodes that were given up served callers with no name](given-up-nodes-served-nameless-callers.md)
- [After a recovery, a group that began from now got all of history](group-from-now-got-all-history.md)
- [A group's lag vanished or was invented, and one group hid the others](group-lags-vanished-or-were-invented.md)
- [Guards that a call could not honour were ignored](guards-were-ignored.md)
- [A half-restored stream appended a producer's retry twice](half-restored-stream-took-a-retry.md)
- [A host name with several addresses counted as one node](host-name-counted-as-one-node.md)
- [One huge string in Node sent other calls' writes to the partition with no name](huge-string-emptied-other-calls.md)
- [Seven faults of `import`](import-lost-or-doubled-data-in-silence.md)
- [The inbox example lost messages, and could be stopped by one](inbox-example-lost-messages-and-stopped.md)
- [An increment lacked records that had come back with the disks](increment-lacked-revived-records.md)
- [An increment searched the new records of every log that had ever been edited](increment-read-each-edited-log-twice.md)
- [Two interrupted runs locked a backup job out](interrupted-backups-were-locked-out.md)
- [Iterators gave another room's data if the caller reused a buffer](iterators-read-their-arguments-late.md)
- [A late copy of a change that changed nothing undid a later change](late-copy-of-a-needless-change.md)
- [A later member counted the original of a moved disk](later-member-counted-the-original.md)
- [A group's leases made every feed sweep their shard for ever](leases-made-feeds-sweep-for-ever.md)
- [The writes that a false vouch had lost could go without a word](lost-writes-went-unannounced.md)
- [`WriteMany` passed `memory` and the wait limit](many-writes-passed-memory-and-the-wait-limit.md)
- [A member could renew its lease for ever and deliver nothing](member-renewed-for-ever.md)
- [`/metrics` named every group](metrics-named-every-group.md)
- [One tenant's drops stopped a shard's time](one-tenants-drops-stopped-a-shards-time.md)
- [A partition's restore gave the backup's TTL to a client's write](partition-restore-cut-a-renewal-short.md)
- [Peeked bytes kept a small window shut](peeked-bytes-shut-a-small-window.md)
- [`promote` took an old, unconfirmed or damaged copy without naming its shard](promote-took-a-doubtful-copy-unnamed.md)
- [`promote` understated its loss after a suspension, or on a deposed leader's word](promote-understated-its-loss.md)
- [Readers that had seen lost writes were not told](readers-were-not-told-of-lost-writes.md)
- [A rebase dropped a write that the survivor had acknowledged](rebase-dropped-an-acknowledged-write.md)
- [`recover` passed over a standby that fell silent](recover-passed-over-a-silent-standby.md)
- [`recover` gave up running nodes that answered it with an error](recover-took-an-error-for-silence.md)
- [The regions changed places while every shard was behind](regions-changed-places-while-behind.md)
- [A restart forgot the leap of a vouch, and the replicas then differed](restart-forgot-a-leap.md)
- [A later slice or a rerun put back a rule that had been removed](restore-put-a-removed-rule-back.md)
- [Restored records expired, and their group was not told](restored-records-went-without-missed.md)
- [Retried reads kept writes out](retried-reads-kept-writes-out.md)
- [A node that went back to release 0.3 said that an upgrade was finalized](returning-node-faked-a-finalized-upgrade.md)
- [A slow worker never got a reply that took a second to arrive](slow-reply-was-thrown-away-for-ever.md)
- [A slow worker got acknowledged records again](slow-worker-got-acknowledged-records-again.md)
- [A snapshot of a disk that had been found old had a vote](snapshot-of-an-old-disk-had-a-vote.md)
- [After a set of snapshots, records expired under a rule that no map showed](snapshots-left-a-hidden-rule.md)
- [A whole set of snapshots was refused if the far nodes started late](snapshots-refused-after-an-election.md)
- [`status` took an unknown lag for none](status-took-an-unknown-lag-for-none.md)
- [A node that stopped reset its connections, and a proxy then had writes repeated](stop-reset-finished-replies.md)
- [Subscriptions in the bindings leaked, and calls could starve or deadlock their program](subscriptions-leaked-and-starved.md)
- [A tenant could push out an admin's drops, and a stream that failed was `ok`](the-audit-log-lost-an-admins-drops.md)
- [The gateway kept every token's connections, and filled the audit log](the-gateway-kept-every-tokens-connections.md)
- [The JVM and Node rounded times up](times-were-rounded-up.md)
- [One trim crashed every replica of its shard, at every start](trim-into-an-owed-leap-crashed-every-replica.md)
- [A vouch made no skip beside a node that had stayed up](vouch-made-no-skip.md)
- [Go's watches that shared a set never caught up](watches-of-one-set-never-caught-up.md)
- [`write_many` raised and went on writing, turned its own writes away, or took many timeouts](write-many-raised-and-went-on.md)
- [`recover` saved none of the writes that followed a bad batch](writes-past-a-bad-batch-were-not-saved.md)
- [A good set of snapshots of a young cluster was refused](young-snapshots-had-a-blank-stamp.md)
- [After a crash while giving up damage, the same code did nothing, or the list grew](a-crash-while-giving-up-cost-more.md)
- [An idle gateway forgot what it knew of its cluster](an-idle-gateway-forgot-its-cluster.md)
- [Members that shared a file spoilt its lines](members-that-shared-a-file-spoilt-its-lines.md)
- [Copies that were moved shut the real cluster to callers with no name](moved-copies-shut-the-real-cluster.md)
- [A failover and then a restart made the next increment a whole copy](restart-made-an-increment-whole.md)
- [Work that release 0.4 had begun was refused, with advice that did not help](unfinished-work-of-0-4-was-refused.md)
- [A busy watch silenced a follow on the same forwarded stream](a-busy-watch-silenced-a-follow.md)
- [A change of rules took effect twice, or was called refused, or never got through](a-change-of-rules-ran-twice.md)
- [A move left two of three voters in one rack](a-move-demoted-the-wrong-rack.md)
- [A copy began again and again, and never ended](a-copy-began-again-and-again.md)
- [A leader that was full of connections kept new clients out](a-full-leader-keeps-new-clients-out.md)
- [A header made every node report bad memory](a-header-reported-bad-memory.md)
- [A very long duration crashed a command](a-long-duration-crashed-a-command.md)
- [A stranger's maze of certificates held a thread for seconds](a-maze-of-certificates-held-a-thread.md)
- [A move could leave acknowledged writes on one disk](a-move-left-writes-on-one-disk.md)
- [A forwarded page never crossed a long link](a-page-never-crossed-a-long-link.md)
- [A reader's pause ended its forwarded follows](a-pause-ended-forwarded-follows.md)
- [A leader that had missed a raise during a restore expired the restored records](a-raise-during-a-restore-was-missed.md)
- [A read after the upgrade revived a stream of 0.2, and later records expired with it](a-read-revived-an-expired-stream.md)
- [A rebase turned a dead disk and one bad block into lost data](a-rebase-lost-data-to-a-bad-block.md)
- [A voter whose reads were slower than its checkpoints stayed log-only](a-replay-never-ended.md)
- [A restart made a new voter doubt its peers all over again](a-restart-renewed-doubts.md)
- [A restart with one hot shard passed `memory`](a-restart-saved-its-whole-replay.md)
- [A rule expired a replacement that was arriving](a-rule-expired-an-arriving-replacement.md)
- [A slip in a setting crashed the node at its first write](a-setting-crashed-the-node.md)
- [A test of unread answers needed free cores](a-test-of-unread-answers-needed-free-cores.md)
- [A watch kept a value that a recovery had given up](a-watch-outlived-a-recovery.md)
- [After an upgrade, a torn write that had been wiped could pass for damage](a-wiped-header-came-back.md)
- [An abandoned disk of format 5 got a link, and convicted sound nodes](abandoned-disk-of-format-5.md)
- [Disks and nodes of a history that `recover` had given up were believed](abandoned-history-came-back.md)
- [An age meant different things in different clients](ages-differed-between-clients.md)
- [A leader whose disk ailed kept its shard, or won it back](ailing-leader-came-back.md)
- [Three mistakes and faults that were handled badly](another-nodes-wal.md)
- [Two answers left something out, and did not say so](answers-that-were-not-whole.md)
- [`append_at` compared its time with the wrong record](append-at-and-its-last-record.md)
- [`append_at` behind nothing but markers split the replicas](append-at-behind-markers-split-replicas.md)
- [A backup holds no rules while they await confirmation](backup-lacks-proposed-rules.md)
- [A backup paired new rules with logs that it had copied before them](backup-paired-new-rules-with-old-logs.md)
- [A backup failed just after a large trim](backup-timed-out-on-trimmed-records.md)
- [A backup took the rules of a node that was cut off](backup-took-the-rules-of-a-cut-off-node.md)
- [A backup was called complete over a damaged file](backup-was-complete-over-a-damaged-file.md)
- [After one bad block of marks, other shards' trimmed records never left the disk](bad-block-kept-trimmed-records.md)
- [A replica with bad memory answers wrongly until the scrub](bad-memory-answers-wrongly.md)
- [One bad sector kept a node down](bad-sector-kept-a-node-down.md)
- [One bad sector stops a lone node's purges](bad-sector-stops-purges.md)
- [A batch's cursor covered later batches](batch-cursor-covered-later-batches.md)
- [After a power loss, shards waited for a hung disk](best-log-was-on-a-hung-disk.md)
- [One boot without `state/` or `wal/` lost the data for good](boot-without-a-folder-lost-the-data.md)
- [A broken link in a backup's folder stopped every restore](broken-link-stopped-every-restore.md)
- [Busy nodes were taken for down](busy-nodes-were-taken-for-down.md)
- [A large, busy shard was never refilled](busy-shard-was-never-refilled.md)
- [A reader's cancels starved other users' connections](cancels-starved-other-connections.md)
- [A catch-up filled a narrow link with its own copies](catch-up-filled-a-link-with-copies.md)
- [A power loss could undo what `cert` had just done](cert-did-not-sync-its-folder.md)
- [A change waited for a directory leader that had frozen](change-waited-for-a-frozen-directory-leader.md)
- [`changes --once` hung beside a dead shard, and succeeded into a closed pipe](changes-once-ended-wrongly.md)
- [`changes --once` took a long sweep for an outage](changes-took-a-sweep-for-an-outage.md)
- [Changing the maximum ages stalled every shard](changing-rules-stalled-every-shard.md)
- [The chat example stored other text than was sent, and erased the wrong message](chat-example-stored-and-erased-the-wrong-text.md)
- [Chosen keys stalled every node](chosen-keys-stalled-every-node.md)
- [After an outage longer than their timeout, clients stayed locked out of a busy shard](clients-locked-out-after-an-outage.md)
- [Clients stayed with a starved node that had been deposed](clients-stayed-with-a-starved-node.md)
- [Clients waited over 5 s behind a slow balancer, or on starved cores (open)](clients-waited-behind-a-slow-balancer.md)
- [A closed pipe hid a command's failure](closed-pipe-hid-a-failure.md)
- [On a slow disk, commits waited for new segments of the log](commits-waited-for-new-segments.md)
- [A compaction gave up a last copy that could be read again later](compaction-gave-up-a-last-copy.md)
- [A compaction joined a log across a bad block](compaction-joined-a-log-across-a-bad-block.md)
- [A compaction's memory grew with the store, so a node was killed at every start](compaction-ran-out-of-memory.md)
- [A disk was confirmed by having no witnesses](confirmed-by-no-witness.md)
- [Clients and forwarders stayed with the wrong node](connections-led-to-the-wrong-node.md)
- [Under a low limit on open files, a node hung up on everyone](connections-took-the-last-files.md)
- [An unsecured console answered any `Host`](console-answered-any-host.md)
- [A node that kept crashing spoiled every election of two slow ones](crashing-node-spoiled-elections.md)
- [A crowd of clients that connected at once kept each other out](crowd-of-clients-kept-each-other-out.md)
- [`crowd` failed on shared cores](crowd-ran-out-of-time-on-shared-cores.md)
- [A crowded link delayed small calls](crowded-link-delayed-small-calls.md)
- [A cursor that said "nothing yet" kept deleted data in a copy](cursor-without-shards-kept-deleted-data.md)
- [One cut link stopped forwarded calls for as long as it lasted](cut-link-stopped-forwarding.md)
- [One flipped bit in `founding` cost a node all its votes](damaged-founding-map-cost-every-vote.md)
- [Damage to the last log write passed for a torn write](damaged-last-write-passed-for-torn.md)
- [A stream with a date ended early, and a DELETE left an ended one's records](dated-stream-ended-early.md)
- [Nodes that were dead at the snapshots brought the abandoned history back](dead-nodes-kept-an-abandoned-history.md)
- [`decommission` accepted dead nodes that a shard still needed](decommission-accepted-needed-nodes.md)
- [A delayed change of maximum ages undid a later one](delayed-rule-undid-a-later-one.md)
- [Deletes used up a full cluster's reserve, and then no delete worked](deletes-used-up-the-reserve.md)
- [Two distant nodes closed each other's connections for ever](distant-nodes-closed-each-others-links.md)
- [Two survivors that were far apart split the vote, and took each other for dead](distant-survivors-split-the-vote.md)
- [A drain never ended beside nearly full disks](drain-never-ended-beside-full-disks.md)
- [A drill's increment locked the original out of its backup](drill-locked-the-original-out.md)
- [Earlier connections pushed out a new one](earlier-connections-pushed-out-a-new-one.md)
- [Two sound voters kept giving way to a third](elections-deferred-without-limit.md)
- [An emptied node joined another cluster, came back after its removal, or was founded again](emptied-node-joined-the-wrong-cluster.md)
- [An emptied node called itself stoppable while its shards had no majority](emptied-node-was-stoppable.md)
- [A seed with a new disk never rejoined, and advised an `init` that founded a second cluster](emptied-seed-never-rejoined.md)
- [A subscriber was sent a record seconds after its erasure](erased-record-waited-in-a-page.md)
- [Every TLS handshake still used P-384, and an extra round trip](every-handshake-used-p384.md)
- [A command exited with 1 after its write, and with 0 without one](exit-status-did-not-tell-what-happened.md)
- [A watch heard of an expiry only after a probe](expiry-waited-for-a-probe.md)
- [A failed compaction was silent](failed-compaction-was-silent.md)
- [A run of `recover` that failed late said nothing of what it had lost](failed-recover-said-nothing.md)
- [A feed never passed a page that was slow to read](feed-never-passed-a-slow-page.md)
- [A feed stayed on a node that was cut off](feed-stayed-on-a-cut-off-node.md)
- [Go's and Python's feeds never got past four silent seeds](feeds-never-got-past-silent-seeds.md)
- [A feed knew neither its client's epoch nor of new nodes](feeds-shared-nothing-with-their-client.md)
- [A replica that fetched entries led by voters that were two changes old](fetch-left-the-commit-behind.md)
- [A cluster that was filling up refused the deletes that would free it](filling-cluster-refused-deletes.md)
- [Finalizing ended before every node had heard](finalizing-ended-too-soon.md)
- [A leader on a flapping link held a shard's calls one after another](flapping-leader-held-calls-in-turn.md)
- [A flipped bit in a cursor skipped changes](flipped-bit-in-a-cursor-skipped-changes.md)
- [A follow from the end of a log never gave a record](follow-from-the-end-was-silent.md)
- [A plain follow stayed silent while its node found no leader](follow-stayed-silent-without-a-leader.md)
- [Clients go back to a leader on a very lossy link (partly open)](followers-go-back-to-a-lossy-leader.md)
- [A replacement node deleted another program's folder](foreign-folder-was-deleted.md)
- [A position of another history could pass for a lost write's (partly open)](foreign-position-passes.md)
- [Calls that were forwarded to a slow leader had other shards refused](forwarded-calls-filled-the-node.md)
- [One user's forwarded feeds took every user's room](forwarded-feeds-took-all-room.md)
- [A forwarded watch fell behind beside a follow of large records](forwarded-watch-fell-behind-a-follow.md)
- [A node whose disk hung surveyed the cluster by its old map](frozen-map-misled-status.md)
- [A full disk beside a dead node stopped writes](full-disk-beside-a-dead-node.md)
- [The gateway dropped streams that were in use, and records that were not theirs](gateway-dropped-streams-in-use.md)
- [The gateway let go of posts too soon](gateway-let-go-of-posts-too-soon.md)
- [The gateway refused the offset that it offered](gateway-refused-its-own-offset.md)
- [One gateway served two clusters, and shut valid tokens out](gateway-served-two-clusters.md)
- [`get` added a newline in a pipe](get-added-a-newline-in-a-pipe.md)
- [The Go client panicked on a guarded write](go-client-panicked-on-a-guarded-write.md)
- [The Go client dialled nodes through the web proxy](go-client-used-the-web-proxy.md)
- [A Go set starved its paused subscriptions](go-set-starved-its-paused-rooms.md)
- [Consumer groups stopped under the disk reserve](groups-stopped-under-the-disk-reserve.md)
- [A group that had just grown needed its old voters after a crash](grown-group-forgot-its-third-voter.md)
- [Guards on logs escaped a shard's budget for reads](guards-on-logs-escaped-the-budget.md)
- [Guards on large values stalled a shard](guards-stalled-a-shard.md)
- [A room that was backed up half restored was restored as if whole](half-restored-room-passed-for-whole.md)
- [A stranger's handshakes took a whole thread](handshakes-took-a-whole-core.md)
- [Calls that a client held missed a slow sync](held-calls-missed-a-slow-sync.md)
- [After a restart, the engine's reserve could be only holes](holes-counted-as-reserve.md)
- [A leader with a hung disk, cut off from one follower, was never replaced](hung-leader-defeated-every-pre-vote.md)
- [A request id could stand for one in another partition](id-stood-for-one-in-another-partition.md)
- [A client whose clock was fast ran every replica out of memory](ids-ahead-filled-memory.md)
- [A request id could match another write](ids-matched-other-writes.md)
- [Request ids that shared a date stalled a shard](ids-of-one-date-stalled-a-shard.md)
- [An id that had expired during an outage still ran](ids-outlive-an-outage.md)
- [Searches for ids left a fetch no room to read ahead](ids-starved-the-read-ahead.md)
- [An import guessed, a window at a time, which file it was looking at](import-guessed-a-window-at-a-time.md)
- [An import took an edited file for the next one](import-guessed-at-a-further-file.md)
- [An import repeated records after a first line was edited](import-repeated-an-edited-file.md)
- [An increment was taken with another set of keys](increment-took-other-keys.md)
- [`init` accepted nodes that advertised one address](init-accepted-a-shared-address.md)
- [`init` founded a new cluster on top of old data](init-founded-over-old-data.md)
- [`changes --once` exited with 0 when it was stopped early](interrupted-once-exited-with-0.md)
- [A shard that had just got its third voter could not outlive its leader](joint-step-needed-its-leader.md)
- [The known issues of the release with format 4](known-issues-at-format-4.md)
- [A large call waited on a dead connection](large-call-waited-on-a-dead-connection.md)
- [Large calls of `ReadMany` each got a part](large-read-manys-got-parts.md)
- [Large values on a slow disk starved every shard](large-values-starved-other-shards.md)
- [One large write on narrow links deposed every leader in turn](large-write-deposed-every-leader.md)
- [A large write went from node to node until it timed out](large-write-went-from-node-to-node.md)
- [A last copy that held its own removal deleted itself](last-copy-removed-itself.md)
- [An image from a leader's last moment outvoted the follower that held a write](last-moment-image-outvoted-a-write.md)
- [A late attempt at a reset skipped a group's messages](late-reset-skipped-a-groups-messages.md)
- [The simulator took a late win for a deposed leader](late-win-was-taken-for-a-deposal.md)
- [A leader that refused every write kept its shards](leader-that-refused-writes-kept-its-shards.md)
- [Leadership was passed round among equally slow nodes](leadership-passed-round-slow-nodes.md)
- [A restore undid a drop, another claimed shards that it could not fill, and a ledger outgrew its key](leads-of-restores-and-imports.md)
- [After `recover`, clients could not reach a survivor that was being decommissioned](leaving-survivor-was-unreachable.md)
- [A node that outlived its neighbours reported an outage, and `recover` then forked the cluster](left-behind-node-led-recover-to-fork.md)
- [A link between nodes outlived its certificate](link-outlived-its-certificate.md)
- [The gateway's live readers got garbled text, spun, or gave up](live-readers-were-garbled-or-stranded.md)
- [`flotilla local` could not resume after a decommission](local-could-not-resume-after-a-decommission.md)
- [The log that was kept for a dead node filled the other disks](log-for-a-dead-node-filled-the-disks.md)
- [The log that was kept for a dead node used up the open files](log-for-a-dead-node-used-up-open-files.md)
- [A log-only leader never learnt that its follower had caught up](log-only-leader-missed-an-acknowledgement.md)
- [`recover` dropped the writes that a log-only survivor had acknowledged](log-only-survivor-dropped-its-tail.md)
- [A log-only voter that restarted fell back to its last checkpoint](log-only-voter-fell-back-at-a-restart.md)
- [The log outgrew its cap behind a slow checkpoint](log-outgrew-its-cap.md)
- [A founder with a damaged membership did not wait for the others](lone-founder-exited.md)
- [A body within the gateway's limits was refused](long-name-shrank-a-body.md)
- [A move whose snapshot took over a minute began again for ever](long-snapshot-began-again.md)
- [Asking to keep a log for ever let a rule trim it](longest-max-age-trimmed.md)
- [Lost nodes started again, and acted as the old group](lost-nodes-returned.md)
- [Lost nodes that returned served clients that had met the survivor](lost-nodes-served-clients-that-knew-better.md)
- [A refused vouch gave the machine's id away](machine-id-leaked.md)
- [Reads failed, or waited, for being among many](many-reads-failed-together.md)
- [`ReadMany` passed a user's ceiling](many-reads-passed-a-ceiling.md)
- [A move put two of a shard's three voters in one rack](move-crowded-a-rack.md)
- [A moved volume left a stamp that proved the old copy](moved-volume-left-its-stamp.md)
- [A safeguard that the operator had named was passed over](named-safeguards-were-passed-over.md)
- [If every address changed there was no way out, and the message advised emptying the disks](new-addresses-left-no-way-out.md)
- [`init` took a seed for new if its new disk was at another path](new-disk-at-another-path.md)
- [A new stream inherited from an old one, and a post brought a deleted one back](new-stream-inherited-from-an-old-one.md)
- [A new watch was never served beside a busy one](new-watch-was-never-served.md)
- [Nobody was rebased if the third voter was applying slowly when it died](no-rebase-beside-a-slow-applier.md)
- [No shard was scrubbed while one of its nodes was down](no-scrub-beside-a-dead-node.md)
- [Nodes that the survivor never knew did not ask it, since they took it for dead](nobody-asked-a-dead-survivor.md)
- [A node behind a forwarded port could not serve a feed](node-dialled-itself-at-its-advertised-address.md)
- [A machine that joined again at once was given its removed seat](node-took-its-removed-seat.md)
- [The time that it took to notice an outage aged records](noticing-an-outage-aged-records.md)
- [Completing an old increment made the backup look fresh](old-increment-looked-fresh.md)
- [Damage to log that no restart needs cost a node its votes](old-log-damage-cost-a-node-its-votes.md)
- [A damaged earlier manifest stopped every later increment](old-manifest-stopped-increments.md)
- [An old disk's map said that nobody could refill it](old-map-said-that-nobody-could-refill.md)
- [A stalled snapshot or a slow backup stopped compaction, and then all writes](old-view-stopped-compaction.md)
- [An old data volume went unnoticed, and acted as the group](old-volume-went-unnoticed.md)
- [One bad batch or block in a last copy cost every shard on the node](one-bad-batch-cost-every-shard.md)
- [One batch ended watches that were read at once](one-batch-ended-prompt-watches.md)
- [One batch to a much-watched room exhausted the leader](one-batch-to-a-watched-room.md)
- [One slow shard filled the Rust client](one-slow-shard-filled-the-client.md)
- [One timeout failed all the later reads of a healthy shard](one-timeout-failed-the-later-reads.md)
- [One user could take all the room for connections](one-user-took-all-connections.md)
- [A one-way cut held an election open](one-way-cut-held-an-election-open.md)
- [A flipped bit beside a dead node stopped a shard](only-copy-of-an-entry-was-altered.md)
- [A shard that was down expired records under a rule that had been raised](outage-aged-records.md)
- [A partition's restore let records expire, and ended streams early](partition-restore-let-records-expire.md)
- [A partition's restore removed a log's own age](partition-restore-removed-an-age.md)
- [Two replicas that `recover` passed over could act as the old group](passed-over-replicas-acted-as-the-old-group.md)
- [A read error that passed during a start lost writes](passing-read-error-at-a-start.md)
- [A read error that passed left a shard down](passing-read-error-left-a-shard-down.md)
- [Reads kept writes out, long after an overload](reads-kept-writes-out.md)
- [Patient callers filled the queue that all wait in](patient-callers-filled-the-queue.md)
- [A node's pause did not count toward a subscription's 5 s](pause-did-not-count-toward-a-subscriptions-limit.md)
- [In the image, most commands ignored Ctrl-C and SIGTERM](process-one-ignored-signals.md)
- [A purge claimed what it could not judge](purge-claimed-what-it-could-not-judge.md)
- [A purge skipped a replica that had moved away during the one before](purge-skipped-a-departed-replica.md)
- [A purge waited for a copy until it was late](purge-waited-for-a-copy.md)
- [`purge --wait` waited for a hung disk without limit](purge-waited-for-a-hung-disk.md)
- [After a fork, a call on the blocking Python client never ended](python-call-hung-after-a-fork.md)
- [Four ways in which a Python call never ended](python-calls-that-never-ended.md)
- [The Python client's `close` and `connect` could hang for ever](python-close-hung.md)
- [In Python, `drop_keys(room, None)` dropped every key](python-took-none-for-empty.md)
- [One user's changes of rules make others' data expire late](queued-rules-delay-expiry.md)
- [Keys in quiet shards long outlived their TTLs](quiet-shards-lost-time.md)
- [A read timed out, and did not say that its shard waited for `vouch`](read-hid-why-its-shard-waited.md)
- [A read from a time skipped records after all clocks fell behind](read-since-skipped-records.md)
- [Reads of values that compress took a node far past `memory`](reads-of-values-that-compress.md)
- [Reads that nobody waited for kept all others from the disk](reads-that-nobody-waited-for.md)
- [A rebuild put a shard on two nodes that were "safe to stop"](rebuild-put-a-shard-on-two-drained-nodes.md)
- [The manual's recipe for members lost a room](recipe-for-members-lost-a-room.md)
- [A record's time fell though every clock was right](record-times-fell.md)
- [`recover` acted on another cluster than `status` showed](recover-acted-on-another-cluster.md)
- [`recover` could not use a diverged copy, nor do without one](recover-could-not-use-a-diverged-copy.md)
- [`recover` waited for ever for a copy of an earlier life](recover-counted-a-copy-of-an-earlier-life.md)
- [`recover` dropped a tail that a surviving disk held](recover-dropped-a-tail.md)
- [`recover` fenced a group that had resumed since its plan](recover-fenced-a-group-that-had-resumed.md)
- [`recover --lost` gave up nodes that were only frozen, and they answered when they thawed](recover-gave-up-frozen-nodes.md)
- [`recover` saw nothing to do while a tail could not be read](recover-overlooked-a-bad-tail.md)
- [`recover` reported success with shards still down](recover-reported-success-with-shards-down.md)
- [`recover` failed halfway when the lost machines were really off](recover-waited-for-a-silent-machine.md)
- [A recovered directory put shorter ages back on every shard](recovered-directory-shortened-ages.md)
- [The refill of a node gave up the only readable copy of a shard](refill-gave-up-the-only-readable-copy.md)
- [A refill kept the entries of an abandoned replica with the same id](refill-kept-abandoned-entries.md)
- [A fast refill could outrun compaction](refill-outran-compaction.md)
- [A refill overshot the stop for a full disk, and could take the last byte](refill-took-the-last-byte.md)
- [A token that may see no data took 443 MiB with reflection calls](reflection-calls-took-uncounted-memory.md)
- [A candidate never learned that it no longer needed the voter that refused it](refusal-from-an-earlier-term-was-ignored.md)
- [A feed that every node refused never fetched new routes](refused-feeds-kept-old-routes.md)
- [`upgrade --finalize` said "refused" after it had ended the way back](refused-finalizing-ended-the-way-back.md)
- [Rules for maximum ages ended all backups, and filled a node's memory](removed-rules-ended-backups.md)
- [A replaced cluster took its backup back](replaced-cluster-took-its-backup-back.md)
- [Replies outgrew what generated stubs take](replies-outgrew-default-stubs.md)
- [Requests behind unread replies were not counted](requests-behind-unread-replies.md)
- [A request could take far more memory than it was charged](requests-outgrew-their-size.md)
- [A rescue order with a huge serial killed the node](rescue-order-killed-a-node.md)
- [A watch that got nothing but resets never ended](resets-kept-a-watch-waiting.md)
- [A restore expired records under the backup's rule](restore-aged-records.md)
- [A leader that had missed the rules of a restore expired its records](restore-ended-under-old-rules.md)
- [A restore is overdue on a narrow link](restore-is-overdue-on-a-narrow-link.md)
- [A restore set its rules in another cluster](restore-set-rules-in-another-cluster.md)
- [A restored log took a lost cursor](restored-log-takes-a-lost-cursor.md)
- [A lost trim stayed in a feed](lost-trim-stayed-in-a-feed.md)
- [A room that is restored over old logs turns cursors away](restored-over-old-logs.md)
- [A restored room's positions fall below its stored cursors](restored-room-reuses-positions.md)
- [`resume` succeeded, and the node was removed all the same](resume-passed-a-decommission.md)
- [A dead node that returned could stay dead for good](returned-node-stayed-dead.md)
- [A returning node applied an entry of every shard in one turn, and ran out of memory](returning-node-applied-too-much.md)
- [A machine that was reverted with its memory counted at once](reverted-machine-counted-at-once.md)
- [A review of streams holds a shard's writes](review-holds-writes.md)
- [A cluster that went back to copies handed out its versions again](rollback-reused-versions.md)
- [Rooms that shared a token stopped the feed](rooms-that-shared-a-token-stopped-the-feed.md)
- [The Rust client failed a guard that held, and could panic for all its callers](rust-client-sent-what-the-protocol-lacks.md)
- [A Rust client's followers waited for over 5 s on a lossy link](rust-followers-waited-on-a-lossy-link.md)
- [A rule that was saved was reported as failed](saved-rule-was-reported-as-failed.md)
- [The scrub read the cache](scrub-read-the-cache.md)
- [Clients' searches slept on after an outage had ended](searches-slept-on-after-an-outage.md)
- [A second restore or recovery handed out the same positions again](second-restore-reused-positions.md)
- [Other clients broke a stream's rules, since shards knew nothing of streams](shards-knew-nothing-of-streams.md)
- [A root that was cut short, and then a full disk, ended the node](short-root-on-a-full-disk-ended-the-node.md)
- [`read --since` ignored a named time zone](since-ignored-a-named-zone.md)
- [Crashes of single nodes add up in a TTL](single-crashes-delay-expiry.md)
- [A slewed clock expired keys and records early](slewed-clock-expired-early.md)
- [A slow disk beside a dead node delays writes (narrowed)](slow-disk-beside-a-dead-node.md)
- [A slow disk beside a dead node stopped a shard's time](slow-disk-stopped-a-shards-time.md)
- [A slow disk that had fallen behind stopped writes when it was needed](slow-disk-stopped-writes-when-needed.md)
- [A slow consumer of the feed never heard of expiry](slow-feed-never-heard-of-expiry.md)
- [A slow consumer of the feed never heard of a shard's last trims](slow-feed-never-heard-of-the-last-trims.md)
- [A slow consumer of the feed got one page for ever](slow-feed-repeated-one-page.md)
- [A slow feed stays at a shard's busy keys](slow-feed-stays-at-busy-keys.md)
- [A slow follower gave up after a quick failover](slow-follower-gave-up-after-a-quick-failover.md)
- [A slow leader that reached one follower kept leading](slow-leader-behind-a-cut-keeps-leading.md)
- [A leader with slow reads kept leading if both its followers were leaving](slow-leader-stayed-beside-leaving-followers.md)
- [Slow links looked like overload](slow-links-looked-like-overload.md)
- [A leader with slow reads kept a stalled shard if its other shards read too](slow-reads-kept-a-stalled-shard.md)
- [A follower with slow reads outgrew its memory](slow-reads-outgrew-memory.md)
- [A slow start shortened a command's timeout for good](slow-start-shortened-a-timeout-for-good.md)
- [Backups and restores were given up while they made progress](slow-transfers-timed-out.md)
- [Small calls waited on a client's last, slow link (open)](small-calls-waited-on-a-last-slow-link.md)
- [Floods take a small node past its `memory`](small-node-passed-its-memory.md)
- [`release` approved a set of snapshots that `recover` then refused](release-missed-replaced-disks.md)
- [A leaving node was removed while it had the only copy of a rescued shard](rescued-onto-a-leaving-node.md)
- [A set of snapshots held no replica of a shard that was moving](snapshots-missed-a-move.md)
- [A damaged snapshot proved a shard whole, and a copy from before a move passed for a survivor](damaged-snapshot-proved-a-shard-whole.md)
- [A feed that was cut from a leader asked that node to forward](feed-asked-the-cut-node-to-forward.md)
- [A group from the beginning was not told of what went during its first pass](first-pass-missed-records-in-silence.md)
- [No member could join while the list of groups had no majority](list-of-groups-kept-members-out.md)
- [A signal stopped a command in the middle of a line](signal-tore-a-line.md)
- [`changes --group` gave a slow pipe one batch for ever](slow-pipe-got-one-batch-for-ever.md)
- [A slow worker's shards waited for half a minute](slow-worker-starved-shards.md)
- [Snapshots read the disk many times over, so a catch-up lasted as long as the load](snapshots-read-the-disk-many-times-over.md)
- [A spare node exited at each start after a recovery had left two nodes](spare-node-could-not-return.md)
- [A split shard had a leader, took no writes, and passed for healthy](split-shard-stayed-down.md)
- [A deposed leader reported a move as settled](stale-leader-settled-a-move.md)
- [A stalled leader was kept while one follower's disk was slow](stalled-leader-kept-beside-a-slow-disk.md)
- [A node that was starting served a revoked user](starting-node-served-a-revoked-user.md)
- [A starved node told followers that they had everything](starved-node-reassured-followers.md)
- [`status` gave one cut-off node's view as the cluster's](status-gave-one-nodes-view.md)
- [`/stoppable` said yes on a node that a move was making necessary](stoppable-answered-from-before-a-move.md)
- [A node was called stoppable while a peer had a full disk](stoppable-beside-a-full-disk.md)
- [A stopped restore spoiled a live room](stopped-restore-spoiled-a-live-room.md)
- [A store past 16 TiB wrote a file that it could not open again](store-past-16-tib-could-not-be-opened.md)
- [In a storm of unary calls, writes wait for the front end](storm-waits-for-the-front-end.md)
- [A stranger's compressed headers stalled a secured node](strangers-headers-stalled-a-node.md)
- [A stray file stopped a refill](stray-file-stopped-a-refill.md)
- [A stream ended as "not applied" while writes on it took effect](stream-ended-as-not-applied.md)
- [Streams in use expired on nearly full disks](streams-expired-on-full-disks.md)
- [Records aged while a stuck loop kept their shard down](stuck-loop-aged-records.md)
- [A subscriber of a blank cluster could skip what was then restored](subscriber-skipped-a-restore.md)
- [A subscription's delays added up](subscription-delays-added-up.md)
- [What a surge had freed was taken from the row cache for good](surge-took-the-rows-memory.md)
- [Suspicions, proved or dismissed](suspicions.md)
- [A write that only the survivor had logged took another's version](tail-reused-versions.md)
- [A tail was passed on one tiny segment at a time (narrowed)](tail-was-passed-on-a-segment-at-a-time.md)
- [The last sound copy was a learner, and was removed](the-last-sound-copy-was-a-learner.md)
- [A typed stream was served as bytes, and two smaller bugs of the gateway](three-leads-of-the-gateway.md)
- [A test of truncated files failed one run in ten](truncation-test-failed-by-chance.md)
- [Two planted bugs escaped](two-planted-bugs-escaped.md)
- [A message that was not understood dropped those behind it](unknown-message-dropped-the-rest.md)
- [Forwarded subscriptions that were not read exhausted the node](unread-forwarded-subscriptions.md)
- [Unread answers of the newer reads were never refused](unread-pages-were-never-refused.md)
- [One reader's unread follows shut other users' relayed follows out](unread-relayed-follows-shut-others-out.md)
- [Unread forwarded streams stopped one that was read](unread-streams-stopped-a-prompt-one.md)
- [One unreadable sector could make a node refuse all writes for minutes](unreadable-block-stopped-writers.md)
- [An increment that could not be looked at was taken for absent](unreadable-increment-was-taken-for-absent.md)
- [One unreadable sector in a root kept the node from starting](unreadable-root-kept-a-node-down.md)
- [Uploads to S3 never got past silent addresses](uploads-stuck-at-silent-addresses.md)
- [A voter waited for an election that it had itself refused](voter-waited-for-an-election-that-it-had-refused.md)
- [A voter was born again as a learner](voter-was-born-again-as-a-learner.md)
- [The only voter that could win was slow to ask again](voter-with-the-longer-log-asked-late.md)
- [A watch that could not finish its state began again for ever](watch-began-again-for-ever.md)
- [A test of a quiet watch failed by chance](watch-test-failed-by-chance.md)
- [One user's watches froze every node](watches-froze-every-node.md)
- [Watches of keys with TTLs passed `memory`, and shut other users out](watches-of-ttl-keys-took-all-room.md)
- [Ways round the rejoin](ways-round-the-rejoin.md)
- [What is left of the bugs of request ids and forwarding](what-is-left-of-ids-and-forwarding.md)
- [What old disks and bad memory can still do](what-old-disks-can-still-do.md)
- [What `recover` cannot know](what-recover-cannot-know.md)
- [The runbook's `whole` overlooked the directory](whole-overlooked-the-directory.md)
- [Witnesses in reach missed an old copy](witnesses-in-reach-missed-an-old-copy.md)
- [A node that wakes after another has restarted could cause an election](woken-witness-caused-an-election.md)
- [A write that was in doubt was called not applied](write-in-doubt-was-called-not-applied.md)
- [Writes waited for a catch-up while a learner was added](writes-wait-for-a-catch-up.md)
- [Writes that waited for a leader were charged to nothing](writes-waited-for-a-leader-uncharged.md)
- [Wrong clocks stopped writes](wrong-clocks-stopped-writes.md)
- [Wrong tokens kept a new caller waiting at a gateway](wrong-tokens-delayed-right-ones.md)

## Earlier ones

| What | How it was found | Regression test |
|---|---|---|
| A replica that was rejoining strictly waited for ever for a voter that its group removed after the others had reported. It now asks its leader again at each ping | The simulator, seed 40969 | `regressions::a_strict_rejoin_does_not_wait_for_a_voter_that_was_removed_after_the_leader_had_reported` |
| A replica that applied a change of membership while leaderless never campaigned, because the visit had already decided that no quorum was in reach. A rescued directory hung | Real processes | `recover::a_lone_survivor_carries_on_and_reuses_no_position` |
| A node still reading its log reported that it had no replicas, so `recover` chose to start the directory afresh beside its survivor | Real processes | The same test, which runs `recover` right after the survivor starts |
| `status` called a group whole during the joint step from two voters to three. Killing an old voter then stalled it. The cause was inferred from one failure | Real processes | `recover::two_emptied_disks_are_refilled_from_the_third_only_on_an_operators_word` |
| A leader with too few voters in reach, just after a change of membership, refused writes as "disk full", which clients do not retry. The cause was inferred from one failure | Real processes, repeated | `membership::a_cluster_grows_to_twelve_and_shrinks_to_six_through_crashes`, which meets it only by chance |
| Racing inits founded a cluster only on a node that nobody named in `--join`, and the others waited for ever | Real processes, repeated | `founding::an_outbid_init_that_founded_only_a_node_that_nobody_names_is_finished_too` |
| Strict rejoin, as designed, took its peers' reports one at a time, and both could miss a write that was committed between them | The model checker, before any code | `every_rule_is_needed` in `crates/witness/tests/model` |
| With `strict_rejoin` on every node, the peer whose return convicted an old disk then waited for that disk for ever | The simulator | `disks::strict_rejoin_makes_a_rollback_safe_without_a_witness` |
| One flipped bit in the kind of a manifest record made RocksDB spin for ever while opening, so the damage was never reported | Flipping bits at 500 places in each of the engine's files | It went with RocksDB. For our own engine: `damage::no_page_that_is_flipped_stale_or_misplaced_gives_a_wrong_answer_or_an_older_checkpoint` |
| A trim gave no space back when over 256 MiB of newer records lay before it, because RocksDB's optimised compaction stopped early | Trimming a 2.4 GB log | `space::trimmed_records_give_their_space_back_from_behind_many_newer_ones` |
| Raft never ended the probing of a follower in an idle group, so it counted as under-replicated for ever and was never handed leadership | Simulator | `regressions::an_idle_shard_goes_home_to_a_node_that_missed_no_write` |
| Raft dropped an append that began below the commit index. A catch-up that overlapped an earlier one never finished | Simulator, a story | `consensus::tests::an_append_that_overlaps_the_commit_index_still_adds_its_new_entries` |
| A leader that had forgotten the terms of old entries scanned the log for a follower without end | Simulator | `regressions::a_follower_catches_up_when_its_leader_forgets_the_terms_that_it_is_scanning_for` |
| With one slow clock and one replica away, a record was dated in the past and trimmed before its maximum age. So was one written just after a pause | Simulator | `regressions::a_slow_clock_does_not_have_a_record_trimmed_before_its_age` |
| A leader whose engine hung in a read never handed over, because it first waited to apply | Simulator | `regressions::a_leader_whose_engine_hangs_in_a_read_is_replaced` |
| A leader with a hung disk and nobody to hand over to kept leading | Simulator | `regressions::a_hung_leader_resigns_when_it_has_nobody_to_hand_over_to` |
| A leader that only read, or refused writes behind a hung checkpoint, never saw its disk stall | Simulator | `regressions::a_leader_that_only_reads_notices_that_its_disk_has_hung` |
| Founders that learnt a newer map before their first sync never made their replicas, and the shard had no majority | Simulator | `regressions::founders_that_crash_before_their_first_sync_still_found_their_replicas`, and `seat::tests::the_map_only_moves_forward` in `control` |
| Any real vote request made a leader stand down, as it did not find itself among its peers. A pre-vote that sat out a pause raised the term | Simulator | `regressions::a_node_paused_at_any_moment_of_an_election_returns_without_another` |
| A request to take over that sat out a pause deposed the leader that had sent it | Simulator | `regressions::a_node_paused_at_any_moment_of_a_handover_returns_without_an_election` |
| A rebuilt node that became leader never removed the member that its old disk had been | Simulator | `regressions::a_rebuilt_node_that_leads_removes_its_former_life` |
| A drained voter and one that the map no longer wanted passed leadership back and forth for ever | Simulator | `regressions::a_shard_moves_even_when_the_only_voter_that_stays_is_drained` |
| Unwanted voters passed leadership around for ever in a joint configuration | Simulator | `regressions::a_move_ends_when_its_target_changes_during_the_joint_step` |
| A leader that had slept through a move ignored the new member that needed its vote | Simulator | `regressions::a_leader_that_slept_through_a_move_votes_for_a_member_that_it_never_knew` |
| A removed replica stayed for ever if it believed that it led, or was made by a late snapshot from a leader since removed | Simulator | `regressions::a_leader_that_slept_while_its_whole_group_moved_away_is_removed`, `regressions::a_replica_made_by_a_late_snapshot_from_a_leader_since_removed_is_removed_too` |
| A voter began a rival campaign in the middle of an election, when a returning node asked for a pre-vote | Simulator, one seed in 30,000 | `regressions::a_node_that_returns_with_a_short_log_does_not_make_a_voter_upset_an_election` |
| A shard shed for load went straight home again, every few seconds | Simulator, a story | `failover::a_node_that_leads_two_hot_shards_sheds_one_and_it_stays_away` |
| A small log overran its cap when a leader's backlog arrived in one turn | Simulator | `regressions::a_backlog_that_arrives_all_at_once_fits_in_a_small_log` |
| A small log overran its cap with the votes of a node that was waiting for a checkpoint | Simulator | `regressions::a_node_that_crashes_before_every_checkpoint_keeps_its_log_under_the_cap` |
| A receiver dropped half a snapshot while its sender was paused. The sender finished it for nothing, and the shard stalled for 10 s | Simulator | `regressions::a_snapshot_that_a_shard_depends_on_outlasts_a_long_pause_of_its_sender` |
| A logged change of membership that could not be decoded, under a good checksum, passed recovery and then panicked at every start, instead of counting as damage | The `recovery` fuzzer | `a_logged_change_of_membership_that_cannot_be_read_is_damage` |
| Likewise a logged replica whose commit index lay outside its log, which panicked during recovery | The `recovery` fuzzer | `a_replica_that_starts_with_an_impossible_commit_index_is_damage` |
| `backup` waited for a paused node again for each shard that it had led, and gave up when it met the node twice for one | By hand, with 4,000 shards | `backup::a_backup_learns_to_avoid_a_paused_node` |
| A forged chunk with a good checksum could give a shard whose counter was 0 a trim mark of 2. Reads then differed before and after a checkpoint | The `snapshot` fuzzer, after a million runs | `hostile::a_chunk_with_a_trim_mark_beyond_the_next_position_is_refused` |
| Each write that needed a cold read waited for a fetch of its own, so a burst of increments or guarded puts stalled its shard far beyond 5 s. A story had shown it, and had been given quicker reads. A fetch now reads ahead for 64 writes | Review of a changed test | `regressions::a_burst_of_writes_that_each_need_the_disk_does_not_stall_their_shard`, and `failover::overload_is_refused_and_causes_no_election` with its slow reads back |
| A record could be trimmed up to 2 s before its maximum age, and the simulator's check had been widened to allow it. Chores now wait out the error in a record's date | Review of a changed test | The simulator's check, without that allowance |
| A few relayed followers that stopped reading filled the window of the connection between two nodes, and every call forwarded on it hung | Review | `greedy::relayed_followers_that_stop_reading_hold_up_no_other_call` |
| One 16 MiB message of empty calls took 1.3 GiB to decode | Review | `greedy::millions_of_empty_calls_are_refused_before_they_are_decoded` |
| 2,000 reads of one large value, in one small message, were all copied in one turn: 2.1 GiB | Review | `greedy::one_small_message_cannot_ask_for_gigabytes_at_once` |
| Answers that a client did not read, and requests that it did not finish, were outside the memory bound: 2.4 GiB from one connection | Review | `greedy::answers_that_a_client_leaves_unread_do_not_pile_up`, `greedy::messages_that_a_client_never_finishes_do_not_pile_up` |
| Idle connections, which need no credentials, could use up a node's open files, and its next checkpoint then stopped it | Review | `strangers::strangers_connections_leave_a_node_the_files_that_it_needs` |
| A replica in strict rejoin, whose old voters had all left and whose new ones it knew only as learners, asked nobody who could answer and waited for ever | The simulator, while trying frames spaced 4 ms apart | `disks::a_moved_node_rejoins_peers_that_it_last_knew_as_learners` |
| When every voter rejoined strictly at once and a learner held one more entry, all waited for ever to match a log that no voter had | Simulator, three seeds in 100,000 | `rejoin::tests::a_voter_that_has_become_a_learner_does_not_set_the_floor` |
| Raft counted a late pre-vote for one term toward the next, so a returning node deposed a healthy leader | Simulator, one seed in 100,000 | `consensus::tests::a_pre_vote_for_an_earlier_term_starts_no_election` |
| A shard that moved to three new nodes was out of reach for 6 s, because each of them pointed clients at another until it had its snapshot | The `resize` drill | `regressions::a_shard_is_served_where_it_was_until_one_of_three_new_nodes_has_it` |
| On a two-core node whose disk was half full, a push-down took the only thread for long merges. Newer runs climbed until level 0 could not be merged, and writes were refused for two minutes | Filling three machines at 40 MB/s ([docs/operating/scale.md](../../docs/operating/scale.md)) | It went with the engine that had push-downs |
| New routes made a client drop a leader that still served, and search among nodes that did not have the shard yet | The `resize` drill | `routing::a_leader_is_kept_while_its_shard_moves_away` |
| A successor told to take over just after a change of membership had not applied it, so Raft ignored the request and the shard waited 500 ms | The `resize` drill | `regressions::a_successor_takes_over_at_once_just_after_a_change_of_membership`. The drill's worst second fell from 387 ms to 48 |
| A small log overran its cap when a lagging follower was sent 200 KiB in one turn | Simulator, one seed in 100,000 | `regressions::all_that_a_follower_missed_fits_in_a_small_log_when_it_arrives_at_once` |
| On a fast machine, hot shards were shed until some nodes led over 10% more or fewer than their share, and stayed so | `membership::a_cluster_grows_to_twelve_and_shrinks_to_six_through_crashes`, on a quiet machine | `failover::shedding_load_keeps_every_node_within_a_tenth_of_its_share_of_leaders` |
| Answers left unread on batched streams were bounded only stream by stream: 1.1 GiB from 100 streams of one connection | Review | `greedy::answers_left_unread_on_many_streams_do_not_pile_up` |
| What reads copied in one turn was bounded only shard by shard: 1.0 GiB for one small message to 800 shards | Review | `greedy::one_small_message_cannot_ask_many_shards_for_a_megabyte_each` |
| A shard set aside room for its last burst however long ago that was, and no gauge counted it. After 6,000 shards had been loaded in turn, a one-byte write to each took a node from 280 to 548 MiB | Review | `buffer::tests::only_a_shard_that_is_still_busy_sets_aside_as_much_as_it_last_took` |
| A leader whose followers were up but could not sync kept logging writes after earlier ones had timed out: up to 2 MiB in every shard, outside the memory bound | Review | `regressions::writes_that_time_out_do_not_pile_up_in_a_shard_that_cannot_commit` |
| A batch was charged for its bytes, but a shard stores its partition with every key. 200 batches of 16 KiB, behind one slow commit, took 837 MiB | Review | `greedy::small_batches_that_store_a_long_partition_with_every_key_are_charged_for_it` |
| A watch that was given up while it waited out an election was still made by the winner, and fed for as long as that led | Review | `requests::a_watch_that_is_given_up_during_an_election_does_not_outlive_it` |
| Health watches need no credentials and could take all the room for calls, so a stranger with a few connections shut every client out of a secured node | Review | `strangers::a_stranger_who_watches_health_leaves_room_for_clients` |
| Connections and followers were outside the memory bound, and each follower kept a buffer as large as the largest record that it had carried | Review | `greedy::followers_beyond_a_nodes_memory_are_told_to_retry_and_other_calls_go_on`, `greedy::a_follower_keeps_nothing_of_a_large_record_that_it_has_carried`, `greedy::a_node_that_is_full_of_connections_still_takes_links_and_health_checks` |
| Under overload with 4 KiB values, pages that the allocator kept took a node to 864 MiB of its 512 | Measuring | `a_node_with_no_room_returns_free_pages_at_once_even_huge_ones`, and [the benchmark](../../benchmarks/memory/run.sh) for the whole |
| A follower that caught up on such batches applied them faster than checkpoints could take them: 638 MiB under a setting of 512 | Review | `greedy::a_returning_follower_applies_such_batches_no_faster_than_it_can_save_them` |
| Idle connections with no credentials could take all the room for connections, or all the files to spare, and so shut new clients out of a secured node | Review | `strangers::strangers_who_stay_connected_neither_shut_clients_out_nor_push_them_out`, `strangers::strangers_connections_leave_files_for_a_client_to_connect` |
| 8,000 calls at once, all refused for lack of credentials, left 6 MiB behind for as long as their connection lasted | Measuring | `strangers::bursts_of_strangers_calls_do_not_pile_up` |
| The directory refused writes on nearly full disks like any other shard, so no node could join the cluster that most needed one | Following the runbook | `storage::the_directory_takes_writes_on_full_disks_so_that_nodes_can_be_added` |
| HTTP/2 decoded a stranger's whole burst before any call was counted, and compressed headers swelled a hundredfold: 1.2 GiB, with no credentials | Review | `strangers::a_strangers_headers_cannot_swell_a_hundredfold`, `strangers::a_strangers_tiny_frames_do_not_pile_up` |
| A leader that had handed a shard over campaigned against its successor, which stalled the shard for up to a second | A trial on twelve machines | `slow_nodes::a_leader_that_has_handed_over_does_not_campaign_against_its_successor` |
| A shard whose only other live replica was behind stayed down for over 5 s, because catch-up yielded to live writes | A fault run with bulky records | `intake::tests::a_shard_that_is_down_until_this_node_catches_up_gets_the_whole_budget` |
| A node whose disk was slow, but never stalled, refused every write for 6 s and kept its leaders, though its followers were sound | A fault run, seed 76585527 | `slow_nodes::a_node_that_refuses_writes_while_its_checkpoints_crawl_lets_others_lead` |
| A snapshot that began while its sender's wants were being lost was dropped at once as stale, and its shard waited 10 s for another | Simulator seed 38316 | `intake::tests::frames_that_arrive_keep_a_snapshot_although_the_senders_wants_are_lost` |
| One request id used in two partitions of a shard was acknowledged twice and applied once | Review | `request_ids::one_id_is_applied_once_in_each_partition`, `backup::one_request_id_is_applied_once_in_each_room_even_across_a_restore` |
| A node whose `state/` was deleted or old, with its WAL intact, replayed each replica that had come by snapshot as empty, led it, and spread it. Only the engine named how far the WAL must reach, and not the reverse. The first batch after a checkpoint now names it | A review | `disks::a_replica_that_came_by_snapshot_is_not_made_empty_when_its_engine_is_lost`, and with real processes `disks::a_missing_or_old_engine_beside_an_intact_wal_heals_unaided` |
| A backup taken after a bulk load exited 0 and could never be restored, because a pack of request ids made a chunk of over 4 MiB | Review | `backup::a_backup_taken_after_a_bulk_load_is_restored`, `restore::the_check_of_a_backup_refuses_whatever_a_restore_would` |
| A backup exited 0 although one of its files had been removed, or another backup was writing to the same directory | Looking for more of the last | `backup::a_backup_fails_if_one_of_its_files_is_removed_meanwhile`, `backup::two_backups_do_not_share_a_directory` |
| A batch of 20 KB that guarded one large key 4,095 times made every replica read 4 GB in one job. Nodes took that for a stalled disk, and other shards waited for seconds | Review | `fetches::a_key_is_read_once_however_often_a_batch_names_it`, and the other tests there |
| A client that followed 20,000 rooms silently stopped hearing 3,616 of them when a node died: its library held back every follow past HTTP/2's 8,192 streams | Review | `follow::one_client_hears_twenty_thousand_rooms_through_the_death_of_a_node`, `follow::a_plain_stub_has_as_many_follows_relayed_as_the_nodes_have_room_for` |
| The Rust and Go clients retried a follow that a full node refused for ever, told nobody, and the node did not count it | Review | `follow::a_follower_that_a_full_node_keeps_refusing_is_told_and_counted`, Go's `TestFollowersThatAFullNodeKeepsRefusingAreTold` |
| The Rust client waited for ever on a follow that said nothing, while its node answered pings | Reading the code | `routing::a_follower_that_is_not_served_says_so_however_often_its_wait_is_cancelled` |
| A follower whose past was refused as overloaded got signs of life, as if the log were quiet | Reading the code | `follow::a_follower_whose_past_cannot_be_read_gets_an_error_and_no_sign_of_life` |
| A follower that was attached before `restore` skipped every restored record | Review | `follow::a_follower_that_came_before_a_restore_is_told_and_then_misses_nothing` |
| An admin that had been revoked or demoted could finish a call that it had opened, and an expired certificate kept its connection | Review | `open_calls::a_revoked_admin_cannot_finish_a_call_that_it_had_opened`, and the two tests after it |
| Any token could take all the memory for messages with five-byte prefixes, and kept it after being revoked | Review | `open_calls::one_users_unfinished_messages_leave_room_for_others_and_end_with_its_rights` |
| A token for metrics could also stop the data path with calls that had no message, and any reader with replies that it did not read | Reading the code | `open_calls::a_user_who_may_see_no_data_cannot_fill_a_node_with_calls`, `open_calls::replies_that_a_reader_leaves_unread_leave_room_for_others` |
| Python's `close()` between two attempts reported a write in doubt as not applied | Review | `test_a_write_in_doubt_stays_in_doubt_when_the_client_is_closed` |
| A Go batch of far too many operations broke the stream that all calls share, again and again, and ended as unknown | Review | `TestKeysAreGuardedCountedAndScannedAcrossPages` |
| Two clocks that stepped ahead together trimmed young records, and had every write refused for as long as the step was large, even after a restore | Reviews | `clocks::clocks_that_step_together_trim_nothing_and_expire_nothing`, and the other stories beside it |
| With a node down and the other two clocks a second apart, request ids never left memory | A review | `clocks::request_ids_leave_memory_with_a_node_down_and_two_clocks_apart` |
| Restoring every node from snapshots made most of them set their data aside. `recover` then emptied the shards, and the data was deleted | Review | `last_copy::nine_nodes_restored_from_snapshots_of_different_moments_keep_what_they_held`, the other tests there, and `disasters` in the simulator |
| A node that was down while the directory was rescued could hold another map of the same version, and never agreed with the others again | Suspected in a review, and proved with real processes | `last_copy::a_node_that_alone_had_a_newer_map_takes_up_that_of_the_recovered_directory` |
| `recover` counted a node that was being refilled as two voters, so it would leave a joint group that had no majority to elect by itself | Reading the code | `unsafe_recovery::a_refilled_node_does_not_vote_for_its_earlier_life_in_a_joint_group` |
| One node in a rack of its own, beside one or two large ones, was given every shard, and planning that stopped every change of the map for over ten minutes | Review | `joining::a_node_that_would_be_a_third_rack_is_refused_unless_that_is_meant`, `a_third_zone_fills_as_its_nodes_join_and_none_is_given_over_twice_the_mean`, `plan::tests::a_plan_that_runs_out_of_steps_at_any_point_still_places_every_replica` |
| The planner knew nothing of disks: when most of a zone died, the rest of it was given over four times as much | Review | `when_most_of_a_zone_dies_replicas_go_only_where_there_is_room`, `joining::shards_wait_and_say_so_until_a_disk_has_room_for_them` |
| A node with seeds of two clusters was seated in both, which left one of them with moves that never ended | Review | `joining::a_node_with_seeds_of_two_clusters_joins_neither` |
| A node that could dial out but not be dialled was never marked dead, and the moves towards it never ended | Review | `joining::a_node_gets_no_seat_until_it_can_be_dialled`, `joining::moves_do_not_wait_for_ever_for_a_member_that_can_no_longer_be_dialled` |
| Every `Status` dialled every node, so a token for metrics could stall writes for 10 s | Review | `control_calls::a_flood_of_status_calls_shares_a_few_surveys` |
| Control calls did not come from the listen address, so the fault runs' partitions never cut them | Review | `control_calls::joins_surveys_and_map_fetches_come_from_the_listen_address`, the fault `isolate-and-survey` |
| A restored cluster handed out the same positions as the old one had after `recover` | Review | `epochs::a_restore_begins_above_what_the_old_cluster_handed_out_after_a_recovery` |
| A shard that lost every replica a second time handed out the same positions again | Looking for more of the last | `epochs::a_restored_shard_that_twice_loses_every_replica_begins_higher_each_time` |
| One bad block, met during a neighbour's refill, made its node give up all its data, and took down up to 366 of 400 shards | A design study, with real processes | `damage_that_a_neighbours_refill_meets_takes_no_shard_down`, in the simulator and with real processes |
| Stored state that passed its checksum but could not be decoded counted as damage, so one bug could have emptied all three nodes | Review | `damage::a_shard_that_no_replica_can_read_costs_no_node_its_data` |
| A snapshot read ahead into other shards' rows, so one shard's damage stopped sound replicas, and a shard with two of them stayed down | Simulator seed 4560, before the change was finished | `damage::a_snapshot_is_not_failed_by_damage_to_another_shard` |
| A repeated `drain` skipped its check, and called a node safe to stop whose shards needed it | Review | `membership::a_repeated_drain_does_not_call_a_needed_node_safe_to_stop` |
| `drain` took a node that did not answer for one that led nothing | Review | `membership::a_drain_does_not_take_silence_for_leading_nothing` |
| One wrong clock on the directory's leader stopped every change of the map, since the controller dated its own request ids. Its commits are guarded, and now carry no id | A review | `clocks::the_map_changes_whatever_the_clock_of_the_directorys_leader_says` |
| After its clock had been ahead, a Rust or Go client, or a node, made ids from the future until it was restarted | A review | `clocks::request_ids_are_dated_rightly_as_soon_as_their_makers_clock_is_right_again`, `TestRequestIDsFollowAClockThatWasSetBack` |
| A block-level clone across a partial cut made a majority of its own. Acknowledged writes were lost, and the original was convicted | Review, with real processes | The stories in `clones`, and the fault `clone-across-a-cut` |
| A machine reverted with its memory could write its way past a witness's stamp, under its old boot id | Review, by reading | `gate::tests::a_machine_that_is_reverted_with_its_memory_cannot_count_its_way_past_a_stamp` |
| A committed command that a replica could not decode was skipped, so that replica differed from the others and went on answering | Review | `stopped::a_replica_that_cannot_decode_a_committed_command_stops_rather_than_skip_it`, `undecodable::a_command_from_a_later_version_stops_one_replica_and_says_so` |
| Two nodes with different maps passed a leadership back and forth every millisecond until the maps agreed, and the votes took a third node's small WAL over its cap | Simulator seed 5007114 | `regressions::two_nodes_with_different_maps_do_not_pass_a_leadership_back_and_forth` |
| `recover` left a shard down for ever if damaged replicas could still win its elections, although a sound copy was left | By reading | `recover::a_quarantined_copy_is_used_when_the_majority_is_damaged`, `recover::a_sound_copy_is_used_when_a_damaged_leader_has_no_log_to_bring_it_up_to_date` |
| `recover` passed over an intact replica that was stopped at something that it could not decode, and so lost writes that an upgrade would have kept | By reading | `recover::a_replica_that_awaits_an_upgrade_is_not_passed_over` |
| A sound replica that `recover` passed over was deleted as soon as it campaigned, before the refill had shown that the chosen copy could be read | By reading | `recover::a_copy_that_was_passed_over_is_kept_in_case_the_chosen_one_cannot_be_read` |
| A restored replica that was its group's only voter led, and answered, before any witness had reached it | By reading | The stories in `sole_voter` |
| A follower whose session ended after it had acknowledged an entry, and before the leader had committed it, did not apply it until the shard's next write. The model had this bug planted, and the code had it too | By reading | `fast_path::an_idle_follower_applies_what_it_acknowledged_in_a_session_that_ended_before_the_commit` |
| A leader that had just lost its peers judged a request id by its own clock alone, and a wrong one refused a right id | Simulator seeds 7113366 and 7118879 | `fast_path::a_leader_that_has_just_lost_its_peers_does_not_judge_an_id_by_its_own_clock` |
| A shard founded while checkpoints were behind got no first stamp, and believed clocks that went wrong within the next second | Simulator seed 7112907 | `clocks::a_shard_that_is_founded_while_checkpoints_are_behind_is_told_the_time_at_once` |
| After many crashes with no batch between them, the WAL stayed over its cap until it next changed segments, though a checkpoint had released it | A story, once the batching timer had changed its timing | `regressions::a_node_that_crashes_before_every_checkpoint_keeps_its_log_under_the_cap` |
| `recover` ended the strict rejoin of a replica that it could not rescue, because that one's removal was committed but not yet applied. A restored replica could then vote. No run showed a loss | By reading | `recover::a_rescue_that_does_nothing_does_not_end_a_strict_rejoin` |
| After every node was restored from a copy, `recover` left the shards that kept a majority in the old epoch, so they handed out positions and versions twice | An independent check, with real processes | `epochs::after_every_node_is_restored_recover_moves_every_shard_past_what_it_handed_out` |
| A restore that mixed chunks of two snapshots took its header from the last, which could disown the drops and ages in the first | The `snapshot` fuzzer | `restore::a_chunk_from_another_snapshot_cannot_undo_a_drop` |
| Answers to plain calls and follows were not counted until the front end collected them. When its thread was starved, 2,000 followers of one large record took up to 756 MiB of a node that was given 512 | `greedy::answers_that_a_client_leaves_unread_do_not_pile_up`, in 3 of 48 runs on contested cores | `mailbox::tests::answers_to_plain_calls_count_while_the_front_end_has_yet_to_collect_them` |
| Joining two partitions of the engine shuffled the runs of a log that lay in both. Scans gave its records out of order, and compaction then joined packs across others, for good | By reading, and 7 of the first 3,000 simulator seeds on the real engine | `space::a_log_that_lies_in_several_partitions_keeps_its_order_when_they_are_small_enough_to_join` |
| A compaction that met a bad block just beyond a dropped range took an older entry for the next key, and so brought back a deleted one | By reading, and the engine's random histories with damage | `damage::a_bad_block_beyond_a_dropped_range_does_not_bring_back_a_deleted_key` |
| A start trusted a root whose sync had failed. A power loss in the next commit could then leave an older checkpoint, or none | By reading, and a failure at every operation | `sweeps::a_failure_of_any_operation_and_a_power_loss_after_the_restart_lose_nothing` |
| A purge ended with a deleted value still on disk, if the value and its deletion had been compacted apart meanwhile | By reading | `space::a_purge_is_not_done_by_compacting_a_value_and_its_deletion_apart` |
| After a restart on a full disk the engine took holes for spare space, and could not even commit a drop | By reading | `space::a_drop_makes_room_on_a_full_disk_even_after_a_restart` |
| The engine deleted a file that had been cut short while runs still named it, and then panicked | The engine's random histories with damage | `a_file_that_was_cut_short_is_kept_while_an_extent_lies_beyond_its_end` |
| A compaction changed the newest view in place. A snapshot that resumed after a pack missed the records that had since been joined into it, so a refilled replica or a backup silently lacked them | The differential test against RocksDB, once in 2,000 rounds | `runs::a_snapshot_misses_no_record_when_a_compaction_joins_packs_between_its_chunks` |
| After a restart of its leader, or a change of leader, a follower that had been away for seconds was sent snapshots, though the WAL was far under its cap | An independent check, with real processes | The stories in `catch_up` |
| A node that led a shard again took the answer to a message of its earlier term to mean that the follower's log was empty, and sent it a snapshot | By reading, after one needless snapshot in a fault run | `an_answer_to_an_append_of_an_earlier_term_says_nothing_of_a_followers_log` |
| Scrubs held all the background threads on a slow drive, so a refill stood still for 30 s and took over a minute. With threads of their own the same refill took 32 s, not 80 | The fault runs, seed 8843701 of `old-blocks`, with 400 shards, small checkpoints and a second load | `catch_up::a_refill_does_not_wait_behind_scrubs`, in which the simulator gives each kind of job four threads, as a node does |
| The Go client hung up on a node after 400 ms and never had a call forwarded, so a cut, a stutter or a large value stalled it without end | Reviews, and [the clients' faults](../decisions/client-faults.md) | `cut-from-one`, `stutter`, `slow-link` |
| On a slow link every client took a large call for silence and sent it again, so that it never arrived | The clients' faults | `large-batch`, `crawling-link` |
| The Rust and Go clients could not use a node that held no replica of the shard, nor the address that they were given | A review, and the clients' faults | `port-forward`, `cut-from-most` |
| A leader whose link crawled kept its shards, which stalled for up to 40 s | A review | `progress::a_leader_whose_link_crawls_is_replaced_within_three_seconds_and_does_not_flap`, and the fault `crawling-link` |
| No election ended while the deciding voter's syncs took over a second | A review | `progress::writes_resume_within_five_syncs_when_the_deciding_voter_is_slow`, and the fault `slow-voter` |
| A follower that applied slowly piled up entries without bound, and could then be elected | A review | The two stories of a slow follower in `progress` |
| The Rust client reported any call that expired during a search for the leader as a lost majority | Reading the code, after such errors with no fault | `routing::a_majority_is_said_to_be_missing_only_if_a_replica_says_so` |
| Thousands of calls that woke together on one connection were polled in vain over and over, and its writes waited meanwhile | Reading the code | `thousands_of_calls_that_wake_together_are_each_polled_once_for_it` in `crates/http2` |
| With one node dead, shards were given to a stalling node between two of its stalls, and each way cost four syncs | The fault `slow-applier` | The same |
| A leader and a lagging follower kept each other ticking once a second, which at 40,000 shards turned a node's return into a lasting overload | Counting visits by the second, during a catch-up | `regressions::a_leader_and_a_lagging_follower_do_not_keep_each_other_ticking` |
| A busy shard that was large beside `log_cap` was sent snapshots for ever | A review of `d949b89` | `one_snapshot_is_enough_for_a_busy_shard_that_is_larger_than_the_log` |
| `recover` went on from a log-only voter's old state before a checkpoint had saved it. A power loss then left that replica without records that it had served and copied to the others | By reading | `log_only::a_rescue_does_not_go_on_from_an_old_state_that_a_power_loss_could_take_back` |
| If a leader's disk was lost while it refilled two damaged followers, the shard was down for good: no restart ends being log-only, and `recover` saw nothing to do. A rescue would also have dropped a tail that followed on from the state | By reading | `log_only::a_rescue_keeps_the_tail_of_a_voter_that_skipped_nothing` |
| One bad block in a tail failed every later read of it, so a busy log-only voter was sent snapshot after snapshot and never became complete | By reading | `log_only::a_bad_block_in_its_tail_does_not_keep_a_busy_voter_log_only` |
| A log-only voter whose replay had once been near its end kept all later entries in memory, however far it then fell behind | By reading | `log_only::a_voter_that_replays_more_slowly_than_it_is_written_to_keeps_its_tail_on_disk` |
| When most nodes lacked their replicas at once, as after a restore of all of them, one after another would be marked dead and its shards moved to the rest | By reading | `refill::tests::many_nodes_that_lack_their_replicas_are_all_refilled_in_place` |
| A stall of all disks made leaders rebase every follower that was behind, which turned one catch-up from the log into thousands of snapshots | A run at 40,000 shards, and reading the code | `log_only::a_stall_that_the_leader_shares_turns_no_catch_up_into_a_snapshot` |
| Once a node's leader capacity had been cut, any one slow second cut it again, so on a noisy machine it stayed low for minutes | Two failures of `a_drained_node_leads_nothing_until_it_is_resumed`, and reading the code | `capacity_is_cut_quickly_and_restored_slowly` |
| On a drive with slow reads, a node's syncs and checkpoints waited behind its own reads, and shards that needed it stalled for up to a minute | The fault `slow-applier` | The same, and `queue_depth::tests` |
| A damaged log-only leader took a follower that lacked its base to be beyond its log, while it was sending that log from its WAL. `recover` would then have dropped acknowledged writes for nothing | By reading | `log_only::recover_waits_while_a_damaged_voter_passes_on_its_log_from_before_the_damage` |
| With two damaged voters and a sound one that needed a snapshot, the shard was down for good: `recover` counted on the damaged one that did not lead | By reading | `log_only::recover_uses_a_copy_that_neither_of_two_damaged_voters_can_bring_up_to_date` |
| A leader whose reads were each just short of a stall kept a shard that needed many in a row, and that shard took no write for over 5 s | Simulator seed 20544 | `progress::a_leader_whose_reads_are_slow_but_never_stall_hands_over_a_shard_that_waits_for_them` |
| A damaged leader that could not bring a returning voter up to date led for ever, although the log-only voter's tail had all that was needed | The simulator, with far more log-only voters than it usually makes | `log_only::a_damaged_leader_makes_way_for_a_log_only_voter_whose_tail_the_third_needs` |
| A leader that had stepped down for its slow links kept its reads waiting, so it refused all requests as overloaded, and clients stayed with it for 10 s | The drill `link-1-mbit` | `overload::a_leader_that_steps_down_for_its_links_lets_go_of_its_requests` |
| The Rust client's followers waited up to 7 s on a lossy link, on a connection of their own that no ping watched | The clients' faults | `fifty_followers_of_a_node_share_the_connection_that_is_pinged` in `crates/client`. The scenario `lossy-node` no longer guards it, since its mark excuses a stall |
| Each replica in a bad block was stopped again by the checkpoint that refilled it, and stayed log-only for 10 s until a second snapshot | The log of a failed cluster test | `damage::one_bad_block_costs_only_its_own_shards_and_no_restart` |
| A shard that needed a slow voter resumed after six of its syncs, where five are promised | The drill `slow-voter`, with steady syncs | The same, and `after_a_very_slow_sync_the_next_waits_for_what_peers_send_in_reply` in `crates/node` |
| A closing connection whose client left no room for TLS's last record was never timed out | Reading the code | `a_client_cannot_keep_a_closing_connection_for_ever` in `crates/http2` |
| A leader with slow reads began a transfer that waited for its backlog, which kept out the urgent one, and took no write for 5 s | The simulator, once its small nodes filled their limit on bytes again | `progress::a_transfer_by_choice_does_not_wait_for_the_backlog_of_a_leader_with_slow_reads` |
| **Open.** A second power loss while a node is behind stalls 40,000 shards for 5.5 to 7.1 s, as the survivor elects and rebases them all | The independent check at `9630443`, on three machines at 50,000 writes/s | `late_resumptions::a_survivor_that_is_both_patient_and_busy_stands_in_when_a_second_node_loses_power`, a [scale model](../runs/late-resumptions.md#in-the-simulator) that is expected to fail |
| **Open.** After a power loss on all, with the log-only voter still away, 37 of 130 probed shards took up to 5.4 s. Nine more rounds did not repeat it | The same check | None shows it, and none can be modelled, since [it is not known where the time went](../runs/late-resumptions.md#in-the-simulator). A story in `late_resumptions` and `while-log-only` deal those faults at a small scale, and pass. At its own, where six later rounds passed too: `faults run -seed 7607000 -duration 12m -round 100s -rate 3000 -shards 4000 -only erratic-node,erratic-link,erratic-pair,erratic-under-ballast,sluggish-majority,behind-and-erratic,behind-in-turn,behind-and-lost-disk,behind-and-moving,while-log-only,behind-and-unaided,log-only-beside-dead` |
| **Open.** With one replica far behind and 460 ms added between the others, one shard had no leader for 5.8 s | The same check | The marked `beside_dead::two_replicas_that_are_up_to_a_second_apart_resume`. [Split votes](distant-survivors-split-the-vote.md) were probably the cause here. It showed in `faults run -seed 7105000 -duration 12m -round 100s -rate 5000 -only erratic-node,erratic-link,sluggish-majority,behind-and-erratic`, round 7105005 |
