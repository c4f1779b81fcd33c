# A signal stopped a command in the middle of a line

**Found by** an independent test. Release 0.3.0 has it.

**How it showed.** `flotilla changes --json | consumer` was stopped with SIGTERM while it was catching up, and its last line was half an object. As text, half a value looks like a whole one.

**Cause.** A batch was one write, which the process's end cut wherever the pipe was full. `follow`, `watch`, `read`, `scan` and `list` wrote a line at a time, so there it took a line of over 4 KiB.

**Fix.** Those commands print through `cli/output.rs`, in pieces of whole lines that a pipe takes at once. A signal waits for the present line, for as long as the reader takes a piece every 2 s.

**Test.** `changes::a_command_that_is_stopped_finishes_its_line`.
