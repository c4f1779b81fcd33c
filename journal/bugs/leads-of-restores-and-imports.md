# A restore undid a drop, another claimed shards that it could not fill, and a ledger outgrew its key

**Found by** an independent test, as [leads](../runs/independent-check-of-format-6.md#leads).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A partition that was dropped during `restore --partition` came back whole | The drop took the progress key, so the command found an empty partition, and began again | A run that has taken part fails if it then finds the partition empty | `a_restore_that_is_running_does_not_undo_a_drop` |
| A backup of format 6 left a cluster of format 5 serving nothing | Only the nodes checked a chunk's format, after every shard had been claimed | The command learns the format as it verifies the backup, and compares it first | `a_backup_of_format_6_is_refused_by_a_cluster_of_format_5_before_any_shard_is_asked` |
| By reading, an import into one log failed at about its 9,000th part | Each part adds two lines to one key, which every batch rewrote | Beyond 1,000 lines they move to a page that never changes, in the same guarded batch | `no_key_grows_with_the_number_of_parts`, and the import's model, whose pages hold a few lines |
| `status` showed nothing amiss while an interrupted restore kept every shard from serving | The shards had leaders | It counts them as `restoring`, and says what to do. As `leaderless` they would have invited a `recover` | The first interruption in `backup.rs` |
| A stream lost its records 12 s after a read had renewed its TTL of 20 s (GC1) | The gateway served it once its `config` was in, and the restore's last step then gave it the backup's TTL | A stream with a TTL gets 503 until the restore has ended. At first one could still be made meanwhile, and expired under its readers (KB5), so its `PUT` gets 503 too | `a_stream_is_not_renewed_while_a_restore_has_yet_to_give_it_its_ttl` |
| Once 0.2 had imported a room's keys, a later part that repeated a line was refused for good (GC6) | The runs of 0.2 have no time, so no file counted as later than all | They are passed over, since the ledger has none of their lines to compare | `keys_that_release_0_2_imported_are_neither_put_again_nor_taken_for_a_later_parts` |
| From a machine whose clock was a day behind, `restore --partition` gave a day's records an older one's time (KB1) | It took them for dated in the future. Until ids were redated, the refusal of its id had stopped it | Before it changes any time, it learns the shard's from the refusal of an id | `a_restore_from_a_machine_whose_clock_is_behind_keeps_the_records_times` |

A part whose keys are just those that 0.2 imported was still taken for a rerun, and is [now refused](../decisions/import-parts.md). That release kept neither a name nor a time for keys, so a rerun and such a part leave the same ledger, and only one may undo a live write.

**Cost.** Each request for a stream with a TTL takes one more get. A run of an import reads one more key for each 500 earlier parts. A restore of format 6 asks for `status` once.
