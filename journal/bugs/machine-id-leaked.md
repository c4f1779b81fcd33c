# A refused vouch gave the machine's id away

**Found by** an independent reading of machine-id(5), which asks programs to keep that id off the network, and to use only a keyed hash of it.

**How it showed.** `stamp-places` held the id, and so did every snapshot of the volume. A vouch that was refused for a stamp on another machine sent that machine's id to the admin.

**Fix.** The list holds the first 16 bytes of an HMAC-SHA256 with the id as its key, as systemd's own helper does, and the host name. A message names a machine only by its host name.

**The way back.** Release 0.3 compares the stored word with the raw id. Given a hash, it would take its own machine for another, and refuse a true vouch in the very outage that needs one.
So the id is stored as before until format 7 is in force, and the running node rewrites the list at that moment. Other machines' lines can be hashed too, since the list has their ids.

| Option | Why not |
|---|---|
| Hash at once | It spoils the way back, as above |
| A second file beside the old | The old one still holds the id |
| Rewrite at the next start | A node may run for months after an upgrade |

**A gain on the side.** The host name is now part of a machine's identity. Machines that were made from one image often share an id, and containers have none, which was most of `stamp-on-another-machine`.
The price is one more refused vouch, with its steps, for a machine or container whose name changes while its shards wait. The Docker example now gives each a lasting name.

**The same kind elsewhere.** We searched for other reads of `/etc`, `/proc` and `/sys` that identify a machine, and found none. A token is hidden from `--help`, and the path of a token's file is left out of errors.

**Tests.** `another_machines_id_is_neither_told_to_an_admin_nor_left_on_the_disk`, and two in `stamp_places`, of which one covers both formats.

**What remains.** A stateless machine that gets a new id at each boot cannot show that it is the same one, so each vouch there needs `stamp-places` deleted first. Snapshots that were taken in format 6 still hold the id.
