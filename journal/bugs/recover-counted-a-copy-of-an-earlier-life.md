# `recover` waited for ever for a copy of an earlier life

A search of repeated disasters in the simulator found it. A last copy was salvaged and rescued, so its replica kept its id in a new life. Later its node was restored
from a backup from before all that, a second disk was lost, and the third replica was log-only.

That replica took the restored one for lost, since its life was another, and held no election. `recover` compared only ids. It saw a majority that could
pass the tail on, and so left the shard down at every run.

It now counts a replica as a voter only in the life that the other one knows. That costs nothing.

Test: `recover::a_copy_from_before_its_own_salvage_does_not_keep_a_shard_from_being_recovered`.
