# After a crash while giving up damage, the same code did nothing, or the list grew

**Found by** an independent test of [the earlier fix](giving-up-damage-lost-more-than-it-listed.md), on one real node that was killed in mid-run. The manual says that the same code then takes the work up again.

1. If the damage was a sector that could not be read, the same command said that it knew of no damage, exited with 0, and deleted the accepted list.
2. If the shard had saved its drops, the code was refused. The new list had "all of" each partition in place of its keys, so the only way on was to drop intact logs too.

**Causes.** The engine remembers an unreadable sector only until it restarts. The earlier test hid that, since it flipped a bit and ran a purge before it listed again.
And a partition was lost whole if the hole might hold a copy of any of its marks. The first attempt's own drop of the keys is such a mark.

**Fix.** The file `giving-up` also has the holes' keys, and every listing looks there too.
A mark that drops keys no longer counts. If its copy is lost, the drop of all the partition's keys hides whatever it hid. So a partition that once had a prefix dropped now keeps its logs at the first attempt too.

**Tests.** `after_a_crash_the_same_code_finds_an_unreadable_sector_again_by_itself` in `bad_sectors`, and `a_restart_after_the_keys_were_dropped_finds_the_same_losses_and_spares_the_logs` in the shard's `losses`.

**Cost.** None. No release has written the file.
