# Bugs that lost data, gave a wrong answer or hung

| What | How it was found | Regression test |
|---|---|---|
| A replica that applied a change of membership while leaderless never campaigned, because the visit had already decided that no quorum was in reach. A rescued directory hung | Real processes | `recover::a_lone_survivor_carries_on_and_reuses_no_position` |
| A node still reading its log reported that it had no replicas, so `recover` chose to start the directory afresh beside its survivor | Real processes | The same test, which runs `recover` right after the survivor starts |
| `status` called a group whole during the joint step from two voters to three. Killing an old voter then stalled it. The cause was inferred from one failure | Real processes | `recover::two_emptied_disks_are_refilled_from_the_third_only_on_an_operators_word` |
| A leader with too few voters in reach, just after a change of membership, refused writes as "disk full", which clients do not retry. The cause was inferred from one failure | Real processes, repeated | `membership::a_cluster_grows_to_twelve_and_shrinks_to_six_through_crashes`, which meets it only by chance |
| Racing inits founded a cluster only on a node that nobody named in `--join`, and the others waited for ever | Real processes, repeated | `founding::an_outbid_init_that_founded_only_a_node_that_nobody_names_is_finished_too` |
| Strict rejoin, as designed, took its peers' reports one at a time, and both could miss a write that was committed between them | The model checker, before any code | `every_rule_is_needed` in `crates/witness/tests/model` |
| With `strict_rejoin` on every node, the peer whose return convicted an old disk then waited for that disk for ever | The simulator | `disks::strict_rejoin_makes_a_rollback_safe_without_a_witness` |
| One flipped bit in the kind of a manifest record made RocksDB spin for ever while opening, so the damage was never reported | Flipping bits at 500 places in each of the engine's files | `rocks_damage::a_manifest_record_that_looks_recycled_does_not_hang_the_open` |
| A trim gave no space back when over 256 MiB of newer records lay before it, because RocksDB's optimised compaction stopped early | Trimming a 2.4 GB log | `rocks_space::trimmed_records_give_their_space_back_from_behind_many_newer_ones` |
