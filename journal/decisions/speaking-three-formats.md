# Speaking three formats

**The problem.** The rule for a new format was to stop speaking the one before the last release's. But release 0.4 runs in format 6 until it is finalized, and a data directory of formats 3 to 6 must still open.

| Option | Verdict |
|---|---|
| Read a directory of format 6 as one of 7, as [was done for 5](retiring-format-5.md) | Format 7 is more than bytes: the directory gives the cluster a name as it finalizes, and shards begin to leap. A map of 7 with no name would be a state that no release has had. An operator of a 0.4 that was never finalized would also lose the way back by starting one node |
| Refuse a directory of format 6 | What users stored would no longer open |
| **Go on speaking 6** | Built. Finalizing already goes to the newest format that all nodes speak, and gives a name if there is none |

**The cost** is about thirty checks for format 7 that stay in the code, and two more rolls in `make check-upgrade`: from 0.3, and from a 0.4 that still has format 6.
