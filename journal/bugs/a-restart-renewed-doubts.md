# A restart made a new voter doubt its peers all over again

**How it showed.** C was promoted, heard that both peers were complete, and crashed before its next checkpoint. It returned far behind, with A gone,
and refused the rebase. The shard waited for the whole catch-up.

**Cause.** After the restart C applied its promotion a second time, and so doubted A, which could not answer.

**Fix.** A replica logs the index of its promotion in the batch that has those doubts, and does not doubt again for an entry up to there.

**Test.** `a_restart_does_not_make_a_voter_doubt_its_peers_again`.

**Cost.** One more kind of log record, in version 4 of the data directory. A log without it reads as before.

**What is left.** A checkpoint does not save the index. That matters only if the voter is stopped when it is promoted, and then it merely doubts again.
