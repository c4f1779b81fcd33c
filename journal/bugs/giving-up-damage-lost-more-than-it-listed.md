# Giving up damage lost more than it listed

**Found by** an independent test, on one real node, in two ways.

1. A partition's stored keys all lay in the bad block, and it had been written to since the last checkpoint. It was not listed, and afterwards had its new key and lacked its old one.
2. Ctrl-C ended the work after the shards had dropped their keys. The rerun was refused with "Nothing was given up", and the next list no longer named those keys.

**Causes.** Names were taken from the engine alone. The work ran in the caller's future, and nothing remembered what had been accepted.

**Fix.** A checkpoint comes before each list. When giving up, the shards stop, are saved, and are listed once more if they had applied anything. Stopping them before the code is compared would have been one listing fewer, but a mistyped code would then take shards down.
The work runs in a task of its own. The accepted list is kept in a file until the damage is gone, and every list is the union with it, so the same code finishes an interrupted run with no special case.

**Tests.** In `bad_sectors`: `a_partition_that_only_a_recent_write_can_name_is_listed`, `giving_up_goes_on_when_its_caller_leaves` and `after_a_crash_while_giving_up_the_same_code_finishes_the_work`. My first versions of the last two also spoilt the rooms' records, and failed on rooms that then had no name left, which the list does allow.

**Cost.** A listing waits for a checkpoint, and under live writes reads the damaged range twice.

**Not done.** A node that is restarted with a write stuck at the bad block still refuses to give it up, since it cannot tell that write from an acknowledged one. A stopped replica would have to record how far it had applied. The simulator does not run this command.
