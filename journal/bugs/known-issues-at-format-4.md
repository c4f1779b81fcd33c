# The known issues of the release with format 4

The README of `5a2d934e` listed these 55, with every run and figure that was known. [docs/known-issues](../../docs/known-issues/README.md) has those
that are still open, under the same ids. Tests are named here as they were then.

- `unwitnessed-rollback`: **A machine that is rolled back or cloned with no witness in reach loses writes.** It makes a majority with a replica that missed them, or with another that went back too. So does a volume whose stamp outside is gone. [No fix keeps the 5 s](../decisions/what-no-node-can-know.md). A volume that goes back by a tenth of a second or so as its machine loses power can pass too, since no write waits for that stamp. The first test shows both, since nothing outside its volume knows better. A witness that restarts or pauses for a second is out of reach for long enough. The original is then convicted too, and shards whose other two replicas have committed different writes stay down after the clone has gone, until [an operator chooses one history](../../docs/operating/disks.md#clones). Set `strict_rejoin` or `stamp_dir`, and never revert a machine with its memory. Tests: `disks::without_either_a_rollback_that_nobody_in_reach_witnessed_is_safe_too`, `disks::two_machines_that_are_rolled_back_together_wait_for_the_third`, `clones::so_do_the_defaults`, `clones::a_shard_serves_again_unaided_once_a_clone_that_split_it_has_gone`.
- `lost-nodes-return`: **Lost nodes that return and reach only each other act as the old group.** After `recover --lost`, two of them serve old values and take writes, for any client that has not met the survivor. [No fix keeps the 5 s](../decisions/what-no-node-can-know.md#lost-nodes-that-return-and-reach-only-each-other). Wipe them before they start. Test: `epochs::lost_nodes_that_return_serve_no_new_client_either`.
- `last-moment-image`: **An image from a leader's last moment can pass for honest.** If a leader stops within 125 ms of a write that only one follower has, before it has missed the other, no witness can expose an image of its machine from just before. The image and the other follower wait 2 s for the one that has the write, if either hears it, and fetch the write from it. It is lost if that one stays silent for longer, and [no wait is both safe and keeps the 5 s](last-moment-image-outvoted-a-write.md#what-is-left). It can also be lost if that one's round trips take over a second, or if it takes over 2 s to win and the write is not fetched by then: over a narrow link, or one that loses every request, or if the image cannot reach it and the other follower cannot fetch. That one cannot if it is stopped, if its log is full of what waits for a checkpoint or a sync (or its disk is strained and it lacks several checkpoints' worth), if it also needs entries that the holder no longer has in memory, or if it is a term ahead and would have to replace an entry. [Trials](last-moment-image-outvoted-a-write.md#trials-of-fetching-in-more-cases) saved most writes in each of these four cases, but were not shown to be safe. [Longer waits](last-moment-image-outvoted-a-write.md#waiting-longer-failed) saved only some of these, and broke the 5 s. Set `strict_rejoin` or `stamp_dir`. Tests: `clones::nor_does_it_when_the_first_is_deaf_for_longer`, `clones::nor_does_it_when_they_are_further_apart`, `clones::nor_does_it_when_the_write_is_too_large_to_fetch_in_time`, `clones::nor_does_it_when_the_only_one_that_can_fetch_the_write_has_a_full_log`, `clones::nor_does_it_when_the_only_one_that_can_fetch_the_write_is_stopped`, `clones::nor_does_it_when_the_only_one_that_can_fetch_the_write_lacks_a_few_before_it`, `clones::nor_does_it_when_that_one_is_a_term_ahead_and_lacks_an_entry_that_is_evicted`, `clones::nor_does_it_when_that_one_is_a_term_ahead_and_would_have_to_replace_an_entry`.
- `damaged-last-write`: **Damage to several pages of the last log write passes for a torn write.** If the power also fails within about a tenth of a second of that write, it is dropped, and only a witness can tell. One bad page is rebuilt from parity. [No fix keeps the 5 s](../decisions/what-no-node-can-know.md#the-last-write-before-a-power-loss). Set `stamp_dir` or `strict_rejoin` to close the gap. Test: `last_write::several_bad_pages_in_the_last_write_are_mended_or_reported`.
- `damaged-last-copy`: **Recovery cannot use what lies past the damage in a last copy.** If two of a shard's disks are lost and the third has a damaged WAL, `recover` loses that shard's writes from the damage on, if the bad batch held one of them. A copy that was log-only at that point goes back further, to the last state that it saved. [Later writes cannot be applied without it](one-bad-batch-cost-every-shard.md#what-stays-open). If both copies of the engine's own records are damaged, it may lose everything. The files stay in `set-aside/`. Keep backups. Test: `last_copy::the_last_copy_keeps_what_follows_the_damage_in_its_wal`.
- `log-only-drops-entries`: **A log-only voter drops the last entries that it had.** A rebase discards those that it did not know to be committed. It also goes on without any that it fails to read back, though the error has passed. Both other disks hold those writes, but if both are lost before it has caught up, `recover` loses them too, with all that it skipped. [A trial](log-only-voter-fell-back-at-a-restart.md#trials) that adds to the format kept the first kind, but has not been merged. Bring the absent node back. Tests: `recover::a_rebase_keeps_an_acknowledged_entry_that_its_voter_did_not_know_to_be_committed`, `recover::a_log_only_voter_tries_again_to_read_back_what_it_had`.
- `forgotten-recovery`: **Under a wrong clock, a recovery that forgets an earlier one can undo a raise.** If the directory is recovered again from nodes that all missed its last recovery, only the date where `recover` is run puts the new map after the forgotten one. If that date is no later than the first, the map's versions can be used twice, or the forgotten map can win. Nodes that return can then keep a different map, in which a lost node is still a member. Their shards can [take the older maximum ages](recovered-directory-shortened-ages.md#a-recovery-that-forgets-an-earlier-one), and expire records under an age that had been raised. If two runs overlap, the one with the later date can also put the map that it had read over the other's, even with clocks that are right. Run one `recover` at a time, check the clock first, and start a node that saw the last one. Tests: `a_second_leap_from_the_same_map_passes_the_first_whatever_the_clocks_say`, `max_ages::nor_does_one_that_began_later_but_read_the_same_map`.
- `emptied-seeds`: **Emptied seeds that no member can reach accept `init`.** If every node in their `--join` has lost its disk and the rest are off, it founds a second cluster, in which the old keys are absent. [They cannot tell](../decisions/what-no-node-can-know.md#emptied-seeds-that-no-member-can-reach). Run `init` only at a first start, and name seeds in several racks. Test: `one_cluster::seeds_that_lose_their_disks_while_the_rest_are_down_found_nothing`.
- `bad-memory`: **Bad memory gives wrong answers until the scrub.** A replica whose data was altered in memory serves it whenever it leads, for up to `scrub_interval`, and [no fix keeps the 5 s](bad-memory-answers-wrongly.md). Use ECC memory. Test: `recover::a_replica_whose_memory_has_altered_a_record_does_not_serve_it`.
- `second-restore`: **A second restore can hand out positions again.** Two restores of one backup, or two recoveries from the same copies, are ordered only by the date. If a clock is wrong, or the first took over 8,000 writes/s in one shard (each step of a batch counts), was recovered or still runs, a stale guard can pass. Give the second an [`--epoch`](../../docs/internals/numbers.md#epochs). Test: `a_later_recovery_from_the_same_copies_begins_above_an_earlier_one_whatever_the_clocks_say`.
- `recovery-undoes-shortening`: **A recovery can undo a shortening of a maximum age.** Once the directory has been recovered and any change of rules has been tried, a shard that comes back with rules from before [gives the whole cluster its longer ages](recovered-directory-shortened-ages.md#what-stays-open). It may have been rescued from an old copy, or have missed a shortening that timed out. No record is lost, but some are kept for too long. Check the rules when every shard is back, and set them again. Test: `max_ages::a_shard_that_is_rescued_from_an_old_copy_undoes_no_shortening`.
- `removed-rules-pile-up`: **Removed rules for maximum ages pile up.** Every shard stores each rule that was raised or removed after it could expire something, until a shorter one covers it: up to 230 KB for one change. The pile is [limited](../../docs/using/api.md#limits), to 32 KiB for a user and 1 MiB for an admin, but it does not shrink unaided, and beyond that new rules are refused. Changes that are sent together can overshoot, and a node with no replica makes no check. Change rules seldom, give single logs their own age, or raise `max_age_history`. Test: `rules_that_were_removed_take_little_space`.
- `unread-replies`: **A client with credentials can take a node past its memory.** [What HTTP/2 holds](../../docs/operating/configuration.md#connections-and-subscriptions) for a connection is not counted, so twenty that never read their replies took a node past 128 MiB. Under a container's limit it would be killed. Give credentials only to clients that you trust that far, or limit their connections at the firewall. Test: `greedy::streams_whose_replies_are_never_read_do_not_pile_up_on_many_connections`.
- `replay-memory`: **Replays that writes wait for take more than their share of memory.** Log-only replicas whose shards have no other leader read back up to four times `checkpoint_bytes` between them, which can be a quarter of `memory` where a sixteenth is allowed for. A node whose other shares are full can then pass `memory`. Held to their share, [they broke the 5 s](a-replay-never-ended.md#writes-waited-for-those-shorter-reads). Allow the process a fifth more than `memory`, or lower `checkpoint_bytes`. Test: `replays_that_writes_wait_for_take_no_more_memory_than_starts_a_checkpoint`.
- `log-cap-after-recover`: **The log can pass its cap after `recover`.** A node with entries that `recover` may need [lifts `log_cap`](../../docs/operating/configuration.md#disk) until that replica is refilled, since [the cap would cost those writes](recover-dropped-a-tail.md#the-cap-is-broken-meanwhile). With a cap of 32 MiB, logs reached 38 MiB, and 63 where that took 50 s. The log still gives way before writers would be slowed. If `recover` leaves shards down, mend the cause and run it again soon. Test: `recover::a_lender_keeps_to_its_cap`.
- `ids-pile-up`: **Request ids pile up while a shard holds back rules.** After the directory has been recovered, a shard that has a longer maximum age than the map [stops its time](recovered-directory-shortened-ages.md#a-raise-in-the-list-that-was-held-back) until the directory has taken that age. If the directory is away, the shard goes on taking writes, but forgets no request id and expires nothing, so its disks fill with no limit but `disk_reserve`. Bring the directory back. Test: `max_ages::it_forgets_request_ids_all_the_same`.
- `handshake-flood`: **A flood of handshakes keeps out new connections that look like it.** They get a sixteenth of a core, shared out by address. So a flood can keep out whoever shares its address, and one from a hundred addresses whoever has shown the node no credentials since it started. Its neighbours are let in, unless they share the flood's address or dial from another than they advertise. Open connections are still served. On the `--http` port, secured or not, a flood of any connections [fails many health probes](handshakes-took-a-whole-core.md#health-probes) that come from its address. Limit the rate of new connections at the firewall. Tests: `strangers::nor_does_one_from_its_own_address`, `strangers::nor_does_one_from_the_probers_own_address`.
- `few-open-files`: **Under a low limit on open files, idle connections can keep out all new ones.** A node hangs up on everyone, peers and health probes too, once three quarters of its limit are in use and it has few provisional connections left to shed. Clients that it has admitted are never shed, and their share [takes no account of its own files](one-user-took-all-connections.md#under-a-lower-limit). So it can happen once those take about a sixth of the limit: on a small unsecured node, at 256 and not at 300. At 500, a flood of connections still cost one health probe in fifty. Storage keeps its files, and open connections are still served. Raise the hard limit, as `deploy/flotilla.service` does. Test: `greedy::nor_under_one_of_which_the_nodes_own_files_take_a_quarter`.
- `crowd-connects-slowly`: **A large crowd of clients takes over 5 s to connect.** A secured node has few handshakes under way at once, and clients that it hangs up on ask again every 100 or 200 ms. After a restart of three nodes that shared four cores with 1,000 clients, the first write took 2.7 s and [the last 16 s](crowd-of-clients-kept-each-other-out.md). Share one client in each process, and leave cores and `memory` to spare. Test: `strangers::a_larger_crowd_gets_in_within_five_seconds`.
- `all-addresses-change`: **A cluster whose nodes all get new addresses stays down.** A node exits if it cannot advertise the address that it had, and replacing it needs a majority. Nothing is lost, but [the way out](../../docs/operating/operations.md#when-addresses-change) is a backup at the old addresses and a restore. Advertise host names if addresses are leased. Test: `mishaps::a_cluster_whose_every_address_has_changed_serves_again_unaided`.
- `damage-beside-dead`: **A damaged replica beside a dead node can stop a shard.** If one replica is down, hung or out of space, and the data of the next is damaged, the third can take over only if the damaged one's WAL still has all that it lacks. Otherwise [no current state is in reach](writes-wait-for-a-catch-up.md#the-only-current-state-is-damaged), and the shard serves nobody. Bring the absent one back, which loses nothing. `recover` would go on from the old state. Test: `writes_resume_though_the_only_current_state_in_reach_is_damaged`.
- `full-disk-beside-dead`: **A full disk beside a dead node stops writes.** With one replica down, writes get `DISK_FULL` once another has under a quarter of `disk_reserve` left, or both have under all of it. [Some room must be kept](full-disk-beside-a-dead-node.md) for deletes. Free some space, or bring the third back. Test: `writes_resume_though_the_disk_of_the_replica_that_is_behind_is_critically_full`.
- `lossy-client-link`: **Clients go back to a leader on a very lossy link.** If a client's link to one node loses a quarter of its packets, it uses that node again as soon as it hears from it, though another node could relay. [Now and then](followers-go-back-to-a-lossy-leader.md) a call waits 5 to 7 s, and so can a follower, which misses nothing. Mend the link, or drain that node. Tests: the clients' scenarios `lossy-node` and `lossy-node-followed`.
- `emptied-disk-waits`: **An emptied disk waits for both its peers.** With one node down, a replica on a new, emptied or restored disk does not vote, since the lost disk and the absent node may have acknowledged a write. [No fix is safe](writes-wait-for-a-catch-up.md). Bring the third node back, or run `recover`. Test: `an_emptied_or_restored_disk_waits_only_for_its_catch_up`.
- `catch-up-first`: **Some replicas that are behind must catch up before writes resume.** That can take over 5 s [when](../../docs/internals/log-only-voters.md#what-remains) the absent replica is log-only or has not said that it is complete, when its disk is known to be lost, when the voters are changing, when the one that is behind has only just joined or is rejoining strictly, when one of the two that are left is congested, or when neither has the current state. So it can when a leader's reads take about a second or more, one follower is log-only and the other lacks entries from before that one's tail. Such a catch-up goes before all others, though it waits a second for another shard's snapshot, and twice as long after each one that it has displaced in vain, and [the journal](writes-wait-for-a-catch-up.md#what-still-waits) says why it is waited for. If a log-only replica must pass on entries that have left its WAL, it sends about 256 KiB for each read and round trip, or less with little `memory`, and `status` may show no catch-up. On overloaded cores with stalling reads [that took minutes](tail-was-passed-on-a-segment-at-a-time.md). Bring the third back, or raise `catch_up_rate`, which does not speed that last case. Tests: `writes_resume_though_the_absent_replica_is_log_only`, and the others so marked in `crates/sim/tests/repair.rs`.
- `clocks-behind`: **Clocks that are far behind stop writes.** Request ids are refused while two of a shard's clocks are over an hour behind the client's. A minute is enough if the leader has heard no better clock since it started. [The client looks fast](wrong-clocks-stopped-writes.md). [Set the clocks](../../docs/operating/runbook.md#a-clock-is-wrong). Test: `beside_dead::two_replicas_whose_clocks_are_behind_resume_after_a_restart_too`.
- `clocks-ahead`: **Clocks that stay far ahead stop writes.** If all of a shard's clocks are ahead by over `request_id_window`, or two by over an hour more, a right client's writes fail as `EXPIRED_REQUEST_ID` after an hour or two. Two by over the window are enough if the leader has heard no better clock since it started. [The client looks slow](wrong-clocks-stopped-writes.md#clocks-that-stay-ahead). [Set the clocks](../../docs/operating/runbook.md#a-clock-is-wrong). Test: `right_ids_are_taken_while_most_clocks_stay_ahead`.
- `dates-repeat`: **Dates that come a second time are refused.** After all clocks step back by more than `request_id_window`, or were ahead together for over an hour or from the founding on, writes fail as `EXPIRED_REQUEST_ID` while the forgotten dates pass again. A fresh id [cannot then be told from a retry](wrong-clocks-stopped-writes.md#dates-that-come-a-second-time). [Wait for them to pass](../../docs/operating/runbook.md#a-clock-is-wrong). Test: `fresh_ids_are_taken_after_every_clock_has_stepped_back`.
- `slow-disk-beside-dead`: **A slow disk beside a dead node delays writes.** An election and a write take up to four syncs, or six if both disks that are left are slow. That can be over 5 s from syncs of about a second, and past 2 s [no Raft group keeps the 5 s](slow-disk-beside-a-dead-node.md). On ext4 a sync can take four of the drive's flushes: with flushes of 1.2 s, shards stalled for 5 to 7 s under a light load, and for 4 to 12 s at 2,000 writes/s, where the slow node also hands its shards over. With flushes of 1 s and a log of 8 MiB that had fallen behind, it was up to 13 s. Under heavy load, flushes of 0.8 s once cost 7.5 s. Replace the disk. Tests: `beside_dead::two_replicas_whose_syncs_take_up_to_two_seconds_resume`, and the fault `slow-voter`.
- `slow-reads-beside-dead`: **Slow reads beside a dead node delay writes.** If the only live follower applies less than it is sent, writes [wait for its reads](slow-reads-outgrew-memory.md#beside-a-dead-node) once its backlog is full. With reads of 50 ms and a load of 40,000 operations/s, half of 400 shards took no write for 7 to 11 s, until the fault ended. Bring the third back, lower the load, or replace the disk. Tests: `progress::writes_go_on_while_the_only_live_follower_applies_slowly`, and `slow-applier` in `make known-stalls`.
- `several-slow-disks`: **Several slow disks delay writes though no node is dead.** If two of a shard's disks are slow and its leader is cut off from the third, its leader is replaced, and the election waits for slow syncs. With syncs of up to 1 s that seldom takes over 5 s, and then up to 7 s. With up to 2 s it mostly does: [up to 9 s in the simulator](leadership-passed-round-slow-nodes.md#what-remains). If all three are that slow it seldom does. If the leader's disk or link stalls, syncs of up to 600 ms on both others [cost up to 7 s](ailing-leader-came-back.md#what-remains): over 5 s in up to half of the runs behind a cut, and now and then without one. Mend the link, or replace the disks. Tests: `slow_disks::two_slow_disks_beside_a_cut_stall_no_shard`, `slow_disks::two_slow_followers_replace_a_leader_whose_disk_hangs_behind_a_cut`.
- `half-alive-voter`: **Slow disks beside a voter that is half alive delay writes.** Two replicas whose syncs take up to 700 ms can need over 5 s after they return, if the third is heard but works badly. They [wait 2 s for its pre-vote](last-moment-image-outvoted-a-write.md#beside-slow-disks), since it may hold a write that they lack: up to 5.8 s in the simulator if it cannot hear them. If it loses 30% of its frames it still spoils a few elections: up to 6.1 s. If its frames take up to 1 s, a leader's restart mostly costs over 5 s with syncs of up to 300 ms, and [up to 7.3 s](last-moment-image-outvoted-a-write.md#waiting-longer-failed); with quick disks it now and then costs 5.5 s, and with syncs of up to 700 ms it has cost 19 s. A follower's restart can do the same, since its leader steps down and the distant voter may stand first. Stop that node, or replace the disks. Tests: `seeds::two_sound_voters_resume_after_a_restart_though_a_distant_one_stands_first`, `beside_dead::a_leader_that_restarts_resumes_beside_a_distant_voter`, `beside_dead::two_slow_replicas_resume_beside_a_voter_that_cannot_hear_them`, `beside_dead::two_slow_replicas_resume_beside_a_voter_that_loses_frames`.
- `long-link-beside-dead`: **A long link beside a dead node delays writes.** An election and a write take three round trips, which with the time to notice a death is over 5 s from about 700 ms each way. Beyond about 1 s [no fix is possible](distant-survivors-split-the-vote.md#what-remains). Under load, TCP's BBR can add two more, and the Go and Python clients 3 s, so it can be over 5 s from 450 ms. At 1 s it has been 9 s, and 15 for plain calls that were not retried. A new link adds its handshakes (10 s at 550 ms), and a replica that has fallen behind adds more (10 s at 460 ms and at 1 s, and 5.2 s for plain calls at 230 ms). Beyond a round trip of 30 s, or 10 s under TLS, two nodes get no link. If the third is a leader whose disk hangs while it is cut from one follower, up to 500 ms between the followers costs over 5 s in most simulated runs, and [up to 15.5 s](../runs/stall-search.md#a-hung-leader-beside-long-or-lossy-links). Bring the third back. Tests: `beside_dead::two_replicas_that_are_up_to_a_second_apart_resume`, `distant_followers_replace_a_hung_leader_that_is_cut_from_one_of_them`.
- `lossy-link-beside-dead`: **A very lossy link beside a dead node delays writes.** If the link between the two that are left loses half its frames, 11 simulated runs of 40 took over 5 s, and none at 30%. Real nodes stalled for up to 2.7 s with 15% of their packets lost, and 4.7 s with 25%, in three runs each. Mend the link, or bring the third back. Test: `beside_dead::two_replicas_whose_link_loses_half_its_frames_resume`.
- `delays-add-up`: **Delays add up beside a node that is dead or keeps crashing.** Syncs of up to 450 ms on the two that are left, with as long a link between them, cost over 5 s in one simulated run of 300, and 700 ms of each in one of 25. So did 280 ms of each, once in over 1,200, when a leader hung after it had left one follower behind. [An election and a write wait for each in turn](../runs/stall-search.md#what-remains). A hung leader beside links that take up to 200 ms and lose a fifth of their frames costs over 5 s in [one run of 25](../runs/stall-search.md#a-hung-leader-beside-long-or-lossy-links), if it is cut from one follower. Bring the third back, or stop it for good. Tests: `beside_dead::two_replicas_with_both_slow_disks_and_a_long_link_resume`, `slow_and_distant_survivors_resume_though_the_third_node_comes_and_goes`, `followers_on_lossy_links_replace_a_hung_leader_that_is_cut_from_one_of_them`.
- `slow-checkpoints`: **A leader with slow checkpoints can be replaced late.** One simulator seed of 3,000 took over 5 s where slow checkpoints came and went on a leader that was 2 s from one follower. It passes now, but [the cause is not known](../runs/stall-search.md#a-half-alive-leader-beside-a-slow-disk). Another, in which its link to one follower flapped, still fails. Drain that node. Tests: `seeds::a_leader_with_slow_checkpoints_and_a_distant_follower_is_replaced`, `seeds::a_leader_with_slow_checkpoints_and_a_link_that_flaps_is_replaced`.
- `borderline-leader`: **A leader whose links are on the edge of too slow can delay writes.** If its frames take up to about half a second and 2% are lost, its followers [give up on it and return to it by turns](../runs/stall-search.md#a-leader-on-the-edge-of-too-slow). Some shard of 90 then waited over 5 s in 2 simulated runs of 100, and so did one seed of 20,000 with no loss, whose leader also refused some writes. Drain that node. Test: `slow_nodes::a_leader_whose_links_are_on_the_edge_of_too_slow_stalls_no_shard`.
- `slow-leader-kept`: **A slow leader that is not replaced holds writes for seconds.** One on a narrow link is kept while its round trips stay under 1.1 s, however long its queue. One with slow reads is kept for up to 3 s after a shard is held up, if other reads end meanwhile. In [the simulator](../runs/stall-search.md#seeds-that-failed-in-the-last-runs) such shards took a few writes, but one that was sent 3 s after the fault was not answered by 5 s. One whose link let its beats through, but dropped most entries or acknowledgements, committed nothing for 5 s. Drain that node. Tests: `seeds::a_leader_whose_link_carries_little_but_beats_is_replaced`, `seeds::a_leader_whose_narrow_link_carries_small_frames_in_time_holds_no_write`, `seeds::a_leader_whose_reads_are_slow_but_keep_ending_holds_no_write`.
- `crawling-candidate`: **A deposed leader on a crawling link can delay the next election.** If it has the longest log and a voter restarts just as it is replaced, [it stands again and cannot win in time](../runs/stall-search.md#a-deposed-leader-on-a-crawling-link). One simulator seed of 6,000 took over 5 s, at 2 KiB/s. So did one in which it was a follower, at 512 bytes a second, and both others restarted: it also kept them apart for nearly 3 s, as in the next entry. In [a third](../runs/stall-search.md#seeds-that-failed-in-the-last-runs) it held no more, but had asked for pre-votes first, and the others waited for it: 6.5 s. Stop that node. Tests: `seeds::two_sound_voters_do_not_wait_for_a_candidate_behind_a_crawling_link`, `seeds::two_sound_voters_elect_a_leader_though_the_last_one_holds_more_behind_a_crawling_link`, `seeds::so_do_two_that_restart_beside_a_follower_that_holds_more_behind_one`.
- `crawling-witness`: **A witness on a crawling link can keep out a node that has restarted.** While frames of the old process are still reaching it, it says that the node runs twice, and the others do not admit the new one. At 512 bytes a second [that lasted 4.1 s](../runs/stall-search.md#seeds-that-failed-in-the-last-runs) in one simulator seed, and writes resumed after 6.4 s. Stop the slow node. Test: `seeds::a_node_that_restarts_is_admitted_though_a_witness_still_hears_its_old_process`.
- `distant-leader-deposed`: **A short pause can depose a distant leader.** With frames that take up to 1 s, a pause of 500 ms cost an election in 2 simulated runs of 60. That is [the price of noticing its death sooner](distant-survivors-split-the-vote.md#more-round-trips-than-three). Test: `a_distant_leader_that_pauses_for_half_a_second_is_kept`.
- `large-write-blocks`: **A large write on narrow links holds up other writes.** They wait until it has crossed, which for 1 MiB is over 5 s below 1.7 Mbit/s. Several in a row add up: at 2 Mbit/s, under more of them than the link could carry, a small write waited for over a minute. One that takes over 30 s deposes its leader at each retry. They also wait, for up to 30 s, if only the leader's link is narrow but another node's was as narrow under 2 s before, or two leaders' were within a minute. A run of large writes has also cost over 5 s at 8 Mbit/s, where the leader's disk was slow by turns and it was elected again. [What remains, and why](large-write-deposed-every-leader.md#what-remains). Write smaller values. Tests: `a_small_write_does_not_wait_for_a_large_one_on_very_narrow_links`, `a_leader_whose_link_is_too_narrow_is_replaced_though_the_last_one_was_so_a_moment_ago`, `seeds::a_leader_whose_narrow_link_is_full_of_large_writes_and_whose_disk_flickers_is_replaced`, `seeds::a_small_write_does_not_wait_for_a_run_of_large_ones_on_the_only_useful_link`.
- `last-slow-link`: **Small calls can wait behind a large one on a client's last, slow link.** If a client reaches only one node, at 4 Mbit/s, and writes and reads 1 MB, its other calls wait 2 to 4.4 s. In one run of 43 the Rust client's [waited 6.5 s](small-calls-waited-on-a-last-slow-link.md). Mend the links, or write smaller values. Test: the scenario `slow-link-and-cut`.
- `large-write-restarts`: **A large write on a narrow link to its node may start again.** It fills the link, so the node seems lost, and the client sends it to another from the start, perhaps until it times out. Go and Python [do so now and then](large-write-went-from-node-to-node.md#what-stays-open), and Rust if the link queues for seconds. Write smaller values, and retry with the same request id. Test: the scenario `narrow-link`.
- `rules-never-apply`: **Rules may never apply after a recovery that forgot a restore.** If the directory is recovered from nodes that all missed a restore, or earlier recoveries, shards that have had no rule for maximum ages [take none](restore-ended-under-old-rules.md#what-stays-open), and `max-age` times out. The same can happen in a cluster that is restored from that one's backup. No record is lost. Set again any rule that has been forgotten, then run `recover` with the highest `--epoch` that a restore or recovery printed. Test: `backup::a_first_rule_is_taken_though_the_directory_has_gone_back_to_before_the_restore`.
- `restore-never-ends`: **A restore may never end after the directory has been recovered.** If it was interrupted, and the recovered directory lacks one of the backup's rules for maximum ages, [every further run fails](restore-ended-under-old-rules.md#a-restore-and-a-recovery-that-wait-for-each-other) with `cannot copy the maximum ages`. The backup is unharmed. Found a new cluster, and restore into that. Test: `backup::so_it_can_after_the_directory_has_been_recovered`.
- `copy-on-tight-disk`: **A large shard on a tight disk may never be copied.** On a disk that is [under pressure for space](../../docs/internals/engine.md#space), a shard's copy begins again whenever what it has yet to read, and has been rewritten since it began, takes over an eighth of the room. If the shard is always rewritten that fast, its refill or move never ends, its scrub is skipped, and a backup fails after ten tries. Writes go on, since [one of the two must give way](old-view-stopped-compaction.md#a-copy-on-a-tight-disk) while a copy shows a single moment. Make room, or raise `catch_up_rate` or `--rate`. Test: `a_slow_copy_on_a_tight_disk_ends_some_time`.
- `burst-passes-log-cap`: **A burst to many shards can take a small log over its cap.** A follower that pauses for half a second can [log up to 16 times `checkpoint_bytes` at once](log-outgrew-its-cap.md#a-burst-to-many-shards), which may be twice `log_cap`. With the default settings it is an eighth at most. Keep `log_cap` at 64 times `checkpoint_bytes` or more. Test: `resources::what_a_paused_follower_missed_in_many_shards_fits_in_a_small_log`.
- `refusals-after-surge`: **Refusals can come back after a surge.** The row cache stays smaller for as long as the load goes on. So nodes whose cores were nearly full before a surge [can refuse part of that same load](surge-took-the-rows-memory.md#what-stays-open) for minutes after it: 13,000 requests of 9 million in one run. Leave cores and `memory` to spare. Test: `surge::a_load_that_was_served_before_a_surge_is_served_after_it`, in `make known-stalls`.
- `refill-outruns-compaction`: **A fast refill can outrun compaction.** On a quick disk nothing holds it back, so the node can reach a debt of 1 and take no entries. A shard that needs it meanwhile would wait. [In a model](refill-outran-compaction.md) of 48 GiB that lasted up to 24 s with checkpoints of 8 MiB at 250 MiB/s, and never happened with 128 MiB. No real node has shown it. On a large node with little `memory`, lower `catch_up_rate`. Test: `resources::so_does_one_on_a_quick_disk`, which is given its debt.
- `drain-waits`: **A drain waits while both other disks ail.** A drained node keeps leading a shard whose other two voters both take about a second or more over a read or sync every few seconds, since [they would serve it worse](ailing-leader-came-back.md#a-drain-beside-two-that-ail). So `drain` does not end, and a decommission can wait too. Writes go on, and a graceful stop still ends. Lower the load, or replace one of those disks. Test: `progress::a_drain_ends_beside_two_disks_that_ail`.
- `restart-of-all`: **A restart of every node uses most of the 5 s.** With 30 nodes on busy cores, writes resumed after up to 7.9 s. If one node stays away and another was far behind, [several waits follow the start](../runs/late-resumptions.md#a-power-loss-on-all-with-one-behind): three nodes on idle cores took about 3 s, and once 5.1 s. Leave [cores to spare](../../docs/operating/scale.md), and start all nodes. Tests: `late_resumptions::so_they_do_on_slower_disks`, and `kill-all,power-loss-all` in `make known-stalls`, which is not part of `make test`.
- `slow-replay`: **A catch-up beside a busy disk may last as long as the load.** A log-only replica that reads its tail back more slowly than its shard is written to stays log-only, since no writer is slowed for it. If its leader dies meanwhile and the third is behind, [writes may wait for that replay](a-replay-never-ended.md#writes-waited-for-those-shorter-reads): 7 s with reads of 900 ms. And a snapshot's reads wait for the disk one by one, beside those of scrubs. On drives that took 10 ms or more for a read, with `memory = "128 MiB"`, 200 MB took over 90 s. When all three took up to a second, some shards [took no writes for 97 s](snapshots-read-the-disk-many-times-over.md#what-remains). Lower the load, raise `memory` and `scrub_interval`, or replace the disk. Tests: `a_voter_that_reads_its_tail_more_slowly_than_it_is_written_becomes_complete`, `writes_do_not_wait_for_a_slow_replay_when_the_leader_dies`, and the run with `-heals-late` in `make known-stalls`.
- `large-node-returns`: **A large node that has just returned is slow to stand in.** With 40,000 shards, two cores a node and 50,000 writes/s, writes resumed after up to 7.1 s when one node fell silent a second after another returned. [The survivor holds 20,000 elections](../runs/late-resumptions.md), and waits up to 2 s before a rebase. In later runs on idle cores the shards took 4.3 to 5.3 s, and plain calls that were not retried 5.7 to 7.5. Leave cores to spare. Tests: `late_resumptions::so_does_one_that_is_both`, a scale model with those two delays put in, and `pause-as-another-returns` in `make known-stalls`.
- `unexplained-delays`: **Writes have resumed late for no known reason.** Once each: after 5.4 s in a power loss on all nodes, 7 and 11 s in a rolling restart on busy cores, and 5.5 s on one shard in a storm of retries, with no fault. [Later runs](../runs/late-resumptions.md) were late only on cores so overloaded that a node took seconds to start. Leave cores to spare. Test: `power-loss-all,rolling-restart,crawling-link` in `make known-stalls`.

No test shows the last, and the one before it shows only in a model that is given its delays. Their runs on real nodes are not part of `make test`, and deal the same kinds of fault under another load than the one that showed them. So far they have passed,
and so have [those faults in the simulator](../runs/late-resumptions.md#in-the-simulator), which charges no time for work.
