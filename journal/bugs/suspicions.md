# Suspicions, proved or dismissed

Reviews of `d949b89` raised these from reading alone. Each was then tried, or traced through the code.

| Suspicion | Verdict | Evidence or test |
|---|---|---|
| `Watches::remove` is linear, so many followers leaving one shard cost quadratic time on the host's thread | Real, and fixed | Measured once on a busy machine, by timing `remove` for every watch of one shard, each on its own partition: 1,000 took 20 ms, 10,000 took 2.3 s and 20,000 took 9.7 s. With an index by ticket: 0.6, 15 and 40 ms. No test asserts speed |
| Python's `close()` between two attempts raises a plain `Error` for a write that is in doubt | Real, and fixed. A moment later it raised gRPC's `ValueError` | `test_a_write_in_doubt_stays_in_doubt_when_the_client_is_closed`, `test_a_call_that_races_with_closing_raises_our_own_error` |
| The same in Go | Dismissed | `do` returns its doubt along with `ErrClosed`. `TestAWriteInDoubtStaysInDoubtWhenTheClientIsClosed` passed before any change |
| The same in Rust | Dismissed, by reading | There is no `close`, and a call keeps its client alive. If the runtime stops, `Client::call` says "not applied" only of a request that never entered the queue, and `Interrupted` of any other |
| The Go client always sends `flotilla-no-forward`, so it lacks the relay that the architecture describes | Real, and [since fixed](../decisions/client-routing.md) | `withHeaders` set it on every call. Another review cut the client off from one node of three, and a third of the shards failed for all 20 s, in three runs of three. The clients' scenario `cut-from-one` now shows that it has them forwarded |
| A critically full follower gets no catch-up, so if another replica then fails its shards take no writes, deletes included | Real, and [still open](full-disk-beside-a-dead-node.md). It costs time and no data: the shard resumes once the disk has room or the other replica returns | `writes_resume_though_the_disk_of_the_replica_that_is_behind_is_critically_full`, which is marked |
| A peer is heard only at the end of a frame, so on a slow link one large frame looks like a failure | Real, and [since fixed](large-write-deposed-every-leader.md). One write of 200 KB at 100 KB/s deposed a healthy leader | `known_stalls::one_large_frame_on_a_slow_link_is_not_taken_for_silence` |
| A round trip of over a second keeps elections from ending, as a slow sync does | Real, and [partly fixed](distant-survivors-split-the-vote.md). With delays of up to 3 s each way there was no leader in 30 s. Now there is one after 10 to 26 s | `known_stalls::an_election_ends_though_a_round_trip_takes_seconds`, and the marked story after it |
| Reverting a virtual machine with its memory keeps the boot id, so none of the safeguards is sure to see it | Real, and **partly fixed**. A witness now convicts it, unless it restarts or writes 65,536 batches before it meets one. Neither setting helps: see [disks.md](../../docs/operating/disks.md#what-is-safe) | `a_machine_that_is_reverted_with_its_memory_cannot_count_its_way_past_a_stamp` failed before the fix. It copies the gate's memory; no real machine was reverted |

## Later ones

These came from reviews of `9b97dd3`.

| Suspicion | Verdict | Evidence or test |
|---|---|---|
| Batches that each guard 16 MiB stall a shard | Real, and [fixed](guards-stalled-a-shard.md) | `a_flood_of_batches_that_read_much_holds_up_no_other_write` |
| A new connection is adopted while the old session's frames are held | Real, and [fixed](distant-nodes-closed-each-others-links.md) | `frames_of_an_old_session_are_not_sent_on_a_new_connection` |
| `backup` times out on gigabytes of trimmed records | Real, and [fixed](backup-timed-out-on-trimmed-records.md) | `a_chunk_of_a_snapshot_does_not_wait_for_all_that_was_trimmed_to_be_read` |
| `cert` does not sync its folder | Real, and [fixed](cert-did-not-sync-its-folder.md) | `a_revocation_is_on_disk_when_cert_returns` |
| Some changes to the map leave a shard's target short of three nodes | Not reproduced | It showed in 3 of 106,000 random histories, which were not kept. In 150,000 new ones, from up to seven founders and with no limit on disks, every target had three nodes that hold replicas, or all that there were |
| Two compactions of a gigabyte keep the small ones waiting during a refill, until writes are refused | Dismissed in a scale model, where a third thread hardly helped. But there [a fast refill outran compaction](refill-outran-compaction.md), which is **open** | The marked `resources::a_refill_on_a_quick_disk_waits_while_compaction_is_far_behind` |
| One shard took no write for 5.5 s in a storm of retries | Seen once. One more run, at 3.3 times the capacity, stalled for 0.75 s at most | No test shows it |
