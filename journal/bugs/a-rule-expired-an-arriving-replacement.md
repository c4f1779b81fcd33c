# A rule expired a replacement that was arriving

**Symptom.** The shard's model test failed once, with "the backups differ". On a replica that had come by snapshot, a replaced record read as erased.

**Cause.** A snapshot or a restore brings replacements first, and logs' states later. A compaction in between found no state for the log, and so judged the replacement by the rule
for its prefix. The log had a longer age of its own, so the record lived on, but the only copy of its bytes on that replica was gone. No release has replacements.

**Fix.** A log with an erasure always has a state that says so. Until that state is there, no erasure counts as expired.
