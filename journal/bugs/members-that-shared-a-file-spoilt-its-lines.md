# Members that shared a file spoilt its lines

**Found by** an independent test of [the fix for half lines](command-glued-a-record-to-half-a-line.md), with three of `changes --group --json >> FILE`.

**How it showed.** With no fault at all, 109 of 149,000 lines were just `(cut short)`, which is not JSON. Release 0.4 wrote none of those. With records of over 4 KiB, both releases mixed one member's lines into another's.

**Cause.** A file grows a page at a time during one write, so a member could see another's line half written, and took it for cut. And a long line went out in pieces that suit a pipe, between which another member could write.

**Fix.** A line counts as cut only once the file has stayed as it is for a second. A file gets each line in one write.

**Considered.** A lock on the file. One member that was paused while it held that would have stopped all the others.

**Tests.** `a_line_that_another_is_still_writing_has_not_been_cut` and `a_long_line_goes_to_a_file_in_one_piece_and_to_a_pipe_in_several`.

**Cost.** The first batch after a real cut waits a second. A write that stalls for longer than that within a line still draws a needless `(cut short)`, on a line of its own.
