# `changes` glued a record to half a line

**Found by** an independent test, with `changes --group --json >> FILE` on a disk that filled.

**How it showed.** The command failed amid a line and was run again. The record came again, right behind its own first part, and was acknowledged. No line of the file had it.

**Cause.** The command never looked at how its file ended.

**Fix.** Before each batch, with a group or a cursor, it reads the byte before the place where it will write. A cut line is ended with a column that says `(cut short)`, since a bare newline would make half a value pass for a whole record. If it may not read the file, it begins with one empty line.

We did not truncate the file, since other members may write to it. Other commands are left alone: they acknowledge nothing, and a script may well add their output to a line of its own.

**Test.** `the_command_adds_whole_lines_to_a_file_that_ends_within_one`.

**Cost.** Five system calls a batch when the output is a file.
