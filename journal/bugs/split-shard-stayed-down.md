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
That costs the election a sync, and made the story of a vouch on disks of 700 ms too late. So it was first left out if the node's last sync took over an eighth of `disk_stall_after`.

**Not chosen.** Letting the later term win unaided, since both sides hold acknowledged writes.

**The tests.** `a_shard_can_be_recovered_once_an_image_that_split_it_has_gone`, and `the_node_that_was_away_keeps_the_writes_that_a_false_vouch_gave_up`. Every simulated run now checks that no replica reports a split unless the story allowed one.

**The cost.** A comparison for each append that leaves the fast path. Terms jump at a vouch, which deposes any leader that the shard still has, and makes each later entry up to two bytes longer.

## On slow disks, and after the log has moved on

**Who found it.** A review, and the simulator then showed both.

**How it showed.** With syncs of 700 ms, two leaders acknowledged writes in one term. And if the WAL no longer reached back to the split, A was sent a rebase or a snapshot. Those name only an entry beyond its log, so its copy went without a word.

**The fix.** On a slow disk the leap now waits for the election. A candidate asks for the far term at once, which costs nothing. A voter that is asked for a near term leaps then.
A log remembers where terms leapt, for 32 more terms, in the history that checkpoints already store. Before a snapshot or a rebase, the leader sends an empty append after each such entry, and the follower's usual comparison finds the split.
A fenced replica takes no snapshot under its own id. No stored or sent format changed.

**What failed.** Leaping at once on every disk, and winning the sync back by asking for a rebase sooner. The story on disks of 700 ms still took over 5 s, with another seed.

**The tests.** `the_split_of_a_false_vouch_is_noticed_on_a_slow_disk_too` and `the_split_of_a_false_vouch_is_noticed_after_the_log_has_moved_on`.

**The cost.** If a vouched node's disk is slow and its peer stands first, the election takes another round, of two syncs. A replica keeps up to 32 more terms, of 16 bytes each.

## What it does not do

The false vouch still serves old values until A returns, and `recover` keeps only one history: `false-vouch`.
A's copy went unnoticed if the leader no longer knew of the leap: after 32 terms, or if it was itself made from a snapshot or rebased. From format 7 on [the shard's state keeps the last 16](../decisions/leaps-and-skips.md#the-leap-of-terms).
It also went [if its shard had been rebuilt elsewhere, or that one append was lost](lost-writes-went-unannounced.md), or [if a slow node restarted between its vouch and the election](restart-forgot-a-leap.md).
