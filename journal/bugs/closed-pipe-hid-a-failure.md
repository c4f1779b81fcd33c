# A closed pipe hid a command's failure

**Found by** a review, as [a lead](../runs/leads-of-streams-clients-and-limits.md).

**How it showed.** `flotilla inspect DIR --records | head` exited with 0 on a damaged log. So did `bench --verify` with writes lost, and `read --many` after a failed read, if nobody read their output.

**Cause.** A closed pipe is a success, as `follow | head` needs. These three printed before they gave their verdict, and ended at the first error.

**Fix.** They keep the error of printing until the verdict has been given. `inspect` goes on checking meanwhile. No other command can fail after it has printed, but for those that stream.

**Tests.** `a_closed_pipe_hides_neither_a_failed_read_nor_a_damaged_log`, and the end of `bench_passes_right_answers_and_notices_a_write_that_is_gone`.

**Cost.** `inspect --records | head` reads the whole log.
