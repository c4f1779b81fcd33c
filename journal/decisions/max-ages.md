# One maximum age for millions of logs

## The problem

A maximum age belonged to one log, so giving one to 10 million rooms took 10 million writes, and each new room needed another. A rule
for a prefix or a name is small, but it must reach every one of 40,000 shards. It also deletes data: a shard that is left with an older,
shorter age than the operator last set loses records for good.

## Options

The first two were rejected on paper.

1. **The command writes to every shard,** as `restore` does. If it is interrupted, or a shard is down, the shards differ and nothing
   knows. Two operators' writes can reach different shards in different orders, and a delayed write can undo a later one.
2. **Replicas read the rules from their node's map.** Nothing is written to the shards, but replicas learn of a map at different
   points in their logs, and so would expire different records.
3. **The list is part of the map, and each leader proposes it to a shard that has an older one.** Chosen.

The directory already puts changes in one order and makes them durable, and the map already reaches every node. A shard replaces its
whole list, and only by a newer one, so it never holds a mixture and never goes back. No component remembers which shards have been
reached: a shard that was down takes the latest list from its next leader, and skips those between.

On three nodes with 40,000 shards the command took 0.9 to 1.3 s, in three runs (measured). It costs one Raft entry in every shard for each change, and a copy of the list in every replica. That is why a list is limited to
64 rules and 4 KiB. Rules cannot change while the directory is down.

## Details that matter

- **The command waits for every shard.** Raising an age is what saves data, so "set" must mean that no shard still goes by the old one.
  If some shard has no leader it fails, and says that the setting is saved.
- **A change names the version that it was made against.** The command line asks a second node when the first is slow. Without this, the
  first call could arrive after the command had ended and undo the next.
- **Several rules change together.** A restore that set `room/` to a day before it set `room/legal/` to ten years could have emptied those logs.
  For the same reason it sets them before it loads a record.
- **The directory takes no rules.** An empty prefix would otherwise have expired the history of the map.
- **A rescued directory learns from the shards,** since some may hold [a list from the versions that were lost](../bugs/recovered-directory-shortened-ages.md).

## Checking it from outside

The load generator accepted any trim mark, so it would not have noticed records that went early. With a `max_age` it now dates each
record by its serial number, and calls it wrong if a room's newest record, one that a follower awaits, or one in the final sample is gone
before its age and was not trimmed. It does not see an older record of a busy room go early, unless that is sampled. Late is never wrong.
