# A request id could stand for one in another partition

**How it showed.** A user of `evil/` who knew an id of `bank/ann` read a counter there. With one append in their own room, they had the
owner's later append acknowledged and never applied. It took a room with the same token, which one core found in 18 s.

**Cause.** A shard remembered the id's last 8 bytes plus a hash of the partition. The caller chooses those bytes, and could subtract the difference.

**Fix.** It remembers the id's date, 80 bits of SHA-256 over the id and the partition, and the token. Within a partition, telling ids apart
now rests on a hash, but two ids of one millisecond are less likely to share it than to be the same 74 random bits.

Ids that are already stored must still be found. Looking under both forms would have kept the hole open, as an old form can be chosen to
match a new one. So the date decides. Writes have a new kind of command, and the first of them fixes, in the shard's header, the date after
the last that the shard remembers. Ids from before it keep the old form, and are soon refused as too old. An old log replays to the very
bytes that it gave before. If a shard remembers ids from far ahead, as after all clocks were wrong together, the old form lasts until that date.

A secret in each shard's header would have kept the cheap hash, but no write could be taken until a command had delivered it.

**Tests.** `no_id_in_one_partition_stands_for_an_id_in_another` and `a_write_of_format_3_is_not_run_again_by_a_retry_in_format_4`, in `shard`.

**Cost.** One SHA-256 for each write on each replica. The directory, backups and the handshake go to version 4. Version 3 is read, but
cannot be returned to, and nodes of the two do not link. So this one upgrade [stops the whole cluster](../../docs/operating/upgrading.md#from-release-01).
Hashed ids of one date also lose their order. So the known stall from ids that share a date now meets a client that counts its ids up, too: 4,000 large batches
with one date took 672 s, where they had taken 6. With random ids the old form was slow as well: 1,600 took 25 s. That stall [has since been fixed](ids-of-one-date-stalled-a-shard.md).
