# A worker that failed every batch kept its share

**Found by** an independent test. One of two workers failed each batch after 2 s, and asked for the next.

**How it showed.** After 45 s the sound worker, which was idle, had 23 of 50 messages.

**Cause.** Such a worker leaves and joins again within milliseconds. The new member claimed the free slices at once, and the others look only once a second.

**Fix.** A new member counts as busy for its first 1.5 s, which is two rounds, if another member is at work. So the others share all the slices first. It is in the node, and so covers every client and a worker that is restarted at once. Claiming nothing would not have been enough, since the others would have left the newcomer's share free for it.

A member that is busy and has no slices does not count as being at work. Otherwise two workers that each ask every 10 s would stand back for each other for ever.

**What is left.** A sound worker that holds one batch through those 2 s misses that turn, and has another after the next failure.

**Test.** `a_worker_that_fails_every_batch_and_joins_again_at_once_holds_up_no_slice`.

**Cost.** A worker that joins others gets its share about 2 s later.
