# Calls that had been cancelled were still sent

**Found by** an independent test.

**How it showed.** 200 increments were aborted or cancelled while every node was down. All were applied when the nodes came back. On the JVM, each cancelled `Member.next` also stayed queued and took a batch, and kept a closed member in its group.

**Cause.** Cancelling dropped the receiver of the reply, and the Rust pipeline never looked at that. The JVM's `next`, `writeMany` and `readMany` returned derived futures, whose cancellation does not reach their source.

**Fix.** The pipeline asks whether the caller has left before it puts a call in a message or has it forwarded, and its sweep removes such calls. The JVM passes cancellations on, and releasing a source ends the jobs that wait for its batches.

**Other ways, and wrong guesses.** Simply removing a call that a node sits on would hide a deposed leader from a program whose deadlines are all under 2 s, since only such calls start a search. So a probe takes its place.

**Tests.** `a_write_whose_caller_has_left_is_never_sent` and `aMembersCancelledCallsEndAndHoldUpNeitherTheNextNorItsLeaving`.

**Cost.** One atomic load for each call that is sent. It was not measured.
