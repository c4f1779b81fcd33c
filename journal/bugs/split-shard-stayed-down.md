# A split shard had a leader, took no writes, and passed for healthy

**Who found it.** A review, J20, after [an independent test of clones](../decisions/clones.md#a-witness-that-falters).

**How it showed.** B's image was falsely vouched for while A was away, and B and C committed other entries than A had. When A returned, C led with A's vote, nothing was committed, nothing was logged, and `recover` saw a majority.

**The cause.** Raft takes a committed prefix for granted. A answered each append with its own commit index, without comparing terms. Had C's log been that long, C would have counted A for entries that A never held.

**The fix.** A replica compares the sender's entry with its own, at an index that both know to be committed. If they differ it fences itself and logs why. It keeps its copy, in quarantine, and `recover` finds no majority.
That uses only the record of a fence, so it works in format 5 too.

**A wrong guess.** The review proposed any conflict at or below the follower's commit index. But a pre-vote can teach a replica a commit of a later term without raising its own, and the deposed leader may then still send it something else. That would fence a sound replica.

**What the first fix missed.** An independent test found this too, as DC3. On real processes the image had forgotten a vote as well, so both histories had a leader in term 4. Their entries then looked the same, nothing was logged, and C went on with a state that differed from A's.
So a replica that is vouched for before its peers have reported now skips 1,024 terms, and a random number up to 16,384 more.
A constant came first, and an independent test (OB2) vouched twice for one image and reached the same term. Two draws can still meet, about once in several thousand. Some seeds of the story forget a vote, and some vouch twice.
That costs the election a sync, and made the story of a vouch on disks of 700 ms too late. So it is left out if the node's last sync took over an eighth of `disk_stall_after`, and a split can then still go unnoticed.

**Not chosen.** Letting the later term win unaided, since both sides hold acknowledged writes.

**The tests.** `a_shard_can_be_recovered_once_an_image_that_split_it_has_gone`, and `the_node_that_was_away_keeps_the_writes_that_a_false_vouch_gave_up`. Every simulated run now checks that no replica reports a split unless the story allowed one.

**The cost.** A comparison for each append that leaves the fast path. Terms jump at a vouch, which deposes any leader that the shard still has, and makes each later entry up to two bytes longer.

**What it does not do.** The false vouch still serves old values until A returns, and `recover` keeps only one history: `false-vouch`. A snapshot shows no conflict, so A's copy still goes if it is sent one first, or if its shard has been rebuilt elsewhere.
