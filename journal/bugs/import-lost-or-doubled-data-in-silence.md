# Seven faults of `import`

Independent tests found them. All but the one about the future ended with status 0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The first file grew by a line and was run as `--part 1`. A removed member came back | The first file was known only by the hash of all its lines | Parts 0 and 1 do not follow a file without `--part`, unless `--after` says so | `the_first_file_is_not_put_again_when_it_is_given_a_name` |
| 200 keys that were not UTF-8 became 73 | `key_base64` was ignored, and the lossy text used | It is read, as are those of logs and partitions | `names_that_are_not_utf_8_keep_their_bytes` |
| Two keys of a UTF-16 file became one | The decoder replaces half of a surrogate pair, and has no strict mode | The bytes are checked on their way to it | `half_of_a_character_in_utf_16_is_refused_at_its_line` |
| An imported stream kept its records for good | `alive` was put with no TTL | Once every line is in, it gets the lifetime in `config` | `an_imported_stream_expires_with_its_records` |
| A stream with no `config` lost its producers, and a retry was appended twice | If its keys came first, the shard took it for ended at the first record | From format 8 an import's record does not end it | `an_import_keeps_the_keys_of_a_stream_with_no_config_that_came_before_its_records` |
| A record dated 40 s ahead stopped the import halfway | The check allowed a minute, and the shard nothing | The shard is asked about the latest time first, by a batch that cannot apply | `a_file_with_a_time_that_the_servers_have_yet_to_reach_is_refused_whole` |
| `x y z`, and then a part that began with `y` at the same time, gave `x y z y w` | The ledger had only the last line's hash | It has those of up to 100 more of that time, and beyond that refuses | `a_part_is_refused_if_it_repeats_any_of_the_records_that_share_the_last_time` |

Keys that merely began with `flotilla/restore` were also left out as bookkeeping. Now only that very key is.

**What was rejected.** The shard could give `alive` its TTL as the keys arrive. A short TTL would then end the stream while its records were still coming. Reading the log to find an overlap would bring back a record that had since been erased.

**Cost.** One failing write for each import, and a read and a write for each stream. A rerun renews a stream's TTL. A new part that begins at the very time at which a part of release 0.4 ended is refused, since that ledger has no such hashes. Its message says how to go on.

**A test that the fix outdated.** The model of histories required that over 600 of 1,200 were imported whole. Its values repeat on purpose, so finding an overlap anywhere in the last millisecond refuses more of them, and 596 were left. It now also counts the refusals that it can itself explain by such a record, which are 63, and requires over 650 together, and no fewer whole than now. A part after a file with no number is numbered from 2, since 1 is refused.
