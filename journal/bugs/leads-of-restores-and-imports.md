# A restore undid a drop, another claimed shards that it could not fill, and a ledger outgrew its key

**Found by** an independent test, as [leads](../runs/independent-check-of-format-6.md#leads).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A partition that was dropped during `restore --partition` came back whole | The drop took the progress key, so the command found an empty partition, and began again | A run that has taken part fails if it then finds the partition empty | `a_restore_that_is_running_does_not_undo_a_drop` |
| A backup of format 6 left a cluster of format 5 serving nothing | Only the nodes checked a chunk's format, after every shard had been claimed | The command learns the format as it verifies the backup, and compares it first | `a_backup_of_format_6_is_refused_by_a_cluster_of_format_5_before_any_shard_is_asked` |
| By reading, an import into one log failed at about its 9,000th part | Each part adds two lines to one key, which every batch rewrote | Beyond 1,000 lines they move to a page that never changes, in the same guarded batch | `no_key_grows_with_the_number_of_parts`, and the import's model, whose pages hold a few lines |

**Cost.** A run of an import reads one more key for each 500 earlier parts. A restore of format 6 asks for `status` once.
