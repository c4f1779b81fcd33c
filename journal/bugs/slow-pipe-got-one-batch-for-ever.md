# `changes --group` gave a slow pipe one batch for ever

**Found by** an independent test. No release has it.

**How it showed.** The pipe's reader took 30 ms for a line. Once the pipe was full, a batch took over 6 s to print, so the member lost its lease, and got the same batch again.

**Cause.** The command never renewed its lease. The libraries do no work for their callers, so they have no such loop, and both examples renew.

**Options.**

| Option | Verdict |
|---|---|
| Renew for as long as the print lasts | A reader that hangs would keep its slices for ever |
| Renew while the pipe takes bytes | Not enough. A reader that takes 64 KiB at once, and then works for 10 s, looks like one that has hung |
| Leave out the lines that have been printed before | Wrong. After a repeated `reset` they are needed again |
| **Renew while the pipe takes bytes, and allow twice the longest recent pause** | A reader that hangs gives up its slices in about 8 s. A slow one gets one batch twice, and then gets on |

**Tests.** `groups::the_command_keeps_its_lease_for_as_long_as_a_slow_pipe_is_taking_its_batch`, and `a_reader_that_pauses_for_long_loses_one_batch_and_is_soon_forgotten_once_it_is_quick`.
