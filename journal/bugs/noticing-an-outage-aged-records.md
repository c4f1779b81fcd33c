# The time that it took to notice an outage aged records

**Found by** an independent test (L9). The journal had it as [what was left](outage-aged-records.md) (J43).

**How it showed.** Both followers were paused for 2 s, again and again. A record with a maximum age of 8 s was gone after 5.6 s with a majority, and in another run after 3.6 s.

**Cause.** A shard's time stopped only once a peer had been silent for 750 ms, and that much counted in every outage.

**Fix.** When the measure stops, it takes back the time since a majority, and the leader, were last heard. If commands have counted that already, the same leader's later ones count less.
A leader also counts nothing while a majority has missed a heartbeat, since its successor would know of no such debt.

**What still counts.** What no node can tell from a working shard: a silence that ends before anybody is given up on or has anything to stamp, and a disk that hangs between two of an idle node's test syncs.
And up to two heartbeat intervals, 250 ms, if writes were stamped in them and another leader commits those.

**Test.** The story `the_time_that_it_takes_to_notice_each_outage_ages_no_record`.

**Cost.** Each outage or crash of a leader can make things up to three heartbeats later still, since an idle link shows no more exactly when it last worked.
A shard that has a leader for only moments between its outages does not age at all. A replica is 8 bytes larger, and a write tests one more flag.

## Outages that end before a peer is given up on

**How it showed.** In the simulator both followers were paused for 400 ms in each second. A record with an age of 30 s went after 27 s with a majority.

**Cause.** A replica took back a silence only if it looked at its measure during it. An idle one looks about once a second, or once an hour.

**Fix.** A node keeps each peer's last 64 silences of over two heartbeats. When a replica next looks, it takes back the time in which those left no majority.

**Tests.** The stories `outages_that_end_before_a_peer_is_given_up_on_age_no_record` and `silences_of_one_follower_at_a_time_delay_no_expiry`.

**Cost.** A loaded machine whose heartbeats come over 250 ms apart looks just the same, so data expires later by the time for which a majority's did. A write compares one more number.

**Not taken.** Visiting every replica after each silence would cost 13,000 visits for a hiccup. A sum for each peer needs no list, but cannot show whether two silences overlapped.

**No whole fix exists for `brief-outages-age-records`.** An idle leader is cut off between two heartbeats in one run, and not in another. Every node gets the same messages at the same times.
Counting none of the time between heartbeats would stop all expiry. It is now [a documented limit](../decisions/limits-that-lose-nothing.md), and the story is `outages_that_miss_no_heartbeat_expire_no_record_before_its_age`.

## Three that left a trace, and still counted

A review pointed them out. The first and last were then shown in the simulator.

| Case | Fix | Test |
|---|---|---|
| Silences before a peer's last 64 | Every 32nd makes all replicas look | `hundreds_of_brief_outages_in_a_row_age_no_record` |
| Those before its link was last made | A new link keeps them, and adds the time for which the peer was down | `a_new_link_keeps_the_silences_of_the_last_and_adds_the_time_between_them` |
| A pause of the node itself, of under 750 ms | Any of over two heartbeats is left out | `brief_pauses_of_the_leader_age_no_record` |

**Wrong guess.** A story for the second passed without the fix. A broken link makes every leader look, and with one shard that is over before the new link is up. So its test is of the list alone.

**Not taken.** Folding old silences into a sum loses when they were, and so whether two overlapped.

**Cost.** A visit to every replica for each 32 silences of a peer. A node that is starved for over 250 ms at a time ages nothing meanwhile.
