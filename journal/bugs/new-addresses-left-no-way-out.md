# If every address changed there was no way out, and the message advised emptying the disks

Superseded in part by [A history has a name](../decisions/names-of-histories.md), which keeps two histories apart by one rule.

**How it showed.** Every node exited, and said to advertise the old address or start with an empty directory. The second destroys the data.

**Cause.** A seat is tied to its address, and replacing a node needs a majority. The message was written for a clone.

**Fix.** [The guide](../../docs/operating/operations.md#when-addresses-change) now has a way out that loses nothing: the old addresses in a network namespace, a backup and a
restore. The message points there. Every other message that advises `init`, a restore or a new directory now says what that gives up.

**Test.** `mishaps::a_cluster_whose_every_address_has_changed_is_moved_as_the_guide_says_and_loses_nothing`, with loopback addresses in place of the namespace.

**Why a node cannot take a new address unaided.** Clone every disk of a running cluster, as for a test, and start the clones at new addresses where they cannot reach the
originals. They hold the same bytes, flags and silence from the old addresses as a cluster that has moved. If the second serves, so does the first, as the same cluster in the
same epoch, and any client that reaches both is given two histories. Today the address is what refuses every such clone. So a move needs an operator's word.

## `--moved-from`

That word is now a flag that names the node's old address, so it does nothing at later starts, nor in a clone that is made afterwards. `control/moved.rs` says how the seeds make the new map. The way out above remains for a cluster that has also lost a node.

| Option | Verdict |
|---|---|
| Nodes dial new addresses under their old names, until the directory has committed the change | They would serve in the old epoch meanwhile, and certificates would not match |
| A command rewrites each stopped directory | Each node has its own version of the map, and whichever started first would make the directory go on from a stale one |
| A command collects the maps, and hands out the new one | One more command, whose rerun after an interruption must agree with its first run. A map that follows from the addresses alone needs no coordinator |
| A bare `--moved` | It would stay in unit files, and let every later clone through |

**Tests.** `mishaps::a_cluster_whose_every_address_has_changed_serves_again_on_its_operators_word`, `a_clone_that_is_said_to_have_moved_takes_no_seat_in_a_cluster_that_has_not`, and that in `moved.rs`.
The first replaces a marked test that asked for the same with no word from the operator, which the two runs above rule out.

An independent test (OB5) found that a node which later went back to an image from before the move exited at every start. It is now refilled, like any disk that an epoch has superseded.

It also found (OB8) that a disk from when the cluster had one node made the new map alone. No map is now made while a node that answers has a later one. Nor until every seed of every live node has answered (`no_node_moves_before_its_seeds_have_answered`).
If that disk's node names no other seed, and nobody has asked it yet, it hears just what a real cluster of one would, and must move: `old-seed-moves-alone`.

And (OB7) a dead node was left behind even if its shards waited for it. It now moves if a live node names it as a seed. If it answers, has replicas and is nobody's seed, no map is made, and the log says what to do
(`a_dead_node_that_still_has_replicas_moves_with_the_others`).
Another independent test (GD1) showed that two dead nodes which shared a shard stranded it, with every disk sound. So no map is made either while it would leave two of a shard's holders behind, whether or not they answer (`no_move_leaves_most_of_a_shard_on_dead_nodes`).
If both are really gone, `recover` must first be run at the old addresses.

An independent test then tried host names. A dead seed is known only by the address that it advertises (RE3), and the log now says so: a name may lead each maker to another node.
And a name for all seeds counts as answered if any of them answers (RE4), which `old-seed-moves-alone` covers. Asking each of its addresses would mend that, and there was no time.

| Option | Verdict |
|---|---|
| Move it if it answers | Two seeds could make different maps |
| Wait for each dead node that has replicas | Three nodes of which one is really gone could never move |
| Let it ask the directory afterwards | The directory may be waiting for that very node |
| Move it if it is a seed | Every maker reads the same lists, and waits for all that they name |

**Cost.** Every node that is not dead must come, with a new address, and so must every seed. Feeds are reset, and the rules for maximum ages await confirmation, since the disks may be old copies.
