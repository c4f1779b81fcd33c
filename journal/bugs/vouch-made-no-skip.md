# A vouch made no skip beside a node that had stayed up

**Who found it.** An independent test, by reading.

**How it showed.** In the simulator, a node was vouched for while the third had stayed up, and the shard's numbers did not skip, though the manual says that they do after any vouch.
They did leap, by 2^17 for each term that the vouch passed over. So a number could be given twice only if the lost history had taken over 2^27 of them.

**The cause.** The third node's process was continuous, and passed that on. That shows that the group has not gone back as a whole, but not that the other two had not gone on without it.

**The fix.** A leader whose term is a leap beyond its log's last gives up its continuity, and so skips. If it is deposed first, the next leader either holds that skip or has the same leap before it.

**The test.** `a_shard_skips_after_a_vouch_though_another_of_its_nodes_has_stayed_up`.

**The cost.** Every vouch now takes one skip from each shard that waited for it.
