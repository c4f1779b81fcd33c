# A replica belongs to a disk, and a node's id to its address

## The problem

A node that returns with an empty disk has forgotten its votes and entries. If it takes up its old
replica id, it can elect a leader that lacks acknowledged writes, and the `raft` crate panics on the
first heartbeat. The design study's answer was that an empty disk is a new node.

## Options

These were weighed on paper. Only the last was built.

1. **A new node id for each disk.** Safe, but the directory must admit the new id before any shard can
   heal, and the directory may itself have a replica on the lost disk. The map, the routes and the
   operator's view all change for what is only a disk swap.
2. **Keep the ids, and mark the returned replica as unable to vote until it has caught up.** The mark
   lives on the very disk that cannot be trusted, and a delayed acknowledgement from before the loss
   is indistinguishable from a new one.
3. **Keep the node's id as a seat, and give the disk a random *life*.** Each member of a group is a
   node, a life and a serial number that the group never reuses.

## Why the third

A link's handshake names the life. A leader that sees another life at a member's seat counts that
member toward nothing, adds a learner with a new serial, and swaps it in. That is the same code that
moves a replica to another node, and it needs no directory.

A snapshot names the life that may install it. Without that, a stale leader could recreate, on a wiped
disk, a replica that had since been promoted and had voted.

An old or damaged disk reduces to the same case: the node draws a new life, and [keeps its replicas](quarantine.md) without a vote.
The price is that one bad block refills the whole node. See [old-disks.md](old-disks.md).
