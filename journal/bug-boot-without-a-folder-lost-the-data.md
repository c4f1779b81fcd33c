# One boot without `state/` or `wal/` lost the data for good

**How it showed.** Every node started once with one of the two folders empty. When the folders were back, untouched, `recover` found no
data at all (`state/`), or only the last checkpoint (`wal/`).

**Cause.** A node that missed a folder ended its life at once, with no evidence that anybody else had the data. The next life wrote to what
was left, and then took the returning folder for a stranger's.

**Fix.** Before it opens either, the node looks whether one is missing or empty. If so it waits until each of its shards has a majority
elsewhere, or a sound replica on every other voter. The second case is for peers that rejoin strictly, and so wait for this very node.

**What was rejected.** Exiting when a folder is empty. That leaves a missing folder as fatal as before, and needs an operator for one
emptied folder, which the node can mend by itself. A first version took any leader for evidence, but one may lead on for a moment after both its peers have gone.
It also let a waiting node say that it had returned, which called off the rebuild of its other shards.

**Test.** `mishaps::one_boot_of_every_node_without_its_engine_loses_nothing`, and the five after it.

**Cost.** A survey before such a node is refilled. If its folder really held a last copy, an operator must delete `identity` before
`recover` can use the rest. A `wal/` that is missing, not empty, is known by the stamp file, so it is not noticed if that is lost too.
