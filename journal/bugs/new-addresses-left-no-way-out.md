# If every address changed there was no way out, and the message advised emptying the disks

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

It also found (OB8) that a disk from when the cluster had one node made the new map alone. No map is now made while a node that answers has a later one. One whose seeds have yet to start still can.
And (OB7) a dead node is left behind even if its shards wait for it: `dead-node-is-not-moved`. Moving it only if it answers would let two seeds make different maps. Waiting for each dead node that the map still counts on should do, and was not tried for lack of time.

**Cost.** Every node that is not dead must come, with a new address. Feeds are reset, and the rules for maximum ages await confirmation, since the disks may be old copies.
