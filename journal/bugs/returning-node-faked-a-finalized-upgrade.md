# A node that went back to release 0.3 said that an upgrade was finalized

An independent test found it.

**How it showed.** A cluster of release 0.3 still had format 5 in force. One node was given the next release, could not link, and was taken back. It then said that format 6 was in force, and finalizing through it succeeded and did nothing.

**Cause.** An older map is read as one of format 6, which is right after a full stop. But the node also fetched maps from its running peers, and stored those as format 6, which no directory had decided.

**Fix.** A node takes no map from a peer that has an older format in force than it speaks. Its links already follow that rule. Storing each map with the format that it came with would have needed encoders for formats that are otherwise only read.

**Test.** The independent test's story, with releases 0.2 and 0.3, holds.

**Cost.** None. Such a node serves nothing anyway.
